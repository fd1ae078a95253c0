package aggregator

import (
	"context"
	"sync"

	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// stragglerShare divides a shard's contributors into the most that count as stragglers.
const stragglerShare = 8

// liveCalls holds one turn for all of a shard's calls for live panes. Few other calls begin meanwhile.
// To wait for stragglers takes no core, so it holds none while only those are left. The zero value is ready.
type liveCalls struct {
	mu   sync.Mutex
	open int
	turn *schedule.Turn
}

// begin counts a call until end is called. The shard has so many contributors.
func (l *liveCalls) begin(calls *schedule.Queue, contributors int) (end func()) {
	count := func(n int) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.open += n
		switch {
		case l.open <= contributors/stragglerShare:
			l.turn.Leave()
			l.turn = nil
		case l.turn == nil:
			// The lane has no limit, so this neither waits nor fails.
			l.turn, _ = calls.Enter(schedule.With(context.Background(), schedule.Live), schedule.Work{})
		}
	}
	count(1)
	return func() { count(-1) }
}
