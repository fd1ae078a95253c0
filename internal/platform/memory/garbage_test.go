package memory

import (
	"context"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoomForGarbageFollowsTheRateOfAllocations(t *testing.T) {
	const mib, ceiling = 1 << 20, 16 << 30
	for name, c := range map[string]struct {
		live, rate, ceiling, percent int64
	}{
		"a large heap at rest":            {live: 4000 * mib, rate: 30 * mib, ceiling: ceiling, percent: 25},
		"half of it in ten seconds":       {live: 400 * mib, rate: 20 * mib, ceiling: ceiling, percent: 50},
		"a burst gets the runtime's room": {live: 400 * mib, rate: 900 * mib, ceiling: ceiling, percent: 100},
		"a small heap":                    {live: 16 * mib, ceiling: ceiling, percent: 400},
		"the same under a small ceiling":  {live: 16 * mib, ceiling: 128 * mib, percent: 50},
	} {
		require.Equal(t, c.percent, inSteps(percentFor(c.live, float64(c.rate), c.ceiling)), name)
	}
}

func TestRoundsCountAsTheirMeanRateAndABurstCountsSoon(t *testing.T) {
	const round = 100 << 20
	now, total := time.Unix(0, 0), int64(0)
	r := allocationRate{at: now}
	allocate := func(bytes int64, within time.Duration) float64 {
		now, total = now.Add(within), total+bytes
		return r.note(now, total)
	}
	var atRest, inRound float64
	for range 30 {
		atRest = allocate(0, 9900*time.Millisecond)
		inRound = allocate(round, 100*time.Millisecond)
	}
	require.InEpsilon(t, round/10, atRest, 0.2)
	require.InEpsilon(t, round/10, inRound, 0.2)
	require.Greater(t, allocate(10*round, 2*time.Second), 3*inRound)
	require.Less(t, allocate(round, 2*time.Minute), inRound/4)
}

func TestEachCollectionSetsThePercentage(t *testing.T) {
	t.Setenv("GOGC", "")
	ctx, cancel := context.WithCancel(t.Context())
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer cancel()
	pace(ctx, func(int64) int64 { return 60 })
	require.Eventually(t, func() bool {
		runtime.GC()
		return sum("/gc/gogc:percent") == 50
	}, time.Minute, time.Millisecond)
}
