package fragment

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// condition is a matcher's one spelling: two matchers with the same condition select the same series.
type condition struct {
	name  string
	op    labels.MatchType
	value string
}

// filter is a condition, and a compiled matcher that means the same.
type filter struct {
	condition
	matcher *labels.Matcher
}

// filtersOf returns the conditions of a selector, sorted, less repeats and those that every series meets.
func filtersOf(matchers []*labels.Matcher) []filter {
	filters := make([]filter, 0, len(matchers))
	for _, m := range matchers {
		if c, selects := conditionOf(m); selects && !ignored(m) {
			filters = append(filters, filter{c, m})
		}
	}
	slices.SortFunc(filters, func(a, b filter) int {
		return cmp.Or(strings.Compare(a.name, b.name), cmp.Compare(a.op, b.op), strings.Compare(a.value, b.value))
	})
	return slices.CompactFunc(filters, func(a, b filter) bool { return a.condition == b.condition })
}

// ignored reports whether a matcher leaves out only series that no pane stands for.
func ignored(m *labels.Matcher) bool { return m.Name == plan.IgnoreUsage && m.Matches("") }

func conditionOf(m *labels.Matcher) (c condition, selects bool) {
	c = condition{m.Name, m.Type, m.Value}
	same, opposite := labels.MatchEqual, labels.MatchNotEqual
	switch m.Type {
	case labels.MatchEqual, labels.MatchNotEqual:
		return c, true
	case labels.MatchNotRegexp:
		same, opposite = opposite, same
	case labels.MatchRegexp:
	}
	switch m.Value {
	case ".*", "(.*)":
		return condition{m.Name, m.Type, ".*"}, m.Type == labels.MatchNotRegexp
	case ".+", "(.+)":
		return condition{m.Name, opposite, ""}, true
	case "", "()":
		return condition{m.Name, same, ""}, true
	}
	values := m.SetMatches()
	slices.Sort(values)
	values = slices.Compact(values)
	switch len(values) {
	case 0:
	case 1:
		c.op, c.value = same, values[0]
	default:
		for i, v := range values {
			values[i] = regexp.QuoteMeta(v)
		}
		c.value = strings.Join(values, "|")
	}
	return c, true
}

func has(filters []filter, c condition) bool {
	return slices.ContainsFunc(filters, func(f filter) bool { return f.condition == c })
}

// implies reports whether every series that meets filters also meets wide.
func implies(filters []filter, wide filter) bool {
	for _, f := range filters {
		switch {
		case f.name != wide.name:
		case f.condition == wide.condition:
			return true
		case f.op == labels.MatchEqual:
			if wide.matcher.Matches(f.value) {
				return true
			}
		case f.op == labels.MatchRegexp:
			values := f.matcher.SetMatches()
			if len(values) > 0 && !slices.ContainsFunc(values, func(v string) bool { return !wide.matcher.Matches(v) }) {
				return true
			}
		}
	}
	return false
}
