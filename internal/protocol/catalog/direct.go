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

var errUnmarked = errors.New("some senders write straight to the raw store, and summaries cannot follow them while no controller answers; restore it")

// checkDirect is for a node that cannot reach a controller. Only the leader marks the writes that had no agent.
func (f *Follower) checkDirect(ctx context.Context, catalog *plan.Catalog) error {
	if heard := f.clock.Load(); catalog.Recounted && (heard == nil || time.Since(heard.at) > unmarkedFor) {
		return errUnmarked
	}
	store, ok := f.raw.(interface {
		PeekDirectWrites(context.Context) (rawclient.DirectWrites, error)
	})
	if !ok {
		return nil
	}
	// Only the embedded store has a list, and it has just answered another read.
	if writes, _ := store.PeekDirectWrites(ctx); writes.Waiting > unmarkedFor.Milliseconds() {
		return errUnmarked
	}
	return nil
}
