// Package steady is a wall clock that waits before it believes a large step.
//
// Positions follow the clock and never fall, and a raw store refuses those from its future. So one position that
// was issued while a clock was hours ahead would stop its writer for hours after the clock had been set right.
package steady

import (
	"math"
	"sync"
	"time"
)

const (
	// Tolerance is the largest step that is followed at once. Raw stores take positions up to 10 minutes ahead.
	Tolerance = 6 * time.Minute
	// Hold is how long a larger step must last. A store refuses writes meanwhile, so it is under a minute.
	Hold = 45 * time.Second
	// jitter is the change between two readings that is not a new step.
	jitter = time.Second
)

// Clock is safe for concurrent use. Its zero value believes the first reading.
type Clock struct {
	mu sync.Mutex
	// believed is the last reading that lasted, and latest the first one since the last step.
	believed, latest reading
}

// reading is what the wall clock showed at a moment of the monotonic clock.
type reading struct{ wall, at time.Time }

func (r reading) carried(to time.Time) time.Time { return r.wall.Add(to.Sub(r.at)) }

// Read takes the wall clock's present time, and returns the time to go by. While a step is in doubt,
// that is the time before the step, carried on by the monotonic clock.
func (c *Clock) Read(wall time.Time) time.Time { return c.read(wall, Hold) }

// ReadAfter is Read with another hold.
func (c *Clock) ReadAfter(wall time.Time, hold time.Duration) time.Time { return c.read(wall, hold) }

// Doubt is Read for a caller who has no evidence that the wall clock is right. It believes no step, however long that has lasted.
func (c *Clock) Doubt(wall time.Time) time.Time { return c.read(wall, math.MaxInt64) }

func (c *Clock) read(wall time.Time, hold time.Duration) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := reading{wall.Round(0), time.Now()}
	switch {
	case c.latest.at.IsZero():
		c.believed, c.latest = now, now
	case now.wall.Sub(c.latest.carried(now.at)).Abs() > jitter:
		c.latest = now
	case now.at.Sub(c.latest.at) >= hold:
		c.believed, c.latest = now, now
	}
	if before := c.believed.carried(now.at); now.wall.Sub(before).Abs() > Tolerance {
		return before
	}
	return now.wall
}
