package pull

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// timedRounds is a Transport on which each aggregator takes its own time for a round, and answers pings at once.
type timedRounds struct{ took sync.Map }

func (r *timedRounds) RoundTrip(ctx context.Context, to wire.Peer, method string, _ []byte) ([]byte, error) {
	if took, known := r.took.Load(to.ID); known && method == ShardChanges.Name && !await.Sleep(ctx, took.(time.Duration)) {
		return nil, ctx.Err()
	}
	return cbor.Marshal(ShardChangesReply{})
}

// spareFleet has an aggregator for each shard, named by its number, and an idle one that all fall back on.
type spareFleet struct {
	*Router
	rounds timedRounds
}

func newSpareFleet(t *testing.T, shards int) *spareFleet {
	t.Cleanup(func() { time.Sleep(2 * trialTimeout) }) // Trials outlive their rounds.
	catalog := &plan.Catalog{Nodes: []plan.Node{{ID: "spare", Tier: plan.Aggregator}}}
	for i := range shards {
		catalog.Nodes = append(catalog.Nodes, plan.Node{ID: strconv.Itoa(i), Tier: plan.Aggregator})
		catalog.Shards = append(catalog.Shards, plan.Shard{ID: i, Aggregators: []string{strconv.Itoa(i), "spare"}})
	}
	f := &spareFleet{}
	f.Router = NewRouter(&f.rounds, func() *plan.Catalog { return catalog })
	return f
}

// round has each shard's own aggregator take so many seconds. It returns who answered, and how long all took.
func (f *spareFleet) round(t *testing.T, seconds ...float64) (ids []string, took time.Duration) {
	ids, began := make([]string, len(seconds)), time.Now()
	var asked sync.WaitGroup
	for i, s := range seconds {
		f.rounds.took.Store(strconv.Itoa(i), time.Duration(s*float64(time.Second)))
		asked.Go(func() {
			var err error
			_, ids[i], err = f.Changes(t.Context(), ShardChangesRequest{Shard: i})
			assert.NoError(t, err)
		})
	}
	asked.Wait()
	return ids, time.Since(began)
}

func TestNoShardMovesWhenAllAggregatorsSlowDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSpareFleet(t, 3)
		for _, seconds := range [][]float64{{0.1, 0.1, 0.1}, {2.5, 4, 7}, {8, 0.1, 0.1}, {0.1, 9, 0.1}} {
			ids, _ := f.round(t, seconds...)
			require.Equal(t, []string{"0", "1", "2"}, ids, seconds)
		}
	})
}

func TestAShardThatHangsMovesAsSoonAsOthersShowThatItShould(t *testing.T) {
	for others, want := range map[float64]time.Duration{0.1: MinHedgeDelay, 2: 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			ids, took := newSpareFleet(t, 3).round(t, 3600, 3600, others)
			require.Equal(t, []string{"spare", "spare", "2"}, ids)
			require.Equal(t, want, took)
		})
	}
	synctest.Test(t, func(t *testing.T) {
		ids, took := newSpareFleet(t, 4).round(t, 3600, 2.9, 5, 9)
		require.Equal(t, []string{"spare", "1", "2", "3"}, ids)
		require.Equal(t, longestSharedDelay, took)
	})
}

func TestOlderPanesKeepASubstitutesStampUntilTheNextRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, own, substitute := newSpareFleet(t, 1), Floor{Aggregator: "0"}, Floor{Aggregator: "spare"}
		f.round(t, 0)
		f.round(t, 3600)
		require.False(t, f.honours(own, schedule.History), "it may be caught in a fault")
		time.Sleep(trialTimeout + time.Second)

		f.round(t, 1)
		time.Sleep(2 * time.Second)
		require.Equal(t, "0", f.route(0).serving, "it has passed its trial")
		require.True(t, f.honours(substitute, schedule.History))
		require.False(t, f.honours(substitute, schedule.Live))

		f.round(t, 0)
		require.False(t, f.honours(substitute, schedule.History))
	})
}
