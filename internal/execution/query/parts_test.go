package query

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

const wideStep, wideEnd = 15_000, 2000 * 15_000

// wideWorld holds one summary whose values a test chooses. Its panes never change.
type wideWorld struct {
	plan      *plan.Plan
	series    []labels.Labels
	value     func(row int, step int64) float64
	stepsRead atomic.Int64
}

func newWideWorld(input string, by ...string) *wideWorld {
	p := &plan.Plan{Summaries: []*plan.Summary{{Kind: plan.Sum, Input: input, Grouping: plan.Grouping{Labels: by}, Grid: pane.DefaultGrid(), History: wideEnd}}}
	p.SetGeneration(1)
	return &wideWorld{plan: p}
}

func (w *wideWorld) Active() *plan.Plan                                { return w.plan }
func (w *wideWorld) Now() time.Time                                    { return time.UnixMilli(wideEnd) }
func (w *wideWorld) Open(context.Context, *plan.Summary) (View, error) { return w, nil }
func (w *wideWorld) Revision(pane.Key, pane.Span) uint64               { return 1 }

func (*wideWorld) Gaps() []Gap { return nil }

func (w *wideWorld) Coverage() pane.Coverage {
	return pane.Coverage{Runs: []pane.Run{{Spans: pane.Spans{{From: 0, To: wideEnd}}, AsOf: wideEnd}}}
}

func (w *wideWorld) Read(_ context.Context, _ plan.Read, times []int64) (*table.Table, error) {
	t := &table.Table{Times: times, Series: w.series}
	for _, at := range times {
		column := make([]float64, len(w.series))
		for row := range column {
			column[row] = w.value(row, (wideEnd-at)/wideStep)
		}
		t.Values = append(t.Values, column)
	}
	w.stepsRead.Add(int64(len(times)))
	return t, nil
}

func lastSteps(query string, n int64) Request {
	return Request{Query: query, Start: wideEnd - (n-1)*wideStep, End: wideEnd, Step: wideStep, MaxLag: DefaultMaxLag, Origin: FromSummary, Draw: true}
}

func TestOnlyAnswersOfOverAHundredThousandPointsAreRounded(t *testing.T) {
	longtest.Skip(t)
	for _, c := range []struct {
		name string
		// present is how many of the 200 series have a point so many steps back.
		present          func(back int64) int
		steps            int64
		whole, limited   bool
		target, maxError float64
	}{
		{name: "just over", present: func(int64) int { return 200 }, steps: 501, maxError: maxRounding},
		{name: "just not", present: func(int64) int { return 200 }, steps: 500},
		{name: "wide only at its end", present: func(back int64) int { return max(1, 200-int(back)) }, steps: 900},
		{name: "narrow only at its end", present: func(back int64) int { return min(200, int(back)) }, steps: 900, maxError: maxRounding},
		{name: "whole numbers", present: func(int64) int { return 200 }, steps: 600, whole: true},
		{name: "with a limit", present: func(int64) int { return 200 }, steps: 600, limited: true},
		{name: "a tight target", present: func(int64) int { return 200 }, steps: 600, target: 1e-4, maxError: 1e-4},
		{name: "no room in the target", present: func(int64) int { return 200 }, steps: 600, target: 1e-12},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			w := newWideWorld(`rate(c_total[1m])`, "service")
			for i := range 200 {
				w.series = append(w.series, labels.FromStrings("service", fmt.Sprintf("%03d", i)))
			}
			w.value = func(row int, back int64) float64 {
				v := math.Exp(3 * rand.New(rand.NewPCG(uint64(row), uint64(back))).NormFloat64())
				if row >= c.present(back) {
					return table.Absent()
				} else if c.whole || row == 7 {
					return math.Ceil(1000 * v)
				}
				return v
			}
			e, req := New(w, nil, Limits{}, nil), lastSteps(rates, c.steps)
			req.Limited = c.limited
			if c.target > 0 {
				bound, err := e.generationOf(w.plan).bind(rates, eval.Steps{Start: req.Start, End: req.End, Step: req.Step}, wideEnd)
				require.NoError(t, err)
				bound.Target = c.target
			}
			// A shorter range shares its step, and must get none of its rounding.
			for i, req := range []Request{req, req, lastSteps(rates, 300)} {
				w.stepsRead.Store(0)
				a, err := e.Query(t.Context(), req)
				require.NoError(t, err)
				require.True(t, i != 1 || w.stepsRead.Load() == 0, "a refresh is recalled")
				require.Equal(t, i < 2 && c.maxError > 0, a.RelativeError > 0)
				require.LessOrEqual(t, a.RelativeError, (&eval.Query{Target: 1}).StatedError(c.maxError))
				for row, s := range Plain(a.Value).(promql.Matrix) {
					for _, p := range s.Floats {
						if want := w.value(row, (wideEnd-p.T)/wideStep); p.F != want && (row == 7 || math.Abs(p.F-want) > a.RelativeError*want) {
							t.Fatalf("%v became %v, with a stated error of %v", want, p.F, a.RelativeError)
						}
					}
				}
			}
		})
	}
}

func TestPartsKeepTheirNotices(t *testing.T) {
	const query = `histogram_quantile(0.9, sum by (le) (rate(b_bucket[1m])))`
	w := newWideWorld(`rate(b_bucket[1m])`, "le")
	w.series = []labels.Labels{labels.FromStrings("le", "1"), labels.FromStrings("le", "2"), labels.FromStrings("le", "+Inf")}
	w.value = func(row int, back int64) float64 {
		if row == 0 && (back == 400 || back == 401 || back == 900) {
			return 2.5 // more than the next bucket has
		}
		return float64(1 + row)
	}
	e := New(w, nil, Limits{}, nil)
	for _, c := range []struct {
		steps, mostRead int64
		mended          string
	}{{1000, 2001, "over 3 samples"}, {1000, 0, "over 3 samples"}, {1000, 0, "over 3 samples"}, {800, eval.PartSteps + 1, "over 2 samples"}, {400, eval.PartSteps + 1, ""}} {
		w.stepsRead.Store(0)
		a, err := e.Query(t.Context(), lastSteps(query, c.steps))
		require.NoError(t, err)
		require.LessOrEqual(t, w.stepsRead.Load(), c.mostRead)
		if _, infos := a.Annotations.AsStrings(query, 0, 0); c.mended == "" {
			require.Empty(t, infos)
		} else {
			require.Len(t, infos, 1)
			require.Contains(t, infos[0], c.mended)
		}
	}
}
