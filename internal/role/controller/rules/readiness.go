package rules

import (
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// Reports has the recent report of each node that has one, by id.
type Reports map[string]*controlapi.NodeReport

// Generation returns what a node says of a generation, or nil if it has not prepared it.
func (r Reports) Generation(id string, generation uint64) *controlapi.GenerationReport {
	if report := r[id]; report != nil {
		for i, g := range report.Generations {
			if g.Generation == generation {
				return &report.Generations[i]
			}
		}
	}
	return nil
}

// Assessment is how far the engines are with a plan. An engine's panes are complete only if every tier
// below it has delivered, so its readiness is theirs too.
type Assessment struct {
	// Summaries are indexed as the plan's are.
	Summaries []SummaryState
	// Engines says, for each holder that is up, whether all its summaries are ready.
	Engines map[string]bool
}

// SummaryState is the state of a summary over its holders that are up.
type SummaryState struct {
	Holders, ReadyHolders int
	// CoarseHolders have at least the coarse steps.
	CoarseHolders int
	// Progress is that of the slowest.
	Progress float64
	// Bytes is the most that any holds.
	Bytes int64
	// Crossed is set if any says that its join crosses sources.
	Crossed bool
	// Problem is one that a holder reports. wire.OverBudget comes before any other.
	Problem *wire.Error
}

// Ready reports whether the summary is ready on every holder that is up, and on at least one.
func (s SummaryState) Ready() bool { return s.Holders > 0 && s.ReadyHolders == s.Holders }

// Outgrown reports whether the summary is over its reservation.
func (s SummaryState) Outgrown() bool { return s.Problem != nil && s.Problem.Code == wire.OverBudget }

// Coarse reports whether the plan may become active: each summary has its coarse steps on every holder that is up, and on at least one.
func (a Assessment) Coarse() bool {
	return !slices.ContainsFunc(a.Summaries, func(s SummaryState) bool { return s.Holders == 0 || s.CoarseHolders < s.Holders })
}

// Stuck reports whether some summary cannot become ready without a new plan.
func (a Assessment) Stuck() bool {
	return slices.ContainsFunc(a.Summaries, func(s SummaryState) bool { return s.Holders == 0 || s.Outgrown() })
}

// Ready reports whether the plan serves its whole history at every step.
func (a Assessment) Ready() bool {
	return !slices.ContainsFunc(a.Summaries, func(s SummaryState) bool { return !s.Ready() })
}

// Assess reads the reports of a plan's holders. One that is up and has no recent report is not ready.
func Assess(p *plan.Plan, catalog *plan.Catalog, reports Reports) Assessment {
	a := Assessment{Summaries: make([]SummaryState, len(p.Summaries)), Engines: map[string]bool{}}
	held := map[string][]int{}
	for i, s := range p.Summaries {
		for _, id := range s.Engines {
			held[id] = append(held[id], i)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(held)) {
		if n, ok := catalog.Node(id); !ok || n.Down {
			continue
		}
		said := map[int]controlapi.SummaryReport{}
		if g := reports.Generation(id, p.Generation); g != nil {
			for _, s := range g.Summaries {
				if s.Key.Generation == p.Generation {
					said[s.Key.Summary] = s
				}
			}
		}
		a.Engines[id] = true
		for _, i := range held[id] {
			state, report := &a.Summaries[i], said[i]
			if report.Ready || report.Coarse {
				state.CoarseHolders++
			}
			if report.Ready {
				state.ReadyHolders++
				report.Progress = 1
			} else {
				a.Engines[id] = false
			}
			if state.Holders++; state.Holders == 1 || report.Progress < state.Progress {
				state.Progress = report.Progress
			}
			state.Crossed = state.Crossed || report.Crossed
			if state.Bytes = max(state.Bytes, report.Bytes); report.Problem != nil && !state.Outgrown() {
				state.Problem = report.Problem
			}
		}
	}
	return a
}
