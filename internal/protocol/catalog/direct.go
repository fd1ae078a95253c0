package catalog

import (
	"context"
	"errors"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// unmarkedFor is how long summaries go on while direct writes may be waiting for a controller.
// With the default max_lag, no answer lacks one that is five minutes old.
const unmarkedFor = 3 * time.Minute

// peekEvery is how often a node looks for those while a controller answers.
const peekEvery = 5 * time.Second

var errUnmarked = errors.New("some senders write straight to the raw store, and summaries cannot follow them while no controller answers; restore it")

// checkDirect is for a node that cannot reach a controller. Only the leader marks the writes that had no agent.
func (f *Follower) checkDirect(ctx context.Context, catalog *plan.Catalog) error {
	if heard := f.clock.Load(); catalog.Recounted && (heard == nil || time.Since(heard.at) > unmarkedFor) {
		return errUnmarked
	}
	if f.peekDirect(ctx); f.unmarked.Load() {
		return errUnmarked
	}
	return nil
}

// watchDirect is for a node that does reach one, since the controllers may not reach the store. It goes by its last look.
func (f *Follower) watchDirect(ctx context.Context) error {
	if _, ok := f.raw.(listing); !ok {
		return nil
	}
	if f.peeks.Allow() {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
			defer cancel()
			f.peekDirect(ctx)
		}()
	}
	if f.unmarked.Load() {
		return errors.New("writes that were sent straight to the raw store have waited minutes for the controllers; check that those reach it")
	}
	return nil
}

// listing is the embedded store, which has a list of the writes that had no agent.
type listing interface {
	PeekDirectWrites(context.Context) (rawclient.DirectWrites, error)
}

func (f *Follower) peekDirect(ctx context.Context) {
	if store, ok := f.raw.(listing); ok {
		if writes, err := store.PeekDirectWrites(ctx); err == nil {
			f.unmarked.Store(writes.Waiting > unmarkedFor.Milliseconds())
		}
	}
}
