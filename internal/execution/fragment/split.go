package fragment

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// maxSplitSize bounds the dialect.ParsedSize of a split's inputs, which every agent parses. That takes up to 8 MiB.
const maxSplitSize = 128 << 10

// Splitter cuts what no plan has as the planner would, and makes up an exact summary for each fragment.
type Splitter struct {
	Sources plan.SourceLabels
	// Cautious keeps on the engine each join and inner aggregation that only some of the source labels confine to one source,
	// such as on (instance). Agents leave those undecided where another label names the source.
	Cautious bool
}

// Split is a query with leaves in place of all its selectors.
type Split struct {
	Binding
	// Plan has the summaries of the leaves. They are one bundle, of generation 0.
	Plan *plan.Plan
}

// Split replaces the selectors of a query, for exactly the given steps. If it cannot replace all, it says why.
func (s Splitter) Split(query parser.Expr, steps Steps) (Split, error) {
	if err := screen(query); err != nil && !errors.Is(err, errNoAggregation) {
		return Split{}, err
	}
	if query.Type() == parser.ValueTypeMatrix {
		return Split{}, errMatrix
	}
	split := &splitter{Splitter: s, plan: &plan.Plan{SourceLabels: s.Sources}}
	b := binder{index: &Index{sources: s.Sources}, steps: steps, split: split}
	expr, err := b.bind(query)
	if err != nil {
		return Split{}, err
	}
	split.plan.SetGeneration(0)
	bundle := plan.Bundle{Number: 1}
	size := 0
	for _, made := range split.plan.Summaries {
		bundle.Reach, size = max(bundle.Reach, made.Reach), size+dialect.ParsedSize(made.Input)
	}
	if size > maxSplitSize {
		return Split{}, errors.New("its selectors are too long for an agent to hold; use a shorter pattern in place of a list of values")
	}
	for _, made := range split.plan.Summaries {
		made.Bundle = bundle
	}
	return Split{Binding{Expr: expr, Leaves: b.leaves}, split.plan}, nil
}

type splitter struct {
	Splitter
	plan *plan.Plan
	// names tell the plan's summaries apart. Leaves share one only if they read it at the same times.
	names []string
}

// ways returns the planner's ways for expr, or for a split the one way to take.
func (b *binder) ways(expr parser.Expr) (iter.Seq[Way], error) {
	if b.split == nil {
		return ways(expr, b.index.sources)
	}
	w, err := b.split.way(expr)
	if w.Fragments == nil || !b.split.allows(w) {
		return nil, err
	}
	return slices.Values([]Way{w}), nil
}

// way returns the zero Way if expr is to be cut further down.
func (s *splitter) way(expr parser.Expr) (Way, error) {
	switch e := expr.(type) {
	case *parser.AggregateExpr:
		switch e.Op {
		case parser.STDDEV:
			return s.deviation(plan.Stddev, e)
		case parser.STDVAR:
			return s.deviation(plan.Stdvar, e)
		case parser.LIMITK:
			return s.limit(e)
		case parser.COUNT_VALUES:
			return s.countValues(e)
		}
	case *parser.Call:
		if e.Func.Name == "absent" || e.Func.Name == "absent_over_time" {
			return s.absent(e)
		}
	}
	found, err := ways(expr, s.Sources)
	if found != nil {
		for direct := range found {
			return direct, nil
		}
	}
	// A plan keeps operands, which serve other queries too. Here it only counts that the result is less to send.
	switch expr.(type) {
	case *parser.AggregateExpr, *parser.ParenExpr:
		return Way{}, err
	}
	if err != nil || expr.Type() != parser.ValueTypeVector {
		return Way{}, err
	}
	w, err := s.reduce(plan.Series, expr, plan.Grouping{}, nil)
	if err != nil || w.Fragments == nil || w.Fragments[0].Input.Aggregates && !dialect.Contains(expr, filters) {
		return Way{}, err
	}
	return w, nil
}

// filters reports whether an operator leaves out some of its operand's series.
func filters(node parser.Node) bool {
	e, ok := node.(*parser.BinaryExpr)
	if !ok {
		return false
	}
	compares := e.Op.IsComparisonOperator() && !e.ReturnBool
	return compares || e.Op == parser.LAND || e.Op == parser.LUNLESS
}

func groupingOf(e *parser.AggregateExpr) plan.Grouping {
	return plan.Grouping{Labels: sorted(e.Grouping), Without: e.Without}
}

// reduce returns the way that has one fragment over an operand.
func (s *splitter) reduce(kind plan.Kind, operand parser.Expr, by plan.Grouping, above func([]parser.Expr) parser.Expr) (Way, error) {
	in, err := analyse(operand, s.Sources)
	if err != nil || len(in.selectors) == 0 {
		return Way{}, err
	}
	return Way{Fragments: []Fragment{{Kind: kind, Input: in, Grouping: by}}, above: above}, nil
}

// deviation leaves a stddev or stdvar that stays within each source to the Prometheus engine, as if it stood below another
// aggregation. Merged moments round the mean differently, so the two would not be equal.
func (s *splitter) deviation(kind plan.Kind, e *parser.AggregateExpr) (Way, error) {
	whole, err := s.reduce(plan.Series, e, plan.Grouping{}, nil)
	if err == nil && whole.Fragments != nil && s.allows(whole) {
		return whole, nil
	}
	return s.reduce(kind, e.Expr, groupingOf(e), nil)
}

func (s *splitter) allows(w Way) bool { return !s.Cautious || w.Fragments[0].Input.Local == nil }

