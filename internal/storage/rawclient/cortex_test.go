package rawclient_test

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
	"github.com/pellucid-freight/terrace/test/peers/cortextest"
)

func TestCortex(t *testing.T) {
	cluster := cortextest.Start(t)
	store, err := rawclient.Dial(cluster.Direct)
	require.NoError(t, err)
	require.False(t, store.Syncs())
	t.Run("healthy", func(t *testing.T) { storetest.Run(t, store) })

	now := time.Now().UnixMilli()
	t.Run("pulses", func(t *testing.T) {
		at := plan.Position(now)
		require.NoError(t, store.Pulse(t.Context(), 0, rawclient.Verdict{Position: at}))
		second := at / 1000 * 1000
		require.NoError(t, store.LatePulse(t.Context(), 0, second-2000, 0))
		for i, named := range []plan.Position{second - 2000, second - 5000} {
			require.NoError(t, store.LatePulse(t.Context(), 0, second+plan.Position(1000*i), named))
			lacks, err := store.LacksLatePulse(t.Context(), 0, second-60_000)
			require.NoError(t, err)
			require.Equal(t, i == 1, lacks)
		}
		require.Zero(t, store.FirstMissing(t.Context(), 0, []plan.Position{at}))
		require.Eventually(t, func() bool { // a busy machine may miss the deadline
			return store.FirstMissing(t.Context(), 0, []plan.Position{at, at + 1, at + 2}) == at+1
		}, time.Minute, 100*time.Millisecond)
	})
	t.Run("a read does not end at the replica's clock", func(t *testing.T) {
		cluster := cortextest.Start(t, "-validation.create-grace-period=1h")
		store, err := rawclient.Dial(cluster.Direct)
		require.NoError(t, err)
		ahead := plan.Position(time.Now().Add(30 * time.Minute).UnixMilli())
		_, err = store.Write(t.Context(), nil, &rawclient.Marker{Writer: "w", Position: ahead})
		require.NoError(t, err)
		markers, err := store.Markers(t.Context(), "w", 0)
		require.NoError(t, err)
		require.Len(t, markers, 1)
	})
	t.Run("a second writer", func(t *testing.T) {
		other, err := rawclient.Dial(cluster.Direct)
		require.NoError(t, err)
		write := func(store rawclient.Store, samples ...rawclient.Sample) map[int][]int64 {
			refusals, err := store.Write(t.Context(), []rawclient.Series{storetest.Series("x", "shared", samples...)}, nil)
			require.NoError(t, err)
			return storetest.Refused(refusals)
		}
		kept := []rawclient.Sample{{T: now - 600_000, F: 1}, {T: now - 300_000, F: 2}, {T: now, F: 3}}
		require.Empty(t, write(store, kept[0]))
		require.Empty(t, write(other, kept[1:]...))
		require.Equal(t, map[int][]int64{0: {kept[1].T}}, write(store, rawclient.Sample{T: kept[1].T, F: 99}))
		storetest.RequireSame(t, map[string][]rawclient.Sample{"x": kept}, storetest.Read(t, store, "shared"))
	})

	t.Run("labels of a source that has only late samples", func(t *testing.T) {
		_, err := store.Write(t.Context(), []rawclient.Series{storetest.Series("x", "late", rawclient.Sample{T: now - (40 * time.Hour).Milliseconds()})}, nil)
		require.NoError(t, err)
		hints := &storage.SelectHints{Start: now - (51 * time.Hour).Milliseconds(), End: rawclient.EndOfTime, Func: "series", Limit: 1}
		q, err := store.Querier(hints.Start, hints.End)
		require.NoError(t, err)
		defer q.Close()
		for host, want := range map[string]bool{"late": true, "nobody": false} {
			set := q.Select(t.Context(), false, hints, labels.MustNewMatcher(labels.MatchEqual, "host", host))
			require.Equal(t, want, set.Next())
			require.NoError(t, set.Err())
		}
	})

	ancient := now - (100 * time.Hour).Milliseconds()
	want := map[string][]rawclient.Sample{}
	write := func(name string) {
		t.Helper()
		want[name] = []rawclient.Sample{{T: now - (26 * time.Hour).Milliseconds(), F: 1}, {T: now, F: 2}}
		series := storetest.Series(name, "kept", append([]rawclient.Sample{{T: ancient}}, want[name]...)...)
		refusals, err := store.Write(t.Context(), []rawclient.Series{series}, nil)
		require.NoError(t, err)
		require.Equal(t, map[int][]int64{0: {ancient}}, storetest.Refused(refusals))
	}
	write("before")
	cluster.Kill(0)
	write("without_0")
	t.Run("one replica killed", func(t *testing.T) { storetest.Run(t, store) })

	// The replica that missed a write is now half of every quorum.
	cluster.Restart(0)
	cluster.Kill(1)
	require.Eventually(t, func() bool {
		_, err := store.Markers(t.Context(), "nobody", 0)
		return err == nil
	}, 2*time.Minute, 100*time.Millisecond, "the others did not connect to the restarted replica")
	storetest.RequireSame(t, want, storetest.Read(t, store, "kept"))

	cluster.Kill(2)
	_, err = store.Write(t.Context(), []rawclient.Series{storetest.Series("before", "kept", rawclient.Sample{T: now + 1})}, nil)
	require.Error(t, err, "one replica is no quorum")
	_, err = store.Markers(t.Context(), "nobody", 0)
	require.Error(t, err, "one replica is no quorum")
}

func TestCortexDoesNotStartWithoutItsChecks(t *testing.T) {
	require.Contains(t, cortextest.StartDirectly(t), "put terrace cortex before the command")
}

func TestCortexRings(t *testing.T) {
	a, b := cortextest.Start(t).Direct, cortextest.Start(t).Direct
	dial := func(first, second rawclient.Config) *rawclient.Remote {
		store, err := rawclient.Dial(rawclient.Config{URL: first.URL + ";" + second.URL, WriteURL: first.WriteURL + ";" + second.WriteURL})
		require.NoError(t, err)
		return store
	}
	store := dial(a, b)
	require.False(t, store.Syncs())
	storetest.Run(t, store)
	_, err := dial(b, a).Markers(t.Context(), "w", 0)
	require.ErrorContains(t, err, "cannot change")
}
