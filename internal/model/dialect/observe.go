package dialect

import (
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// observeName is unknown to the parser.
const observeName = "observe:"

// observer rides behind a call's arguments, as a pool does.
type observer struct {
	parser.Expr
	see func(promql.Vector) error
}

// Observe returns an expression with the value of expr, which shows each step to see before any operator above it runs.
// An error ends the query. The tree must already be preprocessed.
func Observe(expr parser.Expr, see func(promql.Vector) error) parser.Expr {
	return hiddenCall(observeName, parser.Expressions{expr, observer{see: see}}[:1]...)
}

func init() {
	promql.FunctionCalls[observeName] = func(
		values []promql.Vector, _ promql.Matrix, args parser.Expressions, enh *promql.EvalNodeHelper,
	) (promql.Vector, annotations.Annotations) {
		if err := args[:2][1].(observer).see(values[0]); err != nil {
			panic(err) // The engine returns an error that is raised like this.
		}
		return append(enh.Out, values[0]...), nil
	}
}
