package aggregator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable/memdir"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

func TestTheSlicesOfASwathReadItsFileOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		const hour = 60 * minute
		s := w.plan.Summaries[0]
		s.Grid, s.History = pane.Grid{1000}, 24*hour
		w.env.Follower = followerOf(w, &plan.Catalog{}, w.plan)
		w.restart()
		end := pane.Grid{hour}.Floor(w.at) - hour
		swath, agent := pane.Span{From: end - hour + 1, To: end}, w.agent("a")
		for at := swath.From - 1; at <= swath.To; at += minute {
			agent.write(sample("x", "h", at, float64(at)))
		}
		w.round()
		ctx, dir := schedule.With(w.Context(), schedule.History), w.env.Panes.(*memdir.Dir)
		w.pull(ctx, w.requestFor(swath))
		w.merged.Clear()
		agent.callsOf(pull.AgentPanes.Name)

		ends := w.puller.SliceEnds(w.plan, pull.Want{Key: s.Key})
		require.Len(t, ends.Times(swath), 4)
		for _, end := range ends.Times(swath) {
			sum, _ := w.pull(ctx, w.requestFor(pane.Span{From: end - ends[0] + 1, To: end}))
			require.InDelta(t, end, sum, 0)
		}
		read, written := dir.Traffic()
		require.Positive(t, read)
		require.LessOrEqual(t, read, written)
		require.Zero(t, agent.callsOf(pull.AgentPanes.Name))
	})
}
