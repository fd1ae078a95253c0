package evaluate_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	written "github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

var sheetSeeds = flag.Uint64("sheet-seeds", 4, "how many random hosts to evaluate with sheets and without")

// scrapedTarget returns the series of one target, which mostly share their times. One in three is troubled.
func scrapedTarget(r *rand.Rand, pod int, replicaName string) (all []written.Series) {
	interval, jitter := []int64{10_000, 15_000, 47_000}[r.IntN(3)], []int64{1, 1, 900}[r.IntN(3)]
	trouble := []float64{0, 0.0005, 0.01}[pod%3]
	from, to := start+r.Int64N(2)*r.Int64N(150*minute)/interval*interval, start+3*hour-r.Int64N(2)*r.Int64N(90*minute)
	if replicaName != "" {
		from, to = start, start+3*hour
	}
	for i, name := range []string{"c", "c", "c", "c", "c", "c", "g", "g", "h", "wild", "wild"} {
		host := []string{"a", "a", "a", "a", "b"}[pod%5]
		ls := labels.FromStrings("__name__", name, "host", host, "le", fmt.Sprint(i%3), "pod", fmt.Sprint(pod), "route", fmt.Sprint(i/3), replica.Label, replicaName)
		all = append(all, written.Series{Labels: ls.WithoutEmpty()})
	}
	levels := make([]float64, len(all))
	for t := from; t < to; t += interval {
		at, down := t+r.Int64N(jitter), r.Float64() < trouble || t+interval >= to && pod%2 == 0
		if r.Float64() < 0.003 {
			clear(levels)
		}
		for i := range all {
			levels[i] += float64(r.IntN(20)) + float64(i%2)*r.Float64()
			s, odd := written.Sample{T: at, F: levels[i]}, r.Float64() < trouble
			switch name := all[i].Labels.Get("__name__"); {
			case down || odd && r.IntN(3) == 0:
				s.F = stale
			case odd && r.IntN(2) == 0:
				levels[i] = 0
				continue
			case name == "wild" && r.Float64() < 5*trouble:
				s.F = []float64{math.NaN(), math.Inf(1), math.Inf(-1), math.MaxFloat64}[r.IntN(4)]
			case name == "g":
				s.F = r.NormFloat64() * math.Pow(10, float64(r.IntN(12)))
			case name == "h":
				s.F, s.H = 0, &histogram.FloatHistogram{Count: levels[i], Sum: levels[i] / 3, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{levels[i]}}
			}
			all[i].Samples = append(all[i].Samples, s)
		}
		if r.Float64() < trouble {
			t += interval * r.Int64N(60)
		}
	}
	return all
}

// sheetSummaries has no bare histogram. Its reset hint says "unknown" in place of "no reset" if a read happens to begin with it.
func sheetSummaries() (all []*plan.Summary) {
	inputs := []string{
		`g`, `g > 50`, `-g`, `c / 0`, `histogram_sum(h)`, `wild`, `c offset 7m`, `rate(c{le!="1"}[5m] offset 10m) * 8`, `rate(c[1h]) > bool 0.5`,
		`irate(c[2m])`, `changes(g[3m])`, `max_over_time(g[5m])`, `max_over_time(g[1h])`, `avg_over_time(g[2m])`, `quantile_over_time(0.9, g[4m])`,
		`rate(h[5m])`, `rate(h[1h])`, `rate(wild[5m])`, `min_over_time(wild[2m])`, `avg_over_time(wild[2m])`, `max_over_time(wild[1h])`,
		`max_over_time(rate(c[1m])[5m:1m])`, `rate(c[5m]) / rate(c[1m])`,
	}
	for _, window := range []string{"[15s]", "[1m]", "[5m]", "[20m]", "[2h]", "[70m] offset 90s"} {
		inputs = append(inputs, "rate(c"+window+")", "increase(c"+window+")", "delta(g"+window+")")
	}
	byLe := plan.Grouping{Labels: []string{"le"}}
	for _, input := range inputs {
		all = append(all, &plan.Summary{Kind: plan.Series, Input: input}, &plan.Summary{Kind: plan.Sum, Input: input, Grouping: byLe})
	}
	for _, kind := range []plan.Kind{plan.Sum, plan.Count, plan.Max, plan.Stddev, plan.Quantile, plan.TopK} {
		all = append(all, &plan.Summary{Kind: kind, K: 2, Input: "rate(c[5m])", Grouping: plan.Grouping{Labels: []string{"pod"}}},
			&plan.Summary{Kind: kind, K: 2, Input: "g", Grouping: plan.Grouping{Labels: []string{"route"}, Without: true}})
	}
	return append(all, &plan.Summary{Kind: plan.Pooled, Input: "g", Grouping: byLe})
}

