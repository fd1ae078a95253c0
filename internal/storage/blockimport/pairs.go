package blockimport

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// Mimir and Cortex keep one replica of an HA pair, and drop its replica label. If that pair also writes to Terrace,
// the import is one more replica of it. Stored with no label, its samples would count beside the other replica's.

// targetsPerSelect bounds what one read of the store's labels asks for.
const targetsPerSelect = 64

// pairedSeries has the sorted hashes of the series that replicas have sent to the store, without their replica's label.
// A lone ruler's series may have the target of a pair, so the target does not decide.
type pairedSeries []uint64

// findPairedSeries looks at all times, so that imports of different days treat a series alike.
func findPairedSeries(ctx context.Context, store Store) (paired pairedSeries, _ error) {
	for _, part := range store.Samples {
		err := paired.addFrom(ctx, part)
		if err != nil {
			return nil, fmt.Errorf("looking for HA pairs in the store: %w", err)
		}
	}
	slices.Sort(paired)
	return slices.Compact(paired), nil
}

func (p *pairedSeries) addFrom(ctx context.Context, part storage.Queryable) error {
	targets := map[string]labels.Labels{}
	isBeat := labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, replica.BeatName)
	err := visitSent(ctx, part, []*labels.Matcher{isBeat}, func(beats labels.Labels) {
		target := replica.TargetOf(beats).Copy()
		targets[target.String()] = target
	})
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(targets)), targetsPerSelect) {
		if err != nil {
			break
		}
		var some []labels.Labels
		for _, key := range keys {
			some = append(some, targets[key])
		}
		err = visitSent(ctx, part, replica.CopiesOfTargets(some), func(stored labels.Labels) {
			if _, isAsked := slices.BinarySearch(keys, replica.TargetOf(stored).String()); isAsked {
				*p = append(*p, replica.Shown(stored).Hash())
			}
		})
	}
	return err
}

// visitSent visits the labels of the copies that a selector finds, but for those that an import has named.
func visitSent(ctx context.Context, part storage.Queryable, matchers []*labels.Matcher, visit func(labels.Labels)) error {
	hints := &storage.SelectHints{Start: math.MinInt64 / 2, End: math.MaxInt64 / 2, Func: "series"}
	q, err := part.Querier(hints.Start, hints.End)
	if err != nil {
		return err
	}
	defer q.Close()
	set := q.Select(ctx, false, hints, matchers...)
	for set.Next() {
		if stored := set.At().Labels(); replica.IsCopy(stored) && !replica.IsImported(stored) {
			visit(stored)
		}
	}
	return set.Err()
}

// stored returns the labels under which an imported series is stored.
func (p pairedSeries) stored(scheme replica.Scheme, sent labels.Labels) labels.Labels {
	stored := scheme.Stored(sent)
	if len(p) == 0 || replica.IsCopy(stored) {
		return stored
	}
	if _, isPaired := slices.BinarySearch(p, stored.Hash()); isPaired {
		return scheme.CopyBy(replica.Imported, sent)
	}
	return stored
}
