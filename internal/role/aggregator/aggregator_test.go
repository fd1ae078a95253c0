package aggregator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

func TestAnAggregatorTakesOnFewShardsThatAreNotItsOwn(t *testing.T) {
	const own = 100
	shards := []plan.Shard{{ID: own, Aggregators: []string{"other", "self"}}}
	for id := range maxUnassignedShards + 1 {
		shards = append(shards, plan.Shard{ID: id, Aggregators: []string{"other"}})
	}
	a := &Aggregator{
		self: plan.Node{ID: "self"}, follower: followerOf(t, &plan.Catalog{Shards: shards}), store: storetest.Start(t, store.Config{}).Admin(),
		merged: pull.NewPool(0, 0), shards: map[int]*shard{},
	}
	serve := func(id int) error { _, err := a.shard(t.Context(), id); return err }

	for id := range maxUnassignedShards {
		require.NoError(t, serve(id))
	}
	require.ErrorContains(t, serve(maxUnassignedShards), "already serves 8 shards")
	require.NoError(t, serve(0), "a guest that it has")
	require.NoError(t, serve(own))
}

func TestTheStoreRefusesNewSourcesThatAnAggregatorHasNoRoomFor(t *testing.T) {
	inWorld(t, func(w *world) {
		const ceiling = 4 << 20
		w.memory = memory.New(ceiling)
		w.restart()
		w.raw.Write(sample("x", "known", w.at, 1))
		w.round()

		var flood []series.Series
		for i := range 2000 {
			flood = append(flood, sample("y", fmt.Sprint(i), w.at, 1))
		}
		appended, err := w.raw.Admin().Append(w.Context(), storeapi.Write{Series: append(flood, sample("x", "known", w.at, 2, "n", "2"))})
		require.NoError(w, err)
		require.NotEmpty(w, appended.Refusals)
		require.Contains(w, fmt.Sprint(appended.Refusals[0]), "memory ceiling of self")
		w.round()
		require.InDelta(w, 0.7*ceiling/sourceTableShare, w.shards[0].sourceTableBytes(), 2048, "the rest is kept for later hosts")
		require.EqualValues(w, 3, w.sum())

		w.memory = memory.New(4 * ceiling)
		w.restart()
		w.round()
		w.raw.Write(flood...)
	})
}
