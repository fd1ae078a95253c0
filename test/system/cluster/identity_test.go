package cluster

import (
	"fmt"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestSeriesWithNoSourceLabelCountOnce(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	want := map[string]float64{`count(c)`: 3, `sum(rate(c[5m]))`: 3, `sum(c / d)`: 3, `sum(c / on(host, job) d)`: 3}
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, slices.Sorted(maps.Keys(want))...)}, Agents: 2}), pastMinute()
	steady := func(name string, labels ...string) prompb.TimeSeries {
		return Steady(at.Add(-10*time.Minute), at, append([]string{"__name__", name}, labels...)...)
	}
	check := func() {
		t.Helper()
		c.Wait()
		for expr, value := range want {
			require.InDelta(t, value, c.Value(expr, at, "summary"), 1e-9, expr)
		}
	}
	c.Write(0, steady("c", "job", "a"), steady("d", "job", "a"), steady("c", "job", "b"), steady("d", "job", "b"))
	c.Write(1, steady("c", "host", "h"), steady("d", "host", "h"))
	check()

	// A balancer deals one more series to both agents, and its partner in the join to one.
	dealt := steady("c", "job", "dealt")
	for i, sample := range dealt.Samples {
		c.Write(i%2, prompb.TimeSeries{Labels: dealt.Labels, Samples: []prompb.Sample{sample}})
	}
	c.Write(1, steady("d", "job", "dealt"))
	for expr := range want {
		want[expr]++
	}
	check()
	stored := c.Stored(`c{job="dealt"}`)
	require.Len(t, stored, 1)
	require.Equal(t, map[string]string{"__name__": "c", "job": "dealt"}, stored[0].Metric)
}

func TestACopyOfAnAgentsFolderLosesNoSample(t *testing.T) {
	t.Parallel()
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, `count(c)`)}}), pastMinute()
	steady := func(host, n string) prompb.TimeSeries {
		return Steady(at.Add(-10*time.Minute), at, "__name__", "c", "host", host, "n", n)
	}
	c.Write(0, steady("east", "1"))
	c.Wait()
	original, copied, address := c.Node(c.Agents[0].ID), t.TempDir(), LoopbackAddress()+":9201"
	require.NoError(t, original.Restart(c.Context(), syscall.SIGTERM, func() error { return original.Disk.CopyTo(rig.Disk(copied)) }))
	Spawn(t, "agent", "--id", original.ID, "--data", copied, "--listen", address, "--raw-url", c.RawQuery)
	require.NoError(t, Await("the copy starts", func() error { return Ready("http://" + address) }))
	c.Agents = append(c.Agents, c.Agents[0])
	c.Agents[1].Write = "http://" + address + "/api/v1/write"

	for i, agent := range []int{1, 0, 1, 0} {
		c.Write(agent, steady([]string{"east", "west"}[agent], fmt.Sprint(i+2)))
		c.Wait()
		require.InDelta(t, i+2, c.Value(`count(c)`, at, "summary"), 0)
	}
}

func TestReplicasCountOnceAtAnyAgent(t *testing.T) {
	t.Parallel()
	const rate = `sum(rate(c[5m]))`
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, rate)}, Agents: 2}), pastMinute()
	// The second replica scrapes 7 s after the first.
	scrapes := func(replica int, from, to time.Duration, labels ...string) prompb.TimeSeries {
		phase := time.Duration(replica) * 7 * time.Second
		return Series(at.Add(from+phase), at.Add(to+phase), func(d time.Duration) float64 { return (time.Hour + from + phase + d).Seconds() },
			append([]string{"__name__", "c", "__replica__", fmt.Sprint(replica), "host", "h"}, labels...)...)
	}
	c.Write(0, scrapes(0, -10*time.Minute, -3*time.Minute))
	c.Write(1, scrapes(1, -10*time.Minute, -4*time.Minute))

	// The first replica has died, and the agent restarts.
	require.NoError(t, c.Node(c.Agents[0].ID).Kill(c.Context()))
	c.Write(0, scrapes(1, -4*time.Minute, 0))
	c.Write(1, scrapes(0, -10*time.Minute, 0, "cluster", "other"))
	c.Wait()
	require.InDelta(t, 2, c.Value(rate, at, "summary"), 1e-9)
	stored := c.Stored(`c{cluster=""}`)
	require.Len(t, stored, 1)
	require.Equal(t, map[string]string{"__name__": "c", "host": "h"}, stored[0].Metric)
	require.Len(t, stored[0].Values, 41)
	each := c.Stored(`c{cluster="",__replica__!=""}`)
	require.Len(t, each, 2)
	require.Len(t, each[0].Values, 29)
	require.Len(t, each[1].Values, 41)
	require.InDelta(t, 1, c.Value(`sum(rate(c{__replica__="1"}[5m]))`, at, ""), 1e-9)
}
