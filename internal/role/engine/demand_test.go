package engine

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

func TestDemandedRoundsAreRarerWithLargerShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		positions := map[string]plan.Position{}
		c := &collector{clock: newClock(time.Now), shards: map[int]*shard{0: {}, 1: {cursor: pull.Cursor{Positions: positions}}}}
		time.Sleep(110 * time.Millisecond)
		require.Equal(t, 40*time.Millisecond, c.untilNextDemandTick())

		for agent := range 250 {
			positions[strconv.Itoa(agent)] = 1
		}
		require.Equal(t, 390*time.Millisecond, c.untilNextDemandTick())
	})
}
