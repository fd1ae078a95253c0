package agent

import (
	"context"
	"fmt"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// witness is a time that has come, and a moment of the monotonic clock by which it had.
type witness struct {
	time int64
	seen time.Time
}

// learn takes in a time that has come, and returns the latest that is known to have.
func (w *witness) learn(t int64) int64 {
	if w.seen.IsZero() || t > w.time+time.Since(w.seen).Milliseconds() {
		w.time, w.seen = t, time.Now()
	}
	return w.time + time.Since(w.seen).Milliseconds()
}

// aged returns the time by which samples and records age out. The caller holds mu.
//
// Forgetting cannot be undone, so the wall clock's word is not enough. The raw store takes no position from its future, so the
// newest is a time that has come, and the monotonic clock carries it on.
func (o *ownCopy) aged() int64 {
	return min(o.holdings.wall.now(), o.witness.learn(int64(o.sequence.published))+retentionMargin/2)
}

type clocked interface {
	CommonTime(ctx context.Context, writer string) (time.Time, error)
}

// storeTime returns the time by which the raw store may have expired markers. It asks the store only if aged is behind the wall clock.
// The answer does not count for aged, since a store on this machine shares its wrong clock.
func (r *resender) storeTime(ctx context.Context) (int64, error) {
	r.mu.Lock()
	wall, aged := r.wall.now(), r.aged()
	r.mu.Unlock()
	store, ok := r.opts.Raw.(clocked)
	if aged >= wall || !ok {
		return wall, nil
	}
	ctx, cancel := r.attempt(ctx, attemptTimeout)
	defer cancel()
	said, err := store.CommonTime(ctx, r.member)
	if err != nil && (rawclient.Unavailable(err) || ctx.Err() != nil) {
		return 0, fmt.Errorf("reading the raw store's clock: %w", err)
	} else if err != nil {
		return wall, nil //nolint:nilerr // A proxy that hides the Date must not stop every repair.
	}
	return min(wall, said.UnixMilli()), nil
}
