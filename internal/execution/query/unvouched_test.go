package query

import (
	"errors"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// today is a world whose clock is far from 1970.
type today struct{ *world }

func (today) Now() time.Time { return time.UnixMilli(1_799_400_000_000) }

// A pane from the disk that the first round finds changed has no as_of at all.
func TestAPaneThatNoRoundVouchedForIsNotDrawn(t *testing.T) {
	store := promqltest.LoadedStorage(t, "load 5s\n  c_total{service=\"a\"} 0+1x720\n")
	for asOf, drawn := range map[int64]bool{0: false, today{}.Now().Add(-time.Hour).UnixMilli(): true} {
		w := &world{t: t, store: store, plan: newPlan(7), rawErr: errors.New("down")}
		w.coverage.Runs = []pane.Run{{Spans: pane.Set(seconds(600, 3600)), AsOf: asOf}}
		w.plan.Summaries[0].History = today{}.Now().UnixMilli()
		r := Request{Query: rates, Start: 720_000, End: 3_600_000, Step: 60_000, MaxLag: DefaultMaxLag, MaxLagIsDefault: true, Draw: true}
		_, err := New(today{w}, w, Limits{}, nil).Query(t.Context(), r)
		require.Equal(t, drawn, err == nil, "as of %d: %v", asOf, err)
	}
}
