package fragment

import (
	"errors"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
)

// Below a function that needs no buckets, Prometheus marks each native histogram as a reset or as none, by the sample that it happened
// to read before. Its + and - then drop a pair whose marks differ. That depends on the steps asked for, so no pane can stand for it.

var errHints = errors.New("Prometheus drops an addition or a subtraction of native histograms at a reset if only their count or sum is read; " + //nolint:staticcheck // a name
	"write histogram_count(a) - histogram_count(b)")

var (
	skipsBuckets = []string{"histogram_count", "histogram_sum", "histogram_avg", "timestamp", "start_timestamp", "absent"}
	// Other functions give floats or gauges, which have no such mark.
	handsOnMarks = []string{"last_over_time", "first_over_time", "sum_over_time", "avg_over_time", "label_replace", "label_join", "sort_by_label", "sort_by_label_desc"}
)

func dropsAtResets(call *parser.Call) bool {
	return slices.Contains(skipsBuckets, call.Func.Name) && dialect.Contains(call, func(node parser.Node) bool {
		e, ok := node.(*parser.BinaryExpr)
		return ok && (e.Op == parser.ADD || e.Op == parser.SUB) && mayBeMarked(e.LHS) && mayBeMarked(e.RHS)
	})
}

func mayBeMarked(node parser.Node) bool {
	switch e := node.(type) {
	case *parser.VectorSelector:
		return true
	case *parser.SubqueryExpr:
		return false
	case *parser.Call:
		if !slices.Contains(handsOnMarks, e.Func.Name) {
			return false
		}
	case *parser.AggregateExpr:
		if !slices.Contains([]parser.ItemType{parser.SUM, parser.AVG, parser.LIMITK, parser.LIMIT_RATIO}, e.Op) {
			return false
		}
	}
	for child := range parser.ChildrenIter(node) {
		if mayBeMarked(child) {
			return true
		}
	}
	return false
}
