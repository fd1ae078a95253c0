package remoteread

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// Prometheus adds its external labels to each read as matchers, and one may be sentLabel. By default agents take that off,
// and a read then finds the replica only under replica.ShownLabel. Only agents know whether they do.
// So such a read asks both ways, and shows the replica under sentLabel.
// No other name may be treated so, since a series can have an ordinary label such as replica="0".
const sentLabel = "prometheus_replica"

// ReplicaMatchers returns the matchers of the second way, or nil if there is none.
func ReplicaMatchers(matchers []*labels.Matcher) []*labels.Matcher {
	i := slices.IndexFunc(matchers, func(m *labels.Matcher) bool {
		return m.Name == sentLabel && m.Type == labels.MatchEqual && m.Value != ""
	})
	if i < 0 || replica.ShowsEach(matchers) {
		return nil
	}
	shown := slices.Clone(matchers)
	shown[i] = labels.MustNewMatcher(labels.MatchEqual, sentLabel, "")
	return append(shown, labels.MustNewMatcher(labels.MatchEqual, replica.ShownLabel, matchers[i].Value))
}

// WithReplica returns the sorted series of both ways. asAsked must be sorted.
func WithReplica(asAsked storage.SeriesSet, ofReplica []storage.Series) storage.SeriesSet {
	var renamed []storage.Series
	for _, one := range ofReplica {
		name := labels.NewBuilder(one.Labels()).Set(sentLabel, one.Labels().Get(replica.ShownLabel)).Del(replica.ShownLabel).Labels()
		renamed = append(renamed, &storage.SeriesEntry{Lset: name, SampleIteratorFn: one.Iterator})
	}
	slices.SortFunc(renamed, func(a, b storage.Series) int { return labels.Compare(a.Labels(), b.Labels()) })
	return storage.NewMergeSeriesSet([]storage.SeriesSet{asAsked, series.NewSet(renamed)}, 0, storage.ChainedSeriesMerge)
}

// AskingBothWays returns a store whose reads do so.
func AskingBothWays(store storage.Queryable) storage.Queryable {
	return storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
		q, err := store.Querier(from, to)
		return bothWays{q}, err
	})
}

type bothWays struct{ storage.Querier }

func (q bothWays) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	shown := ReplicaMatchers(matchers)
	if shown == nil {
		return q.Querier.Select(ctx, sorted, hints, matchers...)
	}
	var ofReplica []storage.Series
	set := q.Querier.Select(ctx, false, hints, shown...)
	for set.Next() {
		ofReplica = append(ofReplica, set.At())
	}
	if set.Err() != nil {
		return storage.ErrSeriesSet(set.Err())
	}
	return WithReplica(q.Querier.Select(ctx, true, hints, matchers...), ofReplica)
}
