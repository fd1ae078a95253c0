// Package clock has an engine's clock, which other nodes correct.
package clock

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Slack is the disagreement with another node's clock that goes uncorrected.
const Slack = time.Second

// Clock is the time in which the engine states as_of, which clients hold against their own.
//
// Its base starts at the wall clock and then runs on the monotonic one. Only a vote moves the base, and in that the wall
// Clock is one voice beside those of other nodes. The clock shows the wall clock while that is within Slack of the base,
// so it follows the small steps by which a machine's time is corrected, and ignores large ones.
type Clock struct {
	wall func() time.Time
	// origin has a monotonic reading, and atOrigin is the base then, in Unix nanoseconds.
	origin   time.Time
	atOrigin atomic.Int64
	// confirmed is set once another node has agreed with this clock. Until then it may be anything.
	confirmed atomic.Bool

	mu sync.Mutex
	// shown is what now last returned.
	shown time.Time
}

// New returns a clock that starts at the wall clock.
func New(wall func() time.Time) *Clock {
	c := &Clock{wall: wall, origin: time.Now()}
	c.atOrigin.Store(wall().UnixNano())
	c.atOrigin.Add(int64(c.read().wallOffset))
	return c
}

// reading is the base and the wall clock at one moment.
type reading struct {
	base time.Time
	// wallOffset is the least correction of the base that agrees with the wall clock.
	wallOffset time.Duration
}

// read takes a reading. The goroutine may be held up meanwhile, and that must not pass for a difference of the clocks.
func (c *Clock) read() reading {
	atOrigin := time.Unix(0, c.atOrigin.Load())
	before := atOrigin.Add(time.Since(c.origin))
	wall := c.wall()
	after := atOrigin.Add(time.Since(c.origin))
	return reading{base: after, wallOffset: min(max(wall.Sub(after), 0), wall.Sub(before))}
}

// followed returns as much of the wall clock's offset as needs no vote.
func (r reading) followed() time.Duration {
	if r.wallOffset.Abs() > Slack {
		return 0
	}
	return r.wallOffset
}

// Now stands still after a small step back. Otherwise a request could seem older than a round that began before it.
func (c *Clock) Now() time.Time {
	r := c.read()
	now := r.base.Add(r.followed())
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.After(c.shown) || c.shown.Sub(now) > Slack {
		c.shown = now
	}
	return c.shown
}

// At returns what this clock, as it is set now, makes of a moment that time.Now gave. It errs towards later.
func (c *Clock) At(moment time.Time) time.Time {
	ahead := max(c.read().followed(), 0)
	return time.Unix(0, c.atOrigin.Load()).Add(moment.Sub(c.origin) + ahead)
}

// PeerOffset returns the least correction that agrees with a peer's clock, read between sent and now.
func (c *Clock) PeerOffset(sent time.Time, peer int64) time.Duration {
	least, most := time.UnixMilli(peer).Sub(c.Now()), time.UnixMilli(peer).Sub(sent)
	if least <= Slack && most >= -Slack {
		return 0
	}
	return min(max(least, 0), most)
}

// IsPrompt reports whether a reply came soon enough to tell the time by. A slow one agrees with too many clocks.
func (c *Clock) IsPrompt(sent time.Time) bool { return c.Now().Sub(sent) <= Slack }

// Vote moves the clock to the median of the peers' offsets and the wall clock's. A tie leaves it where it is.
// It returns what to add to a time that now gave before, and errs towards earlier. One goroutine votes.
func (c *Clock) Vote(offsets []time.Duration) time.Duration {
	r := c.read()
	shift, agreed := r.medianOffset(offsets)
	c.atOrigin.Add(int64(r.followed() + shift))
	if agreed {
		c.confirmed.Store(true)
	}
	return shift + min(r.followed(), 0)
}

// ConfirmEarly confirms the clock if a vote would confirm it as it is. It never moves it, so any goroutine may call it.
func (c *Clock) ConfirmEarly(offsets []time.Duration) {
	shift, agreed := c.read().medianOffset(offsets)
	if agreed && shift.Abs() < time.Millisecond {
		c.confirmed.Store(true)
	}
}

// medianOffset returns how far a vote would move the clock, and whether some peer would then agree with it.
func (r reading) medianOffset(offsets []time.Duration) (shift time.Duration, agreed bool) {
	if len(offsets) == 0 {
		return 0, false
	}
	own := r.wallOffset - r.followed()
	all := append(slices.Clone(offsets), own)
	slices.Sort(all)
	low, high := all[(len(all)-1)/2], all[len(all)/2]
	shift = min(max(low, 0), high)
	if (own - shift).Abs() <= Slack {
		shift = own // Of the clocks that agree, only this one is read without a round trip.
	}
	return shift, slices.ContainsFunc(offsets, func(o time.Duration) bool { return (o - shift).Abs() <= Slack })
}

// Check fails until the clock is confirmed. An answer would state as_of by it.
func (c *Clock) Check() error {
	if !c.confirmed.Load() {
		return wire.Errorf(wire.NotReady, "no other node has confirmed this engine's clock yet; try again, or check its clock and its network")
	}
	return nil
}
