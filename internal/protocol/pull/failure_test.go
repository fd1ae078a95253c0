package pull

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

const (
	ampleRoom  = 1 << 30
	someSlices = 4
	// lastShard is the slowest to answer, so a merge has the sum of all others by then.
	lastShard = fleetShards - 1
)

func TestNoFailureCostsMoreThanOneShardsPartOfASlice(t *testing.T) {
	isAggregator := func(id string) bool { return strings.HasPrefix(id, "a") }
	for name, fault := range map[string]func(f *scriptedFleet){
		"none": func(*scriptedFleet) {},
		"an aggregator misses pings": func(f *scriptedFleet) {
			silent := f.floors[lastShard].Aggregator
			f.lose(time.Second, 8*time.Second, func(from, _ string) bool { return from == silent })
		},
		"the engine misses pings": func(f *scriptedFleet) {
			f.lose(time.Second, 8*time.Second, func(from, _ string) bool { return from == "engine" })
		},
		"all aggregators miss pings": func(f *scriptedFleet) {
			f.lose(time.Second, 8*time.Second, func(from, to string) bool { return isAggregator(from) && isAggregator(to) })
		},
		"a shard moves": func(f *scriptedFleet) {
			time.AfterFunc(time.Second, func() { f.moveOn(lastShard) })
		},
		"an aggregator restarts": func(f *scriptedFleet) {
			time.AfterFunc(time.Second, func() { f.move(lastShard, f.floors[lastShard].Aggregator) })
		},
		"an aggregator dies, and a round moves its shards": func(f *scriptedFleet) {
			dead := f.floors[lastShard].Aggregator
			f.lose(time.Second, time.Hour, func(from, _ string) bool { return from == dead })
			time.AfterFunc(15*time.Second, func() {
				for _, shard := range f.catalog.Shards {
					if shard.Aggregators[0] == dead {
						f.moveOn(shard.ID)
					}
				}
			})
		},
		"a shard has no stamp": func(f *scriptedFleet) { f.floors[lastShard].Stamp = Stamp{} },
		"a shard has no room for a while": func(f *scriptedFleet) {
			began := time.Now()
			f.answer = func(_ context.Context, shard int, _ []Want) error {
				if shard == lastShard && time.Since(began) < 10*time.Second {
					return wire.Errorf(wire.NoRoom, "no room")
				}
				return nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newScriptedFleet(t, 40, ampleRoom)
				fault(f)
				rootless := f.pull(someSlices)
				got, least := f.cost(), leastCost(someSlices)
				t.Logf("%+v, %d without a root", got, rootless)
				require.Zero(t, rootless)
				require.Equal(t, least.merges, got.merges)
				require.Zero(t, got.coldStarts)
				for shard, sent := range f.sent { // A reply that a fault swallows is sent again.
					require.LessOrEqual(t, sent, 2*someSlices, "shard %d", shard)
				}
				if !strings.HasPrefix(name, "all") {
					require.LessOrEqual(t, got.sent, least.sent+3*someSlices, "an aggregator has three shards")
				}
			})
		})
	}
}

func TestSlicesWaitForRoomAtRootsAndMergers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Each aggregator is the root of some slices and a merger of others, and has room for about two.
		const pulls, room = 12, 16 << 10
		f := newScriptedFleet(t, 2, room)
		var pulled sync.WaitGroup
		results, wants := make([]Result, pulls), make([]Want, pulls)
		for i := range pulls {
			wants[i] = f.slicesWanted(i + 1)
			wants[i].Span.From = int64(i)*minSlice + 1
			pulled.Go(func() { results[i] = f.pullBy(f.newEngine(), wants[i]) })
		}
		pulled.Wait()
		got := f.cost()
		t.Logf("%+v", got)
		for i := range pulls {
			f.check(wants[i], results[i])
		}
		require.Equal(t, leastCost(pulls), got)
	})
}

func TestASecondHolderTakesTheSameMerge(t *testing.T) {
	all, first := pane.Span{From: 1, To: someSlices * minSlice}, pane.Span{From: scriptedStep, To: scriptedStep}
	for name, c := range map[string]struct {
		meanwhile func(f *scriptedFleet)
		// again is how many slices have their root and one region merged again.
		again int
	}{
		"ten minutes later":      {meanwhile: func(f *scriptedFleet) { f.sleep(10 * time.Minute) }},
		"after a move":           {meanwhile: func(f *scriptedFleet) { f.moveOn(7) }},
		"with a shard unstamped": {meanwhile: func(f *scriptedFleet) { f.floors[7].Stamp = Stamp{} }},
		"after a move and a punctual write": {meanwhile: func(f *scriptedFleet) {
			f.moveOn(7)
			f.write(7, pane.Span{From: all.To + 1, To: all.To + 1})
		}},
		"but for a slice that a write has touched": {again: 1, meanwhile: func(f *scriptedFleet) {
			f.moveOn(7)
			f.write(7, first)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newScriptedFleet(t, 40, ampleRoom)
				f.pull(someSlices)
				c.meanwhile(f)
				rootless := f.pull(someSlices)
				got := f.cost()
				t.Logf("%+v, %d without a root", got, rootless)
				require.Zero(t, rootless)
				require.LessOrEqual(t, got.merges, leastCost(someSlices).merges+2*c.again)
				require.Equal(t, someSlices+c.again, f.sent[7])
			})
		})
	}
}

