package schedule

import (
	"maps"
	"time"

	"github.com/cespare/xxhash/v2"
)

// kind is a hash of Work.Kind, or 0 if there is none. A collision only misplaces some work.
type kind uint64

func kindOf(name string) kind {
	if name == "" {
		return 0
	}
	return kind(xxhash.Sum64String(name))
}

const (
	// costLife is how long a cost is believed. A cheap query that once met a stalled store must get another chance.
	costLife = 30 * time.Second
	// maxKinds bounds the costs that are remembered.
	maxKinds = 4096
)

// costs has how long the last work of each kind took.
type costs map[kind]measured

type measured struct {
	cost time.Duration
	at   time.Time
	// whole means that the work ran to its end. Otherwise the cost is only a lower bound.
	whole bool
}

// costAt returns the cost, or 0 once it is too old to believe.
func (m measured) costAt(now time.Time) time.Duration {
	if now.Sub(m.at) < costLife {
		return m.cost
	}
	return 0
}

// expect tells a turn what its kind last took, if anything.
func (t *Turn) expect(m measured, now time.Time) {
	t.cost = max(t.least, m.costAt(now))
	// A kind that was slow, and has been forgiven, must prove itself again.
	t.known = m.whole && (t.cost >= m.cost || m.cost < t.queue.lanes[0].Limit)
}

// learn records the cost of a kind, and expects the same of those that are waiting. So of a hundred copies of
// a heavy query, only the first few pass through the lanes for cheap work.
func (q *Queue) learn(from *Turn, cost time.Duration, whole bool) {
	k := from.kind
	if k == 0 {
		return
	}
	now := time.Now()
	if len(q.costs) >= maxKinds {
		maps.DeleteFunc(q.costs, func(_ kind, m measured) bool { return now.Sub(m.at) >= costLife })
		if len(q.costs) > maxKinds/2 {
			clear(q.costs)
		}
	}
	if !whole && cost <= q.costs[k].costAt(now) {
		return
	}
	q.costs[k] = measured{cost, now, whole}
	for _, waiting := range q.waiting {
		for _, t := range waiting {
			if t.kind == k {
				t.expect(q.costs[k], now)
			}
		}
	}
	q.shed()
}
