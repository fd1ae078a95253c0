package dialect

import (
	"errors"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
	"github.com/prometheus/prometheus/util/annotations"
)

// uniqueName is unknown to the parser. Its arguments are an operand, 1 for "on" or 0 for "ignoring", and the labels.
const uniqueName = "unique:"

var errDuplicate = errors.New("found duplicate series on the one side of a join")

// RequireUnique rewrites expr in place, for an evaluation over only some of the series. Prometheus fails a join whose
// "one" side has duplicates, unless the other side is empty. The rewritten join fails then too, since the other side may have series elsewhere.
func RequireUnique(expr parser.Expr) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		e, ok := node.(*parser.BinaryExpr)
		if !ok || e.VectorMatching == nil || e.Op.IsSetOperator() {
			return nil
		}
		one, on := &e.RHS, 0.0
		if e.VectorMatching.Card == parser.CardOneToMany {
			one = &e.LHS
		}
		if e.VectorMatching.On {
			on = 1
		}
		call := hiddenCall(uniqueName, *one, &parser.NumberLiteral{Val: on})
		for _, name := range slices.Sorted(slices.Values(e.VectorMatching.MatchingLabels)) {
			call.Args = append(call.Args, &parser.StringLiteral{Val: name})
		}
		*one = call
		return nil
	})
}

func init() {
	promql.FunctionCalls[uniqueName] = func(
		values []promql.Vector, _ promql.Matrix, args parser.Expressions, enh *promql.EvalNodeHelper,
	) (promql.Vector, annotations.Annotations) {
		var names []string
		for _, arg := range args[2:] {
			names = append(names, arg.(*parser.StringLiteral).Val)
		}
		var key []byte
		on, seen := numberArg(args, 1) == 1, make(map[string]bool, len(values[0]))
		for _, sample := range values[0] {
			if on {
				key = sample.Metric.BytesWithLabels(key, names...)
			} else {
				key = sample.Metric.DropReserved(schema.IsMetadataLabel).BytesWithoutLabels(key, names...)
			}
			if seen[string(key)] {
				panic(errDuplicate) // The engine returns an error that is raised like this.
			}
			seen[string(key)] = true
		}
		return append(enh.Out, values[0]...), nil
	}
}
