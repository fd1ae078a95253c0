package fragment

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

const (
	// MaxK is the largest k that a TopK summary keeps. A larger one needs every series.
	MaxK = 10_000
	// MinIncreaseWindow is the shortest window that is read from an Increase summary. The bound of a
	// shorter one is wider than any usual target.
	MinIncreaseWindow = int64(time.Hour / time.Millisecond)
)

// Way is one way to compute part of a query: each fragment becomes a leaf, under whatever is left to do.
type Way struct {
	Fragments []Fragment
	// above returns what stands for the part, given its leaves. Nil means the one leaf itself.
	above func(leaves []parser.Expr) parser.Expr
	// rescaled is set if the part is a rate that is made of an increase, or the reverse. Its last digits are then not Prometheus's.
	rescaled bool
}

// isBuckets reports whether the operands of expr are what a quantile is taken of, given whether expr is.
// A rescaled way may not serve those, since the last digit of a sum of one series can decide the quantile.
func isBuckets(expr parser.Expr, buckets bool) bool {
	if call, ok := expr.(*parser.Call); ok {
		return strings.HasPrefix(call.Func.Name, "histogram_quantile")
	}
	_, isParen := expr.(*parser.ParenExpr)
	return isParen && buckets
}

// Site is a part of a query that summaries can stand for.
type Site struct {
	// Ways are the choices, the most direct first.
	Ways []Way
	// Inner are the sites among the part's operands, which serve it if none of Ways does.
	Inner []Site
	// InnerRaw is set if the operands would still read raw data with all of Inner served.
	InnerRaw bool
	// Exact names an operator above the part that error bounds do not carry through, if there is one.
	Exact string
}

// Sites returns the outermost sites of expr. There are none if it does not aggregate.
func Sites(expr parser.Expr, sources plan.SourceLabels) []Site {
	if screen(expr) != nil {
		return nil
	}
	sites, _ := findSites(expr, sources, Timing{}, ranking{}, "", false)
	return sites
}

func findSites(expr parser.Expr, sources plan.SourceLabels, timing Timing, under ranking, exact string, buckets bool) (sites []Site, raw bool) {
	_, err := mapOperands(expr, func(operand parser.Expr) parser.Expr {
		inner, innerRaw := findSites(operand, sources, timing.within(expr), under.within(expr), cmp.Or(needsExact(expr, operand), exact), isBuckets(expr, buckets))
		sites, raw = append(sites, inner...), raw || innerRaw
		return operand
	})
	raw = raw || err != nil
	found, _ := ways(expr, sources)
	if found == nil {
		return sites, raw
	}
	all := slices.DeleteFunc(slices.Collect(found), func(w Way) bool { return buckets && w.rescaled })
	// A fixed time soon leaves any history, so no summary is kept for its sake.
	timing = timing.at(all[0].Fragments[0].Input.at)
	if timing.At.Kind == AtTime {
		return nil, true
	}
	for _, w := range all {
		under.mark(expr, w)
		for i := range w.Fragments {
			w.Fragments[i].Timing = timing
		}
	}
	return []Site{{Ways: all, Inner: sites, InnerRaw: raw, Exact: exact}}, false
}

var (
	errNoAggregation = errors.New("it does not aggregate, so a summary would be as large as the data")
	errInfo          = errors.New("info() joins with series that it selects itself")
	errEachReplica   = errors.New("only the raw store shows the samples of each replica")
	errSelector      = errors.New("it selects raw samples")
	errOrder         = errors.New("limitk depends on the order of the raw series")
)

// screen returns why no summary should be used anywhere in expr, or nil.
func screen(expr parser.Expr) error {
	reason := errNoAggregation
	var walk func(parser.Node) bool
	walk = func(node parser.Node) bool {
		switch e := node.(type) {
		case *parser.AggregateExpr:
			if _, plain := dialect.Constant(e.Param); e.Param != nil && !plain && e.Param.Type() == parser.ValueTypeScalar && dialect.Contains(e, hasAt) {
				reason = errAtParameter
				return false
			}
			reason = nil
		case *parser.VectorSelector:
			if replica.ShowsEach(e.LabelMatchers) {
				reason = errEachReplica
				return false
			}
		case *parser.Call:
			if e.Func.Name == "info" {
				reason = errInfo
				return false
			}
			if dropsAtResets(e) {
				reason = errHints
				return false
			}
			if e.Func.Name == dialect.PooledQuantile {
				reason = nil
			}
		}
		for child := range parser.ChildrenIter(node) {
			if !walk(child) {
				return false
			}
		}
		return true
	}
	walk(expr)
	if reason == nil && expr.Type() == parser.ValueTypeMatrix {
		return errMatrix
	}
	return reason
}

