package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDemandedRoundsAreRarerWithLargerShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &collector{clock: newClock(time.Now), shards: map[int]*shard{0: {}, 1: {}}}
		time.Sleep(110 * time.Millisecond)
		require.Equal(t, 40*time.Millisecond, c.untilNextDemandTick())

		c.shards[1].agents = 250
		require.Equal(t, 390*time.Millisecond, c.untilNextDemandTick())
	})
}
