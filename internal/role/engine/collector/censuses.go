package collector

import (
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

const (
	// CensusLife is how long a round's census serves. After that, queries take one of their own from the raw store.
	CensusLife = 25 * time.Second
	// keptCensuses covers the rounds of the default max_lag.
	keptCensuses = 8
	// censusShare divides the process's ceiling into the most that the reports of one round may take.
	censusShare = 64
	// maxCensusBytes is that limit on a large engine, or on one without a ceiling.
	maxCensusBytes = 64 << 20
)

// DatedCensus is the census of a round that began at AsOf. It has the sources that are behind at some time up to Through.
type DatedCensus struct {
	AsOf, Through int64
	*census.Census
	// shards are the reports that it was made of.
	shards []census.Shard
	// restored means that it is from the checkpoint. It then counts only for the saved panes.
	restored bool
}

// Outdated reports whether sources may have fallen behind since c, for an answer at some time that reflects the writes before asOf.
func (c DatedCensus) Outdated(selectors []pane.Selector, at, asOf int64) bool {
	return len(selectors) > 0 && at > c.Through && asOf-c.AsOf > CensusLife.Milliseconds()
}

// EmptyCensus stands in before the first round.
var EmptyCensus = census.New()

// censusRoom is the memory of an engine's censuses. Only rounds use it, one at a time.
type censusRoom struct {
	// each is the most that one round's reports may take, and kept what the censuses of past rounds do.
	each, kept int64
	hold       *memory.Hold
}

func newCensusRoom(account *memory.Account) censusRoom {
	room := censusRoom{each: maxCensusBytes, hold: account.Open(memory.Upkeep, func(error) {})}
	if ceiling := account.Usage().Ceiling; ceiling > 0 {
		room.each = min(room.each, ceiling/censusShare)
	}
	return room
}

// reserve charges the reports of a round before they are asked for, and returns the most bytes for each of so many shards.
// An engine that is short of memory asks for bare counts, so its rounds go on.
func (r *censusRoom) reserve(shards int) int64 {
	if r.hold.Add(r.each) != nil {
		return 1
	}
	return max(1, r.each/int64(max(1, shards)))
}

// release gives back what the round has reserved and not kept.
func (r *censusRoom) release() {
	_ = r.hold.Add(r.kept - r.hold.Bytes()) // Only bare counts can be more than was reserved, and the account measures those.
}

// recordCensus keeps a round's census. The caller holds the lock.
func (c *Collector) recordCensus(newest DatedCensus) {
	c.censuses = append(slices.Clone(c.censuses[max(0, len(c.censuses)+1-keptCensuses):]), newest)
	c.censusRoom.kept = 0
	for _, kept := range c.censuses {
		c.censusRoom.kept += kept.Bytes()
	}
}

// CensusAt returns the last census that this run took by asOf, or else its oldest.
func (c *Collector) CensusAt(asOf int64) DatedCensus {
	found := DatedCensus{Census: EmptyCensus}
	c.mu.RLock()
	defer c.mu.RUnlock()
	for i, kept := range c.censuses {
		if !kept.restored && (i == 0 || kept.AsOf <= asOf) {
			found = kept
		}
	}
	return found
}

// CensusFrom returns the first census taken at asOf or later, or else the newest.
func (c *Collector) CensusFrom(asOf int64) DatedCensus {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for i, kept := range c.censuses {
		if i == len(c.censuses)-1 || kept.AsOf >= asOf {
			return kept
		}
	}
	return DatedCensus{Census: EmptyCensus}
}

// CensusBytes returns the most that the reports of one census may take.
func (c *Collector) CensusBytes() int64 { return c.censusRoom.each }
