package storeapi

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// Layout is what never changes in a store.
type Layout struct {
	Store objectlog.StoreID
	// Logs counts the logs of samples.
	Logs         int
	SourceLabels plan.SourceLabels
}

// LogOf returns the log of a source.
func (l Layout) LogOf(source plan.Source) int { return series.LogOf(source, l.Logs) }

// LogOfShard returns the log of a shard.
func (l Layout) LogOfShard(shard int) int { return shard % l.Logs }

// SampleLogs returns the numbers of the logs of samples.
func (l Layout) SampleLogs() []int {
	logs := make([]int, l.Logs)
	for log := range logs {
		logs[log] = log
	}
	return logs
}

// AllLogs returns SampleLogs, and then the catalog's.
func (l Layout) AllLogs() []int { return append(l.SampleLogs(), objectlog.Catalog) }

// logsMatching returns the logs that can have a series which the matchers select, sorted.
func (l Layout) logsMatching(matchers []*labels.Matcher) []int {
	sources, named := l.sourcesMatching(matchers)
	if !named {
		return l.SampleLogs()
	}
	var logs []int
	for _, source := range sources {
		logs = append(logs, l.LogOf(source))
	}
	slices.Sort(logs)
	return slices.Compact(logs)
}

// sourcesMatching returns the sources that the matchers allow, or false if there is no end to them.
// A later source label decides only for series that lack the earlier ones, so instance="a" alone names no source.
func (l Layout) sourcesMatching(matchers []*labels.Matcher) (sources []plan.Source, named bool) {
	for _, name := range l.SourceLabels {
		values := allowedValues(matchers, name)
		if len(values) == 0 {
			return nil, false
		}
		for _, value := range values {
			if value != "" {
				sources = append(sources, l.SourceLabels.Of(labels.FromStrings(name, value)))
			}
		}
		if !slices.Contains(values, "") {
			return sources, true
		}
	}
	return append(sources, plan.Unlabelled), true
}

// allowedValues returns a list that has every value of a label which the matchers allow, or nil if they give none.
func allowedValues(matchers []*labels.Matcher, name string) []string {
	for _, m := range matchers {
		switch {
		case m.Name != name:
		case m.Type == labels.MatchEqual:
			return []string{m.Value}
		case m.Type == labels.MatchRegexp && len(m.SetMatches()) > 0:
			return m.SetMatches()
		}
	}
	return nil
}
