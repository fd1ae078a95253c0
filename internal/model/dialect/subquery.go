package dialect

import (
	"cmp"
	"fmt"

	"github.com/prometheus/prometheus/promql/parser"
)

// MaxSubquerySteps allows a year at one step a minute. The Prometheus engine allocates for all of
// a subquery's steps before it counts any sample, so without a limit one query could end the process.
const MaxSubquerySteps = 1_000_000

// CheckSubqueries refuses a tree with a subquery of too many steps, when it is evaluated over span milliseconds.
// Durations that are expressions must have been resolved.
func CheckSubqueries(node parser.Node, span int64) error {
	if e, ok := node.(*parser.SubqueryExpr); ok {
		span += e.Range.Milliseconds()
		if steps := span / max(1, cmp.Or(e.Step, SubqueryStep).Milliseconds()); steps > MaxSubquerySteps {
			return fmt.Errorf("a subquery has %d steps, and the limit is %d: give it a longer step or a shorter range", steps, MaxSubquerySteps)
		}
	}
	for child := range parser.ChildrenIter(node) {
		if err := CheckSubqueries(child, span); err != nil {
			return err
		}
	}
	return nil
}
