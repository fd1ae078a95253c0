package samples

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

func overdueAt(progress []pane.Progress) (spans pane.Spans) {
	for _, p := range progress {
		for _, lag := range p.Lags {
			spans = spans.Union(lag.Spans)
		}
	}
	return spans
}

func TestProgressSurvivesFlushesAndRestarts(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	require.NoError(t, s.Add([]series.Series{one(0, start, 1), one(0, start+20_000, 1), one(0, start+10_000, 1), one(1, start+20_000, stale)}))
	want := pane.Spans{{From: start + 30_000, To: start + 20_000 + Silence - 1}}
	require.NoError(t, s.Sync(nil))
	require.Equal(t, want, overdueAt(s.Progress([]plan.Source{"host=a", "host=b"})))
	require.NoError(t, s.Close())
	s = open(t, dir)
	require.Equal(t, want, overdueAt(s.Progress([]plan.Source{"host=a"})))
	require.NoError(t, s.Add([]series.Series{one(0, start+30_000, stale)}))
	require.Empty(t, s.Progress([]plan.Source{"host=a"}))
}

// Samples come in any order, repeated, and at intervals from seconds to over the lookback.
func TestProgressFollowsFromAllSamples(t *testing.T) {
	for seed := range uint64(30) {
		r, tails := rand.New(rand.NewPCG(seed, 1)), NewTails(plan.DefaultSourceLabels())
		unit := []int64{10_000, 120_000, 400_000}[seed%3]
		var times [4][]int64
		isStale := func(n int, at int64) bool { return (at/unit+int64(n))%4 == 0 }
		for step := range int64(100) {
			n, at := r.IntN(len(times)), start+(step/4-r.Int64N(4))*unit
			series := one(n, at, 1)
			if isStale(n, at) {
				series.Samples[0].F = stale
			}
			tails.Observe(series)
			times[n] = slices.Compact(slices.Sorted(slices.Values(append(times[n], at))))

			var want pane.Spans
			for n, all := range times {
				if len(all) == 0 || isStale(n, all[len(all)-1]) {
					continue
				}
				last, interval := len(all)-1, int64(Patience)
				if last > 0 {
					interval = all[last] - all[last-1]
				}
				if last > 1 {
					interval = min(interval, all[last-1]-all[last-2])
				}
				want = want.Union(pane.Set(pane.Span{From: all[last] + interval, To: all[last] + Silence - 1}))
			}
			require.Equal(t, want, overdueAt(tails.Progress([]plan.Source{"host=a"})), "seed %d, step %d", seed, step)
		}
	}
}

// BenchmarkProgress is an agent's work for one round, on hosts of 1,500 series in 150 metrics.
func BenchmarkProgress(b *testing.B) {
	for _, hosts := range []int{1, 100} {
		b.Run(fmt.Sprint(hosts, " hosts"), func(b *testing.B) {
			tails := NewTails(plan.DefaultSourceLabels())
			var sources []plan.Source
			for host := range hosts {
				sources = append(sources, plan.Source(fmt.Sprint("host=web-", host)))
				for i := range 1500 {
					at := start + int64(i%150%3)*4000 // three scrape targets
					tails.Observe(series.Series{
						Labels: labels.FromStrings("__name__", fmt.Sprint("metric_", i%150), "host", fmt.Sprint("web-", host), "region", "eu-west",
							"service", fmt.Sprint("service-", i%3), "pod", fmt.Sprint("service-7c9f8d6b5-", i%3), "route", fmt.Sprint("/api/v1/op", i/150)),
						Samples: []series.Sample{{T: at}, {T: at + 15_000}},
					})
				}
			}
			for b.Loop() {
				tails.Progress(sources)
			}
			encoded, err := cbor.Marshal(tails.Progress(sources))
			require.NoError(b, err)
			b.ReportMetric(float64(len(encoded)/hosts), "wire-B/host")
			b.ReportMetric(float64(tails.bytes())/float64(hosts), "memory-B/host")
		})
	}
}
