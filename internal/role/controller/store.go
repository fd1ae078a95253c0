package controller

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

const (
	// countedFor is how long an agent or a source counts after its last write.
	countedFor = plan.AgentsKeepFor + time.Hour
	// storeViewTimeout bounds a look at the store for a status, which goes by the last one for a log that does not answer.
	storeViewTimeout = 2 * time.Second
)

// storeView is what each log of the raw store last said.
type storeView struct {
	mu   sync.Mutex
	last storeFacts
}

// storeFacts is immutable. Its slices are by the place of a log in Layout.AllLogs, and empty until the store has answered.
type storeFacts struct {
	layout  storeapi.Layout
	logs    []admin.Log
	heads   []*header.Head
	writers []map[int]header.ShardWriters
}

func (v *storeView) facts() storeFacts {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.last
}

func (v *storeView) update(edit func(*storeFacts)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	edit(&v.last)
}

// overlay returns what the logs have just said, with what they said before in place of those that were silent.
func overlay[T any](before, now []T, silent func(T) bool) []T {
	if len(now) == 0 {
		return before
	}
	for i := range min(len(before), len(now)) {
		if silent(now[i]) {
			now[i] = before[i]
		}
	}
	return now
}

func (c *controller) readHeads(ctx context.Context) error {
	heads, err := c.store.Heads(ctx)
	answered := make([]*header.Head, len(heads))
	for log := range heads {
		if err == nil || !heads[log].Position.IsZero() {
			answered[log] = &heads[log]
		}
	}
	c.seen.update(func(f *storeFacts) {
		f.heads = overlay(f.heads, answered, func(h *header.Head) bool { return h == nil })
	})
	return err
}

func (c *controller) readWriters(ctx context.Context) error {
	writers, err := c.store.Writers(ctx, countedFor)
	c.seen.update(func(f *storeFacts) {
		f.writers = overlay(f.writers, writers, func(shards map[int]header.ShardWriters) bool { return shards == nil })
	})
	return err
}

func (c *controller) readLogs(ctx context.Context) error {
	layout, err := c.store.Layout(ctx)
	if err != nil {
		return err
	}
	statuses, err := c.store.Status(ctx)
	logs := make([]admin.Log, len(statuses))
	for i, status := range statuses {
		logs[i] = admin.Log{LogStatus: status, Down: status.Epoch == 0}
	}
	c.seen.update(func(f *storeFacts) {
		for i := range min(len(f.logs), len(logs)) {
			if logs[i].Down {
				logs[i].LogStatus = f.logs[i].LogStatus
			}
		}
		f.layout, f.logs = layout, logs
	})
	return err
}

// refreshStoreView asks every log about itself and its writers, and reads the catalog. It returns the first failure.
func (c *controller) refreshStoreView(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := c.store.WithTimeout(ctx, timeout)
	defer cancel()
	readCatalog := func(ctx context.Context) error { return c.catalogCopy.fetch(ctx, 0, timeout) }
	reads := []func(context.Context) error{c.readLogs, c.readWriters, readCatalog}
	failures := make([]error, len(reads))
	var calls sync.WaitGroup
	for i, read := range reads {
		calls.Go(func() { failures[i] = read(ctx) })
	}
	calls.Wait()
	return cmp.Or(failures...)
}

// shards returns the shards that the heads list, sorted by id. A log that has never answered keeps those that are placed.
func (f storeFacts) shards(placed []plan.Shard) (shards []plan.Shard) {
	for _, head := range f.heads {
		if head == nil {
			continue
		}
		for _, shard := range head.Shards {
			shards = append(shards, plan.Shard{ID: shard.ID, Region: shard.Region})
		}
	}
	for _, shard := range placed {
		if len(f.heads) == 0 || f.heads[shard.ID%len(f.heads)] == nil {
			shards = append(shards, shard)
		}
	}
	slices.SortFunc(shards, func(a, b plan.Shard) int { return cmp.Compare(a.ID, b.ID) })
	return shards
}

