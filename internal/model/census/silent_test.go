package census

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

const noon = 1799150400_000

// stopping returns sources of a metric that count as silent one after another.
func stopping(sources int, first, gap int64, metric string) (all []Source) {
	for i := range int64(sources) {
		all = append(all, Source{Silent: StoppedOf(map[pane.Metric]int64{pane.MetricOf(metric): first + i*gap})})
	}
	return all
}

func shardOf(region string, live int, stopped ...[]Source) Shard {
	sources := append(slices.Concat(stopped...), slices.Repeat([]Source{{Live: true}}, live)...)
	return Shard{region, Report{Silent: NewSilent(sources)}}
}

func named(metric string) pane.Selector { return pane.Selector{equal("__name__", metric)} }

func TestAnOutageIsOverATenthOfARegionAndAtLeastTenTogether(t *testing.T) {
	for name, c := range map[string]struct {
		shards []Shard
		silent int
		// outages has the size of each region's.
		outages map[string]int
	}{
		"ten of 99":            {[]Shard{shardOf("eu", 89, stopping(10, noon, 1000, "up"))}, 10, map[string]int{"eu": 10}},
		"ten of 100":           {[]Shard{shardOf("eu", 90, stopping(10, noon, 1000, "up"))}, 10, nil},
		"nine of nine":         {[]Shard{shardOf("eu", 0, stopping(9, noon, 0, "up"))}, 9, nil},
		"one each minute":      {[]Shard{shardOf("eu", 5, stopping(50, noon, minute, "up"))}, 50, nil},
		"a spreading failure":  {[]Shard{shardOf("eu", 50, stopping(50, noon, 20_000, "up"))}, 50, map[string]int{"eu": 50}},
		"beside earlier stops": {[]Shard{shardOf("eu", 50, stopping(3, noon-60*minute, minute, "up"), stopping(12, noon, 0, "up"))}, 15, map[string]int{"eu": 12}},
		"over a region's shards": {
			[]Shard{shardOf("eu", 5, stopping(5, noon, 0, "up")), shardOf("us", 9000), shardOf("eu", 5, stopping(5, noon+minute, 0, "up"))},
			10, map[string]int{"eu": 10},
		},
		"over two regions": {[]Shard{shardOf("eu", 0, stopping(5, noon, 0, "up")), shardOf("us", 0, stopping(5, noon, 0, "up"))}, 10, nil},
	} {
		t.Run(name, func(t *testing.T) {
			for i := range c.shards {
				c.shards[i].Report = sent(t, c.shards[i].Report)
			}
			count := New(c.shards...).Count(noon+60*minute, named("up"))
			require.Equal(t, c.silent, count.Silent)
			require.Len(t, count.Outages, len(c.outages))
			for _, outage := range count.Outages {
				require.Equal(t, c.outages[outage.Region], outage.Sources)
			}
		})
	}
}

func TestSilentSourcesCountForTheirMetricsFromWhenTheyFellSilent(t *testing.T) {
	shard := shardOf("eu", 8, stopping(12, noon, 0, "up"), stopping(2, noon-60*minute, 0, "queue"))
	c := New(shard)
	require.Equal(t, Count{}, c.Count(noon-1, named("up")))
	require.Equal(t, Count{}, c.Count(noon, named("other")))
	require.Equal(t, Count{}, c.Count(noon), "a query without selectors")
	require.Equal(t, Count{Silent: 2}, c.Count(noon, named("queue")))
	require.Equal(t, 14, c.Count(noon, named("queue"), named("up"), named("up")).Silent)
	require.Equal(t, `Terrace: 12 of 20 sources in region "eu" fell silent together at about 2027-01-05T11:55:00Z, and this answer has nothing of them since. `+
		"Restore them, or run `terrace node remove` for agents that are gone for good.", c.Count(noon, named("up")).Outages[0].String())

	shard.Report = shard.Within(1)
	bare := New(shard).Count(noon, named("up"))
	require.Equal(t, 14, bare.Silent, "without room for metrics, all count")
	require.Len(t, bare.Outages, 1)
}

func TestASourceThatStopsItsMetricsOneByOneCountsOnce(t *testing.T) {
	for _, live := range []bool{false, true} {
		silent := map[pane.Metric]int64{pane.MetricOf("up"): noon, pane.MetricOf("soon"): noon + 3*minute, pane.MetricOf("late"): noon + 30*minute}
		shard := shardOf("eu", 8, slices.Repeat([]Source{{Live: live, Silent: StoppedOf(silent)}}, 12))
		require.Equal(t, Count{}, New(shard).Count(noon+minute, named("late")))
		for _, room := range []int64{1 << 20, 1} {
			c := New(Shard{"eu", sent(t, shard.Within(room))})
			for _, selectors := range [][]pane.Selector{{named("up")}, {named("soon")}, {named("late")}, {named("up"), named("soon"), named("late")}, {nil}} {
				count := c.Count(noon+60*minute, selectors...)
				require.Equal(t, 12, count.Silent)
				require.Len(t, count.Outages, 1)
				require.Contains(t, count.Outages[0].String(), "12 of 20 sources")
			}
		}
	}
}

func TestAMetricThatHostsHaveDroppedIsNoOutageOfOthers(t *testing.T) {
	dropped := Source{Live: true, Silent: StoppedOf(map[pane.Metric]int64{pane.MetricOf("renamed"): noon})}
	c := New(shardOf("eu", 0, slices.Repeat([]Source{dropped}, 50), stopping(1, noon, 0, "up")))
	require.Equal(t, Count{Silent: 1}, c.Count(noon, named("up")))
	require.Len(t, c.Count(noon, named("renamed")).Outages, 1)
}
