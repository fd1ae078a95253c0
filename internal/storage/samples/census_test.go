package samples

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

func TestACensusHasTheProgressOfTails(t *testing.T) {
	sources, lags := []plan.Source{"host=0", "host=1", "host=2"}, 0
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 1))
		tails, census := NewTails(plan.DefaultSourceLabels()), NewCensus(plan.DefaultSourceLabels())
		for i := range r.IntN(40) {
			name := []string{"a", "b", "c", replica.BeatName}[r.IntN(4)]
			ls := labels.NewBuilder(labels.FromStrings("__name__", name, "host", fmt.Sprint(r.IntN(len(sources))), "n", fmt.Sprint(i)))
			ls.Set(replica.Label, []string{"", "x", "y"}[r.IntN(3)])
			s, at, interval := series.Series{Labels: ls.Labels()}, start+r.Int64N(900_000), []int64{10_000, 120_000, 400_000}[r.IntN(3)]
			for range r.IntN(5) {
				at += interval * (1 + r.Int64N(2))
				s.Samples = append(s.Samples, series.Sample{T: at, F: []float64{1, 1, 1, stale}[r.IntN(4)]})
			}
			for range 1 + r.IntN(2) { // Two selectors may both have a series.
				tails.Observe(s)
				census.Observe(s)
			}
		}
		want := tails.Progress(sources)
		require.Equal(t, want, census.Progress(sources), "seed %d", seed)
		for _, p := range want {
			lags += len(p.Lags)
		}
	}
	require.Greater(t, lags, 300, "the seeds must have lags to compare")
}
