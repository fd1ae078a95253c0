package aggregator

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// Each contributor that waits for a turn has entered all its wants in its cache.
func TestFewContributorsOfAStagedPlanWaitForATurn(t *testing.T) {
	inWorld(t, func(w *world) {
		const agents = 3 * stagedCalls
		for i := range agents {
			w.agent(fmt.Sprint("agent-", i)).write(sample("x", fmt.Sprint(i), w.at, 1))
		}
		w.round()
		ctx := schedule.With(w.Context(), schedule.Staged)
		var taken []*schedule.Turn
		for range stagedCalls {
			turn, err := w.scheduler.Calls.Enter(ctx, schedule.Work{})
			require.NoError(w, err)
			taken = append(taken, turn)
		}
		go func() {
			synctest.Wait()
			assert.Equal(w, stagedCalls, w.scheduler.Calls.Stats(schedule.Staged).Waiting)
			for _, turn := range taken {
				turn.Leave()
			}
		}()
		sum, _ := w.pull(ctx, w.requestFor(pane.Span{From: w.at, To: w.at}))
		require.EqualValues(w, agents, sum)
	})
}