// mapOperands returns a copy of expr in which replace has had its turn at each operand that may be a leaf.
// If expr must see raw data itself, it returns expr and the reason.
func mapOperands(expr parser.Expr, replace func(parser.Expr) parser.Expr) (parser.Expr, error) {
	var err error
	switch e := expr.(type) {
	case *parser.NumberLiteral, *parser.StringLiteral, *parser.ParenExpr, *parser.UnaryExpr, *parser.BinaryExpr:
	case *parser.AggregateExpr:
		if e.Op == parser.LIMITK {
			err = errOrder
		}
	case *parser.Call:
		if readsSelector(e) {
			err = fmt.Errorf("%s() looks at its selector itself", e.Func.Name)
		}
	case *parser.SubqueryExpr:
		err = subqueryObstacle(e)
	default:
		err = errSelector
	}
	if err != nil {
		return expr, err
	}
	return dialect.WithOperands(expr, replace), nil
}

// readsSelector reports whether e takes more from a selector than its series and values.
func readsSelector(e *parser.Call) bool {
	switch e.Func.Name {
	case "absent", "timestamp", "start_timestamp":
		_, ok := dialect.Unparen(e.Args[0]).(*parser.VectorSelector)
		return ok
	}
	return false
}

// ways returns the ways to compute expr as a whole, or nil. An error then says what stood in the way.
// They are made on demand, because a planned query nearly always takes the first.
func ways(expr parser.Expr, sources plan.SourceLabels) (iter.Seq[Way], error) {
	switch e := expr.(type) {
	case *parser.AggregateExpr:
		return aggregateWays(e, sources)
	case *parser.Call:
		if e.Func.Name == dialect.PooledQuantile {
			return pooledWays(e, sources)
		}
		if e.Type() != parser.ValueTypeVector {
			return nil, nil
		}
	case *parser.VectorSelector, *parser.UnaryExpr, *parser.BinaryExpr:
	default:
		return nil, nil
	}
	in, err := analyse(expr, sources)
	// An input that aggregates is smaller as its aggregations, and one that joins on labels is surer as its operands.
	if err != nil || len(in.selectors) == 0 || (in.Aggregates || in.Local != nil) && !overSubquery(expr) {
		return nil, err
	}
	return shifted(Way{Fragments: []Fragment{{Kind: plan.Series, Input: in}}}), nil
}

// overSubquery reports whether expr is a function of a subquery, whose value is far less to read than its operands.
func overSubquery(expr parser.Expr) bool {
	call, ok := expr.(*parser.Call)
	return ok && slices.ContainsFunc(call.Args, func(arg parser.Expr) bool { return arg.Type() == parser.ValueTypeMatrix })
}

func aggregateWays(e *parser.AggregateExpr, sources plan.SourceLabels) (iter.Seq[Way], error) {
	f := Fragment{Grouping: groupingOf(e)}
	param, isConstant := dialect.Constant(e.Param)
	var above func([]parser.Expr) parser.Expr
	switch {
	case e.Op == parser.SUM, e.Op == parser.AVG && !f.KeepsMetric(): // A division would drop those labels.
		f.Kind = plan.Sum
	case e.Op == parser.COUNT:
		f.Kind = plan.Count
	case e.Op == parser.GROUP:
		f.Kind, above = plan.Count, again(e)
	case e.Op == parser.MIN:
		f.Kind = plan.Min
	case e.Op == parser.MAX:
		f.Kind = plan.Max
	case e.Op == parser.TOPK && isConstant && param >= 1 && param <= MaxK:
		f.Kind, f.K, above = plan.TopK, int(param), again(e)
	case e.Op == parser.BOTTOMK && isConstant && param >= 1 && param <= MaxK:
		f.Kind, f.K, above = plan.BottomK, int(param), again(e)
	case e.Op == parser.QUANTILE && isConstant && param >= 0 && param <= 1:
		f.Kind, f.Quantile = plan.Quantile, param
	default:
		return nil, nil
	}
	var err error
	f.Input, err = analyse(e.Expr, sources)
	if err != nil {
		return nil, err
	}
	switch e.Op {
	case parser.SUM:
		return sumWays(f), nil
	case parser.AVG:
		count := f
		count.Kind = plan.Count
		return shifted(Way{Fragments: []Fragment{f, count}, above: func(leaves []parser.Expr) parser.Expr {
			return &parser.ParenExpr{PosRange: e.PosRange, Expr: &parser.BinaryExpr{
				Op: parser.DIV, LHS: leaves[0], RHS: leaves[1], VectorMatching: &parser.VectorMatching{Card: parser.CardOneToOne},
			}}
		}}), nil
	default:
		return shifted(Way{Fragments: []Fragment{f}, above: above}), nil
	}
}

// again returns what applies an aggregation once more, to its leaf.
func again(e *parser.AggregateExpr) func([]parser.Expr) parser.Expr {
	return func(leaves []parser.Expr) parser.Expr {
		out := *e
		out.Expr = leaves[0]
		return &out
	}
}

