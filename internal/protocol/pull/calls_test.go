package pull

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

const roundEngines, roundRegions = 12, 4

// teamsPlan has many small summaries, each of which is held by any two engines.
func teamsPlan() *plan.Plan {
	const summaries = 4000
	random := rand.New(rand.NewPCG(76, 3))
	p := planOfSizes(make([]int, summaries), slices.Repeat([]int64{100 << 10}, summaries))
	p.SetID(1)
	for _, s := range p.Summaries {
		pair := random.Perm(roundEngines)
		s.SetHolders([][]string{{fmt.Sprint("engine-", pair[0]), fmt.Sprint("engine-", pair[1])}})
	}
	return p
}

// costOfARound has each engine pull its newest panes. It returns the calls that mergers would make to shards if they had nothing
// cached, and how many wants those calls would list.
func costOfARound(t *testing.T, aggregators, shardCount int) (calls, listed int64) {
	p, catalog, shards := teamsPlan(), new(plan.Catalog), Shards{}
	for i := range aggregators {
		catalog.Nodes = append(catalog.Nodes, plan.Node{ID: fmt.Sprint("a", i), Tier: plan.Aggregator, Region: fmt.Sprint(i % roundRegions), URL: "http://127.0.0.1"})
	}
	for i := range shardCount {
		shards.Floors = append(shards.Floors, Floor{Shard: i, Region: fmt.Sprint(i % roundRegions), Aggregator: fmt.Sprint("a", i%aggregators)})
		shards.News = append(shards.News, nil)
	}
	var called, wanted atomic.Int64
	mergers := served{}
	ShardPanes.Handle(mergers, func(_ context.Context, r ShardPanesRequest) (PanesReply, error) {
		called.Add(int64(len(r.Floors)))
		wanted.Add(int64(len(r.Floors) * (len(r.Wants) + len(r.Along))))
		return NewRemembered(0).Reply(r, PanesReply{Results: Blank(r.Wants)})
	})
	for i := range roundEngines {
		id := fmt.Sprint("engine-", i)
		wants := slices.DeleteFunc(wantsOf(p, pane.Span{From: 60_000, To: 60_000}, false), func(want Want) bool {
			return !slices.Contains(p.Summary(want.Key).Engines, id)
		})
		puller := NewPuller(NewRouter(mergers, func() *plan.Catalog { return catalog }), id, NewRoom(plan.Engine, 1<<30, nil), 0)
		reply := puller.Pull(schedule.With(t.Context(), schedule.Live), p, ShardPanesRequest{Wants: wants}, shards)
		for _, result := range reply.Results {
			require.Nil(t, result.Err)
		}
	}
	return called.Load(), wanted.Load()
}

func TestTheCallsOfARoundDoNotGrowWithTheAggregators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shards = 355
		few, _ := costOfARound(t, roundRegions*liveMergers, shards)
		calls, listed := costOfARound(t, 160, shards)
		t.Logf("%d calls list %d wants", calls, listed)
		require.Equal(t, few, calls)
		require.GreaterOrEqual(t, calls, int64(roundEngines*shards))
		require.Less(t, calls, int64(roundEngines*liveMergers*shards), "an engine asks only the mergers of what it holds")
		require.EqualValues(t, 2*len(teamsPlan().Summaries)*shards, listed, "each copy's want is sent to each shard once")
	})
}
