package engine

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// clockSlack is the disagreement with another node's clock that goes uncorrected.
const clockSlack = time.Second

// clock is the time in which the engine states as_of, which clients hold against their own.
// It starts at the wall clock and then runs on the monotonic one, so a step of the wall clock does not move it.
// Only a vote does, in which the wall clock is one voice beside those of other nodes.
type clock struct {
	wall func() time.Time
	// origin has a monotonic reading, and atOrigin is this clock's time then, in Unix nanoseconds.
	origin   time.Time
	atOrigin atomic.Int64
	// confirmed is set once another node has agreed with this clock. Until then it may be anything.
	confirmed atomic.Bool
}

func newClock(wall func() time.Time) *clock {
	c := &clock{wall: wall, origin: time.Now()}
	c.atOrigin.Store(wall().UnixNano())
	c.atOrigin.Add(int64(c.wallOffset()))
	return c
}

func (c *clock) now() time.Time { return c.at(time.Now()) }

// at returns what this clock, as it is set now, makes of a moment that time.Now gave.
func (c *clock) at(moment time.Time) time.Time {
	return time.Unix(0, c.atOrigin.Load()).Add(moment.Sub(c.origin))
}

// peerOffset returns the least correction that agrees with a peer's clock, read between sent and now.
func (c *clock) peerOffset(sent time.Time, peer int64) time.Duration {
	least, most := time.UnixMilli(peer).Sub(c.now()), time.UnixMilli(peer).Sub(sent)
	if least <= clockSlack && most >= -clockSlack {
		return 0
	}
	return min(max(least, 0), most)
}

// wallOffset is peerOffset for the wall clock, with no slack. The goroutine may be held up between two readings,
// and that must not pass for a difference of the clocks.
func (c *clock) wallOffset() time.Duration {
	before := c.now()
	wall := c.wall()
	return min(max(wall.Sub(c.now()), 0), wall.Sub(before))
}

// isPrompt reports whether a reply came soon enough to tell the time by. A slow one agrees with too many clocks.
func (c *clock) isPrompt(sent time.Time) bool { return c.now().Sub(sent) <= clockSlack }

// vote moves the clock to the median of the peers' offsets and the wall clock's, and returns by how much.
// A tie leaves it where it is. One goroutine votes.
func (c *clock) vote(offsets []time.Duration) time.Duration {
	shift, agreed := c.medianOffset(offsets)
	c.atOrigin.Add(int64(shift))
	if agreed {
		c.confirmed.Store(true)
	}
	return shift
}

// confirmEarly confirms the clock if a vote would confirm it as it is. It never moves it, so any goroutine may call it.
func (c *clock) confirmEarly(offsets []time.Duration) {
	shift, agreed := c.medianOffset(offsets)
	if agreed && shift.Abs() < time.Millisecond {
		c.confirmed.Store(true)
	}
}

// medianOffset returns how far a vote would move the clock, and whether some peer would then agree with it.
func (c *clock) medianOffset(offsets []time.Duration) (shift time.Duration, agreed bool) {
	if len(offsets) == 0 {
		return 0, false
	}
	own := c.wallOffset()
	all := append(slices.Clone(offsets), own)
	slices.Sort(all)
	low, high := all[(len(all)-1)/2], all[len(all)/2]
	shift = min(max(low, 0), high)
	if (own - shift).Abs() <= clockSlack {
		shift = own // Of the clocks that agree, only this one is read without a round trip.
	}
	return shift, slices.ContainsFunc(offsets, func(o time.Duration) bool { return (o - shift).Abs() <= clockSlack })
}

// check fails until the clock is confirmed. An answer would state as_of by it.
func (c *clock) check() error {
	if !c.confirmed.Load() {
		return wire.Errorf(wire.NotReady, "no other node has confirmed this engine's clock yet; try again, or check its clock and its network")
	}
	return nil
}
