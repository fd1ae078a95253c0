package agent

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALargeTargetsScrapeDoesNotKeepTheCollectorRunning(t *testing.T) {
	// These were measured with a target of 499,000 series.
	const budget, betweenScrapes, duringAScrape = 48 << 20, 420 << 20, 660 << 20
	require.Greater(t, garbageLimit(budget, betweenScrapes), int64(duringAScrape))
	require.EqualValues(t, budget+garbageHeadroom, garbageLimit(budget, 10<<20))
}
