package objectlog

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

const (
	beatInterval = time.Second
	// beatTimeout bounds all attempts at one beat, beyond what the bucket's pace explains.
	beatTimeout = 15 * time.Second
	// stuckAfter is how long records may wait with none acknowledged before the owner falls silent, so that a node whose
	// writes work can take the log. The time for two writes and two looks at the bucket's pace is added.
	stuckAfter = 3 * time.Second
)

// Beat notes a call: the owner shows other nodes within a second that it is alive. An owner that nobody calls writes nothing.
func (l *Log) Beat() { l.called.Store(true) }

// ExtendBeats has each call and each acknowledged record from now on keep the owner beating for so long.
func (l *Log) ExtendBeats(length time.Duration) { l.beatsLast.Store(int64(length)) }

// BeatDuring shows other nodes that the owner is alive, while it does some work before which it takes no calls.
func (l *Log) BeatDuring(work func() error) error {
	l.preparing.Store(true)
	defer l.preparing.Store(false)
	return work()
}

func (l *Log) beatLoop(count uint64) {
	var until time.Time
	l.store.beatLoop(l.ctx, l.number, l.epoch, count, func() bool {
		called := l.called.Swap(false) || l.preparing.Load()
		if called {
			until = time.Now().Add(time.Duration(l.beatsLast.Load()))
		}
		wanted := called || time.Now().Before(until)
		return l.replaying.Load() || wanted && !l.isStuck()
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
	var writes steadyDelay
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return count
		}
		due := takeDue()
		if !due {
			continue
		}
		count++
		began := time.Now()
		err := s.writeBeat(ctx, s.logBucket(log), beatKey(epoch), count)
		if err != nil {
			// An outage is no steady delay. A rest as long as the outage would cost the log once the bucket is back.
			writes = steadyDelay{}
			continue
		}
		// An owner whose writes are very slow thus seems silent, but only to a node whose own are much faster.
		await.Sleep(ctx, writes.of(time.Since(began)))
	}
}

func (s *Store) writeBeat(ctx context.Context, b bucket.Bucket, key string, count uint64) error {
	writes := &s.paces.writes
	ctx, cancel := context.WithTimeout(ctx, beatTimeout+2*writes.latest())
	defer cancel()
	return writes.retry(ctx, 0, func(ctx context.Context) error { return bucket.PutBytes(ctx, b, key, encode(beatMagic, count)) })
}

func (l *Log) isStuck() bool {
	paces := &l.store.paces
	return l.Stalled() > stuckAfter+2*(paces.writes.latest()+paces.reads.latest())
}

// Stalled returns how long records have been queued with none acknowledged.
func (l *Log) Stalled() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.queue.bytes == 0 {
		return 0
	}
	return time.Since(l.queue.progress)
}
