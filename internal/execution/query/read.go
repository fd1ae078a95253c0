package query

import (
	"context"
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/execution/query/raw"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// Selection asks for raw series.
type Selection struct {
	From, To   int64
	Matchers   []*labels.Matcher
	OnlyLabels bool
	// AsCounters keeps a change of HA replica from showing a fall.
	AsCounters bool
}

// Read returns the sorted series of each selection, from one querier. It has the turn, limits and memory of a raw query.
// The turn has ended when it returns, so a slow client keeps nobody waiting.
func (e *Answerer) Read(ctx context.Context, selections []Selection) (found [][]storage.Series, notes annotations.Annotations, err error) {
	all := Lookup{Start: math.MaxInt64, End: math.MinInt64}
	for _, s := range selections {
		all.Start, all.End = min(all.Start, s.From), max(all.End, s.To)
		all.Selectors = append(all.Selectors, s.Matchers)
	}
	err = e.lookUp(ctx, "read", all, func(ctx context.Context, q storage.Querier) error {
		found, notes = make([][]storage.Series, len(selections)), nil
		// Selects share a snapshot only if all are made before any is read.
		var sets []storage.SeriesSet
		for _, s := range selections {
			hints := storage.SelectHints{Start: s.From, End: s.To}
			if s.AsCounters {
				hints = replica.ForCounters(hints)
			}
			if s.OnlyLabels {
				hints.Func = "series"
			}
			sets = append(sets, q.Select(ctx, true, &hints, s.Matchers...))
		}
		for i, set := range sets {
			for set.Next() {
				found[i] = append(found[i], raw.WithoutTurn(set.At()))
			}
			if set.Err() != nil {
				return set.Err()
			}
			notes.Merge(set.Warnings())
		}
		return nil
	})
	return found, notes, err
}
