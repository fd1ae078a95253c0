package objectlog

import (
	"context"
	"fmt"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// A log whose newest segments are lost looks like one whose owner crashed sooner. So an owner notes in another object
// how far it has acknowledged. No write waits for that note. One that is late or lost only shows less.

// endNoteInterval is the least time from one note to the next.
const endNoteInterval = time.Second

func endNoteKey(epoch uint64) string { return beatKey(epoch) + "-end" }

func (l *Log) endNoteLoop() {
	for l.Err() == nil {
		select {
		case <-l.endNoteWanted:
		case <-l.Done():
			return
		}
		l.mu.Lock()
		note := encode(beatMagic, l.head.Seq)
		l.mu.Unlock()
		err := retry(l.ctx, func(ctx context.Context) error { return bucket.PutBytes(ctx, l.objects, endNoteKey(l.epoch), note) })
		if err != nil {
			l.endNoteWanted.Send()
		}
		await.Sleep(l.ctx, endNoteInterval)
	}
}

// readEndNote returns a Seq up to which an epoch's owner has acknowledged records, or 0.
func readEndNote(ctx context.Context, objects bucket.Bucket, epoch uint64) (uint64, error) {
	acknowledged, err := load[uint64](ctx, objects, beatMagic, endNoteKey(epoch))
	if isLost(err) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	return *acknowledged, nil
}

// checkReaches notes the damage if the log has ended before a record that was acknowledged.
func (r *replayer) checkReaches(acknowledged uint64) {
	if r.damage == "" && r.last.Seq < acknowledged {
		r.damage = fmt.Sprintf("records %d to %d are missing", r.last.Seq+1, acknowledged)
	}
}
