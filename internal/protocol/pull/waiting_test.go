package pull

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

func TestTheWantsThatWaitForChildrenKeepToTheCeiling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ceiling, children = 32 << 20, 200
		account, room := memory.New(ceiling), NewRoom(plan.Aggregator, ceiling, nil)
		room.ChargeTo(account)
		wants := slices.Repeat([]Want{{Span: pane.Span{From: 0, To: 0}}}, 2000)
		var waiting atomic.Int64
		var passed atomic.Bool
		standIn := func(_ context.Context, _ *plan.Plan, asked []Want) []Result {
			if waiting.Add(int64(len(asked)))*waitingWantBytes > ceiling {
				passed.Store(true)
			}
			defer waiting.Add(-int64(len(asked)))
			time.Sleep(time.Second)
			return slices.Repeat([]Result{{Blank: pane.Set(asked[0].Span)}}, len(asked))
		}
		for _, result := range room.Gather(t.Context(), new(plan.Plan), wants, slices.Repeat([]Fetch{standIn}, children), children, nil) {
			require.Nil(t, result.Err)
		}
		require.False(t, passed.Load())
		require.Zero(t, account.Usage().Held)
	})
}
