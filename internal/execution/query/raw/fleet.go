package raw

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// A query is split as the planner would split it, evaluated by the agents or the raw nodes on their own samples, and finished
// here by the code that finishes a planned query. journal/decisions/queries-on-agents.md has the alternatives.

// Fleet is the nodes that one route asks. What they return reflects every write acknowledged before the Fleet was made.
type Fleet struct {
	// Either Asker is set, for the agents, or RawNodes.
	Asker
	RawNodes     Evaluator
	SourceLabels plan.SourceLabels
	// ForgottenBefore and Gaps are what the store's heads said, if the agents are asked.
	ForgottenBefore int64
	Gaps            []Gap
	// OpenGaps returns gaps that are no older than the replies so far. It is nil for a fleet whose store has none.
	OpenGaps func(context.Context) ([]Gap, error)
	// Agents is about how many there are.
	Agents int

	// The rest is only for raw nodes. TakeAgentTime reports whether every agent can spare so long for a query, and counts it if so.
	TakeAgentTime func(time.Duration) bool
	// Notice returns what to tell a query that reads from a time on, or nil.
	Notice func(from int64) error
}

// Asker is a *pull.Fleet.
type Asker interface {
	Ask(ctx context.Context, p *plan.Plan, wants []pull.Want, sources []plan.Source) ([]pull.Result, pull.Stats)
	marker
}

// Evaluator is a *pull.RawNodes.
type Evaluator interface {
	Evaluate(context.Context, pull.LogPanesRequest) ([]pull.Result, pull.Stats, error)
	marker
}

// marker tells which panes of an earlier request are still valid.
type marker interface {
	Mark() pull.Mark
	ChangedSince(context.Context, pull.Mark) (pane.Changes, error)
}

func (f *Fleet) marker() marker {
	if f.RawNodes != nil {
		return f.RawNodes
	}
	return f.Asker
}

const (
	// agentsHave is how old a sample may be for the agents to be asked. They still have it when the longest query ends.
	agentsHave = plan.AgentsKeep - 10*minute
	// latest is the last time that the agents are asked for. It is in the year 2109.
	latest = 1 << 42
)

const minute = 60_000

var errTooOld = eval.Unserved{Reason: "it reads older samples than they have"}

// fleetEvaluation is one query's evaluation on the agents or on the raw nodes.
type fleetEvaluation struct {
	attempt *Attempt
	query   Query
	fleet   Fleet
	// onlySources, unless nil, are the only sources whose agents are asked.
	onlySources []plan.Source
	// narrow and within are those of a pull.LogPanesRequest.
	narrow bool
	within time.Duration

	// oldestRead is the time of the oldest sample that the raw nodes were asked for.
	oldestRead int64
	// result gathers all but the value. Calls that run together write it under their fleetQuery's lock.
	result Result
}

func (f *fleetEvaluation) asksRawNodes() bool { return f.fleet.RawNodes != nil }

// leavesBulkToRawNodes reports whether a call that is too large for its agents ends the route, in place of being halved.
// So few agents have no more cores than a raw node, and far less memory.
func (f *fleetEvaluation) leavesBulkToRawNodes() bool {
	const fewAgents = 8
	return f.onlySources != nil && len(f.onlySources) <= fewAgents && f.attempt.router.RawNodes != nil
}

// run evaluates the whole query, or returns eval.Unserved.
func (f *fleetEvaluation) run(ctx context.Context) (_ Result, err error) {
	f.result.Gaps = slices.Clone(f.fleet.Gaps)
	if dialect.Contains(f.query.Expr, dialect.UsesRange) {
		f.query.Expr, err = eval.Pin(f.query.Expr, f.query.Steps)
		if err != nil {
			return f.result, err
		}
	}
	f.result.Value, err = f.evaluateAll(ctx, f.query.Steps)
	return f.result, err
}

