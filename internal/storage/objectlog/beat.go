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

// Beat counts as a call: the owner shows other nodes within a second that it is alive. Append, Head and Check do so by
// themselves. An owner that nobody calls writes nothing.
func (l *Log) Beat() { l.called.Store(true) }

// beatLoop overwrites one object of the epoch. That is harmless however late a write arrives, since watchers only look
// for a change.
func (l *Log) beatLoop() {
	ticker := time.NewTicker(beatInterval)
	defer ticker.Stop()
	for count := uint64(1); ; count++ {
		select {
		case <-ticker.C:
		case <-l.Done():
			return
		}
		called := l.called.Swap(false)
		if l.replaying.Load() || called && !l.isStuck() {
			l.writeBeat(count)
		}
	}
}

func (l *Log) writeBeat(count uint64) {
	ctx, cancel := context.WithTimeout(l.ctx, beatTimeout)
	defer cancel()
	err := bucket.PutBytes(ctx, l.objects, beatKey(l.epoch), encode(beatMagic, count))
	if err != nil {
		l.noteTrouble(err)
	}
}

func (l *Log) isStuck() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.queue.bytes > 0 && time.Since(l.queue.progress) > stuckAfter
}
