package query

import (
	"context"
	"math"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// reordered has added its sums in another order at one time.
type reordered struct{ *world }

func (w reordered) Open(context.Context, *plan.Summary) (View, error) { return w, nil }

func (w reordered) Read(ctx context.Context, read plan.Read, times []int64) (*table.Table, error) {
	t, err := w.world.Read(ctx, read, times)
	for i, at := range times {
		if at == 1_800_000 {
			t.Values[i][0] = math.Nextafter(t.Values[i][0], 0)
		}
	}
	return t, err
}

func TestAFallInTheLastDigitOfASumIsNoReset(t *testing.T) {
	w := &world{t: t, store: promqltest.LoadedStorage(t, "load 5s\n  c_total{service=\"a\"} 0+5x720"), plan: newPlan(1),
		coverage: pane.Coverage{Runs: []pane.Run{{Spans: pane.Set(seconds(600, 3600)), AsOf: now}}}}
	a, err := New(reordered{w}, w, Limits{}, nil).Query(t.Context(), Request{
		Query: "increase(" + rates + "[5m:1m])", Start: 1_200_000, End: 3_600_000, Step: minute, MaxLag: DefaultMaxLag,
	})
	require.NoError(t, err)
	for _, p := range Plain(a.Value).(promql.Matrix)[0].Floats {
		require.Zero(t, p.F, p.T)
	}
	require.Equal(t, FromBoth, a.Origin)
}
