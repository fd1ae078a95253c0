package evaluate

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// Ending is how the samples of a source end.
type Ending struct {
	// Newest is the time of its last sample, which may be a staleness marker.
	Newest int64
	// Unended has, for each metric, the last sample of the series that no staleness marker ends.
	Unended map[pane.Metric]int64
}

// Left returns the metrics that were still live when the source stopped, and the time of their last sample.
// There are none if it ended its series.
func (e Ending) Left() (metrics pane.Metrics, newest int64) {
	for metric, last := range e.Unended {
		if last > e.Newest-samples.Silence {
			metrics = append(metrics, metric)
			newest = max(newest, last)
		}
	}
	slices.Sort(metrics)
	return metrics, newest
}

// Endings returns the ending of each of the sources that has samples in a span, as far as that span shows it.
func Endings(ctx context.Context, q storage.Queryable, sourceLabels plan.SourceLabels, sources []plan.Source, span pane.Span) (map[plan.Source]Ending, error) {
	endings := map[plan.Source]Ending{}
	err := eachSeries(ctx, replica.View(q), newSourceSet(sourceLabels, sources), span, nil, func(ls labels.Labels, run *samples.Run) {
		var last rawclient.Sample
		for sample := range run.All() {
			last = sample
		}
		source := sourceLabels.Of(ls)
		ending, known := endings[source]
		if !known {
			ending.Unended = map[pane.Metric]int64{}
		}
		ending.Newest = max(ending.Newest, last.T)
		if !samples.IsStale(last) {
			metric := pane.MetricOf(ls.Get(model.MetricNameLabel))
			ending.Unended[metric] = max(ending.Unended[metric], last.T)
		}
		endings[source] = ending
	})
	return endings, err
}
