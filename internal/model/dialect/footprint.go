package dialect

import (
	"cmp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
)

// The Prometheus engine counts points, but not series or labels, and it gives each series that an operator makes room
// for every step. So count_values over 360,000 samples takes 8 GiB, and counts as 360,000 points. This file works out what
// an evaluation will allocate from the series that it has met. Each operator runs after its operands, so that is known in time.

const (
	pointBytes = 16
	// histogramBytes is a guess. The limit on points bounds histograms by their real size.
	histogramBytes = 1024
	// SeriesBytes is what an operator holds for a series, besides its labels and points.
	SeriesBytes = 256
	// pairBytes is what a join holds for two series that it has matched, besides their labels.
	pairBytes = 128
	// maxStepsAhead is how many points of a new series the engine makes room for, at most.
	maxStepsAhead = 5000
	// UsualInterval is the milliseconds between a series' samples.
	UsualInterval = 15_000
)

// Shape describes the most series that an expression can have. A filter is taken to pass all, and an aggregation whose groups
// were not counted to merge none.
type Shape struct {
	Series float64
	// labels is the mean bytes of a series' labels, and widest the most.
	labels, widest     float64
	Histograms, scalar bool
}

// Add counts a series.
func (s *Shape) Add(labelBytes int) {
	s.Series++
	s.labels += (float64(labelBytes) - s.labels) / s.Series
	s.widest = max(s.widest, float64(labelBytes))
}

// footprint is an expression's result, the bytes of that, and the most that are in use while it is made.
type footprint struct {
	Shape
	held, peak float64
}

// Estimate sizes a tree that is ready for the engine.
type Estimate struct {
	// Met has the series that each selector and each count_values has had so far, and the groups of operators over one selector.
	Met map[parser.Expr]*Shape
	// Paired has what the watched joins have been shown so far.
	Paired map[*parser.BinaryExpr]Pairs
	// MostPoints is the limit that the engine enforces by itself.
	MostPoints float64
	// kept adds up the bytes that outlast their operators, as of walks the tree.
	kept float64
}

// Pairs counts the pairs of series that a join matches, and the series that it makes of them.
type Pairs struct {
	Matched, Results int
}

// Peak returns the most bytes that are in use while expr is evaluated at each step over span. Both are milliseconds.
func (e *Estimate) Peak(expr parser.Expr, span, step int64) int64 {
	e.kept = 0
	peak := e.of(expr, span, step).peak
	return int64(min(peak+e.kept, 1<<60))
}

// of returns the footprint of expr.
func (e *Estimate) of(expr parser.Expr, span, step int64) footprint {
	steps := float64(span/max(step, 1) + 1)
	switch n := expr.(type) {
	case *parser.ParenExpr:
		return e.of(n.Expr, span, step)
	case *parser.StepInvariantExpr:
		once := e.of(n.Expr, 0, step)
		return e.made(once.Shape, steps, false, once)
	case *parser.SubqueryExpr:
		return e.of(n.Expr, span+n.Range.Milliseconds(), cmp.Or(n.Step, SubqueryStep).Milliseconds())
	case *parser.VectorSelector:
		return e.made(e.seen(n), steps, false)
	case *parser.MatrixSelector:
		return e.made(e.seen(n.VectorSelector), float64((span+n.Range.Milliseconds())/UsualInterval+1), false)
	case *parser.UnaryExpr:
		in := e.of(n.Expr, span, step)
		return e.made(in.Shape, steps, false, in)
	case *parser.AggregateExpr:
		in := e.of(n.Expr, span, step)
		if n.Op == parser.COUNT_VALUES {
			out := e.seen(n)
			if e.Met[n] == nil { // Nobody is counting, so every value may be another.
				out = Shape{Series: in.Series * steps, labels: in.labels + float64(len(n.Param.String())) + 32}
			}
			return e.made(out, steps, true, in)
		}
		return e.made(e.grouped(n, in.Shape, steps), steps, true, e.of(n.Param, span, step), in)
	case *parser.BinaryExpr:
		return e.binary(n, e.of(n.LHS, span, step), e.of(n.RHS, span, step), steps)
	case *parser.Call:
		return e.call(n, span, step, steps)
	case *parser.NumberLiteral:
		return e.made(Shape{Series: 1, scalar: true}, steps, false)
	}
	return footprint{}
}

func (e *Estimate) seen(expr parser.Expr) Shape {
	if s := e.Met[expr]; s != nil {
		return *s
	}
	return Shape{}
}

// made returns the footprint of an operator, which holds all its operands while it makes so many points of each series.
// One that works step by step makes room for them all, however few a series turns out to have.
func (e *Estimate) made(out Shape, points float64, stepwise bool, operands ...footprint) footprint {
	each := float64(pointBytes)
	if out.Histograms {
		each = histogramBytes
	}
	f := footprint{Shape: out, held: min(out.Series*points*each, e.MostPoints*pointBytes)}
	if stepwise {
		f.held = max(f.held, out.Series*min(points, maxStepsAhead)*pointBytes)
	}
	f.held += out.Series * (SeriesBytes + out.labels)
	var before float64
	for _, operand := range operands {
		f.peak, before = max(f.peak, before+operand.peak), before+operand.held
	}
	f.peak = max(f.peak, before+f.held)
	return f
}

