package rulegroup

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// Shape is what is sure of the labels of every series of a result, on any data. The zero value is sure of nothing.
type Shape struct {
	// pins has, for some labels, values of which every series has one. None of them is empty.
	pins map[string][]string
	// absent are labels that no series has.
	absent NameSet
}

// shapeOf returns that of the series which some matchers select.
func shapeOf(matchers []*labels.Matcher) Shape {
	s := Shape{pins: map[string][]string{}}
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
			s.pins[m.Name] = values
		}
	}
	return s
}

// Refuses reports whether a matcher selects no series of the shape.
func (s Shape) Refuses(m *labels.Matcher) bool {
	if s.absent.Has(m.Name) && !isReserved(m.Name) {
		return !m.Matches("")
	}
	return s.pins[m.Name] != nil && !slices.ContainsFunc(s.pins[m.Name], m.Matches)
}

// Matchers returns some that select every series of the shape.
func (s Shape) Matchers() (all []*labels.Matcher) {
	for _, name := range slices.Sorted(maps.Keys(s.pins)) {
		var patterns []string
		for _, value := range s.pins[name] {
			patterns = append(patterns, regexp.QuoteMeta(value))
		}
		matcher, err := labels.NewMatcher(labels.MatchRegexp, name, strings.Join(patterns, "|"))
		if err == nil { // Without it they only select more.
			all = append(all, matcher)
		}
	}
	return all
}

// keeping returns the shape after all other labels are dropped.
func (s Shape) keeping(kept NameSet) Shape {
	return Shape{s.setting(kept.complement()).pins, s.absent.union(kept.complement())}
}

// setting returns the shape after some labels are set to values that are unknown, or dropped.
func (s Shape) setting(set NameSet) Shape {
	pins := map[string][]string{}
	maps.Copy(pins, s.pins)
	maps.DeleteFunc(pins, func(name string, _ []string) bool { return set.Has(name) })
	return Shape{pins, s.absent.Intersect(set.complement())}
}

// Or returns the shape of a result that has the series of two others.
func (s Shape) Or(other Shape) Shape {
	both := Shape{map[string][]string{}, s.absent.Intersect(other.absent)}
	for name, values := range s.pins {
		if other.pins[name] != nil {
			both.pins[name] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(values, other.pins[name]))))
		}
	}
	return both
}

// Labelled returns the shape of what a rule with some labels makes of a result. It says nothing of the labels that the
// engines give to alerts, or of reserved labels, which are replaced or hidden on the way to a reader.
func (s Shape) Labelled(own map[string]string, isAlert bool) Shape {
	s = s.setting(Only(slices.Collect(maps.Keys(own))...))
	for name, value := range own {
		isTemplate := isAlert && strings.Contains(value, "{{")
		if value != "" && !isTemplate {
			s.pins[name] = []string{value}
		}
	}
	maps.DeleteFunc(s.pins, func(name string, _ []string) bool { return isReserved(name) })
	if isAlert {
		return s.setting(Only(AlertLabels...))
	}
	return s
}

func isReserved(name string) bool { return strings.HasPrefix(name, model.ReservedLabelPrefix) }
