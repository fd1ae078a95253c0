package ruler

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/rules"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
)

// rule is a rule of a group that this engine runs.
type rule struct {
	// Rule is the recording rule, or the tracker of an alerting rule. It also has the last evaluation's outcome.
	rules.Rule
	// alerting is nil for a recording rule.
	alerting *alerting
	// id is the same on every engine, and across edits that keep the rule's name and labels.
	id string
	// chained is set if it may read what an earlier rule of its group writes.
	chained bool
	// written has the series that it must end when it no longer gives them.
	written seriesSet
}

func (r *Ruler) newRules(d *definition) (all []*rule) {
	seen := map[string]int{}
	var outputs []string
	for _, text := range d.Rules {
		expr, _ := dialect.Parser().ParseExpr(text.Expr) // define has checked it.
		name := fmt.Sprintf("%s %q %q %v", d.key, text.Record, text.Alert, d.labelsOf(text))
		seen[name]++
		made := &rule{id: fmt.Sprintf("%016x", xxhash.Sum64String(fmt.Sprint(name, seen[name]))), chained: mayRead(expr, outputs), written: seriesSet{}}
		if text.Alert == "" {
			made.Rule = rules.NewRecordingRule(text.Record, expr, d.labelsOf(text))
			outputs = append(outputs, text.Record)
		} else {
			made.alerting = r.newAlerting(text, expr, d.labelsOf(text))
			made.Rule = made.alerting.tracker
			outputs = append(outputs, alertsMetric, stateMetric)
		}
		all = append(all, made)
	}
	return all
}

func (d *definition) labelsOf(text rulefmt.Rule) labels.Labels {
	return rules.FromMaps(d.Labels, text.Labels)
}

// mayRead reports whether some selector of expr allows one of the metrics.
func mayRead(expr parser.Expr, metrics []string) bool {
	for _, selector := range parser.ExtractSelectors(expr) {
		for _, metric := range metrics {
			excludes := func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches(metric) }
			if !slices.ContainsFunc(selector, excludes) {
				return true
			}
		}
	}
	return false
}

// recordedNames returns the metrics with a colon that a valid expression names.
func recordedNames(text string) (names []string) {
	expr, _ := dialect.Parser().ParseExpr(text)
	for _, m := range slices.Concat(parser.ExtractSelectors(expr)...) {
		if m.Name == model.MetricNameLabel && strings.Contains(m.Value, ":") {
			names = append(names, m.Value)
		}
	}
	return names
}
