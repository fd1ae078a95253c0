package budgets

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

func TestLeadersServeATopKWhoseGroupsDoNotFit(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	requireLeaders(t, 10_000, "--engine-memory=256MiB", "--engine-disk=256MiB")
}

func TestLeadersOfAQuarterOfAMillionGroups(t *testing.T) {
	long(t)
	requireLeaders(t, customers, "--engine-disk=12GiB")
}

func requireLeaders(t *testing.T, groups int, args ...string) {
	const sum, top = `sum by (k) (rate(x[5m]))`, `topk(20, sum by (k) (rate(x[5m])))`
	c, at := start(t, rig.Config{Agents: 2, Aggregators: 2, Engines: 3, Args: args}), justNow()
	counter := func(host, k int, rate float64) prompb.TimeSeries {
		return cluster.Series(at.Add(-30*time.Second), at, func(d time.Duration) float64 { return rate * d.Seconds() },
			"__name__", "x", "k", strconv.Itoa(k), "host", fmt.Sprint("h", host))
	}
	// The hosts rank the groups in opposite orders, so neither's own leaders are those of the sum.
	for host := range 2 {
		c.write(host, groups, func(k int) prompb.TimeSeries {
			return counter(host, k, float64([]int{k, groups - k}[host])+float64(k*7919%groups)/float64(groups))
		})
	}
	require.False(t, c.check(cluster.QueryFile(t, sum)).Fits)
	file := cluster.QueryFile(t, top)
	report := c.check(file)
	require.True(t, report.Fits, report.Reason)
	require.Equal(t, plan.Leaders{Top: 20}, report.Summaries[0].Leaders)
	t.Logf("%d parts on %v: %+v", report.Summaries[0].Partitions, report.Summaries[0].Engines, report.Summaries[0].Reserved)
	c.install(file)
	requireRanked := func() {
		c.Wait()
		want, got := c.ask(top, at, "store").Data.Result, c.ask(top, at, "summary").Data.Result
		require.Len(t, got, 20)
		for i := range got {
			require.Equal(t, want[i].Metric, got[i].Metric)
			require.InEpsilon(t, want[i].Value.V, got[i].Value.V, 1e-9)
		}
	}
	requireRanked()
	// A late series lifts a group that no pane had kept.
	c.Write(0, counter(2, 0, 1e6))
	requireRanked()
	require.Equal(t, "0", c.ask(top, at, "summary").Data.Result[0].Metric["k"])
	// An engine without a copy reads another's leaders, since a graph with end() is not forwarded.
	for _, url := range c.Query {
		r := load.Range("count("+top+") + 0 * end()", at, 0, 15*time.Second)
		_, answer := c.Try(url, r)
		require.Equal(t, "summary", answer.Terrace.Source)
		require.InDelta(t, 20, answer.Data.Result[0].Values[0].V, 0)
	}
	joined := c.ask("count("+top+") + count(x{k=\"1\"})", at, "")
	require.Equal(t, "raw", joined.Terrace.Source, "one operand has no summary")
	require.InDelta(t, 22, joined.Data.Result[0].Value.V, 0)
	filtered := c.ask(`topk(20, sum by (k) (rate(x{k="1"}[5m])))`, at, "")
	require.Equal(t, "raw", filtered.Terrace.Source)
	require.Len(t, filtered.Data.Result, 1)
	require.EqualValues(t, 1, c.status().Active)
}
