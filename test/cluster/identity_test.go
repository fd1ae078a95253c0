package cluster

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

func TestSeriesWithNoSourceLabelCountOnce(t *testing.T) {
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
