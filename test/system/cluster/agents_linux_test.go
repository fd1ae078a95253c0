package cluster

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// reading returns the value of a node's metric that has no labels.
func (c *Cluster) reading(id, metric string) float64 {
	page, err := Get(publicURLs(c.t.(*testing.T), c)[id] + "/metrics")
	require.NoError(c.t, err)
	match := regexp.MustCompile(`(?m)^` + metric + ` (.*)$`).FindSubmatch(page)
	require.NotNil(c.t, match, metric)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(c.t, err)
	return value
}

// scrapeOf is one sample of each of a host's series.
func scrapeOf(host string, series int, at time.Time) (all []prompb.TimeSeries) {
	for i := range series {
		all = append(all, Steady(at, at, "__name__", "jobs", "host", host, "i", fmt.Sprint(i)))
	}
	return all
}

func TestARulerLeavesAgentsEvaluatingTheirHosts(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	const hosts, series, rounds, expr = 2, 200, 8, `sum(count_over_time(jobs[5m]))`
	c := Start(t, rig.Config{Agents: hosts + 1, Aggregators: 1, Engines: 1, Queries: []string{QueryFile(t, expr)}})
	end := time.Now().Add(-time.Minute).Truncate(time.Minute)
	var standIns float64
	for round := range rounds {
		at := end.Add(time.Duration(round-rounds) * 15 * time.Second)
		var recorded []prompb.TimeSeries
		for host := range hosts {
			c.Write(host, scrapeOf(fmt.Sprint("h", host), series, at)...)
			recorded = append(recorded, Steady(at.Add(time.Second), at.Add(time.Second), "__name__", "jobs", "host", fmt.Sprint("h", host), "rule", "r"))
		}
		c.Write(hosts, recorded...)
		c.Wait()
		require.InDelta(t, (round+1)*hosts*(series+1), c.Value(expr, end, "summary"), 0)
		if round == 0 {
			standIns = c.reading("aggregator-0", "terrace_aggregator_stand_ins_total")
		}
	}
	require.InDelta(t, standIns, c.reading("aggregator-0", "terrace_aggregator_stand_ins_total"), 0)
	require.InDelta(t, rounds, c.reading("agent-0", "terrace_agent_samples_refilled_total"), 0)
	require.Zero(t, c.reading("agent-2", "terrace_agent_samples_refilled_total"))
}

func TestAFloodOfHostNamesAtTheEdge(t *testing.T) {
	if !*edges {
		t.Skip("takes minutes; pass -edges")
	}
	const ceiling, perMinute, minutes = 256 << 20, 40_000, 3
	c := Start(t, rig.Config{Agents: 1, Aggregators: 1, Engines: 1, Queries: []string{QueryFile(t, "sum(jobs)")}, Args: []string{"--max-memory=agent=256MiB"}})
	c.Write(0, scrapeOf("known", 1000, time.Now())...)
	statuses, slowest := map[int]int{}, time.Duration(0)
	for second, began := 0, time.Now(); second < 60*minutes; second++ {
		time.Sleep(time.Until(began.Add(time.Duration(second) * time.Second)))
		var flood []prompb.TimeSeries
		for i := range perMinute / 60 {
			flood = append(flood, scrapeOf(fmt.Sprint("pod-", second, "-", i), 1, time.Now())...)
		}
		status, _ := c.sendOnce(c.Context(), 0, flood...)
		statuses[status]++
		sent := time.Now()
		status, text := c.sendOnce(c.Context(), 0, scrapeOf("known", 1000, sent)...)
		require.Equal(t, http.StatusNoContent, status, text)
		slowest = max(slowest, time.Since(sent))
	}
	pid, err := c.Signal("agent-0", 0)
	require.NoError(t, err)
	process, err := procfs.NewProc(pid)
	require.NoError(t, err)
	memory, err := process.NewStatus()
	require.NoError(t, err)
	t.Logf("the flood got %v; the known host's slowest write took %v; the agent took %d MiB, and had no room for %.0f samples",
		statuses, slowest, memory.VmHWM>>20, c.reading("agent-0", "terrace_agent_samples_uncopied_total"))
	require.Less(t, memory.VmHWM, uint64(ceiling))
	require.NotContains(t, readFile(t, c.Config.LogFile()), "ended", "a node died")
}

// Each agent writes a scrape a second throughout, and the store loses an hour of all their series.
func TestAgentsMendUnderLoadAtTheEdge(t *testing.T) {
	if !*edges {
		t.Skip("takes minutes; pass -edges")
	}
	const agents, series = 20, 1500
	c, end := Start(t, rig.Config{Agents: agents, Aggregators: 1, Engines: 1, Queries: []string{QueryFile(t, "sum(jobs)")}}), time.Now().Add(-time.Minute)
	ctx, stop := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stop()
	restore, lost := c.backUpStore(), 0
	for agent := range agents {
		host := fmt.Sprint("h", agent)
		var history []prompb.TimeSeries
		for i := range series {
			history = append(history, Steady(end.Add(-time.Hour), end, "__name__", "lost", "host", host, "i", fmt.Sprint(i)))
			lost += len(history[i].Samples)
		}
		c.Write(agent, history...)
		senders.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				c.sendOnce(ctx, agent, scrapeOf(host, series, time.Now())...)
			}
		})
	}
	began := time.Now()
	restore()
	assert.NoError(t, AwaitUntil(began.Add(5*time.Minute), "the agents have mended", func() error {
		time.Sleep(time.Second)
		for _, id := range c.IDs("agent") {
			if c.reading(id, "terrace_agent_samples_resent_total") == 0 || c.reading(id, "terrace_agent_sources_mending") > 0 {
				return fmt.Errorf("%s has not", id)
			}
		}
		return nil
	}))
	t.Logf("%d samples were mended in %v", lost, time.Since(began))
	body, err := Get(fmt.Sprintf("%s/api/v1/query?draw=true&query=sum(count_over_time(lost[2h]))", c.RawQuery))
	require.NoError(t, err)
	require.Contains(t, string(body), fmt.Sprintf(`"%d"`, lost))
}
