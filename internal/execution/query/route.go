package query

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// What summaries cannot serve is split as the planner would split it, and evaluated by the raw nodes beside their samples.
// If they find that it would take long, and the agents would be much quicker and have time to spare, it goes to the agents.
// A planned query never does: all of them leave their summaries together, just when the agents are needed to bring those back.
// What cannot be split is evaluated here, by the Prometheus engine, on samples from the store.
// A refusal for overload is final, so that the load does not move to a costlier way. See journal/queries-on-raw-nodes.md.

// Pushdown is Summaries whose raw nodes can evaluate queries.
type Pushdown interface {
	// RawNodes returns the raw nodes that can have series of some selectors, for one request.
	RawNodes(ctx context.Context, selectors [][]*labels.Matcher) (Fleet, error)
}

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

// fromRaw evaluates a whole query, which it may use up, on raw samples.
func (r *request) fromRaw(ctx context.Context, expr parser.Expr, s steps) (parser.Value, error) {
	defer r.watchForRecovery(ctx)()
	if r.mayAskAllAgents() {
		return r.preferAgents(ctx, expr, s)
	}
	if r.reader.planned.Load() {
		return r.fromRawNodes(ctx, expr, s)
	}
	value, err := r.onRawNodes(ctx, expr, s, slowOnRawNodes)
	estimate, slow := errors.AsType[*pull.Estimate](err)
	switch {
	case !slow:
		return value, err
	case r.agentsWouldGain(estimate):
		return r.fromAgentsOrStore(ctx, expr, s)
	}
	return r.fromRawNodes(ctx, expr, s)
}

// agentsWouldGain reports whether the agents should take a query from the raw nodes. If so, it takes their time from this engine's share.
func (r *request) agentsWouldGain(estimate *pull.Estimate) bool {
	nodes := r.reader.rawNodes
	each := agentCallCost + estimate.Work/time.Duration(nodes.Agents)
	return agentsGain*each <= estimate.Wall && nodes.TakeAgentTime(each)
}

// preferAgents is fromRaw with Answerer.AskAllAgents.
func (r *request) preferAgents(ctx context.Context, expr parser.Expr, s steps) (parser.Value, error) {
	// The store's index finds one host or pod sooner than all agents can say that they lack it. A recorded
	// metric has few series too, and a ruler may have written it straight to the store.
	narrow := fragment.Narrow(expr)
	if !narrow && (r.prepared == nil || !r.prepared.recorded) {
		return r.fromAgentsOrStore(ctx, expr, s)
	}
	value, refusal := r.fromRawNodes(ctx, dialect.Clone(expr), s)
	if FailureOf(refusal) != Unavailable || ctx.Err() != nil || errors.Is(refusal, errSilent) || !narrow {
		return value, refusal
	}
	r.reader.leaveStore()
	value, err := r.fromAllAgents(ctx, expr, s)
	if errors.As(err, new(unserved)) {
		return nil, refusal
	}
	return value, err
}

func (r *request) fromAgentsOrStore(ctx context.Context, expr parser.Expr, s steps) (parser.Value, error) {
	value, err := r.fromAllAgents(ctx, expr, s)
	if errors.As(err, new(unserved)) {
		return r.fromRawNodes(ctx, expr, s)
	}
	return value, err
}

// fromAllAgents is fromFleet on the agents, and notes why it returns unserved.
func (r *request) fromAllAgents(ctx context.Context, expr parser.Expr, s steps) (parser.Value, error) {
	value, err := r.fromFleet(ctx, expr, s)
	if why, ok := errors.AsType[unserved](err); ok {
		r.answer.Stats.NotAgents, r.answer.Asked = why.reason, nil
	}
	return value, err
}

// maySplit reports whether anything but the Prometheus engine may evaluate the request.
func (r *request) maySplit() bool {
	return r.Origin != FromStore && (r.Lookback == 0 || r.Lookback == dialect.Lookback)
}

func (r *request) mayAskAllAgents() bool { return r.AskAllAgents && r.Agents != nil && r.maySplit() }

// fromRawNodes evaluates a whole query, which it may use up, on the store's samples.
func (r *request) fromRawNodes(ctx context.Context, expr parser.Expr, s steps) (parser.Value, error) {
	return r.onRawNodes(ctx, expr, s, 0)
}

// onRawNodes is fromRawNodes. If that would take longer than within, and there are many agents, it fails with a *pull.Estimate.
func (r *request) onRawNodes(ctx context.Context, expr parser.Expr, s steps, within time.Duration) (parser.Value, error) {
	pushdown, ok := r.summaries.(Pushdown)
	selectors := parser.ExtractSelectors(expr)
	if !ok || !r.maySplit() || len(selectors) == 0 || r.reader.notRawNodes {
		return r.fromStore(ctx, expr, s)
	}
	if r.reader.rawNodes == nil {
		r.reader.rawNodes = &Fleet{}
		r.reader.admitted.Store(false) // A turn at the agents is no claim on one here.
	}
	err := r.reader.dependOnStore()
	if err != nil {
		return nil, err
	}
	nodes, err := pushdown.RawNodes(ctx, selectors)
	if err != nil {
		return nil, storeError(ctx, err)
	}
	nodes.narrow, nodes.oldestRead = fragment.Narrow(expr), latest
	if r.Agents != nil && nodes.Agents >= minAgents && !nodes.narrow {
		nodes.within = within
	}
	r.reader.rawNodes = &nodes
	value, err := r.fromOtherFleet(ctx, &nodes, expr, s)
	r.answer.Gaps = append(r.answer.Gaps, nodes.Gaps...)
	if errors.As(err, new(unserved)) {
		r.answer.Asked, r.reader.notRawNodes = nil, true
		return r.fromStore(ctx, expr, s)
	}
	if err != nil {
		return nil, err
	}
	if notice := nodes.Notice(nodes.oldestRead); notice != nil {
		r.answer.Annotations.Add(notice)
	}
	return value, nil
}

// askRawNodes is send for the raw nodes, which have their own queues.
func (r *request) askRawNodes(ctx context.Context, request pull.LogPanesRequest) ([]pull.Result, pull.Stats, error) {
	if r.reader.planned.Load() {
		turn, err := r.reader.wait(ctx, r.fallbackCalls, "the raw store", schedule.Work{})
		if err != nil {
			return nil, pull.Stats{}, r.reader.whyQueueIsFull(err)
		}
		defer turn.Leave()
	}
	request.Narrow, request.Within = r.fleet.narrow, r.fleet.within
	results, stats, err := r.fleet.RawNodes.Evaluate(ctx, request)
	switch {
	case err == nil || errors.As(err, new(*pull.Estimate)):
	case wire.LessMayFit(err) || wire.Is(err, wire.OverBudget) || wire.Is(err, wire.Invalid):
		// Fewer panes may do, or else the Prometheus engine.
	case wire.Is(err, wire.Busy):
		err = failf(Unavailable, "%v", err)
	default:
		err = storeError(ctx, err)
	}
	return results, stats, err
}
