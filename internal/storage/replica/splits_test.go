package replica

import (
	"context"
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// exactQuerier keeps a select of labels to its times, as a log does. A TSDB does so only for one of samples.
type exactQuerier struct{ storage.Querier }

func (q exactQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	var found []storage.Series
	for set := q.Querier.Select(ctx, sorted, &storage.SelectHints{Start: hints.Start, End: hints.End}, matchers...); set.Next(); {
		if set.At().Iterator(nil).Seek(hints.Start) != chunkenc.ValNone {
			found = append(found, set.At())
		}
	}
	return series.NewSet(found)
}

func (s *testStore) splitsAt(now int64) []Split {
	span := SplitSpan(now)
	q, err := s.Querier(span.From, span.To)
	require.NoError(s, err)
	defer q.Close()
	splits, err := FindSplits(s.Context(), exactQuerier{q}, span)
	require.NoError(s, err)
	return splits
}

// records has a replica send some series every 30 s.
func (s *testStore) records(replica string, from, to int64, names ...string) {
	for _, name := range names {
		s.write(fmt.Sprintf(`{%s,cluster="eu",__replica__=%q}`, name, replica), rounds(from, to, 30_000, 1)...)
	}
}

const (
	eastSum = `__name__="sum",region="east",team="1"`
	westSum = `__name__="sum",region="west",team="2"`
)

func TestTwoPairsOnOneTargetAreFoundWithTheirLabel(t *testing.T) {
	s := newTestStore(t)
	for _, name := range []string{"a", "b"} {
		s.records(name, 0, hour, eastSum, `__name__="count",region="east",team="3"`)
	}
	for _, name := range []string{"c", "d"} {
		s.records(name, 30*minute, hour, westSum, `__name__="count",region="west",team="4"`)
	}
	assert.Empty(t, s.splitsAt(36*minute), "a restarted follower could have sent that")
	want := Split{Target: map[string]string{"cluster": "eu"}, Replicas: [2]string{"a", "c"}, Label: "region", Metrics: []string{"count", "sum"}}
	assert.Equal(t, []Split{want}, s.splitsAt(37*minute))
	assert.Empty(t, s.splitsAt(hour+11*minute))
}

// While all four are up, each name has both pairs' series, and a read hides none.
func TestTwoPairsWithTheSameNamesAreFoundOnceOneLacksAReplica(t *testing.T) {
	s := newTestStore(t)
	s.records("a", 0, hour, eastSum)
	s.records("a", 0, 30*minute, westSum)
	s.records("b", 0, hour, eastSum, westSum)
	assert.Empty(t, s.splitsAt(30*minute))
	splits := s.splitsAt(37 * minute)
	require.Len(t, splits, 1)
	assert.Equal(t, "region", splits[0].Label)
}

func TestTwoPairsThatNoLabelTellsApartAreFoundToo(t *testing.T) {
	s := newTestStore(t)
	s.records("a", 0, hour, `__name__="one"`)
	s.records("c", 0, hour, `__name__="other"`)
	splits := s.splitsAt(hour)
	require.Len(t, splits, 1)
	assert.Contains(t, splits[0].Remedy(), "Give each pair an external label")
}

func TestAddingTheLabelEndsASplit(t *testing.T) {
	s := newTestStore(t)
	s.scheme.Target = []string{"region"}
	s.records("a", 0, hour, eastSum)
	s.records("c", 0, hour, westSum)
	assert.Empty(t, s.splitsAt(hour))
}

func TestASplitAffectsTheSelectorsThatMayShowItsSeries(t *testing.T) {
	s, split := newTestStore(t), Split{Target: map[string]string{"cluster": "eu"}, Metrics: []string{"count", "sum"}}
	for _, selector := range []string{`sum`, `{__name__=~"c.*"}`, `sum{cluster="eu",region="west"}`, `{cluster!=""}`} {
		assert.True(t, split.Affects(s.matchers(selector)), selector)
	}
	for _, selector := range []string{`up`, `sum{cluster="us"}`, `sum{instance="i"}`, `sum{__replica__="a"}`} {
		assert.False(t, split.Affects(s.matchers(selector)), selector)
	}
}

func TestSplitsPastTheListStillWarn(t *testing.T) {
	var all []Split
	for i := range listedSplits + 5 {
		all = append(all, Split{Target: map[string]string{"instance": fmt.Sprint(i)}, Label: "region"})
	}
	listed := ListSplits(all)
	require.Len(t, listed, listedSplits+1)
	assert.True(t, listed[listedSplits].Affects(newTestStore(t).matchers(`up{instance="9"}`)))
	assert.ErrorContains(t, listed[listedSplits].Warning(), "5 more targets")
}
