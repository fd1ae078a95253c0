// Package raw evaluates a query on raw samples: on the agents, on the raw nodes, or in the Prometheus engine.
//
// Routes lists the ways that a query may take, and Attempt.Evaluate tries them in order. A route returns a Result, which has
// the value, its as_of and its gaps together, or else says why the next should be tried. It changes nothing of its caller's.
//
// Start with route.go. fleet.go is the evaluation on agents and raw nodes, and attempt.go has a request's turns and limits.
package raw

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// Query is what to evaluate on raw samples. No route changes it.
type Query struct {
	Expr  parser.Expr
	Steps eval.Steps
	// Arrival is when the request arrived. Every route but FewAgents reflects all the writes before it.
	Arrival int64
	// Session owns the memory of the result.
	Session *eval.Session
	// SourceLabels are those of the rule for ties in the Prometheus engine.
	SourceLabels plan.SourceLabels
	// Unsplit is set if only the Prometheus engine may evaluate the query.
	Unsplit bool
	// Planned is set if a plan serves the query when all is well.
	Planned bool
	// Yields lets the raw nodes refuse the query while live panes need them, unless it is of a few hosts.
	Yields bool
	// Defers keeps the query to the cores of the raw nodes that live work leaves, and off the agents, unless it is of a few hosts.
	Defers bool
	// CanWait lets a raw node treat the query so while it has a backlog of writes.
	CanWait bool
	// Few is nil unless the plan's summaries have named all the sources that have the query's series.
	Few *Few
	// CountAbsent, unless nil, counts the sources that are behind or silent at a time. It is called before the samples
	// are read, so that a source which catches up during the read still counts. If that count is outdated,
	// as when the read has waited out an outage of the store, it is called again afterwards.
	CountAbsent func(ctx context.Context, at int64, afterRead bool) census.Count

	// holders, unless nil, has at least the sources whose series the query reads, as of some moment after its arrival.
	holders []plan.Source
}

// Few is the only sources that have series which a query reads. The summaries that named them end a little before now,
// so the list holds only for these Steps, and as of AsOf.
type Few struct {
	Sources []plan.Source
	Steps   eval.Steps
	AsOf    int64
}

// Route is one way to raw samples.
type Route int

// The routes. All but InEngine split the query as the planner would, and have it evaluated beside the samples.
const (
	// FewAgents asks the agents of the sources in Query.Few.
	FewAgents Route = iota + 1
	// RawNodesIfQuick is RawNodes, but gives way with an estimate if that would be slow and there are many agents.
	RawNodesIfQuick
	// AllAgents asks every agent. After another route, it is taken only if that one's estimate shows that they would gain much.
	// It then leaves out the agents that the store's index shows to have none of the query's series, if those are most.
	AllAgents
	// RawNodes asks the owners of the logs that can have the query's series.
	RawNodes
	// InEngine fetches the samples from the store, and evaluates them in the Prometheus engine. It never gives way.
	InEngine
)

// Routes lists the routes that a query may take, in the order in which they are tried.
//
// A route gives way to the next if it cannot evaluate the query, or if its agents fail. A refusal for overload is final,
// so that the load does not move to a costlier route. See journal/decisions/queries-on-raw-nodes.md.
func Routes(q Query) []Route {
	switch {
	case q.Unsplit || len(parser.ExtractSelectors(q.Expr)) == 0:
		return []Route{InEngine}
	case q.Few != nil:
		return []Route{FewAgents, RawNodes, InEngine}
	case q.Planned || q.Defers:
		// All planned queries leave their summaries together, just when the agents are needed to bring those back.
		return []Route{RawNodes, InEngine}
	}
	return []Route{RawNodesIfQuick, AllAgents, RawNodes, InEngine}
}

// Evaluate returns the result of the first of a query's routes that does not give way.
func (a *Attempt) Evaluate(ctx context.Context, q Query) (Result, error) {
	return a.follow(ctx, q, a.router.Routes(q))
}

// follow is Evaluate for some routes, of which the last is InEngine.
func (a *Attempt) follow(ctx context.Context, q Query, routes []Route) (all Result, err error) {
	for _, route := range routes {
		own := q
		if route == AllAgents && err != nil {
			var gains bool
			own.holders, gains = a.chooseAgents(ctx, q, err)
			if !gains {
				continue
			}
		}
		all.AsOf = q.Arrival
		if route == FewAgents {
			own.Steps, all.AsOf = q.Few.Steps, q.Few.AsOf
		}
		if q.CountAbsent != nil && (all.Route == 0 || all.EvaluatedAt != own.Steps.Last()) {
			all.Absent = q.CountAbsent(ctx, own.Steps.Last(), false)
		}
		all.Route, all.EvaluatedAt = route, own.Steps.Last()

		var result Result
		result, err = a.take(ctx, own, route)
		if !a.givesWay(route, err) {
			all.Value = result.Value
			all.include(result)
			break
		}
		all.include(Result{Stats: result.Stats, Gaps: result.Gaps})
		if route == AllAgents {
			all.Stats.NotAgents = err.Error()
		}
	}
	if err == nil && all.Absent.Doubt&census.Outdated != 0 {
		// The doubt stays, since a source may have caught up between the read and this count.
		all.Absent = all.Absent.Max(q.CountAbsent(ctx, all.EvaluatedAt, true))
	}
	return all, err
}

