package engine

import (
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// stallWatch follows how long the store's logs have had writes and stored none.
type stallWatch struct {
	mu sync.Mutex
	// ends are those of the logs, and advanced is when one was last seen to change.
	ends     []objectlog.RecordID
	advanced time.Time
	// began has when each log's stall did, or the zero time.
	began []time.Time
}

// observe returns how long the store has had writes and no log has stored any, and how long each log has.
// A log's owner forgets a stall when it gives its queue up or is replaced. So a stall ends only when the log stores a record.
func (w *stallWatch) observe(now time.Time, heads []header.Head) (whole time.Duration, byLog []time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	ends, began, byLog := make([]objectlog.RecordID, len(heads)), make([]time.Time, len(heads)), make([]time.Duration, len(heads))
	for log, head := range heads {
		ends[log], byLog[log] = head.Position.RecordID, time.Duration(head.Stalled)*time.Millisecond
		if log < len(w.ends) && ends[log] == w.ends[log] && !w.began[log].IsZero() {
			byLog[log] = max(byLog[log], now.Sub(w.began[log]))
		}
		if byLog[log] > 0 {
			began[log] = now.Add(-byLog[log])
		}
		whole = max(whole, byLog[log])
	}
	if w.ends != nil && !slices.Equal(ends, w.ends) {
		w.advanced = now
	}
	w.ends, w.began = ends, began
	return min(whole, now.Sub(w.advanced)), byLog
}
