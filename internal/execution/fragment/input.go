package fragment

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// maxInputNodes bounds the work of analysing one input. A larger expression is cut into smaller inputs.
const maxInputNodes = 256

// Input is an instant vector that gives the same series whether sources are evaluated together or apart.
type Input struct {
	// Shape is the canonical text less all matchers but those that name the metric. Most operators drop those
	// labels, so such a matcher cannot wait until a summary is read.
	// Only inputs of one shape can stand for each other.
	Shape string
	// Reach and Local are those of plan.Summary.
	Reach int64
	Local [][]string
	// Aggregates is set if the input has an aggregation of its own.
	Aggregates bool

	expr parser.Expr
	// selectors has the filters of each selector, left to right.
	selectors [][]filter
	// shift is taken off every selector's offset, and rename replaces the outermost function, if set.
	shift  int64
	rename string
	// offset is the offset that all selectors share, or 0 if the input cannot be moved in time.
	offset int64
	// at is the @ that all selectors share. It is no part of the input's text: it moves the read, not the summary.
	at At
}

// String returns the input's one spelling, which is valid PromQL.
func (in *Input) String() string { return in.print(true) }

// Window returns the range of an input that is a range selector, and otherwise 0.
func (in *Input) Window() int64 {
	if matrix, ok := in.expr.(*parser.MatrixSelector); ok {
		return matrix.Range.Milliseconds()
	}
	return 0
}

// Selectors returns how many selectors the input has.
func (in *Input) Selectors() int { return len(in.selectors) }

// Metric returns the first metric name that the input selects by, or "".
func (in *Input) Metric() string {
	for _, f := range slices.Concat(in.selectors...) {
		if f.name == model.MetricNameLabel {
			return f.value
		}
	}
	return ""
}

