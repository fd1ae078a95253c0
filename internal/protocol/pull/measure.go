package pull

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
)

// Measurement merges the replies to one request for sizes. It is safe for concurrent use.
type Measurement struct {
	mu    sync.Mutex
	sizes []summary.SizeMerger
	// profiles are by their metrics.
	profiles map[string]plan.Profile
	budget   int64
	leftOut  int
	why      string
}

// NewMeasurement returns an empty measurement of so many summaries.
func NewMeasurement(summaries int) *Measurement {
	return &Measurement{sizes: make([]summary.SizeMerger, summaries), profiles: map[string]plan.Profile{}}
}

// AddSome takes in the sizes of the summaries with some numbers.
func (m *Measurement) AddSome(numbers []int, sizes []summary.Size) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, size := range sizes {
		m.sizes[numbers[i]].Add(size)
	}
}

// Add takes in a reply, which has a size for each summary or none at all.
func (m *Measurement) Add(reply MeasureReply) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, size := range reply.Sizes {
		m.sizes[i].Add(size)
	}
	for _, profile := range reply.Profiles {
		key := fmt.Sprint(profile.Metrics)
		profile.Agents = append(m.profiles[key].Agents, profile.Agents...)
		m.profiles[key] = profile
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
	for _, key := range slices.Sorted(maps.Keys(m.profiles)) {
		profile := m.profiles[key]
		profile.Agents = slices.Sorted(slices.Values(profile.Agents))
		reply.Profiles = append(reply.Profiles, profile)
	}
	return reply
}
