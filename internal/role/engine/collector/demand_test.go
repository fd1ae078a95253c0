package collector

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/role/engine/clock"
)

func TestDemandedRoundsAreRarerWithLargerShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Collector{clock: clock.New(time.Now), shards: map[int]*shard{0: {}, 1: {}}}
		time.Sleep(110 * time.Millisecond)
		require.Equal(t, 40*time.Millisecond, c.untilNextDemandTick())

		c.shards[1].agents = 250
		require.Equal(t, 390*time.Millisecond, c.untilNextDemandTick())
	})
}
