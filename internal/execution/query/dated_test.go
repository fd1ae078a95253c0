package query

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/test/support/outcome"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

func TestDatedAnswers(t *testing.T) {
	store := promqltest.LoadedStorage(t, `
load 5s
  c_total{service="a", host="1"} 0+5x720
  g{service="a", host="1"} 100+1x720
`)
	// held gives the summaries some panes, as of a time in seconds.
	held := func(asOf int64, spans ...pane.Span) func(*world) {
		return func(w *world) { w.coverage.Runs = []pane.Run{{Spans: pane.Set(spans...), AsOf: asOf * 1000}} }
	}
	undecided := func(spans ...pane.Span) func(*world) { return func(w *world) { w.undecided = pane.Set(spans...) } }
	blurred := func(blur float64) func(*world) { return func(w *world) { w.blur = blur } }
	graph := func(query string, start, end, step int64) Request {
		return Request{Query: query, Start: start * 1000, End: end * 1000, Step: step * 1000, MaxLag: DefaultMaxLag, MaxLagIsDefault: true, Draw: true}
	}
	table := func(query string, at int64) Request { return graph(query, at, at, 0) }
	stopped, holed := held(3305, seconds(600, 3300)), held(3602, seconds(600, 3000), seconds(3420, 3600))
	const old, wide, lacking = "is out of date", "is less precise than planned", "leaves out"

	for name, c := range map[string]struct {
		request Request
		arrange func(*world)
		// warnings is nil for a refusal. The times are in seconds.
		warnings          []string
		evaluatedAt, asOf int64
		leftOut           [][2]int64
	}{
		"a table gets the newest pane":            {table(rates, 3607), stopped, []string{old + ": it is 5m7s old"}, 3300, 3305, nil},
		"a table in the past gets its own":        {table(rates, 1221), stopped, []string{old}, 1220, 3305, nil},
		"a table in a hole is refused":            {request: table(rates, 3200), arrange: holed},
		"rounds are ahead of the panes":           {table(rates, 3600), held(3602, seconds(600, 3300)), []string{old + ": it is 5m7s old"}, 3300, 3600, nil},
		"a table passes over undecided panes":     {table(rates, 3607), undecided(seconds(3570, 3600)), []string{old}, 3560, 3602, nil},
		"but not in the past":                     {request: table(rates, 1221), arrange: undecided(seconds(1220, 1220))},
		"nor to an empty one":                     {request: table(median+" > 790", 3607), arrange: blurred(0.004)},
		"a table with a wide bound":               {table(median, 3607), blurred(0.05), []string{wide}, 3600, 3602, nil},
		"a table with no bound is refused":        {request: table(median, 3607), arrange: blurred(2)},
		"a graph ends with its panes":             {graph(rates, 600, 3600, 60), stopped, []string{old}, 3300, 3305, nil},
		"a graph has its steps after a hole":      {graph(rates, 600, 3600, 60), holed, []string{lacking + " 6 of"}, 3600, 3602, [][2]int64{{3060, 3360}}},
		"a graph with a wide bound":               {graph(median, 900, 3600, 60), blurred(0.05), []string{wide}, 3600, 3602, nil},
		"a graph without its open step":           {graph(median+" > 430", 900, 3600, 60), blurred(0.004), []string{lacking + " 1 of"}, 3600, 3602, [][2]int64{{1800, 1800}}},
		"a graph is not made empty":               {request: graph(median+" > 790", 900, 3600, 60), arrange: blurred(0.004)},
		"a graph with no bounds is refused":       {request: graph(median, 900, 3600, 60), arrange: blurred(2)},
		"a graph from before the history is, too": {request: graph(rates, 0, 3600, 60), arrange: stopped},
		"and one off the grid":                    {request: graph(rates, 600, 3600, 10), arrange: stopped},
		"no step between holes is dropped": {
			graph(rates, 600, 3600, 60), undecided(seconds(660, 660), seconds(780, 780), seconds(900, 900), seconds(1020, 1020), seconds(1140, 1140)),
			[]string{lacking + " 5 of"}, 3600, 3602, [][2]int64{{660, 660}, {780, 780}, {900, 900}, {1020, 1020}, {1140, 1140}},
		},
		"a young graph says that it lacks its future steps": {
			graph(rates, 600, 3780, 60), holed, []string{old + ": it is 5s old", lacking + " 6 of"}, 3600, 3602, [][2]int64{{3060, 3360}},
		},
		"also if its bound is wide":                              {graph(median, 900, 3780, 60), blurred(0.05), []string{wide, old}, 3600, 3602, nil},
		"and a young table that it is not of the time asked for": {table(median, 3780), blurred(0.05), []string{wide, old}, 3600, 3602, nil},
		"all three at once": {
			graph(median, 900, 3600, 60), func(w *world) { stopped(w); blurred(0.05)(w); undecided(seconds(960, 960))(w) },
			[]string{wide, old, lacking}, 3300, 3305, [][2]int64{{960, 960}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := &world{t: t, store: store, plan: newPlan(7), rawErr: errors.New("connection refused")}
			held(3602, seconds(600, 3600))(w)
			c.arrange(w)
			e := New(w, w, Limits{}, nil)
			a, err := e.Query(t.Context(), c.request)
			if c.warnings == nil {
				require.Equal(t, Unavailable, FailureOf(err))
				require.ErrorContains(t, err, "connection refused")
				return
			}
			require.NoError(t, err)
			defer a.Close()
			require.True(t, a.Outdated)
			require.Equal(t, FromSummary, a.Origin)
			require.Equal(t, []int64{c.evaluatedAt * 1000, c.asOf * 1000}, []int64{a.EvaluatedAt, a.AsOf})
			warnings, _ := a.Notes(c.request.Query)
			require.Len(t, warnings, len(c.warnings))
			for i, want := range c.warnings {
				require.Contains(t, warnings[i], want)
			}
			require.Equal(t, 1, strings.Count(strings.Join(warnings, ""), "connection refused"))

			exact := eval.Steps{Start: c.request.Start, End: a.EvaluatedAt, Step: c.request.Step}
			if exact.Step == 0 {
				exact = eval.Instant(a.EvaluatedAt)
			}
			want := outcome.OfPrometheus(t, defaultEngine, store, c.request.Query, exact)
			require.Len(t, a.LeftOut, len(c.leftOut))
			for i, stretch := range c.leftOut {
				require.Equal(t, pane.Span{From: stretch[0] * 1000, To: stretch[1] * 1000}, a.LeftOut[i])
				for at := a.LeftOut[i].From; at <= a.LeftOut[i].To; at += exact.Step {
					delete(want.Points, fmt.Sprint(labels.FromStrings("service", "a"), at))
				}
			}
			require.NotEmpty(t, want.Points)
			outcome.RequireClose(t, want, outcome.Of(Plain(a.Value), nil, nil), a.RelativeError+1e-12, name)
			require.GreaterOrEqual(t, a.RelativeError, w.blur, "the bound is the true one")

			for _, change := range []func(*Request){func(r *Request) { r.Draw = false }, func(r *Request) { r.MaxLagIsDefault = false }} {
				strict := c.request
				change(&strict)
				_, err = e.Query(t.Context(), strict)
				require.Equal(t, Unavailable, FailureOf(err))
			}
			w.rawErr = nil
			fresh, err := e.Query(t.Context(), c.request)
			require.NoError(t, err)
			require.False(t, fresh.Outdated, "raw samples are better")
			require.LessOrEqual(t, fresh.RelativeError, 0.01)
		})
	}
}

func TestAPanelDoesNotGoBackInTimeWhenItBecomesDated(t *testing.T) {
	xfail.Always(t, "a dated answer has no floor (33.6)")
	w := &world{t: t, store: promqltest.LoadedStorage(t, "load 5s\n  c_total{service=\"a\", host=\"1\"} 0+5x720\n"), plan: newPlan(7)}
	w.coverage.Runs = []pane.Run{{Spans: pane.Set(seconds(600, 3300)), AsOf: 3_305_000}}
	e := New(w, w, Limits{}, nil)
	panel := Request{Query: rates, Start: 3_600_000, End: 3_600_000, MaxLag: DefaultMaxLag, MaxLagIsDefault: true, Draw: true}
	fresh, err := e.Query(t.Context(), panel)
	require.NoError(t, err)
	defer fresh.Close()

	w.rawErr = errors.New("connection refused")
	dated, err := e.Query(t.Context(), panel)
	require.NoError(t, err)
	defer dated.Close()
	require.GreaterOrEqual(t, dated.EvaluatedAt, fresh.EvaluatedAt)
}
