package dialect

import (
	"strings"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// The engine takes a function of a range through all the steps of a series before it looks at its context. These add
// native histograms, and one addition of the largest takes a tenth of a second.
var addsHistograms = map[string]bool{"rate": true, "increase": true, "delta": true, "irate": true, "idelta": true, "sum_over_time": true, "avg_over_time": true}

// interrupter rides behind a call's one argument, as an observer does.
type interrupter struct {
	parser.Expr
	check StepCheck
}

// StepCheck is shown the native histograms that a function is about to be given.
type StepCheck func(function string, window []promql.HPoint) error

// Interrupt changes expr so that it calls check before each step that adds native histograms. An error ends the query.
// The tree must already be preprocessed.
func Interrupt(expr parser.Expr, check StepCheck) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if e, ok := node.(*parser.Call); ok && addsHistograms[strings.TrimPrefix(e.Func.Name, levelName)] {
			e.Args = parser.Expressions{e.Args[0], interrupter{check: check}}[:1]
		}
		return nil
	})
}

func init() {
	for name := range addsHistograms {
		plain := promql.FunctionCalls[name]
		promql.FunctionCalls[name] = func(
			values []promql.Vector, window promql.Matrix, args parser.Expressions, enh *promql.EvalNodeHelper,
		) (promql.Vector, annotations.Annotations) {
			if cap(args) > 1 && len(window) > 0 && len(window[0].Histograms) > 0 {
				if rider, ok := args[:2][1].(interrupter); ok {
					if err := rider.check(name, window[0].Histograms); err != nil {
						panic(err) // The engine returns an error that is raised like this.
					}
				}
			}
			return plain(values, window, args, enh)
		}
	}
}
