package ruler

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

const saveEvery = 10 * time.Second

// Disk is what an engine keeps of its rules across a restart, for when neither the store nor another engine can tell it.
type Disk struct {
	Alerts statefile.Keeper[[]SentAlert]
	// RanUntil, Breaks and Arrears are those of its health.
	RanUntil statefile.Keeper[int64]
	Breaks   statefile.Keeper[Breaks]
	Arrears  statefile.Keeper[Arrears]
}

// load takes a file that is missing or damaged as empty.
func (r *Ruler) load(disk *Disk) {
	alerts, _ := disk.Alerts.Load()
	_, _ = r.mirror.hear(context.Background(), alerts)
	breaks, _ := disk.Breaks.Load()
	r.breaks.add(breaks, r.env.Now())
	arrears, _ := disk.Arrears.Load()
	r.arrears.add(arrears, r.env.Now())
	ranUntil, _ := disk.RanUntil.Load()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.health.RanUntil = ranUntil
}

// keepSaving saves what has changed from time to time, when it is asked to, and once more when ctx ends.
func (r *Ruler) keepSaving(ctx context.Context, disk *Disk) {
	var saved int64
	var savedBreaks Breaks
	savedArrears := r.arrears.current()
	period := time.NewTicker(saveEvery)
	defer period.Stop()
	for more, failed := true, false; more; {
		waiting := r.saves.next(ctx, period.C)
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
		ranUntil := r.ownHealth().RanUntil
		if arrears := r.arrears.current(); !maps.Equal(arrears, savedArrears) { // RanUntil must not be on disk without them.
			savedArrears = arrears
			err = errors.Join(err, disk.Arrears.Save(arrears))
		}
		if ranUntil != saved {
			saved = ranUntil
			err = errors.Join(err, disk.RanUntil.Save(ranUntil))
		}
		if err != nil && !failed {
			r.env.Log.Warn("the state of rules cannot be saved, so after a restart this engine has only the store and other engines to go by", "err", err)
		}
		failed = err != nil
	}
}

// saves passes requests to keepSaving. Each is a channel to close after the next save.
type saves chan chan struct{}

// await has the mirror saved, and waits for that until ctx ends.
func (s saves) await(ctx context.Context) {
	if s == nil {
		return
	}
	done := make(chan struct{})
	for wanted := s; ; wanted = nil {
		select {
		case wanted <- done:
			continue
		case <-done:
		case <-ctx.Done():
		}
		return
	}
}

// next waits for a reason to save, and returns the requests that the save will meet.
func (s saves) next(ctx context.Context, period <-chan time.Time) (waiting []chan struct{}) {
	select {
	case done := <-s:
		waiting = append(waiting, done)
	case <-period:
	case <-ctx.Done():
	}
	for {
		select {
		case done := <-s:
			waiting = append(waiting, done)
		default:
			return waiting
		}
	}
}
