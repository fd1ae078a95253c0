package rulegroup

import (
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
)

// row is all that the analysis knows of a function or an operator.
type row struct {
	// flow takes the shapes of a node's operands. It returns that of its result, and the labels that it carries from each.
	flow func(node parser.Expr, operands []Shape) (result Shape, carried []NameSet)
	// allowsRange reports whether the node has the same result at a step of a range as at an instant, if its operands do.
	allowsRange func(node parser.Expr) bool
}

// These two rows are for syntax that has no name.
const literalRow, wrapperRow = "(literal)", "(wrapper)"

// unknown stands for a row that the table lacks.
var unknown = row{func(_ parser.Expr, operands []Shape) (Shape, []NameSet) {
	return Shape{}, make([]NameSet, len(operands))
}, never}

// table has a row for each function and operator, by name. The tests hold every row to Prometheus's engine.
var table = tableOf(map[string]row{
	wrapperRow + ` abs acos acosh asin asinh atan atanh ceil clamp clamp_max clamp_min cos cosh deg exp floor ln log10 log2 rad round
		sgn sin sinh sqrt tan tanh day_of_month day_of_week day_of_year days_in_month hour minute month year timestamp start_timestamp
		histogram_avg histogram_count histogram_stddev histogram_stdvar histogram_sum sort sort_by_label sort_by_label_desc sort_desc
		avg_over_time changes count_over_time delta deriv double_exponential_smoothing first_over_time idelta increase integral irate
		last_over_time mad_over_time max_over_time min_over_time predict_linear present_over_time rate resets stddev_over_time
		stdvar_over_time sum_over_time ts_of_first_over_time ts_of_last_over_time ts_of_max_over_time ts_of_min_over_time
		quantile_over_time`: {eachSeries, always},
	literalRow + " max_of min_of pi scalar time vector": {unlabelled, always},
	"start end step range":                              {unlabelled, never},
	"absent absent_over_time":                           {absence, always},
	"label_join label_replace":                          {relabelling, always},
	"histogram_fraction histogram_quantile":             {ofBuckets, always},
	"histogram_quantiles":                               {ofBucketsLabelled, always},
	"info":                                              {enriching, always},
	dialect.PooledQuantile:                              {pooling, always},

	"avg count count_values group max min quantile stddev stdvar sum": {aggregating, hasConstantParameter},
	"limit_ratio":  {choosing, hasConstantParameter},
	"bottomk topk": {choosing, hasConstantParameter},
	"limitk":       {choosing, never}, // It takes the first series, and a range has them in another order.

	"+ - * / % ^ atan2 == != < <= > >= </ >/ and or unless": {joining, always},
})

func tableOf(byNames map[string]row) map[string]row {
	rows := map[string]row{}
	for names, r := range byNames {
		for name := range strings.FieldsSeq(names) {
			rows[name] = r
		}
	}
	return rows
}

func always(parser.Expr) bool { return true }
func never(parser.Expr) bool  { return false }

// hasConstantParameter is for aggregations. A range may judge all its steps by the parameter of one.
func hasConstantParameter(node parser.Expr) bool {
	switch dialect.Unparen(node.(*parser.AggregateExpr).Param).(type) {
	case nil, *parser.NumberLiteral, *parser.StringLiteral:
		return true
	}
	return false
}

// unlabelled gives a scalar, or a series with no labels.
func unlabelled(_ parser.Expr, operands []Shape) (Shape, []NameSet) {
	return Shape{absent: AllBut()}, make([]NameSet, len(operands))
}

// eachSeries gives at most one series for each of its first operand that has series, with the same labels.
func eachSeries(node parser.Expr, operands []Shape) (Shape, []NameSet) {
	return mapping(node, operands, AllBut(), Only())
}

// mapping is the flow of a node that reads the series of one operand, keeps some of their labels, and sets some.
func mapping(node parser.Expr, operands []Shape, kept, set NameSet) (Shape, []NameSet) {
	_, arguments := partsOf(node)
	i := slices.IndexFunc(arguments, func(e parser.Expr) bool {
		return e.Type() == parser.ValueTypeVector || e.Type() == parser.ValueTypeMatrix
	})
	if i < 0 {
		return unlabelled(node, operands)
	}
	carried := make([]NameSet, len(operands))
	carried[i] = kept.Intersect(set.complement())
	return operands[i].keeping(kept).setting(set), carried
}

