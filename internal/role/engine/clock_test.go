package engine

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/support/xfail"
)

func TestClockFollowsTheMajority(t *testing.T) {
	const off = 5 * time.Minute
	// Each clock is given by its error.
	for name, c := range map[string]struct {
		atStart, stepped time.Duration
		peers            []time.Duration
		want             time.Duration
		// unconfirmed says that the engine must not answer by its clock yet.
		unconfirmed bool
	}{
		"all agree":                       {peers: []time.Duration{300 * time.Millisecond, -300 * time.Millisecond}},
		"one peer is ahead":               {peers: []time.Duration{off, 0}},
		"the only peer is ahead":          {peers: []time.Duration{off}, unconfirmed: true},
		"it starts ahead":                 {atStart: off, stepped: off, peers: []time.Duration{0, 0}},
		"it starts behind":                {atStart: -off, stepped: -off, peers: []time.Duration{0, 0}},
		"one peer cannot outvote it":      {atStart: off, stepped: off, peers: []time.Duration{0}, want: off, unconfirmed: true},
		"it starts ahead, and is mended":  {atStart: off, peers: []time.Duration{0}},
		"it is stepped ahead":             {stepped: off, peers: []time.Duration{0, 0}},
		"it is stepped back, with a peer": {stepped: -off, peers: []time.Duration{0}},
		"it is stepped ahead, alone":      {stepped: off, unconfirmed: true},
		"all are stepped":                 {stepped: off, peers: []time.Duration{off, off}, want: off},
	} {
		synctest.Test(t, func(t *testing.T) {
			skew := c.atStart
			clock := newClock(func() time.Time { return time.Now().Add(skew) })
			time.Sleep(time.Minute)
			skew = c.stepped
			require.Equal(t, c.atStart, time.Until(clock.now()), "%s: a step must not show before the vote", name)
			var offsets []time.Duration
			for _, peer := range c.peers {
				offsets = append(offsets, clock.peerOffset(clock.now(), time.Now().Add(peer).UnixMilli()))
			}
			require.Error(t, clock.check(), name)
			clock.vote(offsets)
			require.Equal(t, c.unconfirmed, clock.check() != nil, name)
			require.Equal(t, c.want, time.Until(clock.now()), name)
		})
	}
}

func TestTheClockIsRightThoughMostAreAhead(t *testing.T) {
	xfail.Always(t, "as_of is off if most clocks are wrong alike")
	synctest.Test(t, func(t *testing.T) {
		clock := newClock(time.Now)
		ahead := clock.peerOffset(clock.now(), time.Now().Add(5*time.Minute).UnixMilli())
		clock.vote([]time.Duration{ahead, ahead})
		require.Zero(t, time.Until(clock.now()))
	})
}

func TestADelayBetweenReadingsDoesNotMoveTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var before, after time.Duration
		clock := newClock(func() time.Time {
			time.Sleep(before)
			defer time.Sleep(after)
			return time.Now()
		})
		before, after = 3*time.Millisecond, 7*time.Millisecond
		require.Zero(t, clock.vote([]time.Duration{0, 0}))
		require.Zero(t, time.Until(clock.now()))
	})
}

// A client on the engine's machine holds as_of against the wall clock, to the millisecond.
func TestTheClockFollowsSmallStepsAtOnceAndNeverGoesBackForThem(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			var skew time.Duration
			wall := func() time.Time { return time.Now().Add(skew) }
			clock := newClock(wall)
			furthest := clock.now()
			for range 200 {
				time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
				skew += time.Duration(random.IntN(21)-8) * time.Millisecond
				if wall().After(furthest) {
					furthest = wall()
				}
				require.Zero(t, clock.now().Sub(furthest), "seed %d", seed)
				if random.IntN(10) == 0 {
					shift := clock.vote([]time.Duration{clock.peerOffset(clock.now(), wall().UnixMilli())})
					require.LessOrEqual(t, shift, time.Duration(0), "seed %d: a round would claim writes from after it began", seed)
				}
			}
		})
	}
}
