package fragment

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
)

// These never fall as a value of their first operand rises, and which series they give does not depend on
// those values. So does any aggregation in the second list.
var (
	monotoneFunctions = strings.Fields(`absent asinh atan ceil clamp clamp_max clamp_min deg exp floor label_join
		label_replace ln log10 log2 rad round scalar sgn sinh sort sort_by_label sort_by_label_desc sort_desc sqrt tanh timestamp
		absent_over_time avg_over_time count_over_time first_over_time last_over_time max_over_time min_over_time present_over_time sum_over_time`)
	monotoneAggregations = []parser.ItemType{parser.SUM, parser.AVG, parser.MIN, parser.MAX, parser.QUANTILE, parser.COUNT, parser.GROUP}
)

// Monotone returns the operand in which a function or an aggregation is monotone, or nil.
// Its bounds carry through if the operator is evaluated on each of them.
func Monotone(expr parser.Expr) parser.Expr {
	switch e := expr.(type) {
	case *parser.Call:
		if slices.Contains(monotoneFunctions, e.Func.Name) {
			return e.Args[0]
		} else if e.Func.Name == "quantile_over_time" || e.Func.Name == dialect.PooledQuantile {
			return e.Args[1]
		}
	case *parser.AggregateExpr:
		if slices.Contains(monotoneAggregations, e.Op) {
			return e.Expr
		}
	}
	return nil
}

// Unbounded names an operator that was given approximate values, of whose result nothing is then known.
type Unbounded string

func (u Unbounded) Error() string { return "error bounds do not carry through " + string(u) }

// needsExact names expr's operator if an engine has no way to carry an operand's bounds through it, whatever the data.
func needsExact(expr, operand parser.Expr) string {
	if Monotone(expr) == operand {
		return ""
	}
	switch e := expr.(type) {
	case *parser.BinaryExpr:
		fills := e.VectorMatching != nil && (e.VectorMatching.FillValues.LHS != nil || e.VectorMatching.FillValues.RHS != nil)
		if fills || slices.Contains([]parser.ItemType{parser.MOD, parser.ATAN2, parser.TRIM_UPPER, parser.TRIM_LOWER}, e.Op) {
			return "this use of " + e.Op.String()
		}
	case *parser.AggregateExpr:
		if _, literal := dialect.Unparen(e.Param).(*parser.NumberLiteral); !literal || e.Op != parser.TOPK && e.Op != parser.BOTTOMK {
			return e.Op.String()
		}
	case *parser.Call:
		if e.Func.Name != "abs" && e.Func.Name != "vector" {
			return e.Func.Name
		}
	}
	return ""
}
