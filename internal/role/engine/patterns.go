package engine

import (
	"context"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

const metricNamesBytes = 1 << 20

// datedNames is which of the store's metrics matched a pattern.
type datedNames struct {
	asOf int64
	// list matches just those. It is nil if they are too many, or the store did not answer.
	list *labels.Matcher
}

// nameMetrics narrows each selector with a pattern on the metric's name to the matching names that the store had at some time
// after asOf. A census has only hashes of names, and would otherwise count the late sources of every metric.
func (e *Engine) nameMetrics(ctx context.Context, selectors []pane.Selector, asOf int64) []pane.Selector {
	named := slices.Clone(selectors)
	for i, selector := range selectors {
		if len(selector.Metrics()) > 0 {
			continue
		}
		onName := matchersOnName(selector)
		if len(onName) == 0 {
			continue
		}
		key := fmt.Sprint(onName)
		names, cached := e.metricNames.Get(key)
		if !cached || names.asOf < max(asOf, e.collector.CensusAt(math.MaxInt64).AsOf) {
			names.asOf = e.clock.Now().UnixMilli()
			names.list = e.listMetrics(ctx, onName)
			e.metricNames.Put(key, names, len(key)+names.bytes())
		}
		if names.list != nil {
			named[i] = append(pane.Selector{names.list}, selector...)
		}
	}
	return named
}

func matchersOnName(selector pane.Selector) []*labels.Matcher {
	return slices.DeleteFunc(slices.Clone(selector), func(m *labels.Matcher) bool { return m.Name != model.MetricNameLabel })
}

func (n datedNames) bytes() int {
	const entryBytes, textCopies = 256, 8
	if n.list == nil {
		return entryBytes
	}
	return entryBytes + textCopies*len(n.list.Value)
}

// listMetrics returns the list of a datedNames.
func (e *Engine) listMetrics(ctx context.Context, onName []*labels.Matcher) *labels.Matcher {
	ctx, cancel := context.WithTimeout(ctx, recheckTimeout)
	defer cancel()
	querier, err := e.reader().Querier(math.MinInt64, math.MaxInt64)
	if err != nil {
		return nil
	}
	defer querier.Close()
	names, _, err := querier.LabelValues(ctx, model.MetricNameLabel, &storage.LabelHints{Limit: pane.MostMetrics}, onName...)
	if err != nil || len(names) >= pane.MostMetrics {
		return nil
	}
	if len(names) == 0 {
		return labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "")
	}
	for i, name := range names {
		names[i] = regexp.QuoteMeta(name)
	}
	// A list that does not compile is nil.
	list, _ := labels.NewMatcher(labels.MatchRegexp, model.MetricNameLabel, strings.Join(names, "|"))
	return list
}
