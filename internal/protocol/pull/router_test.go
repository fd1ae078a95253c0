package pull

import (
	"context"
	"strconv"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

type allButOne string

func (lost allButOne) RoundTrip(_ context.Context, to wire.Peer, _ string, _ []byte) ([]byte, error) {
	if to.ID == string(lost) {
		return nil, wire.Errorf(wire.Unavailable, "down")
	}
	return cbor.Marshal(ShardChangesReply{})
}

func TestShardsWithNoAggregatorLeftSpreadOverTheOthers(t *testing.T) {
	catalog := &plan.Catalog{Nodes: []plan.Node{{ID: "lost", Tier: plan.Aggregator, Down: true}}}
	for i := range 10 {
		catalog.Nodes = append(catalog.Nodes, plan.Node{ID: strconv.Itoa(i), Tier: plan.Aggregator})
	}
	for i := range 30 {
		catalog.Shards = append(catalog.Shards, plan.Shard{ID: i, Aggregators: []string{"lost"}})
	}
	router, served := NewRouter(allButOne("lost"), func() *plan.Catalog { return catalog }), map[string]int{}
	for _, s := range catalog.Shards {
		_, id, err := router.Changes(t.Context(), ShardChangesRequest{Shard: s.ID})
		require.NoError(t, err)
		served[id]++
	}
	for id, shards := range served {
		require.Equal(t, 3, shards, id)
	}
}

func TestARoundThatTheStoreSendsAwayTriesNoOtherAggregator(t *testing.T) {
	catalog := &plan.Catalog{Nodes: []plan.Node{{ID: "a", Tier: plan.Aggregator}, {ID: "b", Tier: plan.Aggregator}}}
	for code, want := range map[wire.Code]int{wire.Busy: 1, wire.Unavailable: 2} {
		aggregators, calls := served{}, 0
		ShardChanges.Handle(aggregators, func(context.Context, ShardChangesRequest) (ShardChangesReply, error) {
			calls++
			return ShardChangesReply{}, wire.Errorf(code, "no")
		})
		_, _, err := NewRouter(aggregators, func() *plan.Catalog { return catalog }).Changes(schedule.With(t.Context(), schedule.Urgent), ShardChangesRequest{})
		require.True(t, wire.Is(err, code))
		require.Equal(t, want, calls, code)
	}
}
