package pull

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// narrowLink reaches aggregators that take some time over their panes. While it is broken, no panes or echoes come from "first".
type narrowLink struct {
	broken atomic.Bool
	work   time.Duration
}

func (l *narrowLink) RoundTrip(ctx context.Context, to wire.Peer, method string, request []byte) ([]byte, error) {
	aggregator := served{}
	wire.Ping.Handle(aggregator, func(context.Context, wire.Empty) (wire.Empty, error) { return wire.Empty{}, nil })
	ShardChanges.Handle(aggregator, func(context.Context, ShardChangesRequest) (ShardChangesReply, error) { return ShardChangesReply{}, nil })
	ShardPanes.Handle(aggregator, func(ctx context.Context, request ShardPanesRequest) (PanesReply, error) {
		if to.ID == "first" && l.broken.Load() {
			<-ctx.Done()
			return PanesReply{}, ctx.Err()
		}
		if len(request.Echo) == 0 {
			await.Sleep(ctx, l.work)
		}
		return PanesReply{Patches: []byte(to.ID)}, ctx.Err()
	})
	return aggregator.RoundTrip(ctx, to, method, request)
}

func TestOnlyAnAggregatorThatLosesLargePacketsIsPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &plan.Catalog{
			Nodes:  []plan.Node{{ID: "first", Tier: plan.Aggregator, URL: "first"}, {ID: "second", Tier: plan.Aggregator, URL: "second"}},
			Shards: []plan.Shard{{Aggregators: []string{"first", "second"}}},
		}
		network := &narrowLink{work: 20 * time.Second}
		router := NewRouter(network, func() *plan.Catalog { return catalog })
		request := ShardPanesRequest{Floors: []Floor{{Aggregator: "first", Cursor: &objectlog.Position{}}}}
		pull := func() (string, error) {
			ctx, cancel := context.WithTimeout(schedule.With(t.Context(), schedule.Live), time.Minute)
			defer cancel()
			reply, err := router.panes(ctx, []string{"first", "second"}, request)
			return string(reply.Patches), err
		}
		afterRounds := func() (id string) {
			for range 4 {
				_, answered, err := router.Changes(t.Context(), ShardChangesRequest{})
				require.NoError(t, err)
				id = answered
				time.Sleep(echoEvery)
			}
			return id
		}

		from, err := pull()
		require.NoError(t, err)
		require.Equal(t, "first", from, "one that is only slow keeps its work")

		network.broken.Store(true)
		_, err = pull()
		require.ErrorIs(t, err, errAskAgain)
		from, err = pull()
		require.NoError(t, err)
		require.Equal(t, "second", from)
		require.Equal(t, "second", afterRounds())

		network.broken.Store(false)
		require.Equal(t, "first", afterRounds())
	})
}
