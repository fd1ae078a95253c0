package fragment

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// FreshStep is the coarsest grid step that leaves an instant query well within the default lag.
const FreshStep = 30_000

// Steps are the times at which a query is evaluated. Step is 0 for an instant query,
// which may be moved back to any grid time.
type Steps struct {
	Start, End, Step int64
	// Now tells which summaries keep enough history. Zero means End.
	Now int64
	// Written is the query as it was asked, if these times have since been written into it.
	Written parser.Expr
	// RawAt leaves to raw each operand whose @ names a time.
	RawAt bool
}

// Binding is a query with summaries in place of its fragments.
type Binding struct {
	// Expr is what is left to evaluate. It may share nodes with the query.
	Expr   parser.Expr
	Leaves []Leaf
	// Raw is set if some operand has no summary. There are then no leaves.
	Raw bool
	// Agents is set if the plan then serves the query by asking only the agents that hold its series.
	Agents bool
	// Reason says why there are no leaves.
	Reason string
	// Target is the relative error that the answer may have.
	Target float64
	// Named is set if that target is the one which the plan states for this query.
	Named bool
	// Short is set if some summary lacks the oldest times asked for.
	Short bool
	// Coarse is set for an instant query if some summary has no pane near most times.
	Coarse bool
	// JoinsParts is set if one value may come from several parts of a summary.
	JoinsParts bool
}

// Leaf is an instant vector that comes from a summary. Its value at t is that of the Read at t-Offset.
type Leaf struct {
	plan.Read
	Offset int64
	// Timing says which t the query needs.
	Timing
	// Sums are those in the part of the query that the leaf helps to stand for.
	Sums dialect.Sums
	// site is that part.
	site parser.Expr
	// need is what the leaf was found for. It is nil if the summary is of no plan.
	need *Fragment
	// Ranks is set if the leaf only chooses, at one time, which series a graph shows.
	Ranks bool
}

// Index finds the summaries of one plan. It is safe for concurrent use.
type Index struct {
	sources plan.SourceLabels
	// shapes has the summaries of each input shape, cheapest to read first.
	shapes  map[string][]entry
	targets targets
	// asked has the forms of the queries that the plan serves by agents, by their operators.
	asked map[string][]plannedForm
	// recorded are the metrics that the plan's recording rules write.
	recorded []string
}

type entry struct {
	Fragment
	summary *plan.Summary
}

// NewIndex indexes a plan, which may be nil. A summary whose input it cannot read serves nothing.
func NewIndex(p *plan.Plan) *Index {
	x := &Index{sources: SourceLabelsOf(p), shapes: map[string][]entry{}}
	if p == nil {
		return x
	}
	for _, s := range p.Summaries {
		expr, err := dialect.Parse(s.Input)
		if err != nil {
			continue
		}
		if in, err := analyse(expr, x.sources); err == nil {
			x.shapes[in.Shape] = append(x.shapes[in.Shape], entry{Fragment{Kind: s.Kind, Input: in, Grouping: s.Grouping, K: s.K, Leaders: s.Leaders}, s})
		}
	}
	for _, q := range p.Queries {
		if q.Records != "" {
			x.recorded = append(x.recorded, q.Records)
		}
	}
	for _, entries := range x.shapes {
		slices.SortStableFunc(entries, cheaper)
	}
	x.targets = targetsOf(p.Queries)
	x.asked = formsByOperators(p.Asked)
	return x
}

// SourceLabelsOf returns those of a plan, which may be nil.
func SourceLabelsOf(p *plan.Plan) plan.SourceLabels {
	if p == nil || len(p.SourceLabels) == 0 {
		return plan.DefaultSourceLabels()
	}
	return p.SourceLabels
}

// Sources returns the plan's source labels.
func (x *Index) Sources() plan.SourceLabels { return x.sources }

