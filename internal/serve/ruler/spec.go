package ruler

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/rules"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
)

// spec is one version of an installed rule. It is immutable.
type spec struct {
	rulefmt.Rule
	// id is the same on every engine, and across edits that keep the rule's name and labels.
	id   string
	expr parser.Expr
	rulegroup.Analysis
	// selectors are those of its inputs, and gives describes the series that it writes.
	selectors [][]*labels.Matcher
	gives     rulegroup.Shape
	// labels are its own and its group's.
	labels labels.Labels
	// chained is set if it may read what an earlier rule of its group writes.
	chained bool
	// reach is how many milliseconds before its time it reads.
	reach int64
	// tenure is set by date.
	tenure
	// interval is that of its group.
	interval model.Duration
	// patience is how long an alerting rule waits for a sample that is overdue.
	patience time.Duration
}

// specsOf takes a valid group, and the number of each rule among its namesakes. Without those it goes by their order.
func specsOf(key string, group rulefmt.RuleGroup, numbers []int) (all []*spec) {
	seen := map[string]int{}
	for i, text := range group.Rules {
		s := &spec{Rule: text, interval: group.Interval, labels: rules.FromMaps(group.Labels, text.Labels)}
		s.expr, _ = dialect.Parser().ParseExpr(text.Expr)
		s.Analysis = rulegroup.Analyse(text.Expr)
		for _, input := range s.Inputs {
			s.selectors = append(s.selectors, input.Selector)
		}
		s.gives, s.reach = s.Result.Labelled(s.labels.Map(), text.Alert != ""), s.Back
		s.chained = slices.ContainsFunc(all, s.mayRead)
		name := fmt.Sprintf("%s %q %q %v", key, text.Record, text.Alert, s.labels)
		seen[name]++
		number := seen[name]
		if len(numbers) == len(group.Rules) {
			number = numbers[i]
		}
		s.id = fmt.Sprintf("%016x", xxhash.Sum64String(fmt.Sprint(name, number)))
		all = append(all, s)
	}
	return all
}

// name returns that of its metric or of its alert, which no rule of the other kind has.
func (s *spec) name() string { return s.Record + "\xff" + s.Alert }

// metrics returns those that the rule writes.
func (s *spec) metrics() []string {
	if s.Alert == "" {
		return []string{s.Record}
	}
	return []string{alertsMetric, stateMetric}
}

// mayRead reports whether some selector of s allows a series that another rule may write.
func (s *spec) mayRead(writer *spec) bool {
	for _, selector := range s.selectors {
		for _, metric := range writer.metrics() {
			if allowsMetric(selector, metric) && !slices.ContainsFunc(selector, writer.neverMatches) {
				return true
			}
		}
	}
	return false
}

func allowsMetric(selector []*labels.Matcher, metric string) bool {
	return !slices.ContainsFunc(selector, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches(metric) })
}

// neverMatches reports whether m selects no series that the rule writes.
func (s *spec) neverMatches(m *labels.Matcher) bool {
	return s.gives.Refuses(m) || s.Alert != "" && m.Name == labels.AlertName && !m.Matches(s.Alert)
}
