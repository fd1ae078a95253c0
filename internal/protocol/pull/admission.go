package pull

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// A merge that waited for room with half a sum could wait for another that does the same. So a slice waits before it
// calls any child, until the room has all that it is expected to take.

// sumOverPanes is the most that a merger holds for each byte of finished panes. Native histograms reach it.
const sumOverPanes = 10

// sumBytes returns about the most that a merger holds for some wants.
func sumBytes(p *plan.Plan, wants []Want) (bytes int64) {
	for _, want := range wants {
		s, panes := p.Summary(want.Key), float64(want.Summary(p).Grid.Count(want.Span))
		ofShard, all := s.Reserved[plan.Aggregator], s.Reserved[plan.Engine]
		// The reservation has the keys, which a slice holds once and not for each pane.
		onePane := float64(ofShard.Bytes) * max(1, float64(all.Groups)/float64(max(1, ofShard.Groups)))
		finished := HistoryDensity(s, plan.Engine) * float64(want.Span.To-want.Span.From+1) * panes / float64(max(1, s.Grid.Count(want.Span)))
		bytes += int64(min(panes*onePane, onePane+sumOverPanes*finished))
	}
	return bytes
}

// line names the slices that may wait for each other without bound. One of each line is always let in.
//
// A root waits for mergers, which wait only for shards, so those two cannot deadlock. And a plan or a priority whose shards are slow holds up no other.
type line struct {
	priority schedule.Priority
	isRoot   bool
	plan     uint64
}

// compare puts the more urgent first, and then mergers, since roots wait for them.
func (l line) compare(other line) int {
	rank := map[bool]int{true: 1}
	return cmp.Or(cmp.Compare(l.priority, other.priority), rank[l.isRoot]-rank[other.isRoot])
}

// admission lets slices in by their expected bytes, in the order of their lines and then of their arrival. It is safe for concurrent use.
type admission struct {
	limit int64

	mu       sync.Mutex
	reserved int64
	running  map[line]int
	waiting  []*waitingSlice
}

type waitingSlice struct {
	line
	bytes    int64
	admitted chan struct{}
}

// enter waits until a slice may begin. Unless it fails, the caller must call leave.
func (a *admission) enter(ctx context.Context, l line, bytes int64) (leave func(), _ error) {
	own := &waitingSlice{l, min(bytes, a.limit), make(chan struct{})}
	leave = func() {
		a.change(func() {
			if i := slices.Index(a.waiting, own); i >= 0 {
				a.waiting = slices.Delete(a.waiting, i, i+1)
				return
			}
			a.reserved -= own.bytes
			a.running[l]--
			if a.running[l] == 0 {
				delete(a.running, l)
			}
		})
	}
	a.change(func() {
		a.waiting = append(a.waiting, own)
		slices.SortStableFunc(a.waiting, func(x, y *waitingSlice) int { return x.compare(y.line) })
	})
	select {
	case <-own.admitted:
		return leave, nil
	case <-ctx.Done():
		leave()
		return nil, ctx.Err()
	}
}

// change makes one under the lock, and lets in the slices that may begin. No slice takes room that an earlier one waits for.
func (a *admission) change(f func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	f()
	isFull := false
	a.waiting = slices.DeleteFunc(a.waiting, func(w *waitingSlice) bool {
		if a.running[w.line] > 0 && (isFull || a.reserved+w.bytes > a.limit) {
			isFull = true
			return false
		}
		a.reserved += w.bytes
		a.running[w.line]++
		close(w.admitted)
		return true
	})
}
