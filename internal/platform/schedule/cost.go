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
}

func (c costs) of(k kind, now time.Time) time.Duration {
	if m, ok := c[k]; ok && now.Sub(m.at) < costLife {
		return m.cost
	}
	return 0
}

// learn records the cost of a kind, and expects the same of those that are waiting. So of a hundred copies of
// a heavy query, only the first few pass through the lanes for cheap work.
func (q *Queue) learn(k kind, cost time.Duration) {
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
	q.costs[k] = measured{cost, now}
	for _, waiting := range q.waiting {
		for _, t := range waiting {
			if t.kind == k {
				t.cost = max(t.least, cost)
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
