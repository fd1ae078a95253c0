package clock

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
			clock := New(func() time.Time { return time.Now().Add(skew) })
			time.Sleep(time.Minute)
			skew = c.stepped
			require.Equal(t, c.atStart, time.Until(clock.Now()), "%s: a step must not show before the vote", name)
			var offsets []time.Duration
			for _, peer := range c.peers {
				offsets = append(offsets, clock.PeerOffset(clock.Now(), time.Now().Add(peer).UnixMilli()))
			}
			require.Error(t, clock.Check(), name)
			clock.Vote(offsets)
			require.Equal(t, c.unconfirmed, clock.Check() != nil, name)
			require.Equal(t, c.want, time.Until(clock.Now()), name)
		})
	}
}

func TestTheClockIsRightThoughMostAreAhead(t *testing.T) {
	xfail.Always(t, "as_of is off if most clocks are wrong alike")
	synctest.Test(t, func(t *testing.T) {
		clock := New(time.Now)
		ahead := clock.PeerOffset(clock.Now(), time.Now().Add(5*time.Minute).UnixMilli())
		clock.Vote([]time.Duration{ahead, ahead})
		require.Zero(t, time.Until(clock.Now()))
	})
}

func TestADelayBetweenReadingsDoesNotMoveTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var before, after time.Duration
		clock := New(func() time.Time {
			time.Sleep(before)
			defer time.Sleep(after)
			return time.Now()
		})
		before, after = 3*time.Millisecond, 7*time.Millisecond
		require.Zero(t, clock.Vote([]time.Duration{0, 0}))
		require.Zero(t, time.Until(clock.Now()))
	})
}

// A client on the engine's machine holds as_of against the wall clock, to the millisecond.
func TestTheClockFollowsSmallStepsAtOnceAndNeverGoesBackForThem(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			var skew time.Duration
			wall := func() time.Time { return time.Now().Add(skew) }
			clock := New(wall)
			furthest := clock.Now()
			for range 200 {
				time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
				skew += time.Duration(random.IntN(21)-8) * time.Millisecond
				if wall().After(furthest) {
					furthest = wall()
				}
				require.Zero(t, clock.Now().Sub(furthest), "seed %d", seed)
				if random.IntN(10) == 0 {
					shift := clock.Vote([]time.Duration{clock.PeerOffset(clock.Now(), wall().UnixMilli())})
					require.LessOrEqual(t, shift, time.Duration(0), "seed %d: a round would claim writes from after it began", seed)
				}
			}
		})
	}
}
