package rulegroup

import (
	"cmp"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
)

// Analysis is what the text of a rule's expression says of its results. The engines and the checks of teams both go by it.
// It may overstate what the expression reads, and understate what is sure of its labels, but never the reverse.
type Analysis struct {
	// Inputs has all that it reads.
	Inputs []Input
	// Back and Ahead are how many milliseconds before and after its time it reads, unless it has an @.
	Back, Ahead int64
	// IsUnrepeatable is set if it has an @ or a negative offset, so that its result depends on when it is evaluated.
	IsUnrepeatable bool
	// AllowsRange is set if each step of a range query that succeeds has the result of the instant query at its time.
	AllowsRange bool
	// Result describes its series.
	Result Shape
	// Unknown names something in it that the table lacks, if there is any.
	Unknown string
}

// Input is a selector that an expression reads.
type Input struct {
	Selector []*labels.Matcher
	// Carried are the labels that reach the result unchanged, and that no operator mixes on the way.
	// A series cannot affect one of the result that has such a label with another value.
	Carried NameSet
}

// Analyse takes the text of an expression.
func Analyse(text string) Analysis {
	expr, err := dialect.Parser().ParseExpr(text)
	if err != nil {
		return Analysis{Unknown: text}
	}
	return analyse(expr)
}

// analyse changes the expression.
func analyse(expr parser.Expr) Analysis {
	a := Analysis{AllowsRange: true}
	a.Result, a.Inputs = a.visit(expr)
	a.findTimes(expr)
	return a
}

func (a *Analysis) visit(expr parser.Expr) (Shape, []Input) {
	a.AllowsRange = a.AllowsRange && !dialect.UsesRange(expr)
	if selector, isSelector := expr.(*parser.VectorSelector); isSelector {
		return shapeOf(selector.LabelMatchers), []Input{{selector.LabelMatchers, AllBut()}}
	}
	name, operands := partsOf(expr)
	shapes, inputs := make([]Shape, len(operands)), make([][]Input, len(operands))
	for i, operand := range operands {
		shapes[i], inputs[i] = a.visit(operand)
	}
	row, isKnown := table[name]
	if !isKnown {
		row, a.Unknown = unknown, cmp.Or(a.Unknown, name)
	}
	a.AllowsRange = a.AllowsRange && row.allowsRange(expr)
	result, carried := row.flow(expr, shapes)
	var all []Input
	for i, some := range inputs {
		for _, input := range some {
			all = append(all, Input{input.Selector, input.Carried.Intersect(carried[i])})
		}
	}
	return result, all
}

// partsOf returns the name of a node's row in the table, and the operands that it reads. An aggregation's parameter is its second.
func partsOf(expr parser.Expr) (name string, operands []parser.Expr) {
	for child := range parser.ChildrenIter(expr) {
		if operand, isExpr := child.(parser.Expr); isExpr {
			operands = append(operands, operand)
		}
	}
	switch e := expr.(type) {
	case *parser.Call:
		if e.Func.Name == "info" {
			operands = []parser.Expr{e.Args[0], infoSelector(e)}
		}
		return e.Func.Name, operands
	case *parser.AggregateExpr:
		return e.Op.String(), operands
	case *parser.BinaryExpr:
		return e.Op.String(), operands
	case *parser.NumberLiteral, *parser.StringLiteral:
		return literalRow, operands
	case *parser.ParenExpr, *parser.UnaryExpr, *parser.MatrixSelector, *parser.SubqueryExpr:
		return wrapperRow, operands
	}
	return expr.String(), operands
}

// infoSelector returns that by which info reads its metrics.
func infoSelector(call *parser.Call) *parser.VectorSelector {
	var matchers []*labels.Matcher
	if len(call.Args) > 1 {
		matchers = parser.ExtractSelectors(call.Args[1])[0]
	}
	implied := labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "target_info")
	for _, m := range matchers {
		switch {
		case m.Name != model.MetricNameLabel:
		case m.Type == labels.MatchEqual, m.Type == labels.MatchRegexp:
			return &parser.VectorSelector{LabelMatchers: matchers}
		default:
			implied = labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, ".+_info")
		}
	}
	return &parser.VectorSelector{LabelMatchers: append([]*labels.Matcher{implied}, matchers...)}
}

// findTimes works the durations out as for an instant query, which changes the expression.
func (a *Analysis) findTimes(expr parser.Expr) {
	epoch := time.UnixMilli(0)
	resolved, err := promql.PreprocessExpr(expr, epoch, epoch, 0)
	if err != nil { // Every evaluation fails in the same way.
		return
	}
	parser.Inspect(resolved, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.VectorSelector:
			a.IsUnrepeatable = a.IsUnrepeatable || n.OriginalOffset < 0 || n.Timestamp != nil
		case *parser.SubqueryExpr:
			a.IsUnrepeatable = a.IsUnrepeatable || n.OriginalOffset < 0 || n.Timestamp != nil
		case *parser.BinaryExpr: // Without the buckets, whether a histogram counts as reset depends on the step before.
			adds := n.VectorMatching != nil && (n.Op == parser.ADD || n.Op == parser.SUB)
			a.AllowsRange = a.AllowsRange && (!adds || !dialect.Contains(n, skipsBuckets))
		}
		return nil
	})
	oldest, newest := promql.FindMinMaxTime(&parser.EvalStmt{Expr: resolved, Start: epoch, End: epoch, LookbackDelta: dialect.Lookback})
	a.Back = max(0, -oldest)
	if a.IsUnrepeatable {
		a.AllowsRange = false
	} else {
		a.Ahead = max(0, newest)
	}
}

func skipsBuckets(node parser.Node) bool {
	selector, isSelector := node.(*parser.VectorSelector)
	return isSelector && selector.SkipHistogramBuckets
}
