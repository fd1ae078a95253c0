package controller

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// writerLog is the leader's memory of each member's newest write to the embedded store. If a machine with the store and an agent
// goes back to a snapshot, nothing on it can tell what that agent wrote since.
type writerLog struct {
	mu sync.Mutex
	// current is of the store's run that began at started, and earlier of those before it.
	started          int64
	current, earlier map[string]plan.Position
}

// followWriters is the check that keeps the log.
func (w *lossWatch) followWriters(ctx context.Context) error {
	store, ok := w.raw.(interface {
		Writers(context.Context) (map[string]plan.Position, error)
	})
	if !ok || !w.pulsed.Syncs() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rawTimeout)
	defer cancel()
	// Other checks report a store that is down, and one of an earlier release has no list.
	if newest, err := store.Writers(ctx); err == nil && len(newest) > 0 {
		// The run is read last. Otherwise a list from after a restart could overwrite the one before it.
		if run := w.pulsed.Machines(ctx, 0, false)[0]; !run.Silent {
			w.writers.note(run.Started, newest)
		} else {
			w.writers.note(w.writers.started, newest) // only this goroutine changes it
		}
	}
	return nil
}

func (l *writerLog) note(started int64, newest map[string]plan.Position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.earlier == nil {
		l.earlier = map[string]plan.Position{}
	}
	if started != l.started || l.current == nil {
		maps.Copy(l.earlier, l.current)
		maps.DeleteFunc(l.earlier, func(_ string, p plan.Position) bool { return int64(p) < time.Now().UnixMilli()-plan.DefaultRetention })
		l.started, l.current = started, map[string]plan.Position{}
	}
	maps.Copy(l.current, newest)
}

// wrote implements controlapi.Wrote.
func (l *writerLog) wrote(_ context.Context, r controlapi.WroteRequest) (bool, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	between := func(p plan.Position) bool { return p > r.After && p < r.Before }
	return between(l.current[r.Member]) || between(l.earlier[r.Member]), nil
}
