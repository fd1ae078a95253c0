package evaluate

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/pane"
	"github.com/pellucid-freight/terrace/internal/plan"
	"github.com/pellucid-freight/terrace/internal/rawstore"
	"github.com/pellucid-freight/terrace/internal/samples"
)

// Select returns disjoint selectors that together match exactly the series of the given sources.
func Select(sourceLabels plan.SourceLabels, sources []plan.Source) [][]*labels.Matcher {
	var selectors [][]*labels.Matcher
	var absent []*labels.Matcher // a label names the source only if those before it are absent
	for _, name := range sourceLabels {
		var values []string
		for _, source := range sources {
			if n, value := source.Label(); n == name && value != "" {
				values = append(values, value)
			}
		}
		if len(values) > 0 {
			selectors = append(selectors, append([]*labels.Matcher{oneOf(name, values)}, absent...))
		}
		absent = append(absent, labels.MustNewMatcher(labels.MatchEqual, name, ""))
	}
	return selectors
}

// oneOf matches a label against a list of values, which are valid UTF-8. It reorders the list.
func oneOf(name string, values []string) *labels.Matcher {
	slices.Sort(values)
	if values = slices.Compact(values); len(values) == 1 {
		return labels.MustNewMatcher(labels.MatchEqual, name, values[0])
	}
	for i, value := range values {
		values[i] = regexp.QuoteMeta(value)
	}
	return labels.MustNewMatcher(labels.MatchRegexp, name, strings.Join(values, "|"))
}

// Behind returns, for each of the sources that sent lately and has not ended, the times at which it is behind.
func Behind(ctx context.Context, q storage.Queryable, sourceLabels plan.SourceLabels, sources []plan.Source, now int64) (_ []pane.Span, err error) {
	// Answers trail now by up to a minute, and samples are accepted up to ten minutes ahead.
	hints := &storage.SelectHints{Start: now - samples.Silence - 2*samples.Patience, End: now + 2*samples.Silence}
	querier, err := q.Querier(hints.Start, hints.End)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, querier.Close()) }()
	progress := map[plan.Source]*samples.Progress{}
	for _, source := range sources {
		progress[source] = new(samples.NewProgress())
	}
	var it chunkenc.Iterator
	for _, selector := range Select(sourceLabels, sources) {
		set := querier.Select(ctx, false, hints, selector...)
		for set.Next() {
			var tail samples.Tail
			it = set.At().Iterator(it)
			for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
				var s rawstore.Sample
				if kind == chunkenc.ValFloat {
					s.T, s.F = it.At()
				} else {
					s.T, s.H = it.AtFloatHistogram(nil)
				}
				tail.Observe(s)
			}
			if err := errors.Join(it.Err(), ctx.Err()); err != nil {
				return nil, err
			}
			if source, _ := sourceLabels.Of(set.At().Labels()); progress[source] != nil {
				progress[source].Add(tail)
			}
		}
		if err := set.Err(); err != nil {
			return nil, err
		}
	}
	var spans []pane.Span
	for _, source := range sources {
		if span, ok := progress[source].Behind(); ok {
			spans = append(spans, span)
		}
	}
	return spans, nil
}
