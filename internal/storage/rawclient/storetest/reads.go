package storetest

import (
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func lateLookUps(t *testing.T, f fixture) {
	old := f.now - 45*hour
	require.Empty(t, f.write(t, Series("up", f.host, rawclient.Sample{T: f.now})))
	require.Empty(t, f.write(t, rawclient.Series{
		Labels: labels.FromStrings(model.MetricNameLabel, "jobs", "host", f.host, "queue", f.host), Samples: []rawclient.Sample{{T: old}},
	}))
	q, err := f.Querier(old-second, old+second)
	require.NoError(t, err)
	defer q.Close()
	for _, matchers := range [][]*labels.Matcher{nil, {labels.MustNewMatcher(labels.MatchEqual, "host", f.host)}} {
		names, _, err := q.LabelNames(t.Context(), nil, matchers...)
		require.NoError(t, err)
		require.Contains(t, names, "queue")
		values, _, err := q.LabelValues(t.Context(), "queue", nil, matchers...)
		require.NoError(t, err)
		require.Contains(t, values, f.host)
	}
}

// severalSelectors opens sets that overlap or are empty, as PromQL does, and reads them in several orders.
func severalSelectors(t *testing.T, f fixture) {
	samples := []rawclient.Sample{{T: f.now - 2}, {T: f.now - 1}, {T: f.now}}
	require.Empty(t, f.write(t, Series("a", f.host, samples...), Series("b", f.host, samples...)))
	selectors := []struct {
		names string
		from  int64
		// want is the number of samples of each metric.
		want map[string]int
	}{
		{"none", f.now - 2, map[string]int{}},
		{"a", f.now - 2, map[string]int{"a": 3}},
		{"a", f.now, map[string]int{"a": 1}},
		{"none", f.now - 2, map[string]int{}},
		{"a|b", f.now - 1, map[string]int{"a": 2, "b": 2}},
	}
	for _, order := range [][]int{{0, 1, 2, 3, 4}, {4, 3, 2, 1, 0}, {2, 0, 4, 1, 3}} {
		q, err := f.Querier(f.now-second, f.now)
		require.NoError(t, err)
		var sets []storage.SeriesSet
		for _, s := range selectors {
			sets = append(sets, q.Select(t.Context(), false, &storage.SelectHints{Start: s.from, End: f.now},
				labels.MustNewMatcher(labels.MatchEqual, "host", f.host), labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, s.names)))
		}
		for _, i := range order {
			got := map[string]int{}
			for sets[i].Next() {
				for it := sets[i].At().Iterator(nil); it.Next() != chunkenc.ValNone; {
					got[sets[i].At().Labels().Get(model.MetricNameLabel)]++
				}
			}
			require.NoError(t, sets[i].Err())
			require.Equal(t, selectors[i].want, got, "selector %d in order %v", i, order)
		}
		require.NoError(t, q.Close())
	}
}