func TestAShardThatNoneCanReachHasNoOtherSendItsPartTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptedFleet(t, 40, ampleRoom)
		dead := f.floors[lastShard].Aggregator
		f.lose(0, time.Hour, func(from, _ string) bool { return from == dead })
		require.NotNil(t, f.pullBy(f.newEngine(), f.slicesWanted(1)).Err)
		got := f.cost()
		t.Logf("%+v", got)
		require.Zero(t, got.coldStarts, "only rounds move a shard")
		for shard, sent := range f.sent {
			require.LessOrEqual(t, sent, 1, "shard %d", shard)
		}
	})
}

func TestASliceThatFailsSparesTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptedFleet(t, 40, ampleRoom)
		f.answer = func(_ context.Context, shard int, wants []Want) error {
			if shard == lastShard && wants[0].Span.To == 2*minSlice {
				return errUnderWay
			}
			return nil
		}
		want := f.slicesWanted(someSlices)
		result := f.pullBy(f.newEngine(), want)
		require.Equal(t, wire.NotReady, result.Err.Code)
		var ends []int64
		for _, slice := range result.Spared {
			want.Span, ends = slice.Span, append(ends, slice.Span.To/minSlice)
			f.check(want, slice.Result)
		}
		require.Equal(t, []int64{1, 4}, ends)
		require.Equal(t, leastCost(someSlices).merges, f.cost().merges)
	})
}

func TestOnlyTheFirstSlicesWaitForALinkThatStaysCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptedFleet(t, 1, ampleRoom)
		f.lose(0, time.Hour, func(from, to string) bool { return from != "engine" && to != "engine" })
		engine, took := f.newEngine(), make([]time.Duration, 2)
		for i := range took {
			want, began := f.slicesWanted(i+1), time.Now()
			want.Span.From = int64(i)*minSlice + 1
			f.check(want, f.pullBy(engine, want))
			took[i] = time.Since(began)
		}
		require.Greater(t, took[0]-took[1], mergerPatience/2)
		require.Zero(t, f.cost().coldStarts)
	})
}

// The store is restored to the engines' cursors, so no floor tells that the merges have later records.
func TestNoMergeOutlastsTheLossOfARecordThatItHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptedFleet(t, 2, ampleRoom)
		f.head.Seq = 5
		f.pull(1)
		f.head.Seq = 1
		f.move(7, f.floors[7].Aggregator)
		ctx := schedule.With(t.Context(), schedule.History)
		reply := f.newEngine().Pull(ctx, f.plan, ShardPanesRequest{Wants: []Want{f.slicesWanted(1)}}, f.known())
		require.Equal(t, []objectlog.Position{f.head}, reply.Reflects)
		require.Equal(t, leastCost(2), f.cost())
	})
}

// Queries lack a repair's panes, and leave summaries once those are a minute old.
func TestARepairGoesAroundACutSoonerThanARollout(t *testing.T) {
	took := map[schedule.Priority]time.Duration{}
	for _, priority := range []schedule.Priority{schedule.Repair, schedule.History} {
		synctest.Test(t, func(t *testing.T) {
			f := newScriptedFleet(t, 1, ampleRoom)
			f.lose(0, time.Hour, func(from, to string) bool { return from != "engine" && to != "engine" })
			want, began := f.slicesWanted(1), time.Now()
			reply := f.newEngine().Pull(schedule.With(t.Context(), priority), f.plan, ShardPanesRequest{Wants: []Want{want}}, f.known())
			f.check(want, reply.Results[0])
			took[priority] = time.Since(began)
		})
	}
	require.Greater(t, took[schedule.History]-took[schedule.Repair], mergerPatience/2)
}

func TestAShortMergeOfARolloutTakesNoRoomFromShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScriptedFleet(t, 1, ampleRoom)
		var ofMergers, ofShards int64
		f.answer = func(ctx context.Context, shard int, _ []Want) error {
			if shard != lastShard {
				return nil
			}
			await.Sleep(ctx, 2*time.Second) // The merger has added other shards by then.
			for _, a := range f.nodes {
				room := a.puller.room
				room.mu.Lock()
				ofMergers, ofShards = max(ofMergers, room.sliced), max(ofShards, room.used-room.sliced)
				room.mu.Unlock()
			}
			return nil
		}
		want := Want{Key: f.plan.Summaries[0].Key, Span: pane.Span{From: 1, To: scriptedStep}}
		require.False(t, isLong(f.plan, []Want{want}))
		f.check(want, f.pullBy(f.newEngine(), want))
		require.Positive(t, ofMergers)
		require.Zero(t, ofShards)
	})
}
