// Package grammar draws random PromQL from the parser's own lists, so that a new function is tested as soon as the parser has it.
package grammar

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
)

// Functions, Aggregations and Operators have the names of all that the dialect parses, in order.
var (
	Functions    = append(slices.Sorted(maps.Keys(parser.Functions)), dialect.PooledQuantile)
	Aggregations = namesOf(parser.ItemType.IsAggregator)
	Operators    = slices.DeleteFunc(namesOf(parser.ItemType.IsOperator), func(name string) bool {
		_, err := dialect.Parser().ParseExpr("a " + name + " b")
		return err != nil
	})
)

func namesOf(is func(parser.ItemType) bool) (names []string) {
	for item, name := range parser.ItemTypeStr {
		if is(item) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Grammar has the words from which expressions are drawn.
type Grammar struct {
	Random            *rand.Rand
	Selectors, Labels []string
	// Windows are the texts between brackets, and Shifts those of offsets and @.
	Windows, Shifts []string
}

func (g Grammar) pick(all ...string) string { return all[g.Random.IntN(len(all))] }

// Expr returns an instant vector with at most some levels above its selectors.
func (g Grammar) Expr(depth int) string {
	for {
		text := g.vector(depth)
		if _, err := dialect.Parse(text); err == nil {
			return text
		}
	}
}

func (g Grammar) vector(depth int) string {
	if depth == 0 {
		return g.pick(g.Selectors...) + g.rarely(" smoothed") + g.rarely(g.shift())
	}
	operand := func() string { return g.vector(g.Random.IntN(depth)) }
	switch g.Random.IntN(10) {
	case 0, 1, 2:
		return g.aggregation(operand(), depth)
	case 3, 4:
		return fmt.Sprintf("(%s) %s (%s)", operand(), g.join(), operand())
	case 5:
		return fmt.Sprintf(g.pick("(%s) %s %s", "%[3]s %[2]s (%[1]s)", "-(%s) %s %s"), operand(), g.pick(Operators...), g.scalar(depth-1))
	}
	return g.call(parser.ValueTypeVector, depth)
}

func (g Grammar) shift() string { return " " + g.pick(g.Shifts...) }

func (g Grammar) rarely(text string) string { return g.pick(text, "", "", "", "", "", "", "") }

func (g Grammar) labels() string {
	return "(" + g.pick("", g.pick(g.Labels...), g.pick(g.Labels...), g.pick(g.Labels...)+", "+g.pick(g.Labels...)) + ")"
}

func (g Grammar) aggregation(operand string, depth int) string {
	name := g.pick(Aggregations...)
	switch name {
	case "count_values":
		operand = fmt.Sprintf("%q, %s", g.pick(g.Labels...), operand)
	case "topk", "bottomk", "limitk", "quantile", "limit_ratio":
		operand = g.scalar(depth-1) + ", " + operand
	}
	return fmt.Sprintf("%s %s %s (%s)", name, g.pick("by", "without"), g.labels(), operand)
}

func (g Grammar) join() string {
	text := g.pick(g.pick(Operators...), g.pick(Operators...), g.pick("and", "or", "unless"))
	if g.Random.IntN(3) > 0 {
		text += g.pick(" on ", " ignoring ") + g.labels() + g.pick("", "", " group_left "+g.labels(), " group_right "+g.labels())
	}
	return text + g.rarely(g.pick(" fill(1)", " fill_left(1)", " fill_right(1)"))
}

func (g Grammar) scalar(depth int) string {
	if depth > 0 && g.Random.IntN(2) == 0 {
		return g.call(parser.ValueTypeScalar, depth)
	}
	return g.pick("0.5", "1", "2")
}

func (g Grammar) matrix(depth int) string {
	if depth == 0 {
		return fmt.Sprintf("%s[%s]%s%s", g.pick(g.Selectors...), g.pick(g.Windows...), g.rarely(g.pick(" anchored", " smoothed")), g.rarely(g.shift()))
	}
	return fmt.Sprintf("(%s)[%s:%s]%s", g.vector(depth), g.pick(g.Windows...), g.pick("", "30s"), g.rarely(g.shift()))
}

// function returns one with a type of result. Those that do the most to labels are drawn more often.
func (g Grammar) function(result parser.ValueType) *parser.Function {
	for {
		name := g.pick(g.pick(Functions...), g.pick(Functions...), g.pick(
			"absent", "absent_over_time", "histogram_quantile", "histogram_quantiles", "info", "label_join", "label_replace", "rate", "scalar", dialect.PooledQuantile))
		f := parser.Functions[name]
		if name == dialect.PooledQuantile {
			types := []parser.ValueType{parser.ValueTypeScalar, parser.ValueTypeMatrix, parser.ValueTypeString}
			f = &parser.Function{Name: name, ArgTypes: types, Variadic: -1, ReturnType: parser.ValueTypeVector}
		}
		if f.ReturnType == result {
			return f
		}
	}
}

func (g Grammar) call(result parser.ValueType, depth int) string {
	f := g.function(result)
	types := f.ArgTypes
	if f.Variadic != 0 && g.Random.IntN(2) == 0 {
		types = types[:len(types)-1]
	}
	var arguments []string
	for i, kind := range types {
		switch {
		case f.Name == "info" && i == 1:
			arguments = append(arguments, fmt.Sprintf(`{%s%s=~"%s"}`, g.pick("", `__name__="target_info", `, `__name__!="x", `), g.pick(g.Labels...), g.pick(".+", ".*")))
		case f.Name == "label_replace" && i == 4:
			arguments = append(arguments, `"(.*)"`)
		case kind == parser.ValueTypeString:
			arguments = append(arguments, fmt.Sprintf("%q", g.pick(g.Labels...)))
		case kind == parser.ValueTypeScalar:
			arguments = append(arguments, g.scalar(depth-1))
		case kind == parser.ValueTypeMatrix:
			arguments = append(arguments, g.matrix(g.Random.IntN(depth)))
		default:
			arguments = append(arguments, g.vector(g.Random.IntN(depth)))
		}
	}
	return f.Name + "(" + strings.Join(arguments, ", ") + ")"
}
