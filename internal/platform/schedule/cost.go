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
	// mostKinds bounds the costs that are remembered.
	mostKinds = 4096
)

// costs has how long the last work of each kind took.
type costs map[kind]measured

type measured struct {
	cost time.Duration
	at   time.Time
	// whole means that the work ran to its end. Otherwise the cost is only a lower bound.
	whole bool
	// charged means that the work was charged, though its caller may not have foreseen that.
	charged bool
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
	t.cost, t.metered = max(t.least, m.costAt(now)), t.metered || m.charged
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
	if len(q.costs) >= mostKinds {
		maps.DeleteFunc(q.costs, func(_ kind, m measured) bool { return now.Sub(m.at) >= costLife })
		if len(q.costs) > mostKinds/2 {
			clear(q.costs)
		}
	}
	if !whole && cost <= q.costs[k].costAt(now) {
		return
	}
	q.costs[k] = measured{cost, now, whole, from.charged > 0}
	for _, waiting := range q.waiting {
		for _, t := range waiting {
			if t.kind == k {
				t.expect(q.costs[k], now)
			}
		}
	}
	q.shed()
}

// meterSlack is how long an unused allowance is kept, and the most that is ever owed.
const meterSlack = 10 * time.Second

// meter spreads charges over time, at so many cores.
type meter struct {
	cores float64
	// paid is when the charges so far will have been paid. timer is set until then.
	paid  time.Time
	timer *time.Timer
}

func (m *meter) owing() bool { return m.timer != nil }

func isMetered(t *Turn) bool { return t.metered }

// Charge counts processor time that the work has cost the resource. See Resource.Cores.
func (t *Turn) Charge(cost time.Duration) {
	if t == nil || t.queue.meter.cores == 0 {
		return
	}
	q, m := t.queue, &t.queue.meter
	q.mu.Lock()
	defer q.mu.Unlock()
	t.charged += cost
	now := time.Now()
	owed := max(m.paid.Sub(now), -meterSlack) + time.Duration(min(float64(cost)/m.cores, float64(2*meterSlack)))
	m.paid = now.Add(min(owed, meterSlack))
	if owed > 0 && !m.owing() {
		m.timer = time.AfterFunc(m.paid.Sub(now), q.settle)
	}
}

// settle lets metered work start again, unless more has been charged meanwhile.
func (q *Queue) settle() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if owed := time.Until(q.meter.paid); owed > 0 {
		q.meter.timer.Reset(owed)
		return
	}
	q.meter.timer = nil
	q.dispatch()
}
