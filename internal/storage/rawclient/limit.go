package rawclient

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// knownFor is how long after its last sample a series is exempt from every limit on series.
const knownFor = time.Hour

// noRoomForKnown is worded so that Refusal.AtSeriesLimit does not match it.
const noRoomForKnown = "a node is short of memory for this series, which the raw store may have already; retry, and see `terrace status` for the node whose --max-memory to raise"

// ExemptKnown changes the cause of refusals at a series limit, unless the store shows that their series are new.
// A sender drops what is past a limit, and retries any other refusal for now. So it loses no repeat of stored
// samples, and nothing of a series that has had a sample in the hour before now.
func ExemptKnown(ctx context.Context, store storage.Queryable, series []Series, refusals []Refusal, now time.Time) {
	var sought []Series
	// limited has the refusals that each sought series would exempt, by its labels.
	limited := map[string][]*Refusal{}
	seek := func(s Series, refusal *Refusal) {
		key := s.Labels.String()
		if limited[key] == nil {
			sought = append(sought, s)
		}
		limited[key] = append(limited[key], refusal)
	}
	span := pane.Span{From: now.Add(-knownFor).UnixMilli(), To: EndOfTime}
	for i, refusal := range refusals {
		if !refusal.AtSeriesLimit() {
			continue
		}
		s := series[refusal.Series]
		seek(s, &refusals[i])
		if replica.IsCopy(s.Labels) { // An earlier release stored it without its replica.
			s.Labels = labels.NewBuilder(s.Labels).Del(replica.Label).Labels()
			seek(s, &refusals[i])
		}
		span.From = min(span.From, refusal.Times[0])
	}
	if len(sought) == 0 {
		return
	}
	known := make([]bool, len(sought))
	err := readAfar(ctx, store, sought, span, func(i int, it chunkenc.Iterator) error {
		known[i] = it.Next() != chunkenc.ValNone
		return it.Err()
	})
	for i, s := range sought {
		for _, refusal := range limited[s.Labels.String()] {
			if known[i] || err != nil {
				refusal.Cause = noRoomForKnown
			}
		}
	}
}
