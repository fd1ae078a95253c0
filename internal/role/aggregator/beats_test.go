package aggregator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

func TestAStandInAnswersForAnAgentThatMayCountBeats(t *testing.T) {
	for countsBeats, want := range map[bool]float64{true: 1, false: 6} {
		inWorld(t, func(w *world) {
			w.plan.Summaries[0].Input, w.plan.Summaries[0].Metrics = `{host="h"}`, nil
			w.env.Follower = followerOf(w, &plan.Catalog{}, w.plan)
			w.restart()
			a := w.agent("a")
			a.set(func() { a.countsBeats = countsBeats })
			a.write(sample("x", "h", w.at, 1))
			_, err := a.samples.Write(w.Context(), []series.Series{sample("hidden", "h", w.at, 5)}) // It shows whose pane was taken.
			require.NoError(w, err)
			w.round()
			require.InDelta(w, want, w.sum(), 0)
		})
	}
}
