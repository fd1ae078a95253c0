package ruler

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// feed is a selector by which an alerting rule reads what senders write, by itself or through other rules.
type feed struct {
	selector pane.Selector
	// carried are the labels that reach an alert unchanged, and that no operator mixes on the way.
	// A series whose value for one of them differs from an alert's cannot affect that alert.
	carried nameSet
	// until, unless it is zero, is the last time that reads it. A version of a rule that has ended does.
	until time.Time
	// recordedUntil is the last time at which a rule that has been removed wrote some of its series, or zero.
	// No sender owes the points that such a rule left out.
	recordedUntil time.Time
}

// nameSet is a set of label names. The zero value is empty.
type nameSet struct {
	names []string
	// isAllBut makes it the set of all other names.
	isAllBut bool
}

func allBut(names ...string) nameSet { return nameSet{names, true} }

func (s nameSet) has(name string) bool { return slices.Contains(s.names, name) != s.isAllBut }

// intersect returns a set whose names are sorted, so that equal sets are alike.
func (s nameSet) intersect(o nameSet) nameSet {
	both := nameSet{isAllBut: s.isAllBut && o.isAllBut}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.names, o.names)))) {
		if (s.has(name) && o.has(name)) != both.isAllBut {
			both.names = append(both.names, name)
		}
	}
	return both
}

func (s nameSet) equal(o nameSet) bool {
	return s.isAllBut == o.isAllBut && slices.Equal(s.names, o.names)
}

// feedsOf follows an alerting rule's selectors through the rules that write them. If a rule or a selector is reached
// in several ways, only the labels that all of those carry count.
func (o outputs) feedsOf(alerting *spec) []feed {
	feeds, reached := map[string]feed{}, map[*spec]nameSet{}
	var visit func(*spec, nameSet)
	visit = func(s *spec, carried nameSet) {
		carried = carried.intersect(s.keptLabels())
		if before, wasReached := reached[s]; wasReached {
			carried = carried.intersect(before)
			if carried.equal(before) {
				return
			}
		}
		reached[s] = carried
		eachSelector(s.expr, carried, func(selector pane.Selector, carried nameSet) {
			writers := o.writersOf(selector)
			for _, w := range writers {
				visit(w.spec, carried)
			}
			sent, isSent := withoutOutputs(selector, writers)
			if !isSent {
				return
			}
			text := fmt.Sprint(sent)
			if before, isKnown := feeds[text]; isKnown {
				carried = carried.intersect(before.carried)
			}
			feeds[text] = feed{selector: sent, carried: carried}
		})
	}
	visit(alerting, allBut())
	var all []feed
	for _, text := range slices.Sorted(maps.Keys(feeds)) {
		all = append(all, feeds[text])
	}
	return all
}

// endingAt returns copies of some feeds that no time after one reads.
func endingAt(until time.Time, feeds []feed) []feed {
	feeds = slices.Clone(feeds)
	for i := range feeds {
		feeds[i].until = until
	}
	return feeds
}

// markRecorded returns copies of some feeds, with the last time at which a rule wrote each. It needs the ended versions too.
func (o outputs) markRecorded(feeds []feed) []feed {
	feeds = slices.Clone(feeds)
	for i, f := range feeds {
		for _, w := range o.writersOf(f.selector) {
			if w.spec.Record != "" && w.group.hasEnded() {
				feeds[i].recordedUntil = later(feeds[i].recordedUntil, time.UnixMilli(max(w.spec.times.To, w.spec.end)))
			}
		}
	}
	return feeds
}

// keptLabels returns those that the rule's output has as its result had them.
func (s *spec) keptLabels() nameSet {
	set := slices.Collect(maps.Keys(s.labels.Map()))
	if s.Alert != "" {
		set = append(set, labels.AlertName, "alertstate", ruleLabel)
	}
	return allBut(append(set, model.MetricNameLabel)...)
}

// withoutOutputs returns a selector less the metrics that some rules write, and reports whether it allows any other.
func withoutOutputs(selector pane.Selector, writers []output) (_ pane.Selector, allowsOthers bool) {
	if len(writers) == 0 {
		return selector, true
	}
	namesOne := func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual }
	if slices.ContainsFunc(selector, namesOne) {
		return nil, false
	}
	var written []string
	for _, w := range writers {
		written = append(written, w.spec.metrics()...)
	}
	return append(slices.Clone(selector), matcherOf(labels.MatchNotRegexp, model.MetricNameLabel, written)), true
}

// matcherOf returns a matcher for a list of values. They must be valid UTF-8, as those of stored series are.
func matcherOf(kind labels.MatchType, name string, values []string) *labels.Matcher {
	quoted := slices.Compact(slices.Sorted(slices.Values(values)))
	for i, value := range quoted {
		quoted[i] = regexp.QuoteMeta(value)
	}
	return labels.MustNewMatcher(kind, name, strings.Join(quoted, "|"))
}

// eachSelector calls visit with each selector of an expression, and those of some labels that it carries to the result.
func eachSelector(node parser.Node, carried nameSet, visit func(pane.Selector, nameSet)) {
	if selector, isSelector := node.(*parser.VectorSelector); isSelector {
		visit(selector.LabelMatchers, carried)
		return
	}
	for _, operand := range parser.Children(node) {
		eachSelector(operand, carried.intersect(carriedFrom(operand, node)), visit)
	}
}

// carriedFrom returns the labels that one node carries from an operand to its result.
func carriedFrom(operand, node parser.Node) nameSet {
	switch n := node.(type) {
	case *parser.AggregateExpr:
		if n.Op != parser.COUNT_VALUES {
			return nameSet{n.Grouping, n.Without}
		}
		return nameSet{}
	case *parser.BinaryExpr:
		if n.VectorMatching != nil {
			return carriedByMatching(n, operand == n.LHS)
		}
	case *parser.Call:
		switch n.Func.Name {
		case "scalar", "info":
			return nameSet{}
		case "label_replace", "label_join":
			if set, err := strconv.Unquote(n.Args[1].String()); err == nil {
				return allBut(set)
			}
			return nameSet{}
		}
	}
	return allBut()
}

// carriedByMatching goes by the side whose labels the result has. The other side carries only those on which they match.
func carriedByMatching(n *parser.BinaryExpr, isLeft bool) nameSet {
	matching := n.VectorMatching
	givesLabels := isLeft != (matching.Card == parser.CardOneToMany)
	if n.Op == parser.LOR { // A series on the left also suppresses those on the right that match it.
		givesLabels = !isLeft
	}
	if givesLabels {
		return allBut(matching.Include...)
	}
	return nameSet{matching.MatchingLabels, !matching.On}.intersect(allBut(matching.Include...))
}
