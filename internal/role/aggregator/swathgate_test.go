package aggregator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

func TestSwathsThatWereAskedForTogetherGoNewestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate swathGate
		endingAt := func(end int64) []pull.Want { return []pull.Want{{Span: pane.Span{To: end}}} }
		for range swathsAtOnce {
			require.NoError(t, gate.enter(t.Context(), endingAt(0)))
		}
		impatient, giveUp := context.WithCancel(t.Context())
		admitted := make(chan int64)
		wait := func(ctx context.Context, end int64) {
			if gate.enter(ctx, endingAt(end)) == nil {
				admitted <- end
			}
		}
		go wait(impatient, 9)
		for _, end := range []int64{2, 1, 4, 3} {
			go wait(t.Context(), end)
			synctest.Wait()
		}
		time.Sleep(askedTogether)
		go wait(t.Context(), 5)
		giveUp()
		synctest.Wait()
		for _, want := range []int64{4, 3, 2, 1, 5} {
			gate.leave()
			require.Equal(t, want, <-admitted)
		}
		require.Equal(t, swathsAtOnce, gate.running)
	})
}