// evaluateAll leaves to the store the steps that are too old for the agents, and evaluates the rest on the fleet.
func (f *fleetEvaluation) evaluateAll(ctx context.Context, s eval.Steps) (parser.Value, error) {
	q, err := f.split(s, false)
	if err != nil {
		return nil, err
	}
	old := sort.Search(s.Count(), func(i int) bool { return q.agentsHaveSamples(s.At(i)) })
	switch old {
	case 0:
		return f.evaluate(ctx, q, s)
	case s.Count():
		return nil, errTooOld
	}
	// The store goes first. If it refuses a week of a large fleet, the agents are spared their two days.
	older, err := f.leaveTo(ctx, s.Slice(0, old), RawNodes, InEngine)
	if err != nil {
		return nil, err
	}
	newer, err := f.evaluateAll(ctx, s.Slice(old, s.Count()))
	if err != nil {
		return nil, err
	}
	return f.query.Session.Stitch(ctx, []parser.Value{eval.Plain(older), eval.Plain(newer)})
}

// leaveTo has some steps evaluated by routes that come later in every list.
func (f *fleetEvaluation) leaveTo(ctx context.Context, s eval.Steps, routes ...Route) (parser.Value, error) {
	q := f.query
	q.Steps, q.CountAbsent = s, nil
	part, err := f.attempt.follow(ctx, q, routes)
	f.result.include(part)
	return part.Value, err
}

// evaluate takes steps whose samples the fleet has, and the query as split for them.
// The Prometheus engine has the steps that their panes leave undecided.
func (f *fleetEvaluation) evaluate(ctx context.Context, q *fleetQuery, s eval.Steps) (parser.Value, error) {
	width := s.Count()
	if q.joinsTimes() && width > spanPanes {
		// Each call must have all that some steps need, so it is the steps that are cut.
		width = spanPanes
		if err := f.admit(ctx, q); err != nil {
			return nil, err
		}
	}
	var pieces []*eval.Piece
	var why string
	var via Via
	session, undecided := f.query.Session, make([]bool, s.Count())
	for from := 0; from < s.Count(); from += width {
		call := eval.Stretch{From: from, To: min(from+width, s.Count())}
		asked, err := f.splitAndGather(ctx, s.Slice(call.From, call.To))
		if err != nil {
			return nil, err
		}
		if err := f.learnGaps(ctx); err != nil {
			return nil, err
		}
		via |= asked.via
		for _, part := range asked.SplitBulky(s, call) {
			p, err := session.Evaluate(ctx, &asked.Query, s.Slice(part.From, part.To))
			if err != nil {
				return nil, err
			}
			copy(undecided[part.From:], p.Undecided)
			why = cmp.Or(why, p.Why)
			pieces = append(pieces, p)
		}
	}
	eval.JoinMarks(undecided)
	if !slices.Contains(undecided, false) {
		return nil, eval.Unserved{Reason: why}
	}
	decided, err := session.Join(s, pieces, undecided)
	if err != nil {
		return nil, err
	}
	f.result.include(Result{Notices: decided.Notices, Via: via})
	return session.Complete(ctx, decided, func(rest eval.Steps) (parser.Value, error) { return f.leaveTo(ctx, rest, InEngine) })
}

// learnGaps adds those that were written while the fleet was asked. The repair of a block keeps every position, so
// nothing else shows its hole.
func (f *fleetEvaluation) learnGaps(ctx context.Context) error {
	if f.fleet.OpenGaps == nil {
		return nil
	}
	gaps, err := f.fleet.OpenGaps(ctx)
	f.result.Gaps = append(f.result.Gaps, gaps...)
	if err != nil {
		return orUnserved(ctx, err, !f.asksRawNodes())
	}
	return nil
}

