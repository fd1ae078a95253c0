package store

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

const (
	// olderFetchWait is how long a fetch of older samples waits before it is refused. An agent gives up on a silent read after 30 seconds.
	olderFetchWait = 20 * time.Second
	olderFetchPoll = 250 * time.Millisecond
)

// fetchOrder gives all emptied agents their last minutes before it gives them their days. The queue of reads alone would not:
// it lets a turn go first once it has waited 5 seconds longer, and in a crowd of urgent reads every turn waits that long.
type fetchOrder struct {
	cores int64
	// recent counts the urgent fetches that are under way.
	recent atomic.Int64
	// overtaking admits one fetch of older samples however many those are, so that each ends.
	overtaking await.Gate
}

// enter waits until an agent's fetch may begin. Unless it fails, the caller must call leave when the read is over.
func (o *fetchOrder) enter(ctx context.Context) (leave func(), _ error) {
	switch schedule.PriorityOf(ctx) {
	case schedule.Urgent:
		o.recent.Add(1)
		return func() { o.recent.Add(-1) }, nil
	case schedule.Repair:
	default: // A request is waiting for it, or it has only the spare cores anyway.
		return func() {}, nil
	}
	for began := time.Now(); o.recent.Load() >= o.cores; {
		if time.Since(began) >= olderFetchWait {
			return nil, wire.Errorf(wire.Busy, "other agents are still fetching their last minutes; retry")
		}
		select {
		case o.overtaking <- struct{}{}:
			return o.overtaking.Leave, nil
		case <-time.After(olderFetchPoll):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return func() {}, nil
}
