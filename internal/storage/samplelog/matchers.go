package samplelog

import (
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// sourceFinder is plan.SourceLabels.Of, without an allocation while the source stays the same.
type sourceFinder struct {
	labels      plan.SourceLabels
	name, value string
	source      plan.Source
}

func (f *sourceFinder) of(series labels.Labels) plan.Source {
	for _, name := range f.labels {
		value := series.Get(name)
		if value == "" {
			continue
		}
		if name != f.name || value != f.value {
			f.source = f.labels.Of(series)
			f.name, f.value = name, string(f.source[len(name)+1:])
		}
		return f.source
	}
	return plan.Unlabelled
}

// sourceMatchers returns selectors that together match exactly the series of some sources, and no series twice.
func sourceMatchers(sourceLabels plan.SourceLabels, sources ...plan.Source) (selectors [][]*labels.Matcher) {
	var absent []*labels.Matcher
	for _, name := range sourceLabels {
		var values []string
		for _, source := range sources {
			if value, ok := strings.CutPrefix(string(source), name+"="); ok && value != "" {
				values = append(values, value)
			}
		}
		for _, matcher := range anyOf(name, values) {
			selectors = append(selectors, append(slices.Clone(absent), matcher))
		}
		absent = append(absent, labels.MustNewMatcher(labels.MatchEqual, name, ""))
	}
	if slices.Contains(sources, plan.Unlabelled) {
		selectors = append(selectors, absent)
	}
	return selectors
}

// A pattern of more values or bytes than these takes much memory to compile, or may not compile at all.
const (
	maxPatternValues = 256
	maxPatternBytes  = 32 << 10
)

// anyOf returns matchers that together match a label against some distinct values, and no value twice.
func anyOf(name string, values []string) (matchers []*labels.Matcher) {
	for len(values) > 0 {
		count, bytes := 1, len(values[0])
		for count < min(len(values), maxPatternValues) && bytes+len(values[count]) <= maxPatternBytes {
			bytes += len(values[count])
			count++
		}
		matchers = append(matchers, oneOf(name, values[:count]))
		values = values[count:]
	}
	return matchers
}

// oneOf matches a label against some values, which must be valid UTF-8.
func oneOf(name string, values []string) *labels.Matcher {
	if len(values) == 1 {
		return labels.MustNewMatcher(labels.MatchEqual, name, values[0])
	}
	quoted := make([]string, len(values))
	for i, value := range values {
		quoted[i] = regexp.QuoteMeta(value)
	}
	return labels.MustNewMatcher(labels.MatchRegexp, name, strings.Join(quoted, "|"))
}

// pinnedSources returns the only sources that can have a series which passes the matchers, if the matchers name them.
func pinnedSources(sourceLabels plan.SourceLabels, matchers []*labels.Matcher) (sources []plan.Source, pinned bool) {
	for _, m := range matchers {
		if len(sourceLabels) == 0 || m.Name != sourceLabels[0] || m.Matches("") {
			continue
		}
		var values []string
		switch m.Type {
		case labels.MatchEqual:
			values = []string{m.Value}
		case labels.MatchRegexp:
			values = slices.Compact(slices.Sorted(slices.Values(m.SetMatches())))
		}
		for _, value := range values {
			sources = append(sources, plan.Source(m.Name+"="+value))
		}
		if len(sources) > 0 {
			return sources, true
		}
	}
	return nil, false
}