// take evaluates a query by one route.
func (a *Attempt) take(ctx context.Context, q Query, route Route) (Result, error) {
	switch route {
	case FewAgents:
		return a.onAgents(ctx, q, q.Few.Sources)
	case AllAgents:
		return a.onAgents(ctx, q, q.holders)
	case RawNodesIfQuick:
		return a.onRawNodes(ctx, q, slowOnRawNodes)
	case RawNodes:
		return a.onRawNodes(ctx, q, 0)
	default:
		return a.inEngine(ctx, q)
	}
}

// givesWay reports whether a route's error means that the next should be tried. If so, it notes what the rest of the
// request need not find out again.
func (a *Attempt) givesWay(route Route, err error) bool {
	if failed, ok := errors.AsType[*agentFailure](err); ok {
		a.notAgents.CompareAndSwap(nil, failed)
	}
	if eval.IsUnserved(err) && (route == RawNodes || route == RawNodesIfQuick) {
		a.notRawNodes = true
	}
	return eval.IsUnserved(err) || errors.As(err, new(slow))
}

// onAgents is the route to the agents of some sources, or of all if those are nil.
func (a *Attempt) onAgents(ctx context.Context, q Query, sources []plan.Source) (Result, error) {
	if failed := a.notAgents.Load(); failed != nil {
		return Result{}, failed
	}
	agents, err := a.findAgents(ctx, sources == nil)
	if err != nil {
		return Result{}, orUnserved(ctx, err, true)
	}
	a.askedAgents = true
	f := &fleetEvaluation{attempt: a, query: q, fleet: agents, onlySources: sources}
	return f.run(ctx)
}

// findAgents needs the store, for its heads. Its silence ends a request for all agents as it would end a read.
// One that the plan serves by a few waits on, since another raw node may be about to take over.
func (a *Attempt) findAgents(ctx context.Context, all bool) (Fleet, error) {
	a.watch()
	if all {
		before := a.reading.Swap(a)
		defer a.reading.Store(before)
	}
	agents, err := a.router.Agents(ctx)
	if wire.Is(err, wire.Unavailable) && a.silent.Load() {
		return Fleet{}, ErrSilent // No takeover came, so a read of the store would only wait again.
	}
	return agents, err
}

// onRawNodes is the route to the raw nodes. Unless within is 0, it fails with slow if they would take longer and there are many agents.
func (a *Attempt) onRawNodes(ctx context.Context, q Query, within time.Duration) (Result, error) {
	if a.router.RawNodes == nil || a.notRawNodes {
		return Result{}, eval.Unserved{Reason: "the raw nodes do not evaluate it"}
	}
	if !a.askedRawNodes {
		a.askedRawNodes = true
		a.admitted.Store(false) // A turn at the agents is no claim on one here.
	}
	err := a.dependOnStore()
	if err != nil {
		return Result{}, err
	}
	nodes, err := a.router.RawNodes(ctx, parser.ExtractSelectors(q.Expr))
	if err != nil {
		return Result{}, storeError(ctx, err)
	}
	f := &fleetEvaluation{attempt: a, query: q, fleet: nodes, narrow: fragment.Narrow(q.Expr), oldestRead: latest}
	if a.router.Agents != nil && nodes.Agents >= minAgents && !f.narrow {
		f.within = within
	}
	result, err := f.run(ctx)
	if estimate, ok := errors.AsType[*pull.Estimate](err); ok {
		return result, slow{estimate, nodes}
	} else if err != nil {
		return result, err
	}
	if notice := nodes.Notice(f.oldestRead); notice != nil {
		result.Notices.Add(notice)
	}
	return result, nil
}

// inEngine is the route to the Prometheus engine over the raw store, with the rule for ties.
func (a *Attempt) inEngine(ctx context.Context, q Query) (result Result, err error) {
	if q.Defers && !fragment.Narrow(q.Expr) {
		ctx = schedule.With(ctx, schedule.Background)
	}
	run := func(ctx context.Context, rehearsed *eval.Rehearsal) {
		own := dialect.Clone(q.Expr)
		dialect.ApplyTieRule(own, q.SourceLabels, nil)
		result.Value, result.Notices, err = q.Session.Prometheus(ctx, own, a, q.Steps, rehearsed)
	}
	series, samples := a.series, a.samples
	run(context.WithValue(ctx, unrehearsedKey{}, true), nil)
	if errors.Is(err, errUnrehearsed) {
		a.series, a.samples = series, samples
		run(ctx, q.Session.NewRehearsal(ctx))
	}
	if vector, ok := result.Value.(promql.Vector); ok && !q.Steps.Ordered(q.Expr) {
		slices.SortFunc(vector, func(a, b promql.Sample) int { return labels.Compare(a.Metric, b.Metric) })
	}
	if a.readStore {
		result.Via = ViaStore
	}
	return result, err
}
