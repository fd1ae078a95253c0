package directory

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

const (
	// An agent asks after firstFind once it has a new shard, and then twice as late each time, up to findEvery.
	firstFind, findEvery = 250 * time.Millisecond, 15 * time.Second
	// findAfterWrite is the pause after a write that was told the aggregators. A host that is scraped every 15 s then never asks.
	findAfterWrite = 20 * time.Second
	// keepUnlisted is how long a link outlasts its listing. A log's new owner may have heard from only some of the aggregators.
	keepUnlisted = time.Minute
)

// Finder keeps an agent linked to the aggregators of its shards. A nil one does nothing.
type Finder struct {
	ctx           context.Context
	store         *storeapi.Client
	agent, region string
	keep          func(context.Context, wire.Peer)

	mu    sync.Mutex
	logs  map[int]*logShards
	links map[wire.Peer]*keptLink
}

// logShards is what the agent has in one log.
type logShards struct {
	shards []int
	// sources are those whose shards are yet to be asked for.
	sources []plan.Source
	// news says that there is something new to ask for, and told that a write has brought the whole answer.
	news, told await.Signal
}

type keptLink struct {
	stop context.CancelFunc
	// listed has when each log that wants the link last said so.
	listed map[int]time.Time
}

// NewFinder returns a finder that works until ctx ends. It runs keep for each aggregator, for as long as that is wanted.
func NewFinder(ctx context.Context, store *storeapi.Client, agent, region string, keep func(context.Context, wire.Peer)) *Finder {
	return &Finder{ctx: ctx, store: store, agent: agent, region: region, keep: keep, logs: map[int]*logShards{}, links: map[wire.Peer]*keptLink{}}
}

// NoteWrite takes in the shards that the agent has written to, and what their logs have said of their aggregators.
func (f *Finder) NoteWrite(write storeapi.Appended) {
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, receipt := range write.Receipts {
		l, aggregators := f.follow(receipt.Position.Log), write.Aggregators[receipt.Shard]
		switch {
		case !slices.Contains(l.shards, receipt.Shard):
			l.shards = append(l.shards, receipt.Shard)
			l.news.Send()
		case len(aggregators) > 0 && len(l.shards) == 1 && len(l.sources) == 0:
			f.link(receipt.Position.Log, aggregators)
			l.told.Send()
		}
	}
}

// AddSource notes that the agent holds a source of a log, and may not have written it since it started.
func (f *Finder) AddSource(log int, source plan.Source) {
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	l := f.follow(log)
	l.sources = append(l.sources, source)
	l.news.Send()
}

// AddHome has an agent that knows none of its sources ask whether any aggregator wants it.
func (f *Finder) AddHome(layout storeapi.Layout) {
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.logs) == 0 {
		f.follow(HomeLog(layout, f.agent)).news.Send()
	}
}

// follow must be called with mu held.
func (f *Finder) follow(log int) *logShards {
	if f.logs[log] == nil {
		f.logs[log] = &logShards{news: await.NewSignal(), told: await.NewSignal()}
		go f.run(log, f.logs[log])
	}
	return f.logs[log]
}

func (f *Finder) run(log int, l *logShards) {
	pause := firstFind
	due := time.NewTimer(pause)
	defer due.Stop()
	for {
		select {
		case <-l.news:
			pause = firstFind
		case <-l.told:
			if pause == findEvery { // A new shard's aggregators may yet change.
				due.Reset(findAfterWrite)
			}
			continue
		case <-due.C:
		case <-f.ctx.Done():
			return
		}
		f.find(log, l)
		pause = min(2*pause, findEvery)
		due.Reset(pause - rand.N(pause/4))
	}
}

// find changes nothing if the store does not answer, so links last through its outages.
func (f *Finder) find(log int, l *logShards) {
	f.mu.Lock()
	request := FindRequest{Agent: f.agent, Region: f.region, Shards: slices.Clone(l.shards), Sources: l.sources[:min(len(l.sources), storeapi.MaxListed)]}
	// An agent that has found its own logs keeps no connection for its home log.
	isNeedless := len(request.Shards)+len(request.Sources) == 0 && len(f.logs) > 1
	if isNeedless {
		f.dropUnlisted(log)
	}
	f.mu.Unlock()
	if isNeedless {
		return
	}
	calling, cancel := f.store.WithTimeout(f.ctx, findEvery)
	defer cancel()
	reply, err := Find.CallLasting(calling, f.store, log, request)
	if err != nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	l.shards = slices.Compact(slices.Sorted(slices.Values(slices.Concat(l.shards, reply.Shards))))
	l.sources = slices.Clone(l.sources[len(request.Sources):])
	if len(l.sources) > 0 {
		l.news.Send()
	}
	f.link(log, reply.Aggregators)
}

// link takes in all the aggregators that a log lists for the agent. It must be called with mu held.
func (f *Finder) link(log int, aggregators []wire.Peer) {
	for _, aggregator := range aggregators {
		if f.links[aggregator] == nil {
			ctx, stop := context.WithCancel(f.ctx)
			f.links[aggregator] = &keptLink{stop: stop, listed: map[int]time.Time{}}
			go f.keep(ctx, aggregator)
		}
		f.links[aggregator].listed[log] = time.Now()
	}
	if len(aggregators) > 0 {
		f.dropUnlisted(log)
	}
}

// dropUnlisted must be called with mu held.
func (f *Finder) dropUnlisted(log int) {
	for aggregator, link := range f.links {
		if time.Since(link.listed[log]) > keepUnlisted {
			delete(link.listed, log)
		}
		if len(link.listed) == 0 {
			link.stop()
			delete(f.links, aggregator)
		}
	}
}
