package evaluate

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// LastSample returns the time of the newest sample that a source sent in the hours that agents keep, or 0.
// Rules go on writing about a host that is dead, so their outputs do not count.
func LastSample(ctx context.Context, q storage.Queryable, sourceLabels plan.SourceLabels, source plan.Source, now int64) (last int64, err error) {
	sources := newSourceSet(sourceLabels, []plan.Source{source})
	// Each span is as long as all before it, so the read is in proportion to how long the source has been silent.
	span := pane.Span{From: now - time.Minute.Milliseconds(), To: now + 2*samples.Silence}
	for ; last == 0 && err == nil && span.To >= now-plan.AgentsKeep; span = (pane.Span{From: max(2*span.From-now, now-plan.AgentsKeep), To: span.From - 1}) {
		err = eachSeries(ctx, q, sources, span, nil, func(series labels.Labels, run *samples.Run) {
			if !plan.IsRuleOutput(series) {
				last = max(last, run.Span().To)
			}
		})
	}
	return last, err
}
