package census

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

func TestASourceThatStopsAgainInALongOutageCountsOnce(t *testing.T) {
	for _, live := range []bool{true, false} {
		var sources []Source
		for host := range int64(12) {
			first := 60*minute + host*27_000
			sources = append(sources, Source{Live: live, Silent: map[pane.Metric]int64{1: first, 2: first + 330_000, 3: first + 660_000}})
		}
		outages := region{Silent: NewSilent(sources)}.outages(pane.Metrics{1, 2, 3})
		require.Len(t, outages, 1)
		require.Equal(t, [2]int{12, 12}, [2]int{outages[0].Sources, outages[0].Of})
	}
}
