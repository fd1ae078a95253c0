package ruler

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

const (
	saveEvery = 10 * time.Second
	// savePatience is how long resolves may wait for the disk in each saveEvery, all together.
	savePatience = 2 * time.Second
)

// Disk is what an engine keeps of its rules across a restart, for when neither the store nor another engine can tell it.
type Disk struct {
	Alerts statefile.Keeper[[]SentAlert]
	// RanUntil and Breaks are those of its health.
	RanUntil statefile.Keeper[int64]
	Breaks   statefile.Keeper[Breaks]
}

// load takes a file that is missing or damaged as empty.
func (r *Ruler) load(disk *Disk) {
	alerts, _ := disk.Alerts.Load()
	_, _ = r.mirror.hear(context.Background(), alerts)
	breaks, _ := disk.Breaks.Load()
	r.breaks.add(breaks, r.env.Now())
	ranUntil, _ := disk.RanUntil.Load()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.health.RanUntil = ranUntil
}

// keepSaving saves what has changed from time to time, when it is asked to, and once more when ctx ends.
func (r *Ruler) keepSaving(ctx context.Context, disk *Disk) {
	var saved int64
	var savedBreaks Breaks
	period := time.NewTicker(saveEvery)
	defer period.Stop()
	for more, failed := true, false; more; {
		waiting := r.saves.next(period.C)
		more = ctx.Err() == nil
		var err error
		if alerts := r.mirror.takeUnsaved(); len(alerts) > 0 {
			err = disk.Alerts.Save(alerts)
		}
		for _, done := range waiting {
			close(done)
		}
		if breaks := r.breaks.current(); !maps.EqualFunc(breaks, savedBreaks, slices.Equal) {
			savedBreaks = breaks
			err = errors.Join(err, disk.Breaks.Save(breaks))
		}
		if ranUntil := r.ownHealth().RanUntil; ranUntil != saved {
			saved = ranUntil
			err = errors.Join(err, disk.RanUntil.Save(ranUntil))
		}
		if err != nil && !failed {
			r.env.Log.Warn("the state of rules cannot be saved, so after a restart this engine has only the store and other engines to go by", "err", err)
		}
		failed = err != nil
	}
}

// saves passes requests to keepSaving.
type saves struct {
	// wanted takes a channel to close after the next save.
	wanted  chan chan struct{}
	stopped <-chan struct{}
	// waited is how much of savePatience is spent.
	waited atomic.Int64
}

// await has the mirror saved, and waits for that unless the disk is slow.
func (s *saves) await() {
	if s == nil {
		return
	}
	left := savePatience - time.Duration(s.waited.Load())
	if left <= 0 {
		return
	}
	began, done, timeout := time.Now(), make(chan struct{}), time.After(left)
	defer func() { s.waited.Add(int64(time.Since(began))) }()
	for wanted := s.wanted; ; wanted = nil {
		select {
		case wanted <- done:
			continue
		case <-done:
		case <-timeout:
		case <-s.stopped:
		}
		return
	}
}

// next waits for a reason to save, and returns the requests that the save will meet.
func (s *saves) next(period <-chan time.Time) (waiting []chan struct{}) {
	select {
	case done := <-s.wanted:
		waiting = append(waiting, done)
	case <-period:
		s.waited.Store(0)
	case <-s.stopped:
	}
	for {
		select {
		case done := <-s.wanted:
			waiting = append(waiting, done)
		default:
			return waiting
		}
	}
}
