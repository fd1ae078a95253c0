package evaluate

import (
	"context"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	written "github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// Ending is how the samples of each metric of a source end.
type Ending map[pane.Metric]MetricEnding

// MetricEnding is how the samples of one metric of a source end.
type MetricEnding struct {
	// Newest is the time of its last sample, which may be a staleness marker.
	Newest int64
	// Unended is the last sample of the series that no staleness marker ends, or 0.
	Unended int64
}

// Open reports whether some series was still live at the metric's last sample, and has not been ended.
func (e MetricEnding) Open() bool { return e.Unended > max(0, e.Newest-samples.Silence) }

// Endings returns the ending of each of the sources that has samples in a span, as far as that span shows it.
// If there are matchers, it goes by their series alone.
func Endings(
	ctx context.Context, q storage.Queryable, sourceLabels plan.SourceLabels, sources []plan.Source, span pane.Span, matchers ...*labels.Matcher,
) (map[plan.Source]Ending, error) {
	endings := map[plan.Source]Ending{}
	err := eachSeries(ctx, replica.View(q), newSourceSet(sourceLabels, sources).within(q), span, matchers, func(ls labels.Labels, run *samples.Run) {
		var last written.Sample
		for sample := range run.All() {
			last = sample
		}
		source := sourceLabels.Of(ls)
		if endings[source] == nil {
			endings[source] = Ending{}
		}
		name := ls.Get(model.MetricNameLabel)
		ending := endings[source][pane.MetricOf(name)]
		ending.Newest = max(ending.Newest, last.T)
		if !samples.IsStale(last) {
			ending.Unended = max(ending.Unended, last.T)
		}
		endings[source][pane.MetricOf(name)] = ending
	})
	return endings, err
}