func TestSheetsChangeNoBitOfAnyPane(t *testing.T) {
	for seed := range longtest.Size(1, *sheetSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, summaries := rand.New(rand.NewPCG(seed, 3)), sheetSummaries()
			plain, sheeted := prepare(t, summaries...), prepare(t, summaries...)
			sheeted.SetSheetBytes([]int64{evaluate.SheetBytes, evaluate.SheetBytes, 100 << 10}[seed%3])
			var all []written.Series
			for pod := range 10 {
				all = append(all, scrapedTarget(r, pod, "")...)
			}
			now := int64(start + 2*hour)
			if seed%4 == 3 {
				pair := part(append(scrapedTarget(r, 10, "/a"), scrapedTarget(r, 10, "/b")...), now+30*minute, now+hour)
				all = slices.Concat(all, pair, replica.Beats(pair))
			}
			store := openStore(t, part(all, 0, now)...)
			var held []written.Series
			var used int
			for step := range 150 {
				next := now + r.Int64N(40_000)
				batch := append(held, part(all, now+1, next)...)
				now, held = next, nil
				switch r.IntN(20) {
				case 0, 1, 2, 3: // A part of a scrape is late.
					r.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
					cut := r.IntN(len(batch) + 1)
					batch, held = batch[:cut], slices.Clone(batch[cut:])
				case 4:
					late := written.Sample{T: (now - r.Int64N(1+r.Int64N(20*minute))) / 5000 * 5000, F: 3}
					batch = append(batch, written.Series{Labels: all[r.IntN(110)].Labels, Samples: []written.Sample{late}})
				case 5: // A series that may have ended comes back.
					batch = append(batch, written.Series{Labels: all[11*r.IntN(10)].Labels, Samples: []written.Sample{{T: now - 40_001, F: 1}, {T: now - 30_001, F: 2}}})
				case 6:
					require.NoError(t, store.Sync(nil))
				}
				require.NoError(t, store.Add(batch))
				to := now - r.Int64N(2)*r.Int64N(2)*r.Int64N(2)*r.Int64N(6*minute)
				span := pane.Span{From: to - 15_000 - r.Int64N(2)*r.Int64N(2)*r.Int64N(3*minute), To: to}
				var wants []pull.Want
				for _, s := range summaries {
					wants = append(wants, pull.Want{Key: s.Key, Span: span})
				}
				cut := 1 + r.IntN(len(wants)-1)
				for _, lane := range [][]pull.Want{wants[:cut], wants[cut:]} {
					got := sheeted.Panes(t.Context(), store, hostA, lane)
					for i, want := range plain.Panes(t.Context(), store, hostA, lane) {
						s := summaries[lane[i].Key.Summary]
						require.Nil(t, want.Err)
						require.Nil(t, got[i].Err)
						require.Equal(t, encoded(t, s, want), encoded(t, s, got[i]), "step %d: %s of %s", step, s.Kind, s.Input)
					}
				}
				if sheeted.Bytes() > plain.Bytes()+10<<10 {
					used++
				}
			}
			require.Greater(t, used, []int{50, 50, 0}[seed%3])
			sheeted.SetSheetBytes(0)
			require.Equal(t, plain.Bytes(), sheeted.Bytes())
		})
	}
}

func TestLanesShareASheetWhileAHostWrites(t *testing.T) {
	summaries := []*plan.Summary{{Kind: plan.Sum, Input: "rate(c[5m])"}, {Kind: plan.Series, Input: "rate(c[1h])"}, {Kind: plan.Max, Input: "c"}}
	plain, sheeted := prepare(t, summaries...), prepare(t, summaries...)
	plain.SetMemoBytes(0)
	sheeted.SetSheetBytes(evaluate.SheetBytes)
	var all []written.Series
	for pod := range 20 {
		all = append(all, steady(0, 3*hour, "c", "host", "a", "pod", fmt.Sprint(pod)))
	}
	store := openStore(t, part(all, 0, start+2*hour)...)
	for now := int64(2 * hour); now < 150*minute; now += minute {
		sheeted.SetMemoBytes(now / (10 * minute) % 2 * evaluate.MemoBytes) // Without rounds, lanes do not wait for each other.
		got := make([]pull.Result, len(summaries))
		var lanes sync.WaitGroup
		for i, s := range summaries {
			lanes.Go(func() { got[i] = sheeted.Panes(t.Context(), store, hostA, []pull.Want{want(s, now, now)})[0] })
		}
		require.NoError(t, store.Add(part(all, start+now+1, start+now+minute)))
		lanes.Wait()
		for i, s := range summaries {
			require.Equal(t, encoded(t, s, plain.Panes(t.Context(), store, hostA, []pull.Want{want(s, now, now)})[0]), encoded(t, s, got[i]))
		}
	}
}

// encoded goes through a merger, which lists the cells of a pane in the order of their keys.
func encoded(t *testing.T, s *plan.Summary, result pull.Result) []byte {
	require.Len(t, result.Blocks, 1)
	merger := summary.NewMerger(s, result.Blocks[0].Times, plan.Agent)
	require.NoError(t, merger.Add(result.Blocks[0]))
	block, err := merger.Block()
	require.NoError(t, err)
	bytes, err := block.MarshalBinary()
	require.NoError(t, err)
	return bytes
}
