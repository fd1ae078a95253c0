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
// Any selector is one, since a sender may write a name that a rule records.
type feed struct {
	selector pane.Selector
	// carried are the labels that reach an alert unchanged, and that no operator mixes on the way.
	// A series whose value for one of them differs from an alert's cannot affect that alert.
	carried rulegroup.NameSet
	// until, unless it is zero, is the last time that reads it. A version of a rule that has ended does.
	until time.Time
	// reach is how far before its time a rule reads it.
	reach time.Duration
	// isRecorded is set if rules write some of its series. Then senders seldom write any.
	isRecorded bool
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
			f := feed{selector: selector, carried: carried, reach: time.Duration(s.Back) * time.Millisecond, isRecorded: len(writers) > 0 && namesMetric(selector)}
			text := fmt.Sprint(selector)
			if before, isKnown := feeds[text]; isKnown {
				f.carried, f.reach = carried.Intersect(before.carried), max(f.reach, before.reach)
			}
			feeds[text] = f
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

// keptLabels returns those that the rule's output has as its result had them.
func (s *spec) keptLabels() rulegroup.NameSet {
	set := slices.Collect(maps.Keys(s.labels.Map()))
	if s.Alert != "" {
		set = append(set, rulegroup.AlertLabels...)
	}
	return rulegroup.AllBut(append(set, model.MetricNameLabel)...)
}

func namesMetric(selector pane.Selector) bool {
	return slices.ContainsFunc(selector, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual })
}

// matcherOf returns a matcher for a list of values. They must be valid UTF-8, as those of stored series are.
func matcherOf(kind labels.MatchType, name string, values []string) *labels.Matcher {
	quoted := slices.Compact(slices.Sorted(slices.Values(values)))
	for i, value := range quoted {
		quoted[i] = regexp.QuoteMeta(value)
	}
	return labels.MustNewMatcher(kind, name, strings.Join(quoted, "|"))
}