// sumWays returns the ways to serve a sum. A sum of rate or increase has two more than its own summary: that of the
// other function, rescaled, and for a long window the panes of kind Increase.
func sumWays(f Fragment) iter.Seq[Way] {
	direct := shifted(Way{Fragments: []Fragment{f}})
	call, ok := f.Input.expr.(*parser.Call)
	if !ok || call.Func.Name != "rate" && call.Func.Name != "increase" {
		return direct
	}
	matrix, ok := dialect.Unparen(call.Args[0]).(*parser.MatrixSelector)
	if !ok {
		return direct
	}
	return func(yield func(Way) bool) {
		for w := range direct {
			if !yield(w) {
				return
			}
		}
		isRate, sibling := call.Func.Name == "rate", f
		convert := func(leaves []parser.Expr) parser.Expr {
			at := leaves[0].PositionRange()
			e := &parser.BinaryExpr{Op: parser.MUL, LHS: leaves[0], RHS: &parser.NumberLiteral{Val: matrix.Range.Seconds(), PosRange: at}}
			if isRate {
				e.Op = parser.DIV
				return &parser.ParenExpr{Expr: e, PosRange: at}
			}
			return dialect.Whole(e) // 55 events in 300 seconds, multiplied back, are 54.99999999999999.
		}
		if isRate {
			sibling.Input = f.Input.renamed("increase")
		} else {
			sibling.Input = f.Input.renamed("rate")
		}
		for w := range shifted(Way{Fragments: []Fragment{sibling}, above: convert, rescaled: true}) {
			if !yield(w) {
				return
			}
		}
		// Bounds on single buckets say next to nothing about a quantile.
		byBucket := slices.Contains(f.Labels, labels.BucketLabel) && !f.Without
		shortWindow := matrix.Range.Milliseconds() < MinIncreaseWindow
		if shortWindow || byBucket || f.KeepsMetric() || !f.Input.oneName() || anchored(matrix) {
			return
		}
		w := Way{Fragments: []Fragment{acrossTime(plan.Increase, f.Input, matrix, f.Grouping)}}
		if isRate {
			w.above = convert
		}
		yield(w)
	}
}

func anchored(matrix *parser.MatrixSelector) bool {
	selector, ok := matrix.VectorSelector.(*parser.VectorSelector)
	return ok && selector.Anchored
}

// oneName reports whether the first selector names one metric, so that dropping the name makes no two series equal.
func (in *Input) oneName() bool {
	return slices.ContainsFunc(in.selectors[0], func(f filter) bool { return f.name == model.MetricNameLabel && f.op == labels.MatchEqual })
}

// pooledWays merges the panes of the window, or else reads one pane that has the whole window.
func pooledWays(e *parser.Call, sources plan.SourceLabels) (iter.Seq[Way], error) {
	q, ok := dialect.Constant(e.Args[0])
	matrix, isSelector := dialect.Unparen(e.Args[1]).(*parser.MatrixSelector)
	var by []string
	for i := 2; i < len(e.Args); i++ {
		by = append(by, stringArg(e, i))
	}
	validRank := ok && q >= 0 && q <= 1
	plainRange := isSelector && !anchored(matrix)
	plainLabels := !slices.ContainsFunc(by, plan.NamesMetric) && !slices.Contains(by, "")
	if !validRank || !plainRange || !plainLabels {
		return nil, fmt.Errorf("%s is summarised only with a constant rank from 0 to 1, a range selector and plain labels", e.Func.Name)
	}
	in, err := analyse(matrix, sources)
	if err != nil {
		return nil, err
	}
	f := acrossTime(plan.Pooled, in, matrix, plan.Grouping{Labels: sorted(by)})
	f.Quantile = q
	whole := Fragment{Kind: plan.Quantile, Input: in, Grouping: f.Grouping, Quantile: q}
	return slices.Values([]Way{{Fragments: []Fragment{f}}, {Fragments: []Fragment{whole}}}), nil
}

// acrossTime returns the fragment that merges panes of the samples of matrix, which is in's only selector.
func acrossTime(kind plan.Kind, in *Input, matrix *parser.MatrixSelector, g plan.Grouping) Fragment {
	samples := Input{expr: matrix.VectorSelector, selectors: in.selectors, offset: in.offset, at: in.at}
	f := Fragment{Kind: kind, Input: samples.unshifted(), Grouping: g, Window: matrix.Range.Milliseconds(), Offset: in.offset}
	f.Input.Reach = 0 // It depends on the grid.
	return f
}

// shifted returns w, and then w reading earlier panes in place of an offset that all its selectors share.
func shifted(w Way) iter.Seq[Way] {
	return func(yield func(Way) bool) {
		in := w.Fragments[0].Input
		if !yield(w) || in.offset == 0 {
			return
		}
		earlier, plain := Way{slices.Clone(w.Fragments), w.above, w.rescaled}, in.unshifted()
		for i := range earlier.Fragments {
			earlier.Fragments[i].Input, earlier.Fragments[i].Offset = plain, in.offset
		}
		yield(earlier)
	}
}
