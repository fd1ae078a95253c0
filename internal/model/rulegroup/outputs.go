package rulegroup

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Output is what the text of one rule says of the series that it writes, or of the alerts that it sends.
type Output struct {
	Name    string
	IsAlert bool

	expr string
	// labels are the rule's own and its group's.
	labels map[string]string
}

// Outputs returns that of each rule of a group.
func Outputs(group plan.RuleGroup) (all []Output) {
	parsed := outlineOf(group)
	for _, r := range parsed.Rules {
		o := Output{Name: cmp.Or(r.Record, r.Alert), IsAlert: r.Record == "", expr: r.Expr, labels: map[string]string{}}
		maps.Copy(o.labels, parsed.Labels)
		maps.Copy(o.labels, r.Labels)
		all = append(all, o)
	}
	return all
}

// SameName reports whether two rules record one metric, or send alerts of one name.
func (o Output) SameName(other Output) bool {
	return o.Name == other.Name && o.IsAlert == other.IsAlert
}

// Equal reports whether two rules have the same name, labels and expression.
func (o Output) Equal(other Output) bool {
	return o.SameName(other) && o.expr == other.expr && maps.Equal(o.labels, other.labels)
}

// Overlaps reports whether two rules could give the same series on some data. If in doubt, it says that they could.
func (o Output) Overlaps(other Output) bool {
	if !o.SameName(other) {
		return false
	}
	theirs := other.pins()
	for name, values := range o.pins() {
		isShared := func(value string) bool { return slices.Contains(theirs[name], value) }
		if theirs[name] != nil && !slices.ContainsFunc(values, isShared) {
			return false
		}
	}
	return true
}

// Selector returns matchers that select every series which a recording rule could write.
func (o Output) Selector() []*labels.Matcher {
	p := o.pins()
	selector := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, o.Name)}
	for _, name := range slices.Sorted(maps.Keys(p)) {
		var patterns []string
		for _, value := range p[name] {
			patterns = append(patterns, regexp.QuoteMeta(value))
		}
		matcher, err := labels.NewMatcher(labels.MatchRegexp, name, strings.Join(patterns, "|"))
		if err == nil { // Without it the selector is only wider.
			selector = append(selector, matcher)
		}
	}
	return selector
}

// Covers reports whether another rule's Selector selects no more than that of o.
func (o Output) Covers(other Output) bool {
	if !o.SameName(other) {
		return false
	}
	theirs := other.pins()
	for name, values := range o.pins() {
		isNew := func(value string) bool { return !slices.Contains(values, value) }
		if theirs[name] == nil || slices.ContainsFunc(theirs[name], isNew) {
			return false
		}
	}
	return true
}

// pins has, for some labels, values of which every series of a result has one. None of them is empty.
type pins map[string][]string

func (o Output) pins() pins {
	p := pins{}
	expr, err := dialect.Parser().ParseExpr(o.expr)
	if err == nil {
		p = pinsOf(expr)
	}
	for name, value := range o.labels {
		p[name] = []string{value}
		if value == "" || o.IsAlert && strings.Contains(value, "{{") {
			delete(p, name)
		}
	}
	// Reserved labels are replaced or hidden on the way to a reader.
	maps.DeleteFunc(p, func(name string, _ []string) bool { return strings.HasPrefix(name, model.ReservedLabelPrefix) })
	if o.IsAlert {
		return p.without(labels.AlertName, "alertstate")
	}
	return p
}

func (p pins) without(names ...string) pins {
	maps.DeleteFunc(p, func(name string, _ []string) bool { return slices.Contains(names, name) })
	return p
}

func (p pins) keptBy(grouping plan.Grouping) pins {
	maps.DeleteFunc(p, func(name string, _ []string) bool { return !grouping.Keeps(name) })
	return p
}

// union returns the pins of a result that has the series of two others.
func (p pins) union(other pins) pins {
	both := pins{}
	for name, values := range p {
		if other[name] != nil {
			both[name] = slices.Concat(values, other[name])
		}
	}
	return both
}

