package aggregator

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/catalog"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

func TestAnAggregatorTakesOnFewShardsThatAreNotItsOwn(t *testing.T) {
	const own = 100
	shards := []plan.Shard{{ID: own, Aggregators: []string{"other", "self"}}}
	for id := range mostGuests + 1 {
		shards = append(shards, plan.Shard{ID: id, Aggregators: []string{"other"}})
	}
	saved := statefile.File[catalog.State](filepath.Join(t.TempDir(), "catalog"))
	require.NoError(t, saved.Save(catalog.State{Catalog: &plan.Catalog{Shards: shards}}))
	a := &Aggregator{
		self: plan.Node{ID: "self"}, follower: catalog.NewFollower(nil, nil, saved, slog.New(slog.DiscardHandler)),
		merged: pull.NewPool(0, 0), shards: map[int]*shard{},
	}
	serve := func(id int) error { _, err := a.shard(id); return err }

	for id := range mostGuests {
		require.NoError(t, serve(id))
	}
	require.ErrorContains(t, serve(mostGuests), "already serves 8 shards")
	require.NoError(t, serve(0), "a guest that it has")
	require.NoError(t, serve(own))
}
