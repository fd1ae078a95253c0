package budgets

import (
	"fmt"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

const (
	customers  = 250_000
	byCustomer = `quantile by (customer) (0.99, latency_seconds)`
	declared   = "    groups: 250000\n    groups_per_agent: 250000\n    history: 15m\n"
)

func cascadeFile(t *testing.T, keys string) string {
	return cluster.File(t, "queries.yaml", fmt.Sprintf("queries:\n  - name: by_customer\n    expr: %s\n%s", byCustomer, keys))
}

func latency(host, customer int) float64 {
	return math.Exp(float64((customer*7919+host*104729)%2000)/200 - 8)
}

// writeCustomers gives each of two hosts a series for every customer.
func (c *watched) writeCustomers(n int, at time.Time) {
	for host := range 2 {
		c.write(host, n, func(i int) prompb.TimeSeries {
			return gauge(at, latency(host, i), "__name__", "latency_seconds", "customer", strconv.Itoa(i), "host", fmt.Sprint("h", host))
		})
	}
}

// requireCustomers checks a summary's answer for every customer against the arithmetic.
func (c *watched) requireCustomers(n int, at time.Time) {
	answer := c.ask(byCustomer, at, "summary")
	require.Len(c.t, answer.Data.Result, n)
	bound := answer.Terrace.Error.Relative
	require.True(c.t, bound > 0 && bound <= 0.01, bound)
	for _, s := range answer.Data.Result {
		i, err := strconv.Atoi(s.Metric["customer"])
		require.NoError(c.t, err)
		low, high := min(latency(0, i), latency(1, i)), max(latency(0, i), latency(1, i))
		require.InEpsilon(c.t, low+0.99*(high-low), s.Value.V, bound, "customer %d", i)
	}
}

func (c *watched) requirePlaced(file string, tier plan.Tier) {
	report := c.check(file)
	require.True(c.t, report.Fits, report.Reason)
	require.Equal(c.t, tier, report.Summaries[0].Tier)
	require.Equal(c.t, tier != plan.Agent, report.Summaries[0].Partitions > 1)
	c.t.Logf("on the %ss in %d parts: %+v", tier, report.Summaries[0].Partitions, report.Summaries[0].Reserved)
}

func TestCascadeMovesUpWhenMeasured(t *testing.T) {
	long(t)
	// A day of 250,000 sketches needs such a disk, though these few minutes of them do not fill it.
	c, at := start(t, rig.Config{Agents: 2, Aggregators: 3, Args: []string{"--engine-disk=512GiB"}}), justNow()
	c.writeCustomers(customers, at)
	file := cascadeFile(t, "")
	c.requirePlaced(file, plan.Aggregator)
	c.install(file)
	c.Wait()
	c.requireCustomers(customers, at)
	require.EqualValues(t, 1, c.status().Active)
}

func TestCascadeMovesUpWhenDeclared(t *testing.T) {
	long(t)
	file := cascadeFile(t, declared)
	c, at := start(t, rig.Config{Agents: 2, Aggregators: 3, Queries: []string{file}, Args: []string{"--aggregator-memory=512MiB", "--engine-memory=2GiB"}}), justNow()
	c.requirePlaced(file, plan.Aggregator)
	c.writeCustomers(customers, at)
	c.Wait()
	c.requireCustomers(customers, at)
	require.EqualValues(t, 1, c.status().Active)
}

func TestCascadeIsRejectedWithoutRoom(t *testing.T) {
	long(t)
	const small = `count(latency_seconds)`
	c, at := start(t, rig.Config{Agents: 2, Aggregators: 2, Queries: []string{cluster.QueryFile(t, small)}, Args: []string{"--aggregator-memory=16MiB"}}), justNow()
	refused := func(keys, tier, change string) {
		_, err := c.Terrace("plan", "install", cascadeFile(t, keys))
		require.ErrorContains(t, err, "exit status 1")
		require.Regexp(t, `query "by_customer" does not fit the `+tier+` tier.* has 2[45]\d,\d+ groups.*The plan needs .* \(\d+ bytes\).* \(\d+ bytes\) is free.*It would fit if you .*`+change, err.Error())
		t.Log(err)
	}
	refused(declared, "aggregator", "give each aggregator")
	c.writeCustomers(customers, at)
	refused("", "(aggregator|engine)", "")
	c.Wait()
	require.Len(t, c.status().Generations, 1)
	require.InDelta(t, 2*customers, c.Value(small, at, "summary"), 0)
}

// TestEachPlacementRuns shrinks the lower tiers until one sketch has been folded on each.
func TestEachPlacementRuns(t *testing.T) {
	longtest.Skip(t)
	const n = 10_000
	for tier, args := range map[plan.Tier][]string{
		plan.Agent:      nil,
		plan.Aggregator: {"--agent-memory=2MiB"},
		plan.Engine:     {"--agent-memory=2MiB", "--aggregator-memory=6MiB"},
	} {
		t.Run(string(tier), func(t *testing.T) {
			t.Parallel()
			c, at := start(t, rig.Config{Agents: 2, Aggregators: 2, Args: args}), justNow()
			c.writeCustomers(n, at)
			file := cascadeFile(t, "    history: 5m\n")
			c.requirePlaced(file, tier)
			c.install(file)
			c.Wait()
			c.requireCustomers(n, at)
			require.EqualValues(t, 1, c.status().Active)
		})
	}
}
