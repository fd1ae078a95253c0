package aggregator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/test/storetest"
)

func TestAnAggregatorTakesOnFewShardsThatAreNotItsOwn(t *testing.T) {
	const own = 100
	shards := []plan.Shard{{ID: own, Aggregators: []string{"other", "self"}}}
	for id := range mostGuests + 1 {
		shards = append(shards, plan.Shard{ID: id, Aggregators: []string{"other"}})
	}
	a := &Aggregator{
		self: plan.Node{ID: "self"}, follower: followerOf(t, &plan.Catalog{Shards: shards}), store: storetest.Start(t, store.Config{}).Admin(),
		merged: pull.NewPool(0, 0), shards: map[int]*shard{},
	}
	serve := func(id int) error { _, err := a.shard(t.Context(), id); return err }

	for id := range mostGuests {
		require.NoError(t, serve(id))
	}
	require.ErrorContains(t, serve(mostGuests), "already serves 8 shards")
	require.NoError(t, serve(0), "a guest that it has")
	require.NoError(t, serve(own))
}
