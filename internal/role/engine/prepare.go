package engine

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// prepareEvery is far less than a large plan stays staged.
const prepareEvery = time.Second

// runPrepares readies each plan for queries before it serves, until ctx ends.
func (e *Engine) runPrepares(ctx context.Context) {
	for await.Sleep(ctx, prepareEvery) {
		e.Queries.Prepare(slices.Collect(maps.Values(e.follower.State().Plans)))
	}
}
