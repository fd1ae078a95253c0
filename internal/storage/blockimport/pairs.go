package blockimport

import (
	"context"
	"fmt"
	"math"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// Mimir and Cortex keep one replica of an HA pair, and drop its replica label. If that pair also writes to Terrace,
// the import is one more replica of it. Stored with no label, its samples would count beside the other replica's.

// importedReplica is the name that such samples get. It sorts after usual names, so a sender wins a tie for the lead.
const importedReplica = "~import"

// pairedTargets has the hashes of the targets that have replicas in the store.
type pairedTargets map[uint64]bool

// findPairedTargets looks at all times, so that imports of different days treat a target alike.
func findPairedTargets(ctx context.Context, store Store) (pairedTargets, error) {
	paired := pairedTargets{}
	for _, part := range store.Samples {
		err := paired.addFrom(ctx, part)
		if err != nil {
			return nil, fmt.Errorf("looking for HA pairs in the store: %w", err)
		}
	}
	return paired, nil
}

func (p pairedTargets) addFrom(ctx context.Context, part storage.Queryable) error {
	hints := &storage.SelectHints{Start: math.MinInt64 / 2, End: math.MaxInt64 / 2, Func: "series"}
	q, err := part.Querier(hints.Start, hints.End)
	if err != nil {
		return err
	}
	defer q.Close()
	beats := q.Select(ctx, false, hints, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, replica.BeatName))
	for beats.Next() {
		p[replica.TargetOf(beats.At().Labels()).Hash()] = true
	}
	return beats.Err()
}

// stored returns the labels under which an imported series is stored.
func (p pairedTargets) stored(scheme replica.Scheme, sent labels.Labels) labels.Labels {
	stored := scheme.Stored(sent)
	if len(p) == 0 || replica.IsCopy(stored) {
		return stored
	}
	asCopy := scheme.CopyBy(importedReplica, sent)
	if p[replica.TargetOf(asCopy).Hash()] {
		return asCopy
	}
	return stored
}
