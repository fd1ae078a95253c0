package directory_test

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/directory"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

func TestAnAgentFollowsItsShardsAggregators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := storetest.Start(t, store.Config{})
		agent := s.Client(wire.Agent, "web")
		appended, err := agent.Append(t.Context(), storeapi.Write{
			Writer: header.Writer{ID: "web", Address: "web", Region: "eu"},
			Series: []series.Series{{Labels: labels.FromStrings("__name__", "up", "host", "web"), Samples: []series.Sample{{T: time.Now().UnixMilli()}}}},
		})
		require.NoError(t, err)
		receipt := appended.Receipts[0]

		var catalog atomic.Pointer[plan.Catalog]
		var guest atomic.Value
		catalog.Store(new(plan.Catalog))
		unplaced := new(plan.Catalog)
		for _, id := range []string{"a", "b", "c", "d", "e", "f"} {
			self := plan.Node{ID: id, Tier: plan.Aggregator, Region: "eu", URL: "http://" + id}
			unplaced.Nodes = append(unplaced.Nodes, self)
			served := func() []int { return map[bool][]int{true: {receipt.Shard}}[guest.Load() == id] }
			wanted := func() []string { return map[bool][]string{true: {"emptied"}}[id == "b"] }
			go directory.Announcer{Store: s.Client(wire.Aggregator, id), Self: self, Catalog: catalog.Load, Served: served, Wanted: wanted}.Run(t.Context())
		}
		time.Sleep(time.Second)

		var mu sync.Mutex
		linked := map[string]bool{}
		finder := directory.NewFinder(t.Context(), agent, "web", "eu", func(ctx context.Context, to wire.Peer) {
			mu.Lock()
			linked[to.ID] = true
			mu.Unlock()
			<-ctx.Done()
			mu.Lock()
			delete(linked, to.ID)
			mu.Unlock()
		})
		linksAfter := func(d time.Duration) []string {
			time.Sleep(d)
			synctest.Wait()
			mu.Lock()
			defer mu.Unlock()
			return slices.Sorted(maps.Keys(linked))
		}
		// An agent that has just started knows its source, and not its shard.
		finder.AddSource(receipt.Position.Log, receipt.Source)
		require.ElementsMatch(t, unplaced.Aggregators(receipt.Shard, "eu"), linksAfter(time.Second))

		catalog.Store(&plan.Catalog{Shards: []plan.Shard{{ID: receipt.Shard, Region: "eu", Aggregators: []string{"e", "f"}}}})
		require.Subset(t, linksAfter(16*time.Second), []string{"e", "f"})
		require.Equal(t, []string{"e", "f"}, linksAfter(2*time.Minute))
		guest.Store("a")
		require.Equal(t, []string{"a", "e", "f"}, linksAfter(16*time.Second))

		found := make(chan string, 8)
		layout, err := agent.Layout(t.Context())
		require.NoError(t, err)
		directory.NewFinder(t.Context(), s.Client(wire.Agent, "emptied"), "emptied", "eu", func(_ context.Context, to wire.Peer) { found <- to.ID }).AddHome(layout)
		time.Sleep(time.Second)
		require.Len(t, found, 1)
		require.Equal(t, "b", <-found, "an agent that knows no source finds the aggregator that calls it")

		_, err = directory.Announce.CallLasting(t.Context(), s.Client(wire.Aggregator, "a"), 0, directory.Announcement{Aggregator: wire.Peer{ID: "e"}})
		require.True(t, wire.Is(err, wire.Denied), err)
	})
}

func TestAnAgentThatKeepsWritingHearsOfItsAggregatorsWithoutAsking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := storetest.Start(t, store.Config{})
		agent, links := s.Client(wire.Agent, "web"), make(chan string, 8)
		write := func() storeapi.Appended {
			appended, err := agent.Append(t.Context(), storeapi.Write{
				Writer: header.Writer{ID: "web", Address: "web"},
				Series: []series.Series{{Labels: labels.FromStrings("__name__", "up", "host", "web"), Samples: []series.Sample{{T: time.Now().UnixMilli()}}}},
			})
			require.NoError(t, err)
			return appended
		}
		shard := write().Receipts[0].Shard
		var serving atomic.Value
		serving.Store("a")
		for _, id := range []string{"a", "b", "c"} {
			catalog := func() *plan.Catalog {
				return &plan.Catalog{Shards: []plan.Shard{{ID: shard, Aggregators: []string{serving.Load().(string)}}}}
			}
			go directory.Announcer{
				Store: s.Client(wire.Aggregator, id), Self: plan.Node{ID: id, Tier: plan.Aggregator, URL: "http://" + id},
				Catalog: catalog, Served: func() []int { return nil }, Wanted: func() []string { return nil },
			}.Run(t.Context())
		}
		time.Sleep(time.Second)
		finder := directory.NewFinder(t.Context(), agent, "web", "", func(ctx context.Context, to wire.Peer) {
			links <- "+" + to.ID
			<-ctx.Done()
			links <- "-" + to.ID
		})
		// writeFor returns how often the agent has asked meanwhile.
		writeFor := func(length time.Duration) int {
			before := s.Net.Count(directory.Find.Name)
			for range length / (15 * time.Second) {
				finder.NoteWrite(write())
				time.Sleep(15 * time.Second)
			}
			return s.Net.Count(directory.Find.Name) - before
		}
		require.NotZero(t, writeFor(time.Minute))
		require.Len(t, links, 1)
		require.Equal(t, "+a", <-links)

		serving.Store("b")
		require.Zero(t, writeFor(2*time.Minute))
		require.Len(t, links, 2)
		require.Equal(t, []string{"+b", "-a"}, []string{<-links, <-links})

		serving.Store("c")
		time.Sleep(6 * time.Second)
		require.Len(t, links, 1, "it asks again once its writes have stopped")
		require.Equal(t, "+c", <-links)
	})
}
