package remoteread

import (
	"context"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// Prometheus adds its external labels to each read as matchers. One of them may name its replica, as prometheus_replica does.
// Agents take that label off, and a read finds the replica only under replica.ShownLabel. Only agents know which labels
// those are. So a read with a matcher that may be one asks both ways, and shows the replica under the reader's name for it.

// ReplicaMatchers returns the matchers of the second way, and the reader's label. They are nil if there is no such way.
func ReplicaMatchers(matchers []*labels.Matcher) (_ []*labels.Matcher, label string) {
	if replica.ShowsEach(matchers) {
		return nil, ""
	}
	for i, m := range slices.Backward(matchers) { // External labels come last.
		if m.Type == labels.MatchEqual && m.Value != "" && strings.Contains(m.Name, "replica") {
			shown := slices.Clone(matchers)
			shown[i] = labels.MustNewMatcher(labels.MatchEqual, replica.ShownLabel, m.Value)
			return shown, m.Name
		}
	}
	return nil, ""
}

// WithReplica returns the sorted series of both ways. asAsked must be sorted.
func WithReplica(asAsked storage.SeriesSet, ofReplica []storage.Series, label string) storage.SeriesSet {
	var renamed []storage.Series
	for _, one := range ofReplica {
		name := labels.NewBuilder(one.Labels()).Set(label, one.Labels().Get(replica.ShownLabel)).Del(replica.ShownLabel).Labels()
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
	shown, label := ReplicaMatchers(matchers)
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
	return WithReplica(q.Querier.Select(ctx, true, hints, matchers...), ofReplica, label)
}