// retention returns the least that a log keeps, in milliseconds, or 0 if none has said.
func (f storeFacts) retention() (least int64) {
	for _, log := range f.logs {
		if log.RetentionSeconds > 0 {
			least = min(cmp.Or(least, math.MaxInt64), log.RetentionSeconds*1000)
		}
	}
	return least
}

// sources returns the size of all tables of sources.
func (f storeFacts) sources() (count int64) {
	for _, log := range f.logs {
		count += log.Sources
	}
	return count
}

// forgottenBefore returns the time before which some log has deleted its samples.
func (f storeFacts) forgottenBefore() int64 {
	latest := int64(math.MinInt64)
	for _, head := range f.heads {
		if head != nil {
			latest = max(latest, head.ForgottenBefore)
		}
	}
	return latest
}

func (f storeFacts) shardWriters() map[int]header.ShardWriters {
	all := map[int]header.ShardWriters{}
	for _, shards := range f.writers {
		maps.Copy(all, shards)
	}
	return all
}

// fleetCounts counts the sources and the agents that write them.
type fleetCounts struct {
	// agents has the newest record of each by its id, less those that are removed.
	agents map[string]header.Agent
	// shards has the sources of each, and the agents of which it is the first shard.
	shards  map[int]admin.Tally
	sources int
}

func (f storeFacts) countFleet(catalog *plan.Catalog) fleetCounts {
	all := f.shardWriters()
	counted := fleetCounts{agents: map[string]header.Agent{}, shards: map[int]admin.Tally{}}
	for _, id := range slices.Sorted(maps.Keys(all)) {
		tally := admin.Tally{Sources: all[id].Sources}
		for _, agent := range all[id].Agents {
			known, seen := counted.agents[agent.ID]
			if catalog.HasRemoved(agent.ID, agent.Wrote) || seen && known.Wrote >= agent.Wrote {
				continue
			}
			if !seen {
				tally.Agents++
			}
			counted.agents[agent.ID] = agent
		}
		counted.shards[id] = tally
		counted.sources += tally.Sources
	}
	return counted
}

// watchShards is the duty that places the shards which the heads list.
func (c *controller) watchShards(ctx context.Context) {
	for await.Sleep(ctx, time.Second) {
		_, leads := c.leading()
		if leads {
			c.warn(ctx, "Cannot place the shards", c.placeShards(ctx))
		}
	}
}

// placeShards goes by what a log last said if it does not answer, which status reports.
func (c *controller) placeShards(ctx context.Context) error {
	reading, cancel := c.store.WithTimeout(ctx, storeTimeout)
	defer cancel()
	_ = c.readHeads(reading)
	state := c.catalogCopy.current()
	shards := c.seen.facts().shards(state.Catalog().Shards)
	if state.HasShards(shards) {
		return nil
	}
	return c.changeAsLeader(ctx, func(ch *rules.Change) { ch.PlaceShards(shards) })
}

// watchLogs is the duty that records the store's retention, and leaves status something to show if the store goes down.
func (c *controller) watchLogs(ctx context.Context) {
	const every, writersEvery = 5 * time.Second, time.Minute
	var (
		countedAt time.Time
		counted   int64
	)
	for pause := retryAfter; await.Sleep(ctx, pause); {
		_, leads := c.leading()
		if !leads {
			continue
		}
		pause = every
		reading, cancel := c.store.WithTimeout(ctx, storeTimeout)
		_ = c.readLogs(reading) // Status reports a log that does not answer.
		sources := c.seen.facts().sources()
		if sources != counted || time.Since(countedAt) > writersEvery {
			err := c.readWriters(reading)
			if err == nil {
				counted, countedAt = sources, time.Now()
			}
		}
		cancel()
		c.warn(ctx, "Cannot record the raw store's retention", c.recordRetention(ctx))
	}
}

func (c *controller) recordRetention(ctx context.Context) error {
	retention := c.seen.facts().retention()
	if retention == 0 || retention == c.catalogCopy.current().Catalog().Retention {
		return nil
	}
	return c.changeAsLeader(ctx, func(ch *rules.Change) { ch.SetRetention(retention) })
}
