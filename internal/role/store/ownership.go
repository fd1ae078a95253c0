package store

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

// ownedLog is a log that this node has taken. It has either samples or a catalog.
type ownedLog struct {
	objects *objectlog.Log
	samples *samplelog.Log
	catalog *catalogLog
	// releasing is held during a release. That stops the log before the bucket says so, and an ownership that ended in
	// between would find its own claim, and take the log back.
	releasing await.Gate
	// neededAtFirst is the memory that the log needed at takenAt.
	neededAtFirst int64
	takenAt       time.Time
}

// returnWithin is how soon after a takeover a log's writers are expected back.
const returnWithin = 5 * time.Minute

// neededBytes is how much of the node's budget the log needs. A cut may empty it before its writers are back, and that makes no room.
func (l *ownedLog) neededBytes() int64 {
	needed := l.stats().NeededBytes
	if time.Since(l.takenAt) < returnWithin {
		return max(needed, l.neededAtFirst)
	}
	return needed
}

func (l *ownedLog) close() {
	l.releasing.MustEnter()
	defer l.releasing.Leave()
	if l.samples != nil {
		l.samples.Close()
	}
	l.objects.Close()
}

func (l *ownedLog) stats() samplelog.Stats {
	if l.samples == nil {
		return samplelog.Stats{}
	}
	return l.samples.Stats()
}

// ownership is one attempt to take a log, and the time for which the node then owns it.
type ownership struct {
	// taken is closed once log or err is set.
	taken chan struct{}
	log   *ownedLog
	err   error
	// deposesClone is set if the last owner is another process with this node's id and address.
	deposesClone bool
}

// await returns the log once it has been replayed.
func (t *ownership) await(ctx context.Context) (*ownedLog, error) {
	select {
	case <-t.taken:
		return t.log, t.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// serving returns the log, or nil if it is being replayed or has stopped. A nil ownership has none.
func (t *ownership) serving() *ownedLog {
	if t == nil || t.replaying() || t.log == nil || t.log.objects.Err() != nil {
		return nil
	}
	return t.log
}

func (t *ownership) replaying() bool {
	select {
	case <-t.taken:
		return false
	default:
		return true
	}
}
