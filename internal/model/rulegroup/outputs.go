package rulegroup

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"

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

// Outputs returns that of each rule of a text.
func Outputs(installed plan.RuleGroup) (all []Output) {
	for _, group := range groupsIn(installed) {
		for _, r := range group.Rules {
			all = append(all, outputOf(group, r))
		}
	}
	return all
}

func outputOf(group rulefmt.RuleGroup, r rulefmt.Rule) Output {
	o := Output{Name: cmp.Or(r.Record, r.Alert), IsAlert: r.Record == "", expr: r.Expr, labels: map[string]string{}}
	maps.Copy(o.labels, group.Labels)
	maps.Copy(o.labels, r.Labels)
	return o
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
	return append(o.shape().Matchers(), labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, o.Name))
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

func (o Output) shape() Shape { return Analyse(o.expr).Result.Labelled(o.labels, o.IsAlert) }

func (o Output) pins() map[string][]string { return o.shape().pins }

// Unknown names something in the rule's expression that the analysis does not know, if there is any.
func (o Output) Unknown() string { return Analyse(o.expr).Unknown }

// MayRead reports whether some selector of a rule could select a series that another records.
func (o Output) MayRead(writer Output) bool {
	if writer.IsAlert {
		return false
	}
	written := writer.shape()
	refuses := func(m *labels.Matcher) bool {
		return written.Refuses(m) || m.Name == model.MetricNameLabel && !m.Matches(writer.Name)
	}
	return slices.ContainsFunc(Analyse(o.expr).Inputs, func(input Input) bool { return !slices.ContainsFunc(input.Selector, refuses) })
}

// Inputs returns all that the rule reads.
func (o Output) Inputs() []Input { return Analyse(o.expr).Inputs }
