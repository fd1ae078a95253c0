package replica

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// maxPatternBytes keeps a pattern quick to compile and to send. It holds thousands of usual names.
const maxPatternBytes = 128 << 10

// targetSet has the identities of some targets, by their keys.
type targetSet map[string]labels.Labels

func (s targetSet) add(target labels.Labels) { s[keyOf(target)] = target }

// matchers returns a selector for every series of the targets, and for few others.
func (s targetSet) matchers() []*labels.Matcher {
	uses := map[string]int{}
	for _, target := range s {
		target.Range(func(l labels.Label) { uses[l.Name]++ })
	}
	for _, name := range baseLabels {
		uses[name] = len(s) // To lack one of these is a part of a target's identity too.
	}

	var matchers []*labels.Matcher
	for _, name := range slices.Sorted(maps.Keys(uses)) {
		if uses[name] < len(s) {
			continue
		}
		if m := s.matcher(name); m != nil {
			matchers = append(matchers, m)
		}
	}
	return matchers
}

// matcher matches the values that a label has in the targets. It is nil if no pattern can hold them.
func (s targetSet) matcher(name string) *labels.Matcher {
	var values []string
	for _, target := range s {
		values = append(values, target.Get(name))
	}
	slices.Sort(values)
	values = slices.Compact(values)
	if len(values) == 1 {
		return labels.MustNewMatcher(labels.MatchEqual, name, values[0])
	}
	for i, value := range values {
		values[i] = regexp.QuoteMeta(value)
	}
	pattern := strings.Join(values, "|")
	if len(pattern) > maxPatternBytes {
		return nil
	}
	m, err := labels.NewMatcher(labels.MatchRegexp, name, pattern)
	if err != nil {
		return nil // Names that are each a prefix of the next nest too deeply.
	}
	return m
}

// CopiesOfTargets returns a selector for all copies of some targets' series, and for few others. It leaves out beats.
func CopiesOfTargets(targets []labels.Labels) []*labels.Matcher {
	set := targetSet{}
	for _, target := range targets {
		set.add(target)
	}
	return copiesOf(set.matchers())
}

// IsImported reports whether a stored series is of the replica Imported.
func IsImported(stored labels.Labels) bool { return replicaOf(stored) == Imported }