func pinsOf(expr parser.Expr) pins {
	switch e := dialect.Unparen(expr).(type) {
	case *parser.VectorSelector:
		return pinsOfMatchers(e.LabelMatchers)
	case *parser.MatrixSelector:
		return pinsOf(e.VectorSelector)
	case *parser.SubqueryExpr:
		return pinsOf(e.Expr)
	case *parser.UnaryExpr:
		return pinsOf(e.Expr)
	case *parser.AggregateExpr:
		return pinsOfAggregate(e)
	case *parser.BinaryExpr:
		return pinsOfBinary(e)
	case *parser.Call:
		return pinsOfCall(e)
	}
	return pins{}
}

func pinsOfMatchers(matchers []*labels.Matcher) pins {
	p := pins{}
	for _, m := range matchers {
		var values []string
		switch m.Type {
		case labels.MatchEqual:
			values = []string{m.Value}
		case labels.MatchRegexp:
			values = m.SetMatches()
		default:
		}
		if len(values) > 0 && !slices.Contains(values, "") {
			p[m.Name] = values
		}
	}
	return p
}

func pinsOfAggregate(e *parser.AggregateExpr) pins {
	p := pinsOf(e.Expr)
	switch e.Op {
	case parser.TOPK, parser.BOTTOMK, parser.LIMITK, parser.LIMIT_RATIO:
		return p
	case parser.COUNT_VALUES:
		p = p.withoutNamedBy(e.Param)
	}
	return p.keptBy(plan.Grouping{Labels: e.Grouping, Without: e.Without})
}

// withoutNamedBy drops the label that an argument names.
func (p pins) withoutNamedBy(argument parser.Expr) pins {
	name, isLiteral := dialect.Unparen(argument).(*parser.StringLiteral)
	if !isLiteral {
		return pins{}
	}
	return p.without(name.Val)
}

func pinsOfBinary(e *parser.BinaryExpr) pins {
	left, right, m := pinsOf(e.LHS), pinsOf(e.RHS), e.VectorMatching
	switch {
	case e.LHS.Type() == parser.ValueTypeScalar:
		return right
	case e.RHS.Type() == parser.ValueTypeScalar, e.Op == parser.LAND, e.Op == parser.LUNLESS:
		return left
	case e.Op == parser.LOR:
		return left.union(right)
	case m.FillValues.LHS != nil || m.FillValues.RHS != nil:
		return pins{}
	case m.Card == parser.CardManyToOne:
		return left.without(m.Include...)
	case m.Card == parser.CardOneToMany:
		return right.without(m.Include...)
	}
	return left.keptBy(plan.Grouping{Labels: m.MatchingLabels, Without: !m.On})
}

func pinsOfCall(e *parser.Call) pins {
	isOfType := func(types ...parser.ValueType) func(parser.Expr) bool {
		return func(argument parser.Expr) bool { return slices.Contains(types, argument.Type()) }
	}
	input := slices.IndexFunc(e.Args, isOfType(parser.ValueTypeVector, parser.ValueTypeMatrix))
	switch name := e.Func.Name; {
	case input < 0, e.Type() != parser.ValueTypeVector:
		return pins{}
	case name == "absent", name == "absent_over_time":
		return pinsOfAbsence(e.Args[0])
	case name == "label_replace", name == "label_join":
		return pinsOf(e.Args[0]).withoutNamedBy(e.Args[1])
	case slices.ContainsFunc(e.Args, isOfType(parser.ValueTypeString)): // It may name a label to set, or those to keep.
		return pins{}
	case strings.HasPrefix(name, "histogram_"):
		return pinsOf(e.Args[input]).without(model.BucketLabel)
	}
	return pinsOf(e.Args[input])
}

// pinsOfAbsence returns the labels that absent copies from a selector: those whose only matcher is an equality.
func pinsOfAbsence(argument parser.Expr) pins {
	if matrix, isMatrix := argument.(*parser.MatrixSelector); isMatrix {
		argument = matrix.VectorSelector
	}
	selector, isSelector := argument.(*parser.VectorSelector)
	if !isSelector {
		return pins{}
	}
	p, seen := pinsOfMatchers(selector.LabelMatchers), map[string]bool{}
	for _, m := range selector.LabelMatchers {
		if seen[m.Name] || m.Type != labels.MatchEqual {
			delete(p, m.Name)
		}
		seen[m.Name] = true
	}
	return p
}
