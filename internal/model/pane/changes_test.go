package pane

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergedChangesLoseNoWrite(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 1))
		var all, merged Changes
		for range 1 + r.IntN(60) {
			from := r.Int64N(1000)
			change := Change{Spans: Spans{{from, from + r.Int64N(20)}}}
			for metric := range Metric(r.IntN(400)) {
				if r.IntN(10) == 0 {
					change.Metrics = append(change.Metrics, metric)
				}
			}
			all, merged = append(all, change), merged.Merge(change)
		}
		require.LessOrEqual(t, len(merged), maxChanges)
		require.Equal(t, all.Times(), merged.Times())
		for metric := range Metric(400) {
			want, got := all.Of(Metrics{metric}), merged.Of(Metrics{metric})
			require.Empty(t, want.Subtract(got), "seed %d", seed)
			if len(all) <= maxChanges {
				require.Equal(t, want, got, "seed %d", seed)
			}
		}
	}
}
