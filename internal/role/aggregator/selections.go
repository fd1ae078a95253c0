package aggregator

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// Of a large plan, each host has the metrics of only a few summaries. The source table knows every metric that a source has had
// up to its cursor, so all other panes are blank, and need no call, merge or cache. journal/summaries-follow-metrics.md has the figures.

// maxArchived bounds the summaries of one plan that a shard archives. Each bundle takes a file for every window.
const maxArchived = 1024

// planName tells apart all plans that were ever installed.
type planName struct{ generation, id uint64 }

func nameOf(p *plan.Plan) planName { return planName{p.Generation, p.ID} }

func (name planName) isAmong(plans map[uint64]*plan.Plan) bool {
	return plans[name.generation] != nil && plans[name.generation].ID == name.id
}

// indexes caches the plan.Index of each installed plan. It is safe for concurrent use.
type indexes struct {
	mu     sync.Mutex
	byPlan map[planName]*plan.Index
}

func (x *indexes) of(p *plan.Plan) *plan.Index {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.byPlan[nameOf(p)] == nil {
		x.byPlan[nameOf(p)] = plan.NewIndex(p.Summaries)
	}
	return x.byPlan[nameOf(p)]
}

// selections are the summaries of one plan that a shard's sources can add to. They are immutable.
// The source table forgets them when a contributor is replaced or gains a metric, in the step that moves its cursor.
type selections struct {
	// each is in the order of the source table's contributors, and all is their union.
	each []plan.Selection
	all  plan.Selection
	// archived are the summaries that most contributors have, since evaluating them again costs most.
	archived plan.Selection
}

// selectionsOf returns the selections of an installed plan, at the source table's cursor. The caller holds the lock.
func (s *shard) selectionsOf(p *plan.Plan) *selections {
	known := s.table.selections[nameOf(p)]
	if known != nil {
		return known
	}
	found := &selections{}
	index := s.indexes.of(p)
	counts := map[int]int{}
	for _, c := range s.table.contributors {
		selected := index.Select(c.metrics)
		found.each = append(found.each, selected)
		for n := range selected.All() {
			found.all.Add(n)
			counts[n]++
		}
	}
	byCount := slices.SortedStableFunc(found.all.All(), func(a, b int) int { return cmp.Compare(counts[b], counts[a]) })
	found.archived.Add(byCount[:min(len(byCount), maxArchived)]...)
	s.table.selections[nameOf(p)] = found
	return found
}

// selected returns the summaries of an installed plan that any of the shard's sources can add to.
func (s *shard) selected(p *plan.Plan) plan.Selection {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.selectionsOf(p).all
}

// keepSelections drops the selections of every plan but the given ones.
func (a *Aggregator) keepSelections(plans map[uint64]*plan.Plan) {
	a.indexes.mu.Lock()
	maps.DeleteFunc(a.indexes.byPlan, func(name planName, _ *plan.Index) bool { return !name.isAmong(plans) })
	a.indexes.mu.Unlock()
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.shards {
		s.mu.Lock()
		if s.table != nil {
			maps.DeleteFunc(s.table.selections, func(name planName, _ *selections) bool { return !name.isAmong(plans) })
		}
		s.mu.Unlock()
	}
}

// among returns the indexes of the wants whose summaries are selected.
func among(selected plan.Selection, wants []pull.Want) (indexes []int) {
	for i := range wants {
		if selected.Has(wants[i].Key.Summary) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}