// cheaper orders leaders first, and a roll-up before the summaries that it could be made from. Between others it is a guess.
func cheaper(a, b entry) int {
	width := func(e entry) int {
		if e.Without {
			return 1000 - len(e.Labels)
		}
		return len(e.Labels)
	}
	stored := func(e entry) int {
		if e.Leaders.Only() {
			return 0
		}
		return 1
	}
	return cmp.Or(
		cmp.Compare(stored(a), stored(b)),
		cmp.Compare(width(a), width(b)),
		cmp.Compare(len(b.summary.Input), len(a.summary.Input)), // More matchers select less.
		cmp.Compare(a.summary.Reserved[plan.Engine].Groups, b.summary.Reserved[plan.Engine].Groups),
	)
}

// Forms returns the expressions that a query stands for.
func Forms(q plan.Query) []plan.Form {
	if len(q.Forms) == 0 {
		return []plan.Form{{Expr: q.Expr}}
	}
	return q.Forms
}

// Bind replaces the fragments of expr with summaries, if the plan has them all. It does not change expr.
//
// Raw shows a write at once and a summary only after a round, so a value that came from both could have half of one.
func (x *Index) Bind(expr parser.Expr, steps Steps) Binding {
	b := x.bind(expr, steps)
	if b.Raw && x.isAsked(cmp.Or(steps.Written, expr)) && !Narrow(b.Expr) && !x.ReadsRecorded(b.Expr) && x.Finders(b.Expr) != nil {
		_, err := Splitter{Sources: x.sources}.Split(b.Expr, steps)
		b.Agents = err == nil
	}
	return b
}

func (x *Index) bind(expr parser.Expr, steps Steps) Binding {
	b := x.bindWithin(expr, steps, nil)
	if b.Together() {
		return b
	}
	return x.bindTogether(expr, steps, b)
}

// bindWithin binds each operand to the cheapest summary of one unit, or of any if that is nil.
func (x *Index) bindWithin(expr parser.Expr, steps Steps, within *unit) Binding {
	b := binder{index: x, steps: steps, within: within}
	if err := screen(expr); err != nil {
		return Binding{Expr: expr, Raw: true, Reason: err.Error(), Target: DefaultTarget}
	}
	b.target = x.targets.of(cmp.Or(steps.Written, expr))
	bound, reason := b.bind(expr)
	out := Binding{Expr: bound, Leaves: b.leaves, Raw: reason != nil, Target: b.finalTarget(), Named: b.target >= 0}
	switch {
	case reason != nil:
		out.Expr = expr
		out.Leaves = nil
		out.Reason = reason.Error()
	case len(b.leaves) == 0:
		out.Reason = "it reads no series"
	default:
		out.Short = slices.ContainsFunc(b.leaves, b.tooShort)
		out.Coarse = slices.ContainsFunc(b.leaves, b.tooCoarse)
		out.JoinsParts = joinsParts(bound, b.leaves)
		for _, i := range rankedLeaves(bound, b.leaves) {
			b.leaves[i].Ranks = true
		}
	}
	return out
}

type binder struct {
	index  *Index
	steps  Steps
	leaves []Leaf
	// within, unless it is nil, has the only summaries that may be read.
	within *unit
	// timing is that of the operand being bound, and under is the ranking directly above it.
	timing Timing
	under  ranking
	// exact names an operator above it that error bounds do not carry through, if there is one.
	exact string
	// buckets is set if a quantile is taken of it.
	buckets bool
	// target is negative unless the expression is one of the plan's.
	target float64
	// split is nil if leaves come from the plan.
	split *splitter
}

// finalTarget lets a query that is not in the plan have the target of the summaries that it reads.
func (b *binder) finalTarget() float64 {
	if b.target >= 0 {
		return b.target
	}
	target := 0.0
	for _, leaf := range b.leaves {
		if t := leaf.Summary.Target; t > 0 && (target == 0 || t < target) {
			target = t
		}
	}
	return cmp.Or(target, DefaultTarget)
}

