package cluster

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

func TestNewSourcesAndSeriesAreRefusedOnceANodeHasNoRoomForThem(t *testing.T) {
	t.Parallel()
	at := pastMinute()
	for name, c := range map[string]struct {
		args    []string
		each    int
		series  func(n int) prompb.TimeSeries
		refusal string
	}{
		"sources": {
			args: []string{"--aggregator-memory=16MiB", "--max-memory=aggregator=80MiB"}, each: 100, refusal: "memory ceiling of aggregator-0",
			series: func(n int) prompb.TimeSeries { return one(at, at, "host", fmt.Sprint(strings.Repeat("h", 10_000), n)) },
		},
		"series": {
			args: []string{"--agent-memory=8MiB", "--max-memory=agent=72MiB"}, each: 2000, refusal: "no room for another series",
			series: func(n int) prompb.TimeSeries { return Steady(at, at, "__name__", fmt.Sprint("m", n), "host", "a") },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := Start(t, rig.Config{Agents: 1, Aggregators: 1, Engines: 1, Args: c.args})
			cluster.Write(0, c.series(0))
			taken := 1
			require.NoError(t, Await("a refusal", func() error {
				for taken < 100*c.each {
					var batch []prompb.TimeSeries
					for i := range c.each {
						batch = append(batch, c.series(taken+i))
					}
					status, text := postOnce(t, cluster.Agents[0].Write, batch...)
					if status == http.StatusServiceUnavailable && strings.Contains(text, c.refusal) {
						return nil
					} else if status != http.StatusNoContent {
						return fmt.Errorf("%d: %.300s", status, text)
					}
					taken += c.each
				}
				return nil
			}))
			require.Less(t, taken, 100*c.each)
			require.Greater(t, taken, c.each)
			cluster.Write(0, c.series(0))
		})
	}
}
