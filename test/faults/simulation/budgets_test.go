package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/alecthomas/units"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

var budgetSeeds = flag.Uint64("budget-seeds", 5, "how many seeds of TestAnAdmittedPlanIsBuiltAndRepairedAtAnyBudget to run")

// largeShapes each give a line for every route. The first reads native histograms.
var largeShapes = []string{
	`histogram_count(sum by (route) (rate(large[1m])))`,
	`sum by (route) (rate(large[1m]))`,
	`max by (route) (large)`,
	`quantile by (route) (0.5, large)`,
	`topk by (route) (1, large)`,
}

// largeHost is one host with a large part of what its agent and its aggregator have room for.
type largeHost struct {
	*story
	expr           string
	routes, widths int
	end            int64
}

const largeMinutes = 16

// Invariant 19 of docs/design.md.
func TestAnAdmittedPlanIsBuiltAndRepairedAtAnyBudget(t *testing.T) {
	for seed := range *budgetSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if seed > 0 {
				longtest.Skip(t)
			}
			tell(t, func(s *story) {
				rng := rand.New(rand.NewPCG(seed, 34))
				h := &largeHost{story: s, expr: largeShapes[seed%uint64(len(largeShapes))], routes: 2000 + rng.IntN(2000)}
				if h.expr == largeShapes[0] {
					h.routes, h.widths = 100+rng.IntN(100), 40+rng.IntN(60)
				}
				for _, m := range slices.Concat(s.all("agent"), s.all("aggregator")) {
					m.memory = map[string]units.Base2Bytes{"agent": 3 * units.MiB, "aggregator": 16 * units.MiB}[m.role] << rng.IntN(2)
					s.restart(m, 0)
				}
				time.Sleep(30 * time.Second)
				h.end = time.Now().Truncate(time.Minute).UnixMilli()
				h.write(0, h.routes, h.end-largeMinutes*60_000, h.end)
				request := admin.PlanRequest{Queries: []plan.Query{{Name: "large", Expr: h.expr, History: 20 * 60_000}}}
				planned, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.InstallMethod, request)
				require.NoError(t, err)
				require.True(t, planned.Fits, planned.Reason)
				h.requireWhole(h.routes)

				for _, m := range s.all("aggregator") {
					s.restart(m, 0) // Its cache would make the repair small.
				}
				late := pick(rng, []int64{8, 10, 12}) * 60_000
				h.write(h.routes, h.routes+1, h.end-late, h.end-late+30_000)
				h.requireWhole(h.routes + 1)
			})
		})
	}
}

func (h *largeHost) write(firstRoute, endRoute int, from, to int64) {
	for routes := range slices.Chunk(rand.Perm(endRoute-firstRoute), 100) {
		var batch []series.Series
		for _, route := range routes {
			next := series.Series{Labels: labels.FromStrings("__name__", "large", "host", "gateway", "route", fmt.Sprint(firstRoute+route))}
			for at := from; at <= to; at += 15_000 {
				next.Samples = append(next.Samples, h.sampleAt(at, float64(at-from+1)*(1+float64(route)/7)))
			}
			batch = append(batch, next)
		}
		require.NoError(h.t, h.story.write(h.all("agent")[0], nil, batch))
	}
}

func (h *largeHost) sampleAt(at int64, value float64) series.Sample {
	if h.widths == 0 {
		return series.Sample{T: at, F: value}
	}
	return series.Sample{T: at, H: &histogram.FloatHistogram{
		Count: value * float64(h.widths), Sum: value, Schema: 3,
		PositiveSpans: []histogram.Span{{Length: uint32(h.widths)}}, PositiveBuckets: slices.Repeat([]float64{value}, h.widths),
	}}
}

// requireWhole waits until summaries give a fresh graph at the finest step, with so many lines.
func (h *largeHost) requireWhole(lines int) {
	var err error
	got := 0
	for began := time.Now(); got != lines && time.Since(began) < 3*time.Minute; {
		time.Sleep(20 * time.Second)
		_, _, engine := h.process(h.all("engine")[0])
		var a *query.Answer
		a, err = engine.Queries.Query(h.ctx, query.Request{
			Query: h.expr, Start: h.end - (largeMinutes-2)*60_000, End: h.end, Step: 15_000, MaxLag: time.Minute, Origin: query.FromSummary,
		})
		if err == nil {
			got = len(query.Plain(a.Value).(promql.Matrix))
			a.Close()
		}
	}
	require.NoError(h.t, err)
	require.Equal(h.t, lines, got)
}