// namedBy returns the labels that some arguments name. PromQL has no string that is not a literal.
func namedBy(arguments ...parser.Expr) (named NameSet) {
	for _, argument := range arguments {
		named = named.union(Only(dialect.Unparen(argument).(*parser.StringLiteral).Val))
	}
	return named
}

func relabelling(node parser.Expr, operands []Shape) (Shape, []NameSet) {
	return mapping(node, operands, AllBut(), namedBy(node.(*parser.Call).Args[1]))
}

// ofBuckets drops the label of a classic histogram's buckets, and keeps that of a native one.
func ofBuckets(node parser.Expr, operands []Shape) (Shape, []NameSet) {
	return mapping(node, operands, AllBut(), Only(model.BucketLabel))
}

func ofBucketsLabelled(node parser.Expr, operands []Shape) (Shape, []NameSet) {
	return mapping(node, operands, AllBut(), Only(model.BucketLabel).union(namedBy(node.(*parser.Call).Args[1])))
}

func pooling(node parser.Expr, operands []Shape) (Shape, []NameSet) {
	return mapping(node, operands, namedBy(node.(*parser.Call).Args[2:]...), Only())
}

// enriching may add any label that a series lacks, but for those by which it joins.
func enriching(_ parser.Expr, operands []Shape) (Shape, []NameSet) {
	joined := Only(model.InstanceLabel, model.JobLabel)
	return Shape{operands[0].pins, operands[0].absent.Intersect(joined)}, []NameSet{joined, joined}
}

// absence copies from a selector the labels whose only matcher is an equality.
func absence(node parser.Expr, operands []Shape) (Shape, []NameSet) {
	argument := dialect.Unparen(node.(*parser.Call).Args[0])
	if matrix, isMatrix := argument.(*parser.MatrixSelector); isMatrix {
		argument = matrix.VectorSelector
	}
	selector, isSelector := argument.(*parser.VectorSelector)
	if !isSelector {
		return unlabelled(node, operands)
	}
	var seen, unsure []string
	for _, m := range selector.LabelMatchers {
		if slices.Contains(seen, m.Name) || m.Type != labels.MatchEqual {
			unsure = append(unsure, m.Name)
		}
		seen = append(seen, m.Name)
	}
	return operands[0].keeping(Only(seen...)).setting(Only(unsure...)), []NameSet{AllBut()}
}

func aggregating(node parser.Expr, operands []Shape) (Shape, []NameSet) {
	e, set := node.(*parser.AggregateExpr), Only()
	if e.Op == parser.COUNT_VALUES {
		set = namedBy(e.Param)
	}
	return mapping(node, operands, NameSet{e.Grouping, e.Without}, set)
}

// choosing gives some series of each group as they are.
func choosing(node parser.Expr, operands []Shape) (Shape, []NameSet) {
	_, carried := aggregating(node, operands)
	return operands[0], carried
}

// joining carries all labels from the side whose labels the result has. From the other it carries those on which they match.
func joining(node parser.Expr, operands []Shape) (Shape, []NameSet) {
	e := node.(*parser.BinaryExpr)
	if e.LHS.Type() == parser.ValueTypeScalar || e.RHS.Type() == parser.ValueTypeScalar {
		return eachSeries(node, operands)
	}
	m, left, right := e.VectorMatching, operands[0], operands[1]
	matched, included := NameSet{m.MatchingLabels, !m.On}, Only(m.Include...)
	many, one := included.complement(), matched.Intersect(included.complement())
	result, carried := left.keeping(matched), []NameSet{matched, matched}
	switch {
	case e.Op == parser.LOR: // A series on the left also suppresses those on the right that match it.
		return left.Or(right), []NameSet{one, many}
	case m.Card == parser.CardManyToMany, m.Card == parser.CardManyToOne:
		result, carried = left.setting(included), []NameSet{many, one}
	case m.Card == parser.CardOneToMany:
		result, carried = right.setting(included), []NameSet{one, many}
	}
	if m.FillValues.LHS != nil || m.FillValues.RHS != nil {
		result = Shape{}
	}
	return result, carried
}
