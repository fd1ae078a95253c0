package cluster

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestNewSourcesAndSeriesAreRefusedOnceANodeHasNoRoomForThem(t *testing.T) {
	longtest.Skip(t)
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
			args: []string{"--agent-memory=8MiB", "--max-memory=agent=72MiB,raw=256MiB"}, each: 5000, refusal: "at its series limit",
			series: func(n int) prompb.TimeSeries { return Steady(at, at, "__name__", fmt.Sprint("m", n), "host", "a") },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := Start(t, rig.Config{Agents: 1, Aggregators: 1, Engines: 1, Args: c.args})
			cluster.Write(0, c.series(0))
			cluster.Wait() // An aggregator states its room in a round.
			taken := 1
			require.NoError(t, Await("a refusal", func() error {
				for taken < 100*c.each {
					var batch []prompb.TimeSeries
					for i := range c.each {
						batch = append(batch, c.series(taken+i))
					}
					status, text := postOnce(t, cluster.Agents[0].Write, batch...)
					if status == http.StatusBadRequest && strings.Contains(text, c.refusal) {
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

			// A known series is stored, even from a request whose other series are past the limit.
			known, later := c.series(0), at.Add(15*time.Second)
			known.Samples = []prompb.Sample{{Timestamp: later.UnixMilli(), Value: 77}}
			batch := []prompb.TimeSeries{known}
			for i := range c.each {
				batch = append(batch, c.series(100*c.each+i))
			}
			status, text := postOnce(t, cluster.Agents[0].Write, batch...)
			require.Equal(t, http.StatusBadRequest, status, "%.300s", text)
			require.InDelta(t, 77, cluster.Value(fmt.Sprintf("max(%s)", known.Labels[0].Value), later, "store"), 0)
		})
	}
}

func TestAFullAgentRefusesNothingAndItsSourcesAreStillSummarised(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	at, args := pastMinute(), []string{"--agent-memory=8MiB", "--max-memory=agent=72MiB"}
	cluster := Start(t, rig.Config{Queries: []string{QueryFile(t, "count(slow)", "count(last)")}, Agents: 2, Aggregators: 1, Engines: 1, Args: args})
	old := at.Add(-5 * time.Hour)
	repeat := Steady(old, old, "__name__", "ended", "host", "b")
	cluster.Write(1, repeat, Steady(at.Add(-40*time.Minute), at.Add(-40*time.Minute), "__name__", "slow", "host", "b"))
	for n := 0; n < 200_000; {
		var batch []prompb.TimeSeries
		for ; len(batch) < 2000; n++ {
			batch = append(batch, Steady(at, at, "__name__", fmt.Sprint("m", n), "host", "a"))
		}
		cluster.Write(0, batch...)
	}
	require.Contains(t, readFile(t, filepath.Join(cluster.Config.Dir, "data", "logs", "agent-0.log")), "kept only for resending")
	for _, series := range []prompb.TimeSeries{repeat, Steady(at, at, "__name__", "slow", "host", "b"), Steady(at, at, "__name__", "last", "host", "a")} {
		status, text := postOnce(t, cluster.Agents[0].Write, series)
		require.Equal(t, http.StatusNoContent, status, text)
	}
	cluster.Wait()
	require.InDelta(t, 1, cluster.Value("count(slow)", at, "summary"), 0)
	require.InDelta(t, 1, cluster.Value("count(last)", at, "summary"), 0)
}
