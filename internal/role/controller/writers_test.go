package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

func TestANewLeaderKnowsAnAgentsLastWriteBeforeALoss(t *testing.T) {
	for _, foreign := range []bool{false, true} {
		withLossyRaw(t, func(c *cluster, raw *lossyRaw, start func()) {
			raw.unsynced.Store(foreign)
			write := func(d time.Duration) (first, last plan.Position) {
				first = plan.Position(time.Now().UnixMilli())
				for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(700 * time.Millisecond) {
					last = plan.Position(time.Now().UnixMilli())
					raw.locked(func() { raw.writers = map[string]plan.Position{"a": last} })
				}
				return first, last
			}
			wrote := func(after, before plan.Position) bool {
				wrote, err := controlapi.Ask(c.Context(), c.client, controlapi.Wrote, controlapi.WroteRequest{Member: "a", After: after, Before: before})
				require.NoError(c, err)
				return wrote
			}
			_, last := write(time.Minute)
			time.Sleep(2 * saveEvery)
			require.LessOrEqual(c, len(c.state().Writers()["a"]), 4, "older writes of one run are dropped")
			c.stop(replicas...)
			raw.restart(30 * time.Second)
			start()
			resumed, _ := write(time.Minute) // The agent writes on before it asks.
			start()
			require.True(c, wrote(last-1, resumed))
			require.False(c, wrote(last, resumed), "a disk that knows that write is no old one")
		})
	}
}
