// Package directory tells agents which aggregators to link to.
//
// Each aggregator announces to the owner of each log which of its shards it is listed for, or serves. Agents ask those owners,
// which they call anyway. So neither needs a controller. An owner keeps this only in memory, and a new one knows it within seconds.
package directory

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

// The calls that a log's owner serves.
var (
	Announce = storeapi.Method[Announcement, wire.Empty]{Name: "raw/announce"}
	Find     = storeapi.Method[FindRequest, FindReply]{Name: "raw/aggregators"}
)

const (
	announceEvery = 5 * time.Second
	// An aggregator that has stopped announcing gets no new shard after silentAfter. Agents go on dialling it until forgetAfter,
	// so they are back at once when it restarts.
	silentAfter, forgetAfter = 3 * announceEvery, 10 * time.Minute
)

// Announcement is what an aggregator says to one log.
type Announcement struct {
	Aggregator wire.Peer
	Region     string
	Draining   bool `cbor:",omitempty"`
	// Listed are the shards for which the catalog lists it, and Served those that engines ask it for.
	Listed, Served []int
	// Wanted are the agents that it has lately called, of those whose HomeLog this is.
	Wanted []string `cbor:",omitempty"`
}

// HomeLog returns the log that an agent asks while it knows none of its sources, as after the loss of its disk.
func HomeLog(layout storeapi.Layout, agent string) int {
	return int(xxhash.Sum64String(agent) % uint64(layout.Logs))
}

// FindRequest asks for the aggregators of an agent's shards in one log.
type FindRequest struct {
	Agent, Region string
	Shards        []int
	// Sources stand for their shards. An agent that has just started knows only those.
	Sources []plan.Source `cbor:",omitempty"`
}

// FindReply has the shards of the request and of its sources, and their aggregators.
type FindReply struct {
	Shards      []int
	Aggregators []wire.Peer
}

// Directory is what a raw node has heard. Its zero value is ready for use.
type Directory struct {
	mu sync.Mutex
	// byLog has each aggregator's last announcement, by its id.
	byLog map[int]map[string]heard
}

type heard struct {
	Announcement
	at time.Time
}

// Note takes in an announcement.
func (d *Directory) Note(ctx context.Context, log int, a Announcement) error {
	err := cmp.Or(wire.CheckCaller(ctx, wire.Identity{Role: wire.Aggregator, ID: a.Aggregator.ID}), wire.CheckURL(a.Aggregator.URL))
	if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.byLog == nil {
		d.byLog = map[int]map[string]heard{}
	}
	if d.byLog[log] == nil {
		d.byLog[log] = map[string]heard{}
	}
	d.byLog[log][a.Aggregator.ID] = heard{a, time.Now()}
	return nil
}

// Aggregators returns those that may be asked for some shards of a log, or that want an agent, sorted by id.
// For a shard that is not placed yet they follow from the hash that engines use, so its agents link before the first round.
func (d *Directory) Aggregators(log int, shards []int, agent, region string) (found []wire.Peer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	known := d.byLog[log]
	maps.DeleteFunc(known, func(_ string, h heard) bool { return time.Since(h.at) > forgetAfter })
	ids := map[string]bool{}
	for id, h := range known {
		if slices.Contains(h.Wanted, agent) {
			ids[id] = true
		}
	}
	for _, shard := range shards {
		isPlaced := false
		for id, h := range known {
			isListed := slices.Contains(h.Listed, shard)
			isPlaced = isPlaced || isListed
			if isListed || slices.Contains(h.Served, shard) {
				ids[id] = true
			}
		}
		if !isPlaced {
			for _, id := range catalogOf(known).Aggregators(shard, region) {
				ids[id] = true
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		found = append(found, known[id].Aggregator)
	}
	return found
}

// catalogOf returns a catalog that has only some aggregators.
func catalogOf(known map[string]heard) *plan.Catalog {
	catalog := new(plan.Catalog)
	for id, h := range known {
		catalog.Nodes = append(catalog.Nodes, plan.Node{ID: id, Tier: plan.Aggregator, Region: h.Region, Draining: h.Draining, Down: time.Since(h.at) > silentAfter})
	}
	return catalog
}
