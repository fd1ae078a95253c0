package pull

import (
	"context"
	"sync"

	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// When a shard moves, a pull that is under way may be caught in the fault, or merely slow. A short pull begins again.
// A pull of older panes can take longer than the time between moves, and would then never end. So it goes on, and a rival races it.

// maxRacedShards is the most shards for which a rollout's merge gets a rival. In a busy region some shard moves in most rounds.
// If a larger merge is stuck, its time limit ends it.
const maxRacedShards = 16

// restartsAtMoves reports whether pulls of a priority are short enough to begin again.
func restartsAtMoves(priority schedule.Priority) bool {
	return priority.Newest() || priority == schedule.Query
}

// untilMoved returns a context that also ends, with errAskAgain, once the pulls of some floor's shard should be made again.
func (r *Router) untilMoved(ctx context.Context, floors []Floor) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	stops := make([]func() bool, len(floors))
	for i, floor := range floors {
		stops[i] = context.AfterFunc(r.routeOf(floor.Shard).pulls, func() { cancel(errAskAgain) })
	}
	return ctx, func() {
		for _, stop := range stops {
			stop()
		}
		cancel(nil)
	}
}

// contender is one attempt at a pull. Its value and error are final once done is closed.
type contender[T any] struct {
	done  chan struct{}
	stop  context.CancelFunc
	value T
	err   error
}

// outlastMoves runs a pull of some floors. Unless the pull restarts by itself, each move starts a rival in place of the last.
// It returns the first success, or else the last failure. The winner's context lasts as long as ctx.
func outlastMoves[T any](ctx context.Context, r *Router, floors []Floor, pull func(context.Context) (T, error)) (T, error) {
	priority := schedule.PriorityOf(ctx)
	if restartsAtMoves(priority) || priority.Unhurried() && len(floors) > maxRacedShards {
		return pull(ctx)
	}
	var running sync.WaitGroup
	defer running.Wait()
	start := func() *contender[T] {
		attempt, stop := context.WithCancel(ctx)
		c := &contender[T]{done: make(chan struct{}), stop: stop}
		running.Go(func() {
			defer close(c.done)
			c.err = guard.Run(func() (err error) {
				c.value, err = pull(attempt)
				return err
			})
		})
		return c
	}
	nobody := &contender[T]{stop: func() {}}
	moved, release := r.untilMoved(context.WithoutCancel(ctx), floors)
	defer func() { release() }()
	original, rival := start(), nobody
	for {
		select {
		case <-moved.Done():
			release()
			moved, release = r.untilMoved(context.WithoutCancel(ctx), floors)
			rival.stop()
			rival = start()
		case <-rival.done:
			if rival.err == nil {
				original.stop()
				return rival.value, nil
			}
			rival.stop()
			rival = nobody
		case <-original.done:
			if original.err == nil || rival == nobody {
				rival.stop()
				return original.value, original.err
			}
			original.stop()
			original, rival = rival, nobody
		}
	}
}
