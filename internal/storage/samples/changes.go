package samples

import (
	"slices"

	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// ChangeIn returns what a batch changes in a span. Naming metrics pays only for samples that come too late for
// some pane, so a span that begins at punctual or later is said to change all.
func ChangeIn(batch []series.Series, span pane.Span, punctual int64) pane.Change {
	change := pane.Change{Spans: pane.Set(span)}
	if span.From >= punctual {
		return change
	}
	var metrics pane.Metrics
	for _, all := range batch {
		if slices.ContainsFunc(all.Samples, func(s series.Sample) bool { return span.Has(s.T) }) {
			metric := pane.MetricOf(all.Labels.Get(model.MetricNameLabel))
			if at, known := slices.BinarySearch(metrics, metric); !known {
				metrics = slices.Insert(metrics, at, metric)
			}
		}
		if len(metrics) > pane.MostMetrics {
			return change
		}
	}
	change.Metrics = metrics
	return change
}
