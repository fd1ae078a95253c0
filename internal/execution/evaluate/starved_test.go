package evaluate_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// impatient is the context of a caller that leaves once it has been checked so many times. A scan checks once for each series.
type impatient struct {
	context.Context
	checks *int
}

func (c impatient) Err() error {
	*c.checks--
	if *c.checks < 0 {
		return context.Canceled
	}
	return nil
}

func TestLiveCallsThatAreAllCutShortStillLeaveTheirMemoAndSheet(t *testing.T) {
	const series = 200
	for name, input := range map[string]string{"a memo": "rate(x[2h])", "a sheet": "rate(x[5m])"} {
		t.Run(name, func(t *testing.T) {
			s, store := &plan.Summary{Kind: plan.Count, Input: input}, openStore(t, pods(series, 3*hour)...)
			keptAfter := func(priority schedule.Priority, checks int) int64 {
				e := prepare(t, s)
				e.SetSheetBytes(evaluate.SheetBytes)
				for at := int64(2 * hour); at < 2*hour+4*minute; at += minute {
					e.Panes(impatient{schedule.With(t.Context(), priority), new(checks)}, store, hostA, []pull.Want{want(s, at, at)})
				}
				kept, at := e.Bytes(), int64(2*hour+4*minute)
				require.InDelta(t, series, read(t, s, e.Panes(t.Context(), store, hostA, []pull.Want{want(s, at, at)})[0]).Values[0][0], 0)
				return kept
			}
			whole := keptAfter(schedule.Live, 100*series)
			require.Greater(t, keptAfter(schedule.Live, series/10), whole*9/10)
			require.Less(t, keptAfter(schedule.Repair, series/10), whole/10)
		})
	}
}
