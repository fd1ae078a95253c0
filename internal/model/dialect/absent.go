package dialect

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// orderAbsentMatchers moves the matchers that only take series away behind the others, as a Prometheus server's storage does.
// The labels of the result of absent depend on that order.
func orderAbsentMatchers(expr parser.Expr) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		call, ok := node.(*parser.Call)
		if !ok || call.Func.Name != "absent" && call.Func.Name != "absent_over_time" {
			return nil
		}
		operand := Unparen(call.Args[0])
		if matrix, ok := operand.(*parser.MatrixSelector); ok {
			operand = matrix.VectorSelector
		}
		if selector, ok := operand.(*parser.VectorSelector); ok {
			selector.LabelMatchers = subtractingLast(selector.LabelMatchers)
		}
		return nil
	})
}

func subtractingLast(matchers []*labels.Matcher) []*labels.Matcher {
	var first, last []*labels.Matcher
	for _, m := range matchers {
		if (m.Type == labels.MatchNotEqual || m.Type == labels.MatchNotRegexp) && m.Matches("") {
			last = append(last, m)
		} else {
			first = append(first, m)
		}
	}
	return append(first, last...)
}
