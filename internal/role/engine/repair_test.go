package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
)

func TestAPaneLosesTheSamplesOfABlockThatWasGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.state.Plans[1].Summaries[0].History = (4 * time.Hour).Milliseconds()
		time.Sleep(2 * time.Hour)
		a := r.start("a", t.TempDir())
		twoRounds()
		require.InDelta(t, 1, a.drawn().value, 0)

		r.store.GiveUpBlocks()
		twoRounds()
		r.store.ClearGaps()
		twoRounds()
		for _, origin := range []query.Origin{query.FromStore, query.FromSummary} {
			answer, err := a.Queries.Query(t.Context(), query.Request{Query: total, Start: r.old, End: r.old, MaxLag: query.DefaultMaxLag, Origin: origin})
			require.NoError(t, err)
			defer answer.Close()
			require.Empty(t, query.Plain(answer.Value), "from %v, with the annotations %v", origin, answer.Annotations)
		}
	})
}
