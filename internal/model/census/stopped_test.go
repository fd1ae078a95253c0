package census

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

func (s *Source) stop(metric string, since int64) {
	byMetric := s.Silent.ByMetric()
	byMetric[pane.MetricOf(metric)] = since
	s.Silent = StoppedOf(byMetric)
}

func TestPodsOfOneKindShareTheirSilentMetrics(t *testing.T) {
	const pods, metrics = 2000, 400
	inUse := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before, all := inUse(), make([]Stopped, pods)
	for pod := range all {
		byMetric := map[pane.Metric]int64{}
		for metric := range metrics {
			byMetric[pane.Metric(metric)] = int64(pod + metric%2)
		}
		all[pod] = StoppedOf(byMetric)
		require.Equal(t, byMetric, all[pod].ByMetric())
	}
	require.Less(t, (inUse()-before)/pods, int64(256), "bytes for each pod")
	require.Len(t, all[7].After(7).ByMetric(), metrics/2)
	require.True(t, all[7].After(8).IsEmpty())
}
