package raw

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// The raw nodes' estimate of a query's work chooses among them, the agents that have its series, and all agents.
// See journal/decisions/the-drill-down.md.

const (
	// slowOnRawNodes is how long a query must take there for the agents to be considered.
	slowOnRawNodes = time.Second
	// agentsGain is how many times quicker they must then be. They add two tiers of merges, and the slowest decides.
	agentsGain = 20
	// minAgents is the least for which that can be so, beside a raw node with a few cores.
	minAgents = 200
	// agentCallCost is what a query costs each agent, however little it reads there.
	agentCallCost = 700 * time.Microsecond
)

// slow is the error of RawNodesIfQuick for a query that would take long.
type slow struct {
	*pull.Estimate
	nodes Fleet
}

// timeOnEach returns what the query would cost each of so many agents, if they shared its work evenly.
func (s slow) timeOnEach(agents int) time.Duration {
	return agentCallCost + s.Work/time.Duration(agents)
}

func (s slow) wouldGainFrom(agents int) bool { return agentsGain*s.timeOnEach(agents) <= s.Wall }

// chooseAgents reports whether agents should take a query that another route gave up with err, and returns their sources, or nil for all.
// If they should, it takes their time from this engine's share.
func (a *Attempt) chooseAgents(ctx context.Context, q Query, err error) (holders []plan.Source, gains bool) {
	estimate, ok := errors.AsType[slow](err)
	if !ok || !estimate.wouldGainFrom(estimate.nodes.Agents) {
		return nil, false
	}
	agents := estimate.nodes.Agents
	holders = a.findHolders(ctx, q, estimate)
	if holders != nil {
		agents = min(agents, len(holders))
	}
	if 2*agents > estimate.nodes.Agents {
		holders = nil // The list would save little, and only the panes of all agents are kept for a refresh.
	}
	return holders, estimate.wouldGainFrom(agents) && estimate.nodes.TakeAgentTime(estimate.timeOnEach(agents))
}

// findHolders returns at least the sources that have a query's series. It returns nil if those may be all, or if the store
// does not name them in a small part of the time that the query would take there.
func (a *Attempt) findHolders(ctx context.Context, q Query, estimate slow) []plan.Source {
	selectors := parser.ExtractSelectors(q.Expr)
	if !evaluate.Selective(selectors) || dialect.Contains(q.Expr, hidesItsSamples) {
		return nil
	}
	ctx, cancel := context.WithTimeout(schedule.With(ctx, schedule.Query), estimate.Wall/4)
	defer cancel()
	holders, err := evaluate.SourcesWith(ctx, a.router.Store.Store, estimate.nodes.SourceLabels, SamplesOf(q.Expr, q.Steps), selectors)
	if err != nil {
		return nil
	}
	return holders
}

// hidesItsSamples reports whether a node reads samples that its selectors, or their times as parsed, do not show.
func hidesItsSamples(node parser.Node) bool {
	call, isCall := node.(*parser.Call)
	return dialect.UsesRange(node) || isCall && call.Func.Name == "info"
}

// SamplesOf returns the times of the samples that expr reads at some steps.
func SamplesOf(expr parser.Expr, s eval.Steps) pane.Span {
	from, to := promql.FindMinMaxTime(&parser.EvalStmt{
		Expr: expr, Start: time.UnixMilli(s.Start), End: time.UnixMilli(s.Last()), Interval: time.Duration(s.Step) * time.Millisecond, LookbackDelta: dialect.Lookback,
	})
	return pane.Span{From: from, To: to}
}
