package aggregator

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// askedTogether is about how far apart one pass's first requests reach a shard, from all engines.
const askedTogether = 5 * time.Second

// swathGate lets swathsAtOnce evaluations of one plan's history through. The zero value is ready.
//
// A swath reaches an engine only once the last shard has it, and requests reach each shard in another order. In order of arrival
// a dozen swaths would all end together, and the engines' links stand idle until then. So of the swaths that were
// asked for together, all shards take the newest first. No later one passes them, or a strand that is far ahead would wait until it timed out.
type swathGate struct {
	mu      sync.Mutex
	running int
	// waiting is in order of arrival.
	waiting []*waitingSwath
}

type waitingSwath struct {
	arrived  time.Time
	priority schedule.Priority
	// end is its newest time, and first the least of its keys.
	end      int64
	first    pane.Key
	admitted chan struct{}
}

func (w *waitingSwath) compare(other *waitingSwath) int {
	return cmp.Or(cmp.Compare(w.priority, other.priority), cmp.Compare(other.end, w.end), w.first.Compare(other.first))
}

// enter waits for a place for some wants. Unless it fails, the caller must leave.
func (g *swathGate) enter(ctx context.Context, wants []pull.Want) error {
	own := &waitingSwath{arrived: time.Now(), priority: schedule.PriorityOf(ctx), end: wants[0].Span.To, first: wants[0].Key, admitted: make(chan struct{})}
	for _, want := range wants {
		own.end = max(own.end, want.Span.To)
		if want.Key.Compare(own.first) < 0 {
			own.first = want.Key
		}
	}
	g.change(func() { g.waiting = append(g.waiting, own) })
	select {
	case <-own.admitted:
		return nil
	case <-ctx.Done():
	}
	g.change(func() {
		if i := slices.Index(g.waiting, own); i >= 0 {
			g.waiting = slices.Delete(g.waiting, i, i+1)
		} else {
			g.running--
		}
	})
	return ctx.Err()
}

func (g *swathGate) leave() { g.change(func() { g.running-- }) }

// change makes one under the lock, and gives out the free places.
func (g *swathGate) change(f func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	f()
	for ; g.running < swathsAtOnce && len(g.waiting) > 0; g.running++ {
		next := 0
		for i, w := range g.waiting {
			if w.arrived.Sub(g.waiting[0].arrived) < askedTogether && w.compare(g.waiting[next]) < 0 {
				next = i
			}
		}
		close(g.waiting[next].admitted)
		g.waiting = slices.Delete(g.waiting, next, next+1)
	}
}