func (e *Estimate) call(n *parser.Call, span, step int64, steps float64) footprint {
	out, stepwise := Shape{Series: 1}, true
	operands := make([]footprint, len(n.Args))
	for i, arg := range n.Args {
		operands[i] = e.of(arg, span, step)
		if _, streams := arg.(*parser.MatrixSelector); streams && !strings.HasPrefix(n.Func.Name, PooledQuantile) {
			operands[i].held, operands[i].peak = 0, 0 // The engine holds one window of one series.
		}
		if kind := arg.Type(); kind == parser.ValueTypeVector && i == 0 || kind == parser.ValueTypeMatrix || operands[i].Series > out.Series {
			out, stepwise = operands[i].Shape, kind != parser.ValueTypeMatrix
		}
	}
	switch name := n.Func.Name; {
	case name == "label_join" || name == "label_replace":
		// These change labels in place.
		text, copies := LabelGrowth(n)
		out.labels, out.widest = float64(text)+float64(1+copies)*out.labels, float64(text)+float64(1+copies)*out.widest
		return e.made(out, 0, false).beside(operands[0])
	case KeepsFloats(n):
		e.kept += operands[0].held
	case name == "scalar" || strings.HasPrefix(name, "absent"):
		out = Shape{Series: 1}
	case strings.HasPrefix(name, "histogram_"):
		out.Histograms = false
		if e.Met[n] != nil {
			out.Series = e.Met[n].Series
		} else if name == "histogram_quantiles" {
			out.Series *= float64(len(n.Args) - 2)
		}
	}
	out.scalar = n.Func.ReturnType == parser.ValueTypeScalar
	return e.made(out, steps, stepwise, operands...)
}

// beside returns f for a result that keeps the memory of its operand.
func (f footprint) beside(operand footprint) footprint {
	f.held += operand.held
	f.peak = max(operand.peak, f.held)
	return f
}

func (e *Estimate) grouped(n *parser.AggregateExpr, in Shape, steps float64) Shape {
	switch groups := e.Met[n]; {
	case !Merges(n):
		// Each step may choose other members of each group.
		if k, ok := positive(n.Param); ok && n.Op != parser.LIMIT_RATIO && groups != nil {
			in.Series = min(in.Series, k*steps*groups.Series)
		} else if ok && n.Op != parser.LIMIT_RATIO && !n.Without && len(n.Grouping) == 0 {
			in.Series = min(in.Series, k*steps)
		}
	case !n.Without && len(n.Grouping) == 0:
		return Shape{Series: 1, Histograms: in.Histograms}
	case groups != nil:
		in.Series = groups.Series
	}
	return in
}

// positive returns the value of a number that is written out, and positive.
func positive(expr parser.Expr) (float64, bool) {
	if once, ok := expr.(*parser.StepInvariantExpr); ok {
		expr = once.Expr
	}
	value, ok := Constant(expr)
	return value, ok && value > 0
}

// Merges reports whether an aggregation gives one series for each group.
func Merges(n *parser.AggregateExpr) bool {
	return !slices.Contains([]parser.ItemType{parser.TOPK, parser.BOTTOMK, parser.LIMITK, parser.LIMIT_RATIO}, n.Op)
}

func (e *Estimate) binary(n *parser.BinaryExpr, left, right footprint, steps float64) footprint {
	out := joined(n, left.Shape, right.Shape)
	var pairs footprint // The engine remembers the labels of both, and of their result, until the last step.
	if p, watched := e.Paired[n]; watched {
		out.Series = max(out.Series, float64(p.Results))
		pairs.held = float64(p.Matched) * (pairBytes + 2*(left.labels+right.labels))
	}
	if m := n.VectorMatching; m != nil && (m.FillValues.LHS != nil || m.FillValues.RHS != nil) {
		out.Series += left.Series + right.Series // Each may also be there without a partner.
	}
	return e.made(out, steps, true, left, right, pairs)
}

func joined(n *parser.BinaryExpr, left, right Shape) Shape {
	out, other := left, right
	m := n.VectorMatching
	if left.scalar || m != nil && m.Card == parser.CardOneToMany {
		out, other = right, left
	}
	switch {
	case m == nil:
	case n.Op == parser.LOR:
		out.Series, out.labels, out.widest = left.Series+right.Series, max(left.labels, right.labels), max(left.widest, right.widest)
	case m.Card == parser.CardOneToOne:
		out.Series = min(left.Series, right.Series)
	case len(m.Include) > 0:
		// One series can hand its labels to all those of the other side.
		out.labels, out.widest = out.labels+other.widest, out.widest+other.widest
	}
	out.Histograms = left.Histograms || right.Histograms
	return out
}
