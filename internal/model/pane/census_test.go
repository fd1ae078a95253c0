package pane

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

// isBehind is what a Census finds, for one source and one selector.
func isBehind(p Progress, t int64, s Selector) bool {
	overdue := slices.ContainsFunc(p.Lags, func(lag Lag) bool { return lag.Spans.Has(t) && lag.Metrics.Meets(s.Metrics()) })
	return overdue && !slices.ContainsFunc(s, func(m *labels.Matcher) bool {
		values, listed := p.Labels.Values[m.Name]
		if !listed {
			return m.Name != "__name__" && !p.Labels.Open && !m.Matches("")
		}
		return len(values) > 0 && !slices.ContainsFunc(values, m.Matches)
	})
}

func TestACensusFindsWhatAScanWould(t *testing.T) {
	found := 0
	for seed := range uint64(30) {
		rng := rand.New(rand.NewPCG(seed, 0))
		word := func(prefix string, n int) string { return fmt.Sprint(prefix, rng.IntN(n)) }
		all := make([]Progress, rng.IntN(200))
		for i := range all {
			p := &all[i]
			for range rng.IntN(15) {
				p.Labels.Add(labels.FromStrings(word("l", 2), word("v", 12), "region", word("v", 1+i%2)))
			}
			p.Source, p.Labels.Open = fmt.Sprint(i), rng.IntN(10) == 0
			for range rng.IntN(3) {
				from := rng.Int64N(10)
				metrics := MetricsOf([]string{word("m", 4), word("m", 4)}[:rng.IntN(3)]...)
				p.Lags = append(p.Lags, Lag{Spans: Set(Span{from, from + 2}, Span{from + 5, from + 6}), Metrics: metrics})
			}
		}
		census := NewCensus(all)
		for range 100 {
			at, selectors := rng.Int64N(18), make([]Selector, rng.IntN(3))
			for i := range selectors {
				for range rng.IntN(3) {
					name := []string{"__name__", "l0", "l1", "region", "none"}[rng.IntN(5)]
					value := []string{"", word("v", 3), word("m", 4), "v1.*", "m1|m2"}[rng.IntN(5)]
					selectors[i] = append(selectors[i], labels.MustNewMatcher(labels.MatchType(rng.IntN(4)), name, value))
				}
			}
			var want []Progress
			for _, p := range all {
				if slices.ContainsFunc(selectors, func(s Selector) bool { return isBehind(p, at, s) }) {
					want = append(want, p)
				}
			}
			require.Equal(t, want, census.Behind(at, selectors...), "seed %d: %v at %d", seed, selectors, at)
			require.Equal(t, len(want), census.Count(at, selectors...))
			found += len(want)
		}
	}
	require.Greater(t, found, 10_000)
}
