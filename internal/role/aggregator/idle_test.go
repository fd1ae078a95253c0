package aggregator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

func TestAShardThatHasMovedAwayKeepsItsStampForASlowSwath(t *testing.T) {
	inWorld(t, func(w *world) {
		w.at -= 30 * minute
		agent := w.agent("slow")
		agent.write(sample("x", "a", w.at, 1))
		request := w.requestFor(pane.Span{From: w.at, To: w.at})
		request.Floors = []pull.Floor{{Stamp: w.round().Stamp}}
		agent.afterEvaluating = func() {
			w.mu.Lock()
			w.shards[0].asked = time.Now().Add(-2 * idleAfter)
			w.mu.Unlock()
			w.dropIdle()
		}
		for range 2 {
			sum, _ := w.pull(schedule.With(w.Context(), schedule.History), request)
			require.Equal(t, 1.0, sum)
			w.dropIdle()
		}
		require.Len(t, agent.evaluated, 1)

		time.Sleep(idleAfter + time.Second)
		w.dropIdle()
		require.Empty(t, w.servedShards())
	})
}

func TestARegionsMergesOutlastTheSlowestPull(t *testing.T) {
	inWorld(t, func(w *world) {
		floors := []pull.Floor{{Stamp: pull.Stamp{View: 1}}, {Stamp: pull.Stamp{View: 2}}}
		merges := w.region(floors)
		time.Sleep(pull.Timeout(schedule.History))
		w.dropIdle()
		require.Same(t, merges, w.region(floors))

		time.Sleep(keepMerged + time.Second)
		w.dropIdle()
		require.Empty(t, w.regions)
	})
}