// bind returns what stands for expr, and why some of it is raw.
func (b *binder) bind(expr parser.Expr) (parser.Expr, error) {
	found, reason := b.ways(expr)
	if found != nil {
		// A way with a flaw is taken only if no other is better.
		var best parser.Expr
		var bestLeaves []Leaf
		first := len(b.leaves)
		for w := range found {
			if b.buckets && w.rescaled {
				continue
			}
			b.under.mark(expr, w)
			switch bound, miss := b.take(w, expr); {
			case miss != nil:
				if reason == nil || miss.offGrid {
					reason = miss
				}
			case b.flawOf(b.leaves[first:]) == flawless:
				return bound, nil
			case best == nil || b.flawOf(b.leaves[first:]) < b.flawOf(bestLeaves):
				best, bestLeaves = bound, slices.Clone(b.leaves[first:])
			}
			b.leaves = b.leaves[:first]
		}
		if b.flawOf(bestLeaves) == coarseGrid { // The operands may have finer summaries.
			bound, err := b.bindOperands(expr)
			if err == nil && b.flawOf(b.leaves[first:]) == flawless {
				return bound, nil
			}
		}
		if best != nil {
			b.leaves = append(b.leaves[:first], bestLeaves...)
			return best, nil
		}
	}
	bound, inner := b.bindOperands(expr)
	// The outermost missing summary is the most useful thing to name. Failing that, the innermost cause is.
	if inner != nil && reason != nil && (found != nil || errors.Is(inner, errSelector)) {
		return bound, reason
	}
	return bound, inner
}

// bindOperands is bind for an expression that is itself evaluated here.
func (b *binder) bindOperands(expr parser.Expr) (parser.Expr, error) {
	var inner error
	outer, under, exact, first := b.timing, b.under, b.exact, len(b.leaves)
	b.timing, b.under = outer.within(expr), under.within(expr)
	buckets := b.buckets
	b.buckets = isBuckets(expr, buckets)
	bound, err := mapOperands(expr, func(operand parser.Expr) parser.Expr {
		b.exact = cmp.Or(needsExact(expr, operand), exact)
		bound, err := b.bind(operand)
		inner = cmp.Or(inner, err)
		return bound
	})
	if b.under.finishedBy(expr, b.leaves[first:]) {
		bound = dialect.Leaf(first, expr.PositionRange())
	}
	b.timing, b.under, b.exact = outer, under, exact
	b.buckets = buckets
	return bound, cmp.Or(err, inner)
}

// take binds all of a way's fragments, or none.
func (b *binder) take(w Way, expr parser.Expr) (parser.Expr, *missing) {
	first := len(b.leaves)
	selectors := make([]parser.Expr, len(w.Fragments))
	for i := range w.Fragments {
		leaf, miss := b.find(&w.Fragments[i])
		if miss != nil {
			b.leaves = b.leaves[:first]
			return nil, miss
		}
		selectors[i], leaf.Sums = dialect.Leaf(len(b.leaves), expr.PositionRange()), dialect.StandsFor(expr, b.index.sources)
		leaf.site = expr
		b.leaves = append(b.leaves, leaf)
	}
	if w.above == nil {
		return selectors[0], nil
	}
	return w.above(selectors), nil
}

// back is how much history it takes to read this much before each time asked for.
func (b *binder) back(timing Timing, before int64) int64 {
	return max(b.steps.Now, b.steps.End) - timing.Span(pane.Span{From: b.steps.Start, To: b.steps.End}).From + before
}

func (b *binder) tooShort(leaf Leaf) bool {
	return b.split == nil && leaf.Summary.History < b.back(leaf.Timing, leaf.Offset+leaf.Window)
}

// tooCoarse reports whether the query is an instant one, and the leaf has no pane near most times.
func (b *binder) tooCoarse(leaf Leaf) bool {
	return b.split == nil && b.steps.Step == 0 && slices.Min(leaf.Summary.Grid) > FreshStep
}

