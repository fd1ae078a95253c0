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
)

// spec is an installed rule. It is immutable.
type spec struct {
	rulefmt.Rule
	// id is the same on every engine, and across edits that keep the rule's name and labels.
	id        string
	expr      parser.Expr
	selectors [][]*labels.Matcher
	// labels are its own and its group's.
	labels labels.Labels
	// chained is set if it may read what an earlier rule of its group writes.
	chained bool
	// formerExprs are the last few that it had before, the newest first. It may still have to end their series.
	formerExprs []parser.Expr
}

// specsOf takes a valid group, and the number of each rule among its namesakes. Without those it goes by their order.
func specsOf(key string, group rulefmt.RuleGroup, numbers []int) (all []*spec) {
	seen := map[string]int{}
	for i, text := range group.Rules {
		s := &spec{Rule: text, labels: rules.FromMaps(group.Labels, text.Labels)}
		s.expr, _ = dialect.Parser().ParseExpr(text.Expr)
		s.selectors = parser.ExtractSelectors(s.expr)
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

// noteEdits gives the rules of a new install their former expressions.
func noteEdits(before, after []*spec) {
	const kept = 3
	byID := map[string]*spec{}
	for _, s := range before {
		byID[s.id] = s
	}
	for _, s := range after {
		switch old := byID[s.id]; {
		case old == nil:
		case old.Expr == s.Expr:
			s.formerExprs = old.formerExprs
		default:
			s.formerExprs = append([]parser.Expr{old.expr}, old.formerExprs[:min(len(old.formerExprs), kept-1)]...)
		}
	}
}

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

// neverMatches reports whether the rule gives all its series a label that m refuses.
func (s *spec) neverMatches(m *labels.Matcher) bool {
	if s.Alert != "" {
		return m.Name == labels.AlertName && !m.Matches(s.Alert)
	}
	fixed := s.labels.Get(m.Name)
	return fixed != "" && !m.Matches(fixed)
}

// rule is a rule of a group that this engine runs.
type rule struct {
	// Rule also has the last evaluation's outcome.
	rules.Rule
	spec *spec
	// alerting is nil for a recording rule.
	alerting *alerting
	// written has the series that it must end when it no longer gives them.
	written seriesSet
	course
	// clashes counts the evaluations in a row of which the store already had other values.
	clashes int
}

// course is how far a rule has come. It outlasts edits, and only jobs use it.
type course struct {
	// doneUntil is a time up to which it is not to be evaluated, as when that is left to the rules which it replaces.
	doneUntil time.Time
	// postponed has the times that it has yet to record or review, in order. It postpones none while it is impatient.
	postponed []time.Time
	impatient bool
	// omitted has the laggards of those times that it has recorded in part, by Unix milliseconds.
	omitted map[int64]laggards
	// review is that of an alerting rule's postponed times.
	review *review
	// readsHole is set if many of its senders had gone on with no backlog when it last looked for laggards.
	readsHole bool
	// awaited is what awaitedBy last returned.
	awaited laggards
	// takenOver is set until it has found what other engines have recorded.
	takenOver bool
	// These are the ends of the last breaks after which it had laggards, and after which it found all its inputs whole.
	lagged, caughtUp time.Time
	// noted has the notes that it must end when it no longer has them. This engine last wrote them for notedAt.
	noted   seriesSet
	notedAt time.Time
}

// dropPostponed gives up those times.
func (c *course) dropPostponed() {
	c.postponed, c.review = nil, nil
	clear(c.omitted)
}

func (r *Ruler) newRule(s *spec) *rule {
	made := &rule{spec: s, written: seriesSet{}, course: course{noted: seriesSet{}, omitted: map[int64]laggards{}}}
	if s.Alert == "" {
		made.Rule = rules.NewRecordingRule(s.Record, s.expr, s.labels)
	} else {
		made.alerting = r.newAlerting(s)
		made.Rule = made.alerting.text
	}
	return made
}

func (r *Ruler) newRules(d *definition) (all []*rule) {
	for _, s := range d.specs {
		all = append(all, r.newRule(s))
	}
	return all
}

// alertingOf returns the alerting ones of some rules.
func alertingOf(all []*rule) (some []*alerting) {
	for _, r := range all {
		if r.alerting != nil {
			some = append(some, r.alerting)
		}
	}
	return some
}