// countValues has each contributor count its own values, and adds up the counts.
func (s *splitter) countValues(e *parser.AggregateExpr) (Way, error) {
	label := dialect.Unparen(e.Param).(*parser.StringLiteral).Val
	if !model.UTF8Validation.IsValidLabelName(label) || plan.NamesMetric(label) || e.Without && slices.Contains(e.Grouping, label) {
		return Way{}, nil
	}
	by := plan.Grouping{Without: true}
	if !e.Without {
		by = plan.Grouping{Labels: sorted(append(slices.Clone(e.Grouping), label))}
	}
	w, err := s.reduce(plan.Sum, e.Expr, by, nil)
	if w.Fragments != nil {
		w.Fragments[0].Input.expr = e
	}
	return w, err
}

// limit has each contributor choose its own k series of each group. PromQL lets limitk choose any, so k of those will do.
func (s *splitter) limit(e *parser.AggregateExpr) (Way, error) {
	if _, ok := dialect.Constant(e.Param); !ok {
		return Way{}, nil
	}
	w, err := s.reduce(plan.Series, e.Expr, plan.Grouping{}, again(e))
	if w.Fragments != nil {
		w.Fragments[0].Input.expr = e
	}
	return w, err
}

// absent counts the series of a selector. The labels that Prometheus takes from its matchers are put back above the count.
func (s *splitter) absent(e *parser.Call) (Way, error) {
	operand := dialect.Unparen(e.Args[0])
	selector, _ := operand.(*parser.VectorSelector)
	if matrix, ok := operand.(*parser.MatrixSelector); ok {
		selector, _ = matrix.VectorSelector.(*parser.VectorSelector)
		operand = &parser.Call{Func: parser.Functions["last_over_time"], Args: parser.Expressions{matrix}}
	}
	if selector == nil {
		return Way{}, nil
	}
	return s.reduce(plan.Count, operand, plan.Grouping{}, func(leaves []parser.Expr) parser.Expr {
		result := &parser.Call{Func: parser.Functions["absent"], Args: leaves, PosRange: e.PosRange}
		absentLabels(selector.LabelMatchers).Range(func(l labels.Label) {
			args := parser.Expressions{result}
			for _, text := range []string{l.Name, strings.ReplaceAll(l.Value, "$", "$$"), "", ""} {
				args = append(args, &parser.StringLiteral{Val: text})
			}
			result = &parser.Call{Func: parser.Functions["label_replace"], Args: args, PosRange: e.PosRange}
		})
		return result
	})
}

// absentLabels follows Prometheus: the first equality on a label sets it, and any other matcher on it removes it.
func absentLabels(matchers []*labels.Matcher) labels.Labels {
	b, set := labels.NewBuilder(labels.EmptyLabels()), map[string]bool{}
	for _, m := range matchers {
		if m.Type == labels.MatchEqual && !set[m.Name] && !plan.NamesMetric(m.Name) {
			set[m.Name] = true
			b.Set(m.Name, m.Value)
		} else {
			b.Del(m.Name)
		}
	}
	return b.Labels()
}

// leaf makes up the summary that has a pane at each time that need is read at, and at no other.
func (s *splitter) leaf(need *Fragment, timing Timing, asked Steps) (Leaf, *missing) {
	times := timing.steps(asked)
	step := times.Step
	if times.End-times.Start < max(step, 1) {
		step = 0 // There is one time, so any step will do.
	}
	// Pooled panes tile time, so they must also end where each window begins.
	step = max(pane.CommonStep(step, need.Window), 1)
	made := &plan.Summary{
		Kind: need.Kind, Input: need.Input.String(), Metrics: need.Input.Metrics(), Local: need.Input.Local, Grouping: need.Grouping,
		K: need.K, Exact: Approximate(need.Kind), Grid: pane.Grid{step}, Tier: plan.Agent,
	}
	if need.Leaders.By == plan.ByValue { // An exact answer keeps its notices, and has no sketches.
		made.Leaders = need.Leaders
	}
	first := times.Start - need.Offset
	made.Shift = made.Grid.Next(first-1) - first
	made.Reach = need.Input.Reach + made.Shift
	if need.Kind.AcrossTime() {
		made.Reach += step
	}
	name := fmt.Sprint(Name(made), timing, need.Offset, need.Window)
	i := slices.Index(s.names, name)
	if i < 0 {
		i = len(s.names)
		s.names = append(s.names, name)
		s.plan.Summaries = append(s.plan.Summaries, made)
	}
	read := plan.Read{Summary: s.plan.Summaries[i], Grouping: need.Grouping, Quantile: need.Quantile, Window: need.Window}
	return Leaf{Read: read, Offset: need.Offset - made.Shift, Timing: timing}, nil
}

// Name is the same for two summaries of splits if and only if their panes are.
func Name(s *plan.Summary) string {
	return fmt.Sprintf("%s %q %q %t %d %v %v %d", s.Kind, s.Input, s.Labels, s.Without, s.K, s.Leaders, s.Grid, s.Shift)
}

// originLabels are those of which one value has few series.
var originLabels = []string{"host", "instance", "pod"}

// Narrow reports whether each selector of expr, other than a leaf, names one host, instance or pod.
func Narrow(expr parser.Expr) bool {
	return !dialect.Contains(expr, func(node parser.Node) bool {
		e, ok := node.(*parser.VectorSelector)
		return ok && !dialect.IsLeaf(e) && !(&Input{selectors: [][]filter{filtersOf(e.LabelMatchers)}}).Pins(originLabels)
	})
}
