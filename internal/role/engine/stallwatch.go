package engine

import (
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// retriedWithin is how soon a write that failed comes again. It is too short for one lost write to an idle log to page.
const retriedWithin = 40 * time.Second

// stallWatch follows how long the store's logs have had writes and stored none.
//
// A log whose writes hang is taken over again and again. Each new owner moves its end on, and knows nothing of the stall.
// So a stall lasts until the log stores a record, or no more writes come.
type stallWatch struct {
	mu   sync.Mutex
	logs []logProgress
	// advanced is when some log was last seen to store a record.
	advanced time.Time
}

type logProgress struct {
	// end is that of the log, and newest is its newest record of samples.
	end, newest objectlog.RecordID
	// stalled is when its stall began, or zero. queued is when it last had a write waiting.
	stalled, queued time.Time
}

// observe returns how long the store has had writes and no log has stored any, and how long each log has.
func (w *stallWatch) observe(now time.Time, heads []header.Head) (whole time.Duration, byLog []time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	isFirst := len(w.logs) != len(heads)
	if isFirst {
		w.logs = make([]logProgress, len(heads))
	}
	byLog = make([]time.Duration, len(heads))
	for log, head := range heads {
		p := &w.logs[log]
		if p.update(now, head) && !isFirst {
			w.advanced = now
		}
		if !p.stalled.IsZero() {
			byLog[log] = now.Sub(p.stalled)
		}
		whole = max(whole, byLog[log])
	}
	return min(whole, now.Sub(w.advanced)), byLog
}

// update takes in the log's head, and reports whether it has stored a record since the last.
func (p *logProgress) update(now time.Time, head header.Head) (hasStored bool) {
	end, newest := head.Position.RecordID, objectlog.RecordID{}
	for _, shard := range head.Shards {
		if shard.Position.Seq > newest.Seq {
			newest = shard.Position.RecordID
		}
	}
	hasStored = newest != p.newest || end != p.end && end.Nonce == p.end.Nonce
	p.end, p.newest = end, newest
	if hasStored || now.Sub(p.queued) >= retriedWithin {
		p.stalled = time.Time{}
	}
	if head.Stalled > 0 {
		p.queued = now
		if began := now.Add(-time.Duration(head.Stalled) * time.Millisecond); p.stalled.IsZero() || began.Before(p.stalled) {
			p.stalled = began
		}
	}
	return hasStored
}
