package budgets

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

func hasProblem(s admin.Status, code string) bool {
	return slices.ContainsFunc(s.Problems, func(p admin.Problem) bool { return p.Code == code })
}

// withControllersPaused returns once one of them leads again.
func (c *watched) withControllersPaused(meanwhile func()) {
	for _, node := range c.Nodes().Of("controller") {
		require.NoError(c.t, node.Pause())
	}
	meanwhile()
	for _, node := range c.Nodes().Of("controller") {
		require.NoError(c.t, node.Resume())
	}
	require.NoError(c.t, cluster.Await("a controller leads", func() error {
		_, err := c.Terrace("status")
		return err
	}))
}

func TestASummaryThatGrowsStopsAlone(t *testing.T) {
	long(t)
	const other = `sum(rate(requests_total[1m]))`
	c := start(t, rig.Config{Agents: 2, Aggregators: 2, Queries: []string{cluster.QueryFile(t, byCustomer, other)}})
	before := justNow().Add(-time.Minute)
	c.Write(0, cluster.Steady(before.Add(-time.Hour), before.Add(9*time.Minute), "__name__", "requests_total", "host", "h0"))
	c.writeCustomers(100, before)
	c.Wait()
	c.requireCustomers(100, before)

	after := before.Add(30 * time.Second)
	// The growth takes many requests. A controller that measured after only some would first make a plan for those, which fits.
	c.withControllersPaused(func() { c.writeCustomers(customers, after) })
	status := c.await(func(s admin.Status) bool {
		require.InDelta(t, 1, c.Value(other, time.Now(), "summary"), 1e-9, "the other query goes on")
		return s.Active > 1
	})
	require.Contains(t, status.Generations[len(status.Generations)-1].Reason, "outgrew")
	require.True(t, hasProblem(status, "query_demoted"), "a day of it fits no engine: %+v", status.Problems)
	require.EqualValues(t, 2, status.Active)
	c.Wait()
	answer := c.ask(`quantile by (customer) (0.99, latency_seconds{customer=~"24999."})`, after, "")
	require.Equal(t, "raw", answer.Terrace.Source)
	require.Len(t, answer.Data.Result, 10)
}

func TestASummaryThatGrowsIsMovedUp(t *testing.T) {
	long(t)
	c := start(t, rig.Config{Agents: 2, Aggregators: 3, Queries: []string{cascadeFile(t, "    history: 15m\n")}})
	before := justNow().Add(-time.Minute)
	c.writeCustomers(100, before)
	c.Wait()
	after := before.Add(30 * time.Second)
	c.writeCustomers(customers, after)
	c.Wait()
	c.requireCustomers(100, before)
	c.requireCustomers(customers, after)
	require.Empty(t, c.status().Problems)
}

// TestMoreSeriesThanThereIsRoomForAreNeverCutShort has an agent with room for the 1,000 groups that are declared, and their margin.
func TestMoreSeriesThanThereIsRoomForAreNeverCutShort(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	const total = `count(sum by (id) (x))`
	file := cluster.File(t, "queries.yaml", "queries:\n  - {name: total, expr: '"+total+"', groups: 1000, groups_per_agent: 1000, history: 5m}\n")
	c, at := start(t, rig.Config{Queries: []string{file}, Args: []string{"--agent-memory=640KiB"}}), justNow()
	require.Equal(t, 1, c.check(file).Summaries[0].Partitions)
	c.write(0, 1500, func(i int) prompb.TimeSeries {
		return gauge(at, 1, "__name__", "x", "host", "h", "id", fmt.Sprintf("%020d", i))
	})
	acknowledged := float64(time.Now().UnixMilli()) / 1000
	request := load.Instant(total, at)
	request.Source = "summary"
	c.await(func(s admin.Status) bool {
		code, answer := c.Try(c.Query[0], request)
		switch {
		case code != http.StatusOK:
			require.Equal(t, "unavailable", answer.ErrorType, answer.Error)
			return false
		case len(answer.Data.Result) == 0:
			require.Less(t, *answer.Terrace.AsOf, acknowledged, "only an answer from before the write may be empty")
			return false
		}
		require.InDelta(t, 1500, answer.Data.Result[0].Value.V, 0)
		return s.Active > 1
	})
}

