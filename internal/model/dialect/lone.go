package dialect

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// A sum of one series has no order of terms, so its quantile must be Prometheus's to the last digit, and the rule for ties leaves it alone.
// Panes record which of their sums are lone. In the Prometheus engine no value says so, and a call of edges gets the counts as a third argument.
// A function below the sum could count them without a second read, but the engine would then add the terms in the order of a Go map.

const termCountsArg = 2

// totalsOnly selects one series of each histogram: the last bucket of a classic one, or a native one.
var totalsOnly = labels.MustNewMatcher(labels.MatchRegexp, labels.BucketLabel, `\+Inf|`)

// lowerEdges gives a call of edges the counts of terms of the sum directly below it, if that adds up a selector or a function of one.
func lowerEdges(call *parser.Call) {
	operand, _ := Prepared(call)
	sum, ok := Unparen(operand).(*parser.AggregateExpr)
	if !ok || sum.Op != parser.SUM || len(call.Args) > termCountsArg {
		return
	}
	count := Clone(sum).(*parser.AggregateExpr)
	count.Op = parser.COUNT
	selector := selectorOf(count.Expr)
	if selector == nil {
		return
	}
	if !strings.HasPrefix(selector.Name, leafPrefix) {
		selector.LabelMatchers = append(selector.LabelMatchers, totalsOnly)
	}
	call.Args = append(slices.Clip(call.Args), count)
}

// selectorOf returns the selector that expr is, or whose window it is a function of. Otherwise it returns nil.
func selectorOf(expr parser.Expr) *parser.VectorSelector {
	expr = Unparen(expr)
	if call, ok := expr.(*parser.Call); ok && len(call.Args) == 1 {
		if window, ok := Unparen(call.Args[0]).(*parser.MatrixSelector); ok {
			expr = window.VectorSelector
		}
	}
	selector, _ := expr.(*parser.VectorSelector)
	return selector
}

// SetTermCounts is for sums that were made elsewhere. If ApplyTieRule has put expr around the operand of a quantile,
// it gives that call an expression whose value is 1 for each of the operand's series that has one term.
func SetTermCounts(expr parser.Expr, counts func() parser.Expr) {
	if call, ok := expr.(*parser.Call); ok && call.Func.Name == edgesName {
		call.Args = append(call.Args[:termCountsArg:termCountsArg], counts())
	}
}

// loneHistograms says for each histogram, by its labels less le, whether each of its counts of terms is 1.
func loneHistograms(args []promql.Vector) map[string]bool {
	if len(args) <= termCountsArg {
		return nil
	}
	lone := map[string]bool{}
	var key []byte
	for _, count := range args[termCountsArg] {
		key = count.Metric.BytesWithoutLabels(key, labels.BucketLabel)
		soFar, seen := lone[string(key)]
		if isLone := count.F == 1; !seen || soFar && !isLone {
			lone[string(key)] = isLone
		}
	}
	return lone
}
