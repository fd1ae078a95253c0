package engine

import (
	"slices"
	"sync/atomic"
	"time"
)

// clockSlack is the disagreement with another node's clock that goes uncorrected.
const clockSlack = time.Second

// clock is the engine's wall clock, corrected when most other nodes disagree with it.
// Freshness never depends on it, but as_of is stated in it, and clients hold that against their own.
type clock struct {
	wall   func() time.Time
	offset atomic.Int64 // milliseconds
}

func (c *clock) now() time.Time {
	return c.wall().Add(time.Duration(c.offset.Load()) * time.Millisecond)
}

// opinion returns the least correction that agrees with a peer's clock, read between sent and now.
func (c *clock) opinion(sent time.Time, peer int64) int64 {
	least, most := peer-c.wall().UnixMilli(), peer-sent.UnixMilli()
	if least <= clockSlack.Milliseconds() && most >= -clockSlack.Milliseconds() {
		return 0
	}
	return min(max(least, 0), most)
}

// vote takes the median of the peers' opinions and its own. One peer alone cannot outvote it.
func (c *clock) vote(opinions []int64) {
	if len(opinions) < 2 {
		return
	}
	all := append(opinions, 0)
	slices.Sort(all)
	low, high := all[(len(all)-1)/2], all[len(all)/2]
	c.offset.Store(min(max(low, 0), high))
}
