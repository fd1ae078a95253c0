package export

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// Selection is the series that match any of some selectors. With none, it is all series.
type Selection [][]*labels.Matcher

// ParseSelection reads selectors such as {__name__=~"slo:.*"}.
func ParseSelection(texts []string) (s Selection, _ error) {
	for _, text := range texts {
		matchers, err := dialect.Parser().ParseMetricSelector(text)
		if err == nil && !slices.ContainsFunc(stored(matchers), func(m *labels.Matcher) bool { return !m.Matches("") }) {
			err = errors.New("it needs a matcher that no empty value satisfies, on another label than " + replica.ShownLabel)
		}
		if err != nil {
			return nil, fmt.Errorf("%q is no selector of series: %w", text, err)
		}
		s = append(s, matchers)
	}
	return s, nil
}

// stored returns the matchers that mean the same for a series as it is stored and as it is shown.
func stored(matchers []*labels.Matcher) []*labels.Matcher {
	return slices.DeleteFunc(slices.Clone(matchers), func(m *labels.Matcher) bool { return m.Name == replica.ShownLabel })
}

func (s Selection) has(series labels.Labels) bool {
	return len(s) == 0 || slices.ContainsFunc(s, func(matchers []*labels.Matcher) bool {
		return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(series.Get(m.Name)) })
	})
}

// toRead returns the matchers of one read that has each replica's own samples of all the selected series, and of few others.
func (s Selection) toRead() []*labels.Matcher {
	if len(s) == 1 {
		return append(stored(s[0]), eachReplica)
	}
	var patterns []string
	for _, matchers := range s {
		i := slices.IndexFunc(matchers, func(m *labels.Matcher) bool {
			return m.Name == model.MetricNameLabel && (m.Type == labels.MatchEqual || m.Type == labels.MatchRegexp)
		})
		switch {
		case i < 0:
			return []*labels.Matcher{eachReplica}
		case matchers[i].Type == labels.MatchEqual:
			patterns = append(patterns, regexp.QuoteMeta(matchers[i].Value))
		default:
			patterns = append(patterns, "(?:"+matchers[i].Value+")")
		}
	}
	names, err := labels.NewMatcher(labels.MatchRegexp, model.MetricNameLabel, strings.Join(patterns, "|"))
	if len(s) == 0 || err != nil {
		return []*labels.Matcher{eachReplica}
	}
	return []*labels.Matcher{names, eachReplica}
}

// dropUnselected takes from a backlog the sources that have no selected series at its times, so that their samples are never read.
//
// Headers cannot tell that: they have only hashes of metrics' names, and no other label. The store's index can.
func (e Export) dropUnselected(ctx context.Context, b backlog) error {
	if len(e.Match) == 0 || len(b.feeds) == 0 {
		return nil
	}
	layout, err := e.Store.Layout(ctx)
	if err != nil {
		return err
	}
	var hulls []pane.Span
	for _, f := range b.feeds {
		hulls = append(hulls, f.planned.Hull())
	}
	times := pane.Set(hulls...).Hull()
	querier, err := e.Store.Queryable(storeapi.ReadOptions{AtLeast: b.heads}).Querier(times.From, times.To)
	if err != nil {
		return err
	}
	defer querier.Close()
	selected := map[plan.Source]bool{plan.Unlabelled: true}
	for _, matchers := range e.Match {
		for _, name := range layout.SourceLabels {
			values, _, err := querier.LabelValues(ctx, name, nil, stored(matchers)...)
			if err != nil {
				return err
			}
			for _, value := range values {
				selected[layout.SourceLabels.Of(labels.FromStrings(name, value))] = true
			}
		}
	}
	maps.DeleteFunc(b.feeds, func(source plan.Source, _ *feed) bool { return !selected[source] })
	return nil
}
