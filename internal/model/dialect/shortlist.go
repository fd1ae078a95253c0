package dialect

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
	"github.com/prometheus/prometheus/util/annotations"
)

// Prometheus leaves ties in a topk to the order of its input, which summaries do not have. So it is shown only
// a shortlist: the k series of each group that summaries choose too, by value and then by labels.

const shortlistName = "tie:shortlist"

// The arguments of a shortlist, after its operand. The grouping's labels follow.
const (
	shortlistK = iota + 1
	shortlistSign
	shortlistSums
	shortlistWithout
	shortlistLabels
)

func shortlistFor(e *parser.AggregateExpr, k float64, sums Sums) parser.Expr {
	sign, without := 1.0, 0.0
	if e.Op == parser.BOTTOMK {
		sign = -1
	}
	if e.Without {
		without = 1
	}
	call := hiddenCall(shortlistName, e.Expr)
	for _, v := range []float64{k, sign, float64(sums), without} {
		call.Args = append(call.Args, &parser.NumberLiteral{Val: v})
	}
	for _, name := range slices.Sorted(slices.Values(e.Grouping)) {
		call.Args = append(call.Args, &parser.StringLiteral{Val: name})
	}
	return call
}

func shortlist(values []promql.Vector, _ promql.Matrix, args parser.Expressions, enh *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
	in := values[0]
	if numberArg(args, shortlistK) >= float64(len(in)) {
		return append(enh.Out, in...), nil
	}
	k, sign, sums := int(numberArg(args, shortlistK)), numberArg(args, shortlistSign), Sums(numberArg(args, shortlistSums))
	without := numberArg(args, shortlistWithout) == 1
	var names []string
	for _, arg := range args[shortlistLabels:] {
		names = append(names, arg.(*parser.StringLiteral).Val)
	}
	bestFirst := func(a, b int) int {
		if c := CompareRanks(sign*in[b].F, sign*in[a].F, sums); c != 0 {
			return c
		}
		return labels.Compare(in[a].Metric, in[b].Metric)
	}

	var groups [][]int
	var key []byte
	places := map[string]int{}
	for i := range in {
		switch {
		case in[i].H != nil:
			enh.Out = append(enh.Out, in[i]) // Prometheus leaves it out, with a notice.
			continue
		case without:
			key = in[i].Metric.DropReserved(schema.IsMetadataLabel).BytesWithoutLabels(key, names...)
		case len(names) > 0:
			key = in[i].Metric.BytesWithLabels(key, names...)
		}
		g, known := places[string(key)]
		if !known {
			g, places[string(key)], groups = len(groups), len(groups), append(groups, nil)
		}
		if best := groups[g]; len(best) < k || bestFirst(i, best[k-1]) < 0 {
			at, _ := slices.BinarySearchFunc(best, i, bestFirst)
			groups[g] = slices.Insert(best[:min(len(best), k-1)], at, i)
		}
	}
	for _, best := range groups {
		for _, i := range best {
			enh.Out = append(enh.Out, in[i])
		}
	}
	return enh.Out, nil
}
