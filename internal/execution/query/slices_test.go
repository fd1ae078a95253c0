package query

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/test/support/outcome"
)

func TestASmallAnswerOfManyGroupsIsEvaluatedInSlices(t *testing.T) {
	var load strings.Builder
	for i := range 40 {
		fmt.Fprintf(&load, "  c_total{service=\"%d\"} 0+%dx120\n", i, i+1)
	}
	store := promqltest.LoadedStorage(t, "load 30s\n"+load.String())
	graph := eval.Steps{Start: 600_000, End: 3_600_000, Step: 30_000}
	for source, undecided := range map[Origin]pane.Spans{FromSummary: nil, FromBoth: pane.Set(seconds(1500, 1560))} {
		w := &world{t: t, store: store, plan: newPlan(7), undecided: undecided, coverage: pane.Coverage{
			Runs: []pane.Run{{Spans: pane.Set(seconds(600, 3600)), AsOf: now - 5000}},
		}}
		e := New(w, w, Limits{Points: 1000}, nil)
		request := Request{Query: "count(" + rates + " * 2 > 1)", Start: graph.Start, End: graph.End, Step: graph.Step, MaxLag: DefaultMaxLag}
		a, err := e.Query(t.Context(), request)
		require.NoError(t, err, source)
		require.Equal(t, source, a.Origin)
		outcome.RequireClose(t, outcome.OfPrometheus(t, defaultEngine, store, request.Query, graph), outcome.Of(Plain(a.Value), nil, nil), 1e-12, request.Query)
		a.Close()

		request.Query = rates
		_, err = e.Query(t.Context(), request)
		require.ErrorContains(t, err, "too many samples", "the answer itself is too large")
	}
}

func TestAGraphThatHasNoRoomAtOnceIsEvaluatedInSlices(t *testing.T) {
	var load strings.Builder
	for i := range 100 {
		fmt.Fprintf(&load, "  c_total{service=\"%d\"} 0+%dx120\n", i, i+1)
	}
	store, graph := promqltest.LoadedStorage(t, "load 30s\n"+load.String()), eval.Steps{Start: 600_000, End: 3_600_000, Step: 30_000}
	w := &world{t: t, store: store, plan: newPlan(7), coverage: pane.Coverage{Runs: []pane.Run{{Spans: pane.Set(seconds(600, 3600)), AsOf: now - 5000}}}}
	request := Request{Query: `count(count_values("v", round(` + rates + ` * time() + 0.25)))`, Start: graph.Start, End: graph.End, Step: graph.Step, MaxLag: DefaultMaxLag}
	hold := memory.New(4<<20).Open(memory.Query, func(error) {})
	a, err := New(w, w, Limits{}, nil).Query(memory.With(t.Context(), hold), request)
	require.NoError(t, err)
	defer a.Close()
	require.Equal(t, FromSummary, a.Origin)
	outcome.RequireClose(t, outcome.OfPrometheus(t, defaultEngine, store, request.Query, graph), outcome.Of(Plain(a.Value), nil, nil), 1e-12, request.Query)
}
