package controller

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

// plan plans queries with two copies of each summary, on all engines. If that does not fit because an engine has left,
// or has little disk, it settles for less, and says how.
func (g *planInputs) plan(queries []plan.Query) (report *planner.Report, concession string) {
	measured := planner.NewMeasured(g.candidates, g.sizes).WithProfiles(g.profiles)
	if g.measuredShare > 0 && g.measuredShare < 1 {
		measured = measured.ForWhole(g.measuredShare)
	}
	report = planner.Plan(queries, g.topology, measured, g.running)
	if report.Fits {
		return report, ""
	}
	topology := g.topology
	topology.Engines = withoutSmallDisks(topology.Engines)
	if len(topology.Engines) < len(g.topology.Engines) {
		fewer := planner.Plan(queries, topology, measured, g.running)
		if fewer.Fits {
			return fewer, "the plan does without the engines that have the least disk, so some summaries may lack a second copy until those have room"
		}
	}
	if g.lacksAnEngine() {
		topology = g.topology
		topology.OneCopy = true
		single := planner.Plan(queries, topology, measured, g.running)
		if single.Fits {
			return single, "the engines that are left have no room for two copies beside the running plan, so some summaries get their second once that has retired"
		}
	}
	return report, ""
}

// shareMeasured returns the part of a fleet of so many shards and agents that a measurement has.
func shareMeasured(measured pull.MeasureReply, shards, agents int) float64 {
	if measured.LeftOut > 0 && !slices.ContainsFunc(measured.Sizes, func(s summary.Size) bool { return s.Series > 0 }) {
		return 0
	}
	ofShards := 1 - float64(measured.ShardsLeftOut)/float64(max(shards, 1))
	answering := max(ofShards*float64(agents), float64(measured.LeftOut+1))
	return ofShards * (1 - float64(measured.LeftOut)/answering)
}

// isBlind reports whether a user's plan has a new summary though nothing could be measured. One that only drops summaries needs no size.
func (g *planInputs) isBlind(state *rules.State, p *plan.Plan) bool {
	if g.measuredShare > 0 || g.retention == 0 {
		return false
	}
	idOf := func(s *plan.Summary) string { return fmt.Sprint(s.Kind, s.Input, s.Grouping) }
	known := map[string]bool{}
	for _, listed := range state.Catalog().Generations {
		if installed := state.Installed(listed.Number); installed != nil && listed.State != plan.Aborted {
			for _, s := range installed.Plan.Summaries {
				known[idOf(s)] = true
			}
		}
	}
	return slices.ContainsFunc(p.Summaries, func(s *plan.Summary) bool { return !known[idOf(s)] })
}

// withoutSmallDisks returns the engines above the largest step between their disk budgets, or all if those are equal.
func withoutSmallDisks(engines []plan.Node) []plan.Node {
	byDisk := slices.SortedFunc(slices.Values(engines), func(a, b plan.Node) int { return cmp.Compare(a.Disk, b.Disk) })
	var least int64
	largestStep := 1.0
	for i := 1; i < len(byDisk); i++ {
		step := float64(byDisk[i].Disk) / float64(max(byDisk[i-1].Disk, 1))
		if step > largestStep {
			largestStep = step
			least = byDisk[i].Disk
		}
	}
	return slices.DeleteFunc(slices.Clone(engines), func(n plan.Node) bool { return n.Disk < least })
}

// lacksAnEngine reports whether the newest generation takes more than its share of the engines, because one has left.
func (g *planInputs) lacksAnEngine() bool {
	if g.newest == nil {
		return false
	}
	beganWithOneCopy := len(g.newest.Engines) == 0
	fewerEngines := len(g.topology.Engines) < len(g.newest.Engines)
	return (beganWithOneCopy || fewerEngines) && !rules.Admissible(g.newest.Plan, g.catalog)
}
