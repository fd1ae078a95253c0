package blockimport

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

const minute, hour = int64(60_000), int64(3_600_000)

func sampledEvery(name string, interval, from, to int64) series.Series {
	one := floats(name)
	for at := from; at < to; at += interval {
		one.Samples = append(one.Samples, series.Sample{T: at, F: 1})
	}
	return one
}

func importInto(t *testing.T, store Store, all ...series.Series) {
	t.Helper()
	p, err := Prepare(t.Context(), []string{makeBlock(t, t.TempDir(), "", all...)}, Options{})
	require.NoError(t, err)
	defer p.Close()
	_, err = p.Run(t.Context(), store, nil)
	require.NoError(t, err)
}

// timesShown returns the times of the samples that a user sees of a metric.
func timesShown(t *testing.T, store Store, metric string) (times []int64) {
	t.Helper()
	for _, log := range store.Samples {
		q, err := replica.View(log).Querier(0, day)
		require.NoError(t, err)
		set := q.Select(t.Context(), false, &storage.SelectHints{End: day}, labels.MustNewMatcher(labels.MatchEqual, "__name__", metric))
		for set.Next() {
			for it := set.At().Iterator(nil); it.Next() != chunkenc.ValNone; {
				times = append(times, it.AtT())
			}
		}
		require.NoError(t, set.Err())
		require.NoError(t, q.Close())
	}
	return times
}

// The other system kept replica b with no label for twelve hours. Replica a has written here from the sixth hour on.
func TestAnImportOfAPairsOtherReplicaCountsEachRoundOnce(t *testing.T) {
	for _, interval := range []int64{15_000, 2 * minute, 15 * minute, 30 * minute, hour} {
		store, _ := newStore(t)
		importInto(t, store, sampledEvery(`m{host="h",__replica__="a"}`, interval, 6*hour, 18*hour))
		importInto(t, store, sampledEvery(`m{host="h"}`, interval, interval*9/10, 12*hour))
		assert.InDelta(t, 18*hour/interval, len(timesShown(t, store, "m")), 1, "every %d ms", interval)
	}
}

func TestAnImportNamesAReplicaOnlyForTheTargetsOfPairs(t *testing.T) {
	store, stored := newStore(t)
	importInto(t, store, floats(`m{host="paired",__replica__="a"}`, 20, 1))
	for range 2 {
		importInto(t, store, floats(`m{host="paired"}`, 10, 2), floats(`m{host="alone"}`, 10, 3), floats(`m{host="paired",job="other"}`, 10, 4))
		assert.Equal(t, linesOf(
			floats(`m{host="paired",__terrace_replica="/a"}`, 20, 1),
			floats(`m{host="paired",__terrace_replica="/~import"}`, 10, 2),
			floats(`__terrace_beat_v1{host="paired",__terrace_replica="/a"}`, 20, 1),
			floats(`__terrace_beat_v1{host="paired",__terrace_replica="/~import"}`, 10, 1),
			floats(`m{host="alone"}`, 10, 3),
			floats(`m{host="paired",job="other"}`, 10, 4),
		), stored())
	}
}

func TestAnImportHidesNoSampleOfALoneRulerThatHasAPairsTarget(t *testing.T) {
	sent := sampledEvery(`ALERTS{host="h"}`, 30_000, 7*hour+3000, 7*hour+5*minute)
	elsewhere := sampledEvery(`ruled{host="h"}`, 30_000, 7*hour+3000, 8*hour)
	// Release 0.5.0 named the replica for every series of the target.
	for _, replicaLabel := range []string{"", replica.Imported} {
		t.Run("the replica is "+replicaLabel, func(t *testing.T) {
			store, stored := newStore(t)
			importInto(t, store, sent, sampledEvery(`up{host="h",__replica__="a"}`, 15_000, 6*hour, 9*hour))
			named := func(one series.Series) series.Series {
				one.Labels = labels.NewBuilder(one.Labels).Set("__replica__", replicaLabel).Labels()
				return one
			}
			earlier := series.Series{Labels: sent.Labels, Samples: sent.Samples[:len(sent.Samples)-2]}
			importInto(t, store, named(earlier), named(elsewhere), named(sampledEvery(`up{host="h"}`, 15_000, 6*hour+5000, 9*hour)))
			assert.Equal(t, series.Times(sent.Samples), timesShown(t, store, "ALERTS"))
			assert.Equal(t, series.Times(elsewhere.Samples), timesShown(t, store, "ruled"))
			assert.InDelta(t, 3*hour/15_000, len(timesShown(t, store, "up")), 1)
			if replicaLabel == "" {
				assert.Subset(t, stored(), linesOf(elsewhere), "its rounds would count towards the lead")
			}
		})
	}
}

func TestAnImportBeforeASlowPairHasWrittenCountsEachRoundOnce(t *testing.T) {
	xfail.Always(t, "31.14: an import with no replica label counts beside a slow pair that later sends the same hours")
	const interval = 30 * minute
	store, _ := newStore(t)
	importInto(t, store, sampledEvery(`m{host="h"}`, interval, interval*9/10, 12*hour))
	importInto(t, store, sampledEvery(`m{host="h",__replica__="a"}`, interval, 6*hour, 18*hour))
	assert.InDelta(t, 18*hour/interval, len(timesShown(t, store, "m")), 1)
}
