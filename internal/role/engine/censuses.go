package engine

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

const (
	// keptCensuses covers the rounds of the default max_lag.
	keptCensuses = 8
	// censusShare divides the process's ceiling into the most that the reports of one round may take.
	censusShare = 64
	// maxCensusBytes is that limit on a large engine, or on one without a ceiling.
	maxCensusBytes = 64 << 20
)

// datedCensus is the census of a round that began at asOf. It has the sources that are behind at some time up to through.
type datedCensus struct {
	asOf, through int64
	*census.Census
	// shards are the reports that it was made of.
	shards []census.Shard
	// restored means that it is from the checkpoint. It then counts only for the saved panes.
	restored bool
}

// outdated reports whether sources may have fallen behind since c, for an answer at some time that reflects the writes before asOf.
func (c datedCensus) outdated(selectors []pane.Selector, at, asOf int64) bool {
	return len(selectors) > 0 && at > c.through && asOf-c.asOf > censusLife.Milliseconds()
}

var emptyCensus = census.New()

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
func (c *collector) recordCensus(newest datedCensus) {
	c.censuses = append(slices.Clone(c.censuses[max(0, len(c.censuses)+1-keptCensuses):]), newest)
	c.censusRoom.kept = 0
	for _, kept := range c.censuses {
		c.censusRoom.kept += kept.Bytes()
	}
}

// censusAt returns the last census that this run took by asOf, or else its oldest.
func (c *collector) censusAt(asOf int64) datedCensus {
	found := datedCensus{Census: emptyCensus}
	c.mu.RLock()
	defer c.mu.RUnlock()
	for i, kept := range c.censuses {
		if !kept.restored && (i == 0 || kept.asOf <= asOf) {
			found = kept
		}
	}
	return found
}

// censusFrom returns the first census taken at asOf or later, or else the newest.
func (c *collector) censusFrom(asOf int64) datedCensus {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for i, kept := range c.censuses {
		if i == len(c.censuses)-1 || kept.asOf >= asOf {
			return kept
		}
	}
	return datedCensus{Census: emptyCensus}
}
