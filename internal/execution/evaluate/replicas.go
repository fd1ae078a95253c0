package evaluate

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// open returns a querier for a span. It is either an agent's snapshot, whose replicas the scanner merges, or merges them itself.
func open(q storage.Queryable, span pane.Span) (storage.Querier, error) {
	if _, local := q.(*samples.Store); local {
		needed := replica.Needed(span)
		return q.Querier(needed.From, needed.To)
	}
	return replica.View(q).Querier(span.From, span.To)
}

// readCopies is readLocal for a store with replicas. Their copies are neighbours there, so it holds only one series' at a time.
func (r *scanner) readCopies(ctx context.Context, snapshot *samples.Snapshot) error {
	if r.elections == nil {
		r.elections = replica.SelectElections(ctx, snapshot, r.span())
	}
	span := r.scan.span
	everySample := samples.NoNeeds(nil).Add(replica.CopySpan(span), samples.NeedSamples)
	var builder labels.ScratchBuilder
	var merged chunkenc.Iterator
	var stored []storage.Series
	return snapshot.ScanCopies(ctx, r.scan.tasks[0].name, replica.CopySpan(span), r.matchOrSkip, func(group []*samples.Series) error {
		if len(group) == 1 && !group[0].IsCopy() {
			return r.takeLocal(ctx, group[0])
		}
		stored = stored[:0]
		floats := 0
		for _, s := range group {
			stored = append(stored, s.Stored(&builder))
			floats += s.Floats(everySample)
		}
		if 16*floats > maxRunBytes {
			return r.refuse()
		}
		merged = r.elections.Merge(stored, span, merged)
		return r.takeAll(ctx, merged)
	})
}
