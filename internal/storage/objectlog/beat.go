package objectlog

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

const (
	beatInterval = time.Second
	beatTimeout  = 5 * time.Second
	// stuckAfter is how long records may wait with none acknowledged before the owner falls silent, so that a node whose
	// writes work can take the log.
	stuckAfter = 3 * time.Second
)

// Beat notes a call: the owner shows other nodes within a second that it is alive. An owner that nobody calls writes nothing.
func (l *Log) Beat() { l.called.Store(true) }

func (l *Log) beatLoop(count uint64) {
	l.store.beatLoop(l.ctx, l.number, l.epoch, count, func() bool {
		called := l.called.Swap(false)
		return l.replaying.Load() || called && !l.isStuck()
	})
}

// beatLoop overwrites one object of an epoch, in each second in which a beat is due. That is
// harmless however late a write arrives, since watchers only look for a change. A locked folder has no watchers.
func (s *Store) beatLoop(ctx context.Context, log int, epoch, count uint64, takeDue func() bool) (lastCount uint64) {
	if bucket.IsExclusive(s.root) {
		return count
	}
	ticker := time.NewTicker(beatInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return count
		}
		due := takeDue()
		if due {
			count++
			writeBeat(ctx, s.logBucket(log), epoch, count)
		}
	}
}

func writeBeat(ctx context.Context, objects bucket.Bucket, epoch, count uint64) {
	ctx, cancel := context.WithTimeout(ctx, beatTimeout)
	defer cancel()
	_ = bucket.PutBytes(ctx, objects, beatKey(epoch), encode(beatMagic, count)) // Silence is what a failure should cause.
}

func (l *Log) isStuck() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.queue.bytes > 0 && time.Since(l.queue.progress) > stuckAfter
}
