package query

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASmallBudgetLowersOnlyTheDefaults(t *testing.T) {
	usual, roomy := Limits{}.withDefaults(), Limits{}.Within(12<<30)
	require.Equal(t, Limits{Points: usual.Points, RawSeries: usual.RawSeries, RawSamples: usual.RawSamples, RawConcurrency: min(usual.RawConcurrency, 16)}, roomy)
	small := Limits{RawSamples: 7}.Within(512 << 20)
	require.Equal(t, Limits{Points: 8 << 20, RawSeries: 512 << 10, RawSamples: 7, RawConcurrency: min(usual.RawConcurrency, 4)}, small)
}