// Metrics returns the sorted names of all metrics that the input reads, or nil if some selector names none.
func (in *Input) Metrics() (names []string) {
	for _, filters := range in.selectors {
		i := slices.IndexFunc(filters, func(f filter) bool { return f.name == model.MetricNameLabel && f.op == labels.MatchEqual })
		if i < 0 {
			return nil
		}
		names = append(names, filters[i].value)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Pins reports whether every selector requires one non-empty value of one of the given labels.
func (in *Input) Pins(names []string) bool {
	for _, filters := range in.selectors {
		if !slices.ContainsFunc(filters, func(f filter) bool {
			return f.op == labels.MatchEqual && f.value != "" && slices.Contains(names, f.name)
		}) {
			return false
		}
	}
	return true
}

// unshifted returns the input without its offset.
func (in *Input) unshifted() *Input {
	out := *in
	out.shift, out.Reach = in.offset, in.Reach-in.offset
	out.Shape = out.print(false)
	return &out
}

// renamed returns the input, which is a call, with another function.
func (in *Input) renamed(function string) *Input {
	out := *in
	out.rename = function
	out.Shape = out.print(false)
	return &out
}

// analyse returns expr as an Input, or an error that says why it is none.
func analyse(expr parser.Expr, sources plan.SourceLabels) (*Input, error) {
	a := analysis{in: &Input{expr: dialect.Unparen(expr)}, sources: sources}
	reach, err := a.walk(expr)
	if err != nil {
		return nil, err
	}
	a.in.Reach = reach
	if a.in.at.Kind != AtNone && a.clocked {
		return nil, errAt
	}
	if a.timeBound || a.clocked {
		a.in.offset = 0
	}
	a.in.Shape = a.in.print(false)
	return a.in, nil
}

type analysis struct {
	in      *Input
	sources plan.SourceLabels
	nodes   int
	// timeBound is set if evaluating without offsets at an earlier time would give another result.
	timeBound bool
	// clocked is set if the time of evaluation matters other than through the selectors, which an @ would not change.
	clocked bool
}

// Why an expression is no input.
var (
	errTooLarge   = errors.New("the expression is too large to push down whole")
	errAt         = errors.New("the @ modifier applies to only part of what is aggregated")
	errFuture     = errors.New("a negative offset reads the future")
	errModifier   = errors.New("smoothed selectors read the future, and computed durations are not summarised")
	errFill       = errors.New("a fill modifier makes up series")
	errCrossesAll = errors.New("it combines series of different sources")
)

// walk returns how far back expr looks.
func (a *analysis) walk(expr parser.Expr) (int64, error) {
	a.nodes++
	if a.nodes > maxInputNodes {
		return 0, errTooLarge
	}
	switch e := expr.(type) {
	case *parser.NumberLiteral, *parser.StringLiteral:
		return 0, nil
	case *parser.ParenExpr:
		return a.walk(e.Expr)
	case *parser.UnaryExpr:
		return a.walk(e.Expr)
	case *parser.VectorSelector:
		if e.Anchored {
			return 0, errModifier
		}
		return a.selector(e, dialect.Lookback.Milliseconds())
	case *parser.MatrixSelector:
		selector, ok := e.VectorSelector.(*parser.VectorSelector)
		if !ok || e.RangeExpr != nil {
			return 0, errModifier
		}
		if selector.Anchored { // It begins with the last sample before its window.
			return a.selector(selector, (e.Range + dialect.Lookback).Milliseconds())
		}
		return a.selector(selector, e.Range.Milliseconds())
	case *parser.SubqueryExpr:
		return a.subquery(e)
	case *parser.Call:
		return a.call(e)
	case *parser.BinaryExpr:
		return a.binary(e)
	case *parser.AggregateExpr:
		return a.aggregate(e)
	default:
		return 0, errModifier
	}
}

func (a *analysis) all(exprs ...parser.Expr) (int64, error) {
	var reach int64
	for _, e := range exprs {
		r, err := a.walk(e)
		if err != nil {
			return 0, err
		}
		reach = max(reach, r)
	}
	return reach, nil
}

func (a *analysis) selector(e *parser.VectorSelector, window int64) (int64, error) {
	at := atOf(e.Timestamp, e.StartOrEnd)
	switch {
	case dialect.IsLeaf(e):
		return 0, errSelector
	case len(a.in.selectors) > 0 && at != a.in.at:
		return 0, errAt
	case e.OriginalOffset < 0:
		return 0, errFuture
	case e.OriginalOffsetExpr != nil || e.Smoothed:
		return 0, errModifier
	}
	offset := e.OriginalOffset.Milliseconds()
	if len(a.in.selectors) > 0 && offset != a.in.offset {
		a.timeBound = true
	}
	a.in.offset, a.in.at = offset, at
	a.in.selectors = append(a.in.selectors, filtersOf(e.LabelMatchers))
	return window + offset, nil
}

func (a *analysis) subquery(e *parser.SubqueryExpr) (int64, error) {
	switch {
	case e.Timestamp != nil || e.StartOrEnd != 0:
		return 0, errAt
	case e.OriginalOffset < 0:
		return 0, errFuture
	case e.OriginalOffsetExpr != nil || e.RangeExpr != nil || e.StepExpr != nil:
		return 0, errModifier
	}
	// A node evaluates a stretch of history in one go.
	if err := dialect.CheckSubqueries(e, 24*3600*1000); err != nil {
		return 0, err
	}
	a.clocked = true // Its steps are aligned to the epoch, whatever the offsets inside.
	reach, err := a.walk(e.Expr)
	return reach + e.Range.Milliseconds() + e.OriginalOffset.Milliseconds(), err
}

func (a *analysis) call(e *parser.Call) (int64, error) {
	name := e.Func.Name
	switch class := functions[name]; class {
	case perSeries, perHistogram:
	case readsClock:
		a.clocked = true
	case relabels:
		if target := stringArg(e, 1); slices.Contains(a.sources, target) {
			return 0, fmt.Errorf("%s rewrites the source label %q", name, target)
		}
	default:
		return 0, fmt.Errorf("%s depends on more than one source's past", name)
	}
	if e.Type() == parser.ValueTypeVector && len(e.Args) == 0 {
		return 0, fmt.Errorf("%s() makes up a series", name)
	}
	return a.all(e.Args...)
}

func (a *analysis) binary(e *parser.BinaryExpr) (int64, error) {
	if m := e.VectorMatching; m != nil {
		if m.FillValues.LHS != nil || m.FillValues.RHS != nil {
			return 0, errFill
		}
		if err := a.within(m.MatchingLabels, !m.On); err != nil {
			return 0, err
		}
	}
	return a.all(e.LHS, e.RHS)
}

func (a *analysis) aggregate(e *parser.AggregateExpr) (int64, error) {
	if e.Op == parser.LIMITK || e.Op == parser.COUNT_VALUES {
		return 0, errCrossesAll
	}
	if err := a.within(e.Grouping, e.Without); err != nil {
		return 0, err
	}
	a.in.Aggregates = true
	if e.Param != nil {
		return a.all(e.Param, e.Expr)
	}
	return a.walk(e.Expr)
}

// within checks that series which agree on the named labels, or on all others, come from one source.
func (a *analysis) within(names []string, others bool) error {
	named := 0
	for _, label := range a.sources {
		if slices.Contains(names, label) {
			named++
		}
	}
	switch {
	case others && named == 0, !others && named == len(a.sources):
		return nil
	case others, named == 0:
		return errCrossesAll
	}
	names = sorted(names)
	if !slices.ContainsFunc(a.in.Local, func(l []string) bool { return slices.Equal(l, names) }) {
		a.in.Local = append(a.in.Local, names)
	}
	return nil
}

// class is how a function treats the series that it is given. The zero class is that of any function
// not listed, so one that a later Prometheus adds is never pushed down by accident.
type class int

const (
	global       class = iota
	perSeries          // each result depends on one series, and keeps its labels but for the name
	readsClock         // like perSeries, and the result holds a time
	relabels           // like perSeries, and sets the label named by its second argument
	perHistogram       // merges the series of a classic histogram, which differ in le alone
)

var functions = func() map[string]class {
	classes := map[string]class{}
	for c, names := range map[class]string{
		perSeries: `abs acos acosh asin asinh atan atanh avg_over_time ceil changes clamp clamp_max clamp_min cos cosh
			count_over_time day_of_month day_of_week day_of_year days_in_month deg delta deriv double_exponential_smoothing
			exp first_over_time floor histogram_avg histogram_count histogram_stddev histogram_stdvar histogram_sum hour
			idelta increase irate last_over_time ln log10 log2 mad_over_time max_over_time min_over_time minute month pi
			present_over_time quantile_over_time rad rate resets round sgn sin sinh sqrt stddev_over_time
			stdvar_over_time sum_over_time tan tanh year`,
		readsClock:   `predict_linear time timestamp ts_of_first_over_time ts_of_last_over_time ts_of_max_over_time ts_of_min_over_time`,
		relabels:     `label_join label_replace`,
		perHistogram: `histogram_fraction histogram_quantile`,
	} {
		for name := range strings.FieldsSeq(names) {
			classes[name] = c
		}
	}
	return classes
}()

// stringArg returns an argument that the parser has checked to be a string, which is always a literal.
func stringArg(e *parser.Call, i int) string {
	if s, ok := dialect.Unparen(e.Args[i]).(*parser.StringLiteral); ok {
		return s.Val
	}
	return ""
}

// sorted returns the distinct names in order, or nil if there are none.
func sorted(names []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(names)))
}
