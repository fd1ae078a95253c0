package agent

import (
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// witness is a published position, and a moment of the monotonic clock by which it had been published.
type witness struct {
	position plan.Position
	seen     time.Time
}

// aged returns the time by which samples and records age out. The caller holds mu.
//
// Forgetting cannot be undone, so the wall clock's word is not enough. The raw store takes no position from its future, so the
// newest is a time that has come, and the monotonic clock carries it on. After a stop, that lags until the next write.
func (o *ownCopy) aged() int64 {
	if o.witness.position != o.sequence.published || o.witness.seen.IsZero() {
		o.witness = witness{o.sequence.published, time.Now()}
	}
	return min(o.holdings.wall.now(), int64(o.witness.position)+time.Since(o.witness.seen).Milliseconds()+retentionMargin/2)
}
