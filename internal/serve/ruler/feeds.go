package ruler

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
)

// feed is a selector by which an alerting rule reads what senders write, by itself or through other rules.
type feed struct {
	selector pane.Selector
	// carried are the labels that reach an alert unchanged, and that no operator mixes on the way.
	// A series whose value for one of them differs from an alert's cannot affect that alert.
	carried rulegroup.NameSet
	// until, unless it is zero, is the last time that reads it. A version of a rule that has ended does.
	until time.Time
	// recordedUntil is the last time at which a rule that has been removed wrote some of its series, or zero.
	// No sender owes the points that such a rule left out.
	recordedUntil time.Time
}

// feedsOf follows an alerting rule's selectors through the rules that write them. If a rule or a selector is reached
// in several ways, only the labels that all of those carry count.
func (o outputs) feedsOf(alerting *spec) []feed {
	feeds, reached := map[string]feed{}, map[*spec]rulegroup.NameSet{}
	var visit func(*spec, rulegroup.NameSet)
	visit = func(s *spec, carried rulegroup.NameSet) {
		carried = carried.Intersect(s.keptLabels())
		if before, wasReached := reached[s]; wasReached {
			carried = carried.Intersect(before)
			if carried.Equal(before) {
				return
			}
		}
		reached[s] = carried
		for _, input := range s.Inputs {
			selector, carried := pane.Selector(input.Selector), carried.Intersect(input.Carried)
			writers := o.writersOf(selector)
			for _, w := range writers {
				visit(w.spec, carried)
			}
			sent, isSent := withoutOutputs(selector, writers)
			if !isSent {
				continue
			}
			text := fmt.Sprint(sent)
			if before, isKnown := feeds[text]; isKnown {
				carried = carried.Intersect(before.carried)
			}
			feeds[text] = feed{selector: sent, carried: carried}
		}
	}
	visit(alerting, rulegroup.AllBut())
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
func (s *spec) keptLabels() rulegroup.NameSet {
	set := slices.Collect(maps.Keys(s.labels.Map()))
	if s.Alert != "" {
		set = append(set, rulegroup.AlertLabels...)
	}
	return rulegroup.AllBut(append(set, model.MetricNameLabel)...)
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
