package evaluate_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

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
