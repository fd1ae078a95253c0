package controller

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// perWriter spaces the saves of the writers in a large fleet, and their reads from a store that keeps no list of them.
	perWriter = 10 * time.Millisecond
	// A read of markers overlaps the last by writersOverlap, for clocks that differ, and goes back writersReach at most.
	writersOverlap, writersReach = time.Minute, 15 * time.Minute
)

// writerLog is the leader's memory of the members' newest writes. See rules.Writers.
type writerLog struct {
	// These belong to followWriters. ran is when it last did, read when the last read began that got through, and ended when any last ended.
	ran, read, ended, saved time.Time
	dirty                   bool

	mu      sync.Mutex
	writers rules.Writers
}

func (l *writerLog) between(member string, after, before plan.Position) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.writers.Between(member, after, before)
}

// followWriters is the check that keeps the log, and saves it in the catalog.
func (w *lossWatch) followWriters(ctx context.Context) error {
	l, fleet := &w.writers, time.Duration(0)
	l.mu.Lock()
	known := maps.Clone(l.writers)
	l.mu.Unlock()
	if err := w.replica.peek(func(s *rules.State) {
		if fleet = time.Duration(s.FleetSize()) * perWriter; known == nil || time.Since(l.ran) > watchedWithin { // Another replica may have led meanwhile.
			known = merged(s.Writers(), known)
		}
	}); err != nil {
		return err
	}
	defer func() { l.ran = time.Now() }()
	var failure error
	if w.pulsed.Syncs() || time.Since(l.ended) >= max(2*pulseEvery, fleet) {
		failure = w.readWriters(ctx, known)
	}
	l.mu.Lock()
	l.writers = known
	l.mu.Unlock()
	// A store that stops answering may be about to be restored, and the controllers to be stopped for that.
	if !l.dirty || failure == nil && time.Since(l.saved) < max(saveEvery, fleet) {
		return nil
	}
	err := w.do(ctx, func(ch *rules.Change) { ch.SaveWriters(known) })
	if err == nil {
		l.dirty, l.saved = false, time.Now()
	}
	return err
}

// readWriters adds what the store now shows. Other checks report a store that is down, and one of an earlier release has no list.
func (w *lossWatch) readWriters(ctx context.Context, known rules.Writers) error {
	l, began := &w.writers, time.Now()
	runs, checked := make([]int64, len(w.rings)), make([]time.Time, len(w.rings))
	for i, ring := range w.rings {
		ring.mu.Lock()
		runs[i], checked[i] = ring.known.Run(), ring.checked
		ring.mu.Unlock()
	}
	ringOf := func(member string) int { return rawclient.RingOf(w.raw, member) }
	for member := range known {
		ring := ringOf(member)
		known.Confirm(member, runs[ring], checked[ring])
	}
	known.Forget(w.now() - plan.AgentsKeep)
	ctx, cancel := context.WithTimeout(ctx, rawTimeout)
	defer cancel()
	newest, err := w.pulsed.Writers(ctx, plan.Position(w.now()-(min(time.Since(l.read), writersReach)+writersOverlap).Milliseconds()))
	if l.ended = time.Now(); err == nil {
		l.read = began
	}
	for member, position := range newest {
		if !known.Between(member, position-1, position+1) {
			known.Add(member, rules.Written{Position: position, Run: runs[ringOf(member)], Seen: l.ended})
			l.dirty = true
		}
	}
	return err
}

// merged returns the writes that were saved, and the later ones that this replica remembers.
func merged(saved, remembered rules.Writers) rules.Writers {
	all := rules.Writers{}
	for _, some := range []rules.Writers{saved, remembered} {
		for member, writes := range some {
			for _, write := range writes {
				if known := all[member]; len(known) == 0 || write.Position > known[len(known)-1].Position {
					write.Seen = time.Now()
					all.Add(member, write)
				}
			}
		}
	}
	return all
}

// wrote implements controlapi.Wrote.
func (w *lossWatch) wrote(_ context.Context, r controlapi.WroteRequest) (wrote bool, _ error) {
	wrote = w.writers.between(r.Member, r.After, r.Before)
	err := w.replica.peek(func(s *rules.State) { wrote = wrote || s.Writers().Between(r.Member, r.After, r.Before) })
	return wrote, err
}
