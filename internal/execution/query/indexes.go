package query

import (
	"maps"
	"slices"
	"sync"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
)

// indexes builds the index of each plan once. That parses the whole plan, which for a large one takes far longer than a query.
type indexes struct {
	mu     sync.Mutex
	byPlan map[*plan.Plan]func() *fragment.Index
}

// of returns the index of p, and waits if it is being built.
func (x *indexes) of(p *plan.Plan) *fragment.Index {
	x.mu.Lock()
	if x.byPlan == nil {
		x.byPlan = map[*plan.Plan]func() *fragment.Index{}
	}
	build := x.byPlan[p]
	if build == nil {
		build = sync.OnceValue(func() *fragment.Index { return fragment.NewIndex(p) })
		x.byPlan[p] = build
	}
	x.mu.Unlock()
	return build()
}

// Prepare indexes the plans that are staged or serve, so that no request waits for that. It forgets all others.
func (e *Answerer) Prepare(plans []*plan.Plan) {
	e.indexes.mu.Lock()
	maps.DeleteFunc(e.indexes.byPlan, func(p *plan.Plan, _ func() *fragment.Index) bool { return !slices.Contains(plans, p) })
	e.indexes.mu.Unlock()
	for _, p := range plans {
		_ = guard.Run(func() error { e.indexes.of(p); return nil }) // Each request that needs the index gets the same panic.
	}
}
