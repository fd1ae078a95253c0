package directory

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

// lookEvery is how soon an aggregator announces a change, or repeats an announcement that has failed.
const lookEvery = 250 * time.Millisecond

// Announcer tells every log's owner about one aggregator.
type Announcer struct {
	Store *storeapi.Client
	Self  plan.Node
	// Catalog returns the newest that the aggregator has, and Served the shards that it serves.
	Catalog func() *plan.Catalog
	Served  func() []int
	// Wanted returns the ids of the agents that it has lately called, sorted.
	Wanted func() []string
}

// Run announces until ctx ends. Each log has its own pace, so one that is down holds up no other.
func (a Announcer) Run(ctx context.Context) {
	layout, err := a.Store.Layout(ctx)
	for err != nil {
		if !await.Sleep(ctx, lookEvery) {
			return
		}
		layout, err = a.Store.Layout(ctx)
	}
	var logs sync.WaitGroup
	defer logs.Wait()
	var latest atomic.Pointer[[]Announcement]
	latest.Store(new(a.announcements(layout)))
	for _, log := range layout.SampleLogs() {
		logs.Go(func() { a.announceTo(ctx, log, &latest) })
	}
	for await.Sleep(ctx, lookEvery) {
		latest.Store(new(a.announcements(layout)))
	}
}

func (a Announcer) announceTo(ctx context.Context, log int, latest *atomic.Pointer[[]Announcement]) {
	var told Announcement
	var toldAt time.Time
	for ok := true; ok; ok = await.Sleep(ctx, lookEvery) {
		next := (*latest.Load())[log]
		if time.Since(toldAt) < announceEvery && reflect.DeepEqual(next, told) {
			continue
		}
		calling, cancel := a.Store.WithTimeout(ctx, announceEvery)
		_, err := Announce.CallLasting(calling, a.Store, log, next)
		cancel()
		if err == nil {
			told, toldAt = next, time.Now()
		}
	}
}

// announcements returns one for each log.
func (a Announcer) announcements(layout storeapi.Layout) []Announcement {
	catalog := a.Catalog()
	isDraining := slices.ContainsFunc(catalog.Nodes, func(n plan.Node) bool { return n.ID == a.Self.ID && n.Draining })
	all := slices.Repeat([]Announcement{{Aggregator: wire.Peer{ID: a.Self.ID, URL: a.Self.URL}, Region: a.Self.Region, Draining: isDraining}}, layout.Logs)
	for _, shard := range catalog.Shards {
		if slices.Contains(shard.Aggregators, a.Self.ID) {
			to := &all[layout.LogOfShard(shard.ID)]
			to.Listed = append(to.Listed, shard.ID)
		}
	}
	for _, shard := range a.Served() {
		to := &all[layout.LogOfShard(shard)]
		to.Served = append(to.Served, shard)
	}
	for _, agent := range a.Wanted() {
		to := &all[HomeLog(layout, agent)]
		to.Wanted = append(to.Wanted, agent)
	}
	return all
}
