package samplelog

import (
	"context"
	"fmt"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// With a pod's address as its source, nearly all of a log's sources have ended. A source gives its room back in two steps.
// Once it has missed a few scrapes, it loses the reservation for its headers. The next cut after idleAfter packs it.
// Neither step changes what the log tells of it, and staleness markers play a part only in a backlog, since many pods end without them.

const (
	// A source keeps its reservation for missedScrapes of its longest interval, but within these bounds.
	missedScrapes                  = 3
	leastReservedFor, mostReserved = 20 * time.Second, 5 * time.Minute
	// idleAfter is longer than the usual intervals. It is also how long a reservation lasts while no interval is known.
	idleAfter = 70 * time.Second
	// releaseEvery is how often reservations are looked at.
	releaseEvery = 5 * time.Second

	// Known sources may take the tables to returningPercent, twice the room of new ones. So all that were live can come back,
	// though others have filled the room while they were away.
	returningPercent = 2 * tablePercent
	// Once the room for sources is filled to packingShare, a log that can free worthPacking of it cuts early.
	packingShare, worthPacking = 0.5, 0.1
)

// headerRoom is the reservation of the room that a live source's headers may yet need.
type headerRoom struct {
	until time.Time
	// interval is the longest time between two samples of a series, in milliseconds, or 0.
	interval int64
	// wasLive says that the source has sent a recent sample. Until then, old staleness markers end its reservation.
	wasLive bool
}

func (r *headerRoom) isHeld() bool { return time.Now().Before(r.until) }

// renew follows a write of new samples.
func (r *headerRoom) renew() {
	lasts := idleAfter
	if r.interval > 0 {
		interval := time.Duration(min(r.interval, mostReserved.Milliseconds())) * time.Millisecond
		lasts = min(max(missedScrapes*interval, leastReservedFor), mostReserved)
	}
	r.until = time.Now().Add(lasts)
}

// reservedFor returns what a live source counts beyond what it takes. It may be nil.
func reservedFor(src *source) int64 {
	if src == nil {
		return liveSourceBytes
	}
	_, taken := src.bytes()
	return max(0, liveSourceBytes-taken)
}

// checkReturn fails if a known source needs its reservation back, and there is no room. That will pass, so senders must retry.
func (t *transaction) checkReturn() error {
	a, r := t.appender, t.rules.resources
	if a.home == nil || a.room.isHeld() || len(t.kept) == 0 || t.rules.mending {
		return nil
	}
	if r.tables.Load()+reservedFor(t.view.source) > r.percent(returningPercent) {
		return fmt.Errorf("%w: the source %.200q is back, and too many others are live; retry, or raise --max-memory", memory.ErrShort, a.name)
	}
	return nil
}

// noteEndedSource follows the markers that end a backlog's source. Those that come once the room is crowded
// do not count, or a flood that is let in slowly would keep senders waiting for good.
func (r *Resources) noteEndedSource() {
	if r.tablesFilled() <= openShare {
		r.packedBy.Store(time.Now().Add(mostReserved).UnixMilli())
	}
}

// checkPassingLack fails if a new source has found no room while a backlog's ended sources have yet to be packed.
// That will pass, so senders must retry.
func (t *transaction) checkPassingLack() error {
	r := t.rules.resources
	if t.lackOfRoom == nil || r.tablesFilled() <= openShare || time.Now().UnixMilli() > r.packedBy.Load() {
		return nil
	}
	return fmt.Errorf("%w: the source %.200q is new, and a backlog's sources have yet to give their room back; retry", memory.ErrShort, t.appender.name)
}

func (l *Log) releaseLoop(ctx context.Context) {
	l.repeat(ctx, releaseEvery, func() error {
		l.releaseReservations()
		l.worthPacking.Store(l.isWorthPacking())
		return nil
	})
}

func (l *Log) releaseReservations() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, a := range l.appenders {
		// Nobody holds the gate of an appender with no users, and nobody can take it without l.mu.
		if a.users == 0 && a.reported.table > 0 && !a.room.isHeld() {
			released := a.reported
			released.table = 0
			l.resources.update(&a.reported, released)
		}
	}
}

// isWorthPacking reports whether the room for sources is filling, and a cut of this log would free its part of that.
func (l *Log) isWorthPacking() bool {
	r := l.resources
	if r.tablesFilled() < packingShare {
		return false
	}
	var freed int64
	now := time.Now().UnixMilli()
	for _, src := range l.current().sources.unpacked() {
		if src.hasRested(now) {
			_, table := src.bytes()
			freed += table
		}
	}
	return float64(freed)*float64(len(r.logs())) >= worthPacking*float64(r.percent(tablePercent))
}

// hasRested reports whether the source has had no record for idleAfter. A wrong clock can only pack too many sources, or too few.
func (s *source) hasRested(now int64) bool {
	return len(s.history) > 0 && distance(now, s.newest().Time) >= idleAfter.Milliseconds()
}

// noteIfIdle lets the table pack a source whose samples are all in blocks, if it has rested.
func (s *source) noteIfIdle() { s.idle = len(s.parts) == 0 && s.hasRested(time.Now().UnixMilli()) }
