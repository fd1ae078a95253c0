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
	// stalls are those of the logs, and slowed is when one last advanced after a long one.
	stalls []time.Duration
	slowed time.Time
}

// slowFor is how long a store counts as slow after a write that took longer than rules allow for.
const slowFor = 30 * time.Second

func (w *stallWatch) isSlow(now time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return now.Sub(w.slowed) < slowFor
}

// observe returns how long the store has had writes and no log has stored any.
func (w *stallWatch) observe(now time.Time, heads []header.Head) (stalled time.Duration) {
	ends := make([]objectlog.RecordID, len(heads))
	stalls := make([]time.Duration, len(heads))
	for log, head := range heads {
		ends[log] = head.Position.RecordID
		stalls[log] = time.Duration(head.Stalled) * time.Millisecond
		stalled = max(stalled, stalls[log])
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ends != nil && !slices.Equal(ends, w.ends) {
		w.advanced = now
	}
	for log := range min(len(ends), len(w.ends)) {
		if ends[log] != w.ends[log] && 2*w.stalls[log] >= sealDelay { // A write may also wait for the one before it.
			w.slowed = now
		}
	}
	w.ends, w.stalls = ends, stalls
	return min(stalled, now.Sub(w.advanced))
}
