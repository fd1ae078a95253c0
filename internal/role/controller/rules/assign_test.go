package rules

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func aggregator(region string, i int) plan.Node {
	return plan.Node{ID: fmt.Sprintf("%s-%02d", region, i), URL: "u", Tier: plan.Aggregator, Region: region}
}

// regions returns a world with three regions of 8 aggregators and 32 shards.
func regions(t *testing.T) *world {
	w := newWorld(t)
	w.do(func(c *Change) {
		for _, region := range []string{"east", "north", "west"} {
			for i := range 8 {
				c.Register(aggregator(region, i))
			}
		}
		c.PlaceShards(shardsIn(96, "east", "north", "west"))
	})
	return w
}

func (w *world) loads() map[string]int {
	loads := map[string]int{}
	for _, s := range w.Catalog().Shards {
		loads[s.Aggregators[0]]++
	}
	return loads
}

// moves makes a change, and returns the new first choice of each shard that has one.
func (w *world) moves(edit func(*Change)) map[int]string {
	before, moves := w.Catalog().Shards, map[int]string{}
	w.do(edit)
	for i, s := range w.Catalog().Shards {
		if s.Aggregators[0] != before[i].Aggregators[0] {
			moves[i] = s.Aggregators[0]
		}
	}
	return moves
}

func TestShardsListTheirOwnRegionFirst(t *testing.T) {
	w := regions(t)
	require.Len(t, w.Catalog().Shards, 96)
	for _, s := range w.Catalog().Shards {
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(s.Aggregators))), 4)
		for i, id := range s.Aggregators {
			n, _ := w.Catalog().Node(id)
			require.Equal(t, i < 3, n.Region == s.Region)
		}
	}
	require.Equal(t, slices.Repeat([]int{4}, 24), slices.Collect(maps.Values(w.loads())))
}

func TestOnlyAFailedAggregatorsShardsMoveAndTheySpread(t *testing.T) {
	w := regions(t)
	before := w.Catalog().Shards
	moves := w.moves(func(c *Change) { c.MarkDown("east-03") })
	require.Len(t, slices.Compact(slices.Sorted(maps.Values(moves))), 4)
	for shard, heir := range moves {
		require.Equal(t, []string{"east-03", heir}, before[shard].Aggregators[:2], "it goes where the engines already went")
	}
	require.Len(t, w.moves(func(c *Change) { c.Register(aggregator("east", 3)) }), 4)
	require.Len(t, w.moves(func(c *Change) { c.Register(aggregator("east", 8)) }), 3)
	w.do(func(c *Change) { require.NoError(t, c.Drain("west-00", true)) })
	for _, s := range w.Catalog().Shards {
		require.NotContains(t, s.Aggregators, "west-00")
	}
}

func TestALostRegionSpreadsOverTheOthersAndComesBack(t *testing.T) {
	w := regions(t)
	require.Len(t, w.moves(func(c *Change) {
		for i := range 8 {
			c.MarkDown(aggregator("east", i).ID)
		}
	}), 32)
	loads := slices.Sorted(maps.Values(w.loads()))
	require.LessOrEqual(t, loads[len(loads)-1]-loads[0], 2)
	for i := range 8 {
		w.do(func(c *Change) { c.Register(aggregator("east", i)) })
	}
	require.Equal(t, slices.Repeat([]int{4}, 24), slices.Collect(maps.Values(w.loads())))
}

func TestShardsComeBeforeAggregatorsAndOutlastThem(t *testing.T) {
	w := newWorld(t)
	w.do(func(c *Change) { c.PlaceShards(shardsIn(4, "")) })
	require.Len(t, w.Catalog().Shards, 4)
	w.do(func(c *Change) { c.Register(aggregator("far", 0)) })
	w.do(func(c *Change) { c.MarkDown("far-00") })
	require.Equal(t, map[string]int{"far-00": 4}, w.loads(), "being down is only a hint")
}

// shardsIn returns shards whose ids have holes, as those of a store with several logs do.
func shardsIn(count int, regions ...string) (shards []plan.Shard) {
	for i := range count {
		shards = append(shards, plan.Shard{ID: 3*i + 1, Region: regions[i%len(regions)]})
	}
	return shards
}

func TestPlacingMovesOnlyTheShardsThatAHashHasCrowded(t *testing.T) {
	w := regions(t)
	w.do(func(c *Change) { c.PlaceShards(nil) })
	shards, hashed, loads := shardsIn(96, "east", "north", "west"), map[int]string{}, map[string]int{}
	for _, s := range shards {
		first := w.Catalog().Aggregators(s.ID, s.Region)[0]
		require.Contains(t, first, s.Region)
		hashed[s.ID] = first
		loads[first]++
	}
	surplus := 0
	for _, load := range loads {
		surplus += max(0, load-4)
	}
	w.do(func(c *Change) { c.PlaceShards(shards) })
	moved := slices.DeleteFunc(slices.Clone(w.Catalog().Shards), func(s plan.Shard) bool { return s.Aggregators[0] == hashed[s.ID] })
	require.Len(t, moved, surplus)
	t.Logf("%d of %d shards moved", surplus, len(shards))

	before := w.Catalog().Shards
	w.do(func(c *Change) { c.PlaceShards(shardsIn(97, "east", "north", "west")) })
	for i, s := range before {
		require.Equal(t, s.Aggregators[0], w.Catalog().Shards[i].Aggregators[0], "a new shard moves no other")
	}
}

func TestALostRegionsShardsStayWhereTheEnginesWent(t *testing.T) {
	w := regions(t)
	refuges, taken := map[int]string{}, map[string]int{}
	for i, s := range w.Catalog().Shards {
		if s.Region == "east" {
			refuges[i] = s.Aggregators[plan.ShardChoices-1]
			taken[refuges[i]]++
		}
	}
	require.Equal(t, slices.Repeat([]int{2}, 16), slices.Collect(maps.Values(taken)))
	requireKept := func() {
		for i, refuge := range refuges {
			outside := slices.DeleteFunc(slices.Clone(w.Catalog().Shards[i].Aggregators), func(id string) bool { return strings.HasPrefix(id, "east") })
			require.Equal(t, refuge, outside[0])
		}
	}
	for i := range 8 { // Each falls silent at its own moment.
		w.do(func(c *Change) { c.MarkDown(aggregator("east", i).ID) })
		requireKept()
	}
	w.do(func(c *Change) { c.Register(aggregator("west", 8)) })
	requireKept()
}