// splitAndGather returns the query as split for some steps, with all its panes.
func (f *fleetEvaluation) splitAndGather(ctx context.Context, s eval.Steps) (*fleetQuery, error) {
	q, err := f.split(s, false)
	if err != nil {
		return nil, err
	}
	if !q.agentsHaveSamples(s.Start) {
		return nil, errTooOld
	}
	// A join on instance crosses sources if hosts name them. That shows only in the data, and is then remembered.
	crossing := f.attempt.router.crossing
	if _, crosses := crossing.Get(q.name); !crosses {
		if err := f.gather(ctx, q); err != nil || !q.mayCross() {
			return q, err
		}
		crossing.Put(q.name, struct{}{}, 128+len(q.name))
	}
	q, err = f.split(s, true)
	if err != nil {
		return nil, err
	}
	return q, f.gather(ctx, q)
}

// split returns what to ask the fleet for some steps.
func (f *fleetEvaluation) split(s eval.Steps, cautious bool) (*fleetQuery, error) {
	if s.Start < -latest || s.End > latest {
		return nil, eval.Unserved{Reason: "its times are out of their range"}
	}
	splitter := fragment.Splitter{Sources: f.fleet.SourceLabels, Cautious: cautious}
	split, err := splitter.Split(f.query.Expr, fragment.Steps{Start: s.Start, End: s.End, Step: s.Step})
	if err != nil {
		return nil, eval.Unserved{Reason: err.Error()}
	}
	q := newFleetQuery(split.Plan)
	q.Expr = eval.WithTieRule(split.Binding, split.Plan.SourceLabels)
	q.oldest = max(f.query.Arrival-agentsHave, f.fleet.ForgottenBefore)
	for _, made := range split.Leaves {
		i := made.Summary.Key.Summary
		l := eval.Leaf{Leaf: made, Reader: fleetPanes{q, i}}
		q.Leaves = append(q.Leaves, l)
		q.needs[i] = l.NeedsFor(s)
		if n := q.count(i, q.needs[i]); n > eval.MaxInnerSteps {
			return nil, eval.Unserved{Reason: fmt.Sprintf("it would need %s at more than %d times", made.Summary.Input, eval.MaxInnerSteps)}
		}
	}
	q.plan.Stepwise = !q.joinsTimes() && !f.leavesBulkToRawNodes()
	if f.asksRawNodes() {
		q.oldest = math.MinInt64
		f.oldestRead = min(f.oldestRead, q.firstSample(s.Start))
	}
	return q, nil
}

// orUnserved makes a fleet's failure a reason to take the next route, unless the request has ended or been refused.
func orUnserved(ctx context.Context, err error, ofAgents bool) error {
	if ctx.Err() != nil || eval.FailureOf(err) != 0 || errors.As(err, new(*pull.Estimate)) {
		return cmp.Or(ctx.Err(), err)
	}
	why := eval.Unserved{Reason: err.Error()}
	if ofAgents && (wire.Is(err, wire.Unavailable) || wire.Is(err, wire.OverBudget) || wire.Is(err, wire.Throttled)) {
		return &agentFailure{why, time.Now()}
	}
	return why
}

// fleetPanes shows a leaf the panes that the fleet sent for summary i of a fleetQuery.
type fleetPanes struct {
	query *fleetQuery
	i     int
}

var _ eval.Sized = fleetPanes{}

func (v fleetPanes) Read(ctx context.Context, read plan.Read, times []int64) (*table.Table, error) {
	room := memory.Charge{Hold: memory.HoldOf(ctx)}
	defer room.Release() // The evaluation is charged for the table next.
	read.Summary = summary.Stored(read.Summary)
	return v.query.panes[v.i].Read(read, times, room.Grow)
}

// Cells implements eval.Sized.
func (v fleetPanes) Cells(_ plan.Read, span pane.Span, steps int) int64 {
	var keys int64
	seen := map[summary.KeySet]bool{}
	for t, held := range v.query.panes[v.i] {
		if set, _ := held.Block.Shared(); span.Has(t) && !seen[set] {
			seen[set], keys = true, keys+int64(held.Block.Len())
		}
	}
	return keys * int64(steps)
}
