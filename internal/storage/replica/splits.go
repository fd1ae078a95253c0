package replica

import (
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/util/annotations"
)

// Split is a target whose replicas have for some time sent different sets of series, as two pairs do.
// No merge is right for it: two pairs store the same as one whose follower was given another label.
type Split struct {
	// Target has the labels that identify it. It is nil if the split stands for others that are not listed.
	Target map[string]string `json:"target,omitempty"`
	// Others counts those.
	Others int `json:"others,omitempty"`
	// Replicas names two that differ.
	Replicas [2]string `json:"replicas"`
	// Label tells their series apart. It is empty if none does.
	Label string `json:"label,omitempty"`
	// Metrics are the target's, sorted. It is nil if they are too many to list.
	Metrics []string `json:"metrics,omitempty"`
}

// listedSplits and listedMetrics bound what is reported of a log.
const listedSplits, listedMetrics = 16, 256

// ListSplits returns the first few of some splits, and one that stands for the rest.
func ListSplits(all []Split) []Split {
	slices.SortFunc(all, func(a, b Split) int { return labels.Compare(labels.FromMap(a.Target), labels.FromMap(b.Target)) })
	if len(all) <= listedSplits {
		return all
	}
	rest := Split{Others: len(all) - listedSplits, Replicas: all[listedSplits].Replicas, Label: all[listedSplits].Label}
	return append(all[:listedSplits:listedSplits], rest)
}

// Problem says what is wrong.
func (s Split) Problem() string {
	where := fmt.Sprintf("the target %.500s", labels.FromMap(s.Target))
	if s.Others > 0 {
		where = fmt.Sprintf("%d more targets", s.Others)
	}
	return fmt.Sprintf("two HA pairs seem to share %s: the replicas %.100q and %.100q send different series, so some may be hidden",
		where, s.Replicas[0], s.Replicas[1])
}

// Remedy says what to do.
func (s Split) Remedy() string {
	const flag = "to --replica-group-labels on every agent. If it is one pair, give its replicas the same settings."
	if s.Label == "" {
		return "Give each pair an external label with a value of its own, and add that label " + flag
	}
	return fmt.Sprintf("Add the label %.100q %s", s.Label, flag)
}

// Warning returns the annotation of an answer that the split affects.
func (s Split) Warning() error {
	return fmt.Errorf("%w: %s. %s", annotations.PromQLWarning, s.Problem(), s.Remedy())
}

// Affects reports whether a selector may show merged series of the target.
func (s Split) Affects(matchers []*labels.Matcher) bool {
	rulesOut := func(m *labels.Matcher) bool {
		if m.Name == model.MetricNameLabel {
			return s.Metrics != nil && !slices.ContainsFunc(s.Metrics, m.Matches)
		}
		value, has := s.Target[m.Name]
		identifies := has || s.Target != nil && slices.Contains(baseLabels, m.Name)
		return identifies && !m.Matches(value)
	}
	return !ShowsEach(matchers) && !slices.ContainsFunc(matchers, rulesOut)
}
