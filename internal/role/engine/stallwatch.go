package engine

import (
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// stallWatch tells a store that takes no writes from one in which only some logs take none.
type stallWatch struct {
	mu sync.Mutex
	// ends are those of the logs, and advanced is when one was last seen to change.
	ends     []objectlog.RecordID
	advanced time.Time
}

// observe returns how long the store has had writes and no log has stored any.
func (w *stallWatch) observe(now time.Time, heads []header.Head) (stalled time.Duration) {
	ends := make([]objectlog.RecordID, len(heads))
	for log, head := range heads {
		ends[log] = head.Position.RecordID
		stalled = max(stalled, time.Duration(head.Stalled)*time.Millisecond)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ends != nil && !slices.Equal(ends, w.ends) {
		w.advanced = now
	}
	w.ends = ends
	return min(stalled, now.Sub(w.advanced))
}
