package pull

import (
	"cmp"
	"sync"

	"github.com/pellucid-freight/terrace/internal/execution/summary"
)

// Measurement merges the replies to one request for sizes. It is safe for concurrent use.
type Measurement struct {
	mu      sync.Mutex
	sizes   []summary.SizeMerger
	budget  int64
	leftOut int
	why     string
}

// NewMeasurement returns an empty measurement of so many summaries.
func NewMeasurement(summaries int) *Measurement {
	return &Measurement{sizes: make([]summary.SizeMerger, summaries)}
}

// Add takes in a reply, which has a size for each summary or none at all.
func (m *Measurement) Add(reply MeasureReply) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, size := range reply.Sizes {
		m.sizes[i].Add(size)
	}
	m.budget = LeastBudget(m.budget, reply.AgentBudget)
	m.leftOut, m.why = m.leftOut+reply.LeftOut, min(cmp.Or(m.why, reply.Why), cmp.Or(reply.Why, m.why))
}

// LeastBudget returns the less of two budgets, of which 0 stands for unknown.
func LeastBudget(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// Reply returns the sum of the replies, which does not depend on their order.
func (m *Measurement) Reply() MeasureReply {
	m.mu.Lock()
	defer m.mu.Unlock()
	reply := MeasureReply{Sizes: make([]summary.Size, len(m.sizes)), AgentBudget: m.budget, LeftOut: m.leftOut, Why: m.why}
	for i := range m.sizes {
		reply.Sizes[i] = m.sizes[i].Size()
	}
	return reply
}
