package evaluate_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	written "github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// scraped returns counters that have their samples at the same times, but for one sample in some of them.
func scraped(r *rand.Rand) (all []written.Series) {
	first := randomSeries(r, labels.EmptyLabels(), 0).Samples
	for i := range 24 {
		run, level := slices.Clone(first), float64(r.IntN(2)*r.IntN(1000))
		for j := range run {
			level += float64(r.IntN(i + 1))
			if i%3 == 0 && r.IntN(100) == 0 {
				level = r.Float64()
			}
			run[j].F = level
		}
		switch odd := r.IntN(len(run)); r.IntN(6) {
		case 0, 1:
			run = slices.Delete(run, odd, odd+1)
		case 2:
			run[odd].T += 1000
		case 3: // a pod that starts or ends in the windows
			cut, _ := written.Find(run, start+5*hour+r.Int64N(20*minute)-10*minute)
			run = [][]written.Sample{run[:cut], run[cut:]}[r.IntN(2)]
		}
		all = append(all, written.Series{Labels: labels.FromStrings("__name__", "x", "host", "a", "n", fmt.Sprintf("%02d", i)), Samples: run})
	}
	return all
}

func TestTheSeriesOfOneScrapeEqualThePrometheusEngine(t *testing.T) {
	for seed := range *oracleSeeds {
		store := openStore(t, scraped(rand.New(rand.NewPCG(seed, 3)))...)
		require.NoError(t, store.Sync(nil))
		for _, input := range []string{"rate(x[1m])", "increase(x[50m])", "delta(x[10m] offset 90s)", "rate(x[4h])"} {
			s := &plan.Summary{Kind: plan.Series, Input: input}
			e := prepare(t, s)
			w := want(s, 5*hour, 5*hour+10*minute)
			got := e.Panes(t.Context(), store, hostA, []pull.Want{w})[0]
			compare(t, input, askPrometheus(t, store, input, s.Grid.Times(w.Span)), read(t, s, got), false)
		}
	}
}

// churned returns the buckets of pods that come and go within six hours. A scan meets the pods in turns.
func churned(r *rand.Rand) (all []written.Series) {
	for pod := range 12 {
		interval, from := []int64{15_000, 47_000, 120_000}[r.IntN(3)], start+r.Int64N(5*hour)
		var times []int64
		for t, end := from, from+r.Int64N(hour); t <= end; t += interval {
			times = append(times, t+r.Int64N(3))
		}
		for n := range 6 {
			s := written.Series{Labels: labels.FromStrings("__name__", "x", "host", "a", "le", fmt.Sprint(n/3), "pod", fmt.Sprint(pod), "route", fmt.Sprint(n%3))}
			level := float64(r.IntN(2) * r.IntN(100))
			for _, t := range times {
				level += float64(r.IntN(n + 1))
				if r.IntN(300) == 0 {
					level = r.Float64()
				}
				s.Samples = append(s.Samples, written.Sample{T: t, F: level})
			}
			if n == 1 && len(times) > 8 { // The ends, the middle and the count are those of its neighbours.
				s.Samples[2].T += 5000
			}
			all = append(all, s)
		}
	}
	return all
}

func TestSwathsOfPodsThatComeAndGoEqualThePrometheusEngine(t *testing.T) {
	for seed := range *oracleSeeds {
		all := churned(rand.New(rand.NewPCG(seed, 4)))
		store, oracle := openStore(t, all...), memoryOf(t, all...)
		require.NoError(t, store.Sync(nil))
		var summaries []*plan.Summary
		for _, input := range []string{"rate(x[2h])", "increase(x[2h])", "rate(x[2h] offset 7m)", "delta(x[90m])", "rate(x[5m])", "rate(x[100s])"} {
			summaries = append(summaries, &plan.Summary{Kind: plan.Series, Input: input},
				&plan.Summary{Kind: plan.Sum, Input: input, Grouping: plan.Grouping{Labels: []string{"le"}}})
		}
		e := prepare(t, summaries...)
		if seed%2 == 1 { // The stretches of all pods no longer fit.
			e.SetCadenceBytes(20 << 10)
		}
		var wants []pull.Want
		for _, s := range summaries {
			s.Grid = pane.Grid{minute}
			wants = append(wants, want(s, 3*hour, 6*hour))
		}
		var results [][]pull.Result
		evaluate.WithAndWithoutVectors(func() { results = append(results, e.Panes(t.Context(), store, hostA, wants)) })
		for i, s := range summaries {
			query := s.Input
			if s.Kind == plan.Sum {
				query = "sum by (le) (" + query + ")"
			}
			answers := askPrometheus(t, oracle, query, s.Grid.Times(wants[i].Span))
			for _, got := range results {
				compare(t, query, answers, read(t, s, got[i]), false)
			}
		}
	}
}