// TestChurnLeavesMemoryFlat replaces all of 500 pods every 15 seconds, for over eight hours of samples.
func TestChurnLeavesMemoryFlat(t *testing.T) {
	long(t)
	const live, rounds, services = 500, 2000, 10
	const byService, byPod = `sum by (service) (x)`, `topk(3, sum by (pod) (x))`
	file := cluster.QueryFile(t, byService)
	c := start(t, rig.Config{Queries: []string{file}, Args: []string{"--aggregator-memory=256MiB", "--engine-memory=512MiB"}})
	end := justNow()
	var peaks []uint64
	for quarter := range 4 {
		c.write(0, live*rounds/4, func(i int) prompb.TimeSeries {
			pod := quarter*live*rounds/4 + i
			born := end.Add(time.Duration(pod/live-rounds+1) * 15 * time.Second)
			s := gauge(born, 1, "__name__", "x", "host", "h", "pod", fmt.Sprint("pod-", pod), "service", fmt.Sprint("s", pod%services))
			s.Samples = append(s.Samples, prompb.Sample{Timestamp: born.Add(15 * time.Second).UnixMilli(), Value: math.Float64frombits(value.StaleNaN)})
			return s
		})
		c.Wait()
		c.mu.Lock()
		peaks = append(peaks, c.private["agent"])
		c.mu.Unlock()
	}
	t.Logf("the agent's peak after each 250,000 names: %v", peaks)
	require.LessOrEqual(t, peaks[3], peaks[0]+peaks[0]/4)
	for _, at := range []time.Time{end, end.Add(-8 * time.Hour)} {
		require.InDelta(t, live, c.Value(`sum(`+byService+`)`, at, "summary"), 0)
	}

	// A summary that keeps the names is evaluated only over its own history, so it would not weigh on each quarter alike.
	c.install(cluster.File(t, "pods.yaml", fmt.Sprintf("queries:\n  - {name: pod, expr: '%s', history: 15m}\n", byPod)))
	c.Wait()
	require.InDelta(t, live, c.Value(`count(sum by (pod) (x))`, end, "summary"), 0)
}

// TestHistoryPassesThroughSmallNodes has an hour of panes that is larger than an aggregator, and that an empty
// cluster could not foresee. An engine with room builds it on the first plan, and one without gives it up alone.
func TestHistoryPassesThroughSmallNodes(t *testing.T) {
	longtest.Skip(t)
	const groups, wide, narrow = 6000, `sum(count by (id) (x))`, `max(x)`
	file := cluster.File(t, "queries.yaml", fmt.Sprintf("queries:\n  - {name: wide, expr: '%s', history: 1h}\n  - {name: narrow, expr: '%s'}\n", wide, narrow))
	for engine, source := range map[string]string{"128MiB": "summary", "32MiB": "raw"} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			c, end := start(t, rig.Config{Agents: 2, Queries: []string{file}, Args: []string{"--aggregator-memory=16MiB", "--engine-memory=" + engine, "--engine-disk=" + engine}}), justNow()
			for host := range 2 {
				c.write(host, groups/2, func(i int) prompb.TimeSeries {
					return cluster.Steady(end.Add(-time.Hour), end, "__name__", "x", "host", fmt.Sprint("h", host), "id", fmt.Sprint(2*i+host))
				})
			}
			c.Wait()
			for _, at := range []time.Time{end, end.Add(-55 * time.Minute)} {
				answer := c.ask(wide, at, "")
				require.Equal(t, source, answer.Terrace.Source)
				require.InDelta(t, groups, answer.Data.Result[0].Value.V, 0)
			}
			require.InDelta(t, 4600, c.Value(narrow, end, "summary"), 0)
			status := c.status()
			require.Equal(t, source == "raw", hasProblem(status, "query_demoted"))
			require.Equal(t, source == "summary", status.Active == 1)
		})
	}
}