// flaw is why some leaves may not serve a request. A higher one is worse.
type flaw int

const (
	flawless flaw = iota
	coarseGrid
	shortHistory
)

func (b *binder) flawOf(leaves []Leaf) flaw {
	switch {
	case slices.ContainsFunc(leaves, b.tooShort):
		return shortHistory
	case slices.ContainsFunc(leaves, b.tooCoarse):
		return coarseGrid
	}
	return flawless
}

// find returns the cheapest summary that has all the times asked for, or else the one that goes back furthest.
func (b *binder) find(need *Fragment) (Leaf, *missing) {
	var best Leaf
	var offGrid bool
	timing, ok := b.timing.at(need.Input.at).resolve(b.steps)
	if !ok {
		return best, &missing{need: need, cause: errFixedTime}
	}
	if b.split != nil {
		return b.split.leaf(need, timing, b.steps)
	}
	if b.exact != "" && Approximate(need.Kind) {
		return best, &missing{need: need, cause: Unbounded(b.exact)}
	}
	back := b.back(timing, need.Offset+need.Window)
	entries := b.index.shapes[need.Input.Shape]
	for i := range entries {
		s := entries[i].summary
		if b.within != nil && unitOf(s) != *b.within {
			continue
		}
		if b.target >= 0 && Approximate(s.Kind) && cmp.Or(s.Target, DefaultTarget) > b.target {
			continue
		}
		matchers, ok := entries[i].Serves(need)
		if !ok {
			continue
		}
		if !onGrid(s.Grid, need, timing.steps(b.steps)) {
			offGrid = true
			continue
		}
		leaf := Leaf{
			Read:   plan.Read{Summary: s, Matchers: matchers, Grouping: need.Grouping, Quantile: need.Quantile, Window: need.Window},
			Offset: need.Offset,
			Timing: timing,
			need:   need,
		}
		if s.History >= back && !b.tooCoarse(leaf) {
			return leaf, nil
		}
		if best.Summary == nil || min(s.History, back) > best.Summary.History {
			best = leaf
		}
	}
	if best.Summary == nil {
		return best, &missing{need: need, offGrid: offGrid}
	}
	return best, nil
}

// onGrid reports whether grid has a pane at each time that need reads, and at the start of each pooled window.
func onGrid(grid pane.Grid, need *Fragment, steps Steps) bool {
	has := func(back int64) bool {
		if steps.Step == 0 {
			return !slices.ContainsFunc(grid, func(step int64) bool { return back%step != 0 })
		}
		single := steps.End-steps.Start < steps.Step
		return slices.ContainsFunc(grid, func(step int64) bool {
			return (single || steps.Step%step == 0) && (steps.Start-back)%step == 0
		})
	}
	return has(need.Offset) && (need.Kind != plan.Pooled || has(need.Offset+need.Window))
}

// missing is a fragment that no summary serves. Its text is made only if it becomes the reason.
type missing struct {
	need    *Fragment
	offGrid bool
	// cause is set if no summary could serve it.
	cause error
}

func (m *missing) Error() string {
	if m.cause != nil {
		return m.cause.Error()
	}
	text := Describe(m.need.Kind, m.need.Grouping, m.need.K, m.need.Input.String())
	if m.offGrid {
		return fmt.Sprintf("the times asked for are not on the grid of %s; align the start to the step, or plan that step", text)
	}
	return "the plan has no summary for " + text
}

// Describe names a fragment or a summary in the manner of PromQL.
func Describe(kind plan.Kind, g plan.Grouping, k int, input string) string {
	text := string(kind)
	if g.Without {
		text += " without (" + strings.Join(g.Labels, ", ") + ") "
	} else if len(g.Labels) > 0 {
		text += " by (" + strings.Join(g.Labels, ", ") + ") "
	}
	if k > 0 {
		input = strconv.Itoa(k) + ", " + input
	}
	return text + "(" + input + ")"
}
