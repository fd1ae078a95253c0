package fragment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAMatcherThatPassesSeriesWithoutIgnoreUsageIsLeftOut(t *testing.T) {
	index := NewIndex(planOf(t, `sum(x)`))
	for matcher, raw := range map[string]bool{
		`__ignore_usage__=""`: false, `__ignore_usage__!="a"`: false, `__ignore_usage__="a"`: true, `__ignore_usage__!=""`: true, `other=""`: true,
	} {
		require.Equal(t, raw, index.Bind(parse(t, "sum(x{"+matcher+"})"), lastHour).Raw, matcher)
	}
}

func TestAnAnchoredRateHasItsOwnSummary(t *testing.T) {
	p := planOf(t, `sum(rate(x[1h] anchored))`, `last:sum(rate(x[2h]))`)
	require.Equal(t, `rate(x[1h] anchored)`, p.Summaries[0].Input)
	require.EqualValues(t, 65*60_000, p.Summaries[0].Reach)
	index := NewIndex(p)
	require.Same(t, p.Summaries[0], index.Bind(parse(t, `sum(increase(x[1h] anchored))`), lastHour).Leaves[0].Summary)
	require.True(t, index.Bind(parse(t, `sum(rate(x[2h] anchored))`), lastHour).Raw, "Increase bounds are of the extrapolated rate")
	require.True(t, index.Bind(parse(t, `sum(rate(x[1h] smoothed))`), lastHour).Raw)
}
