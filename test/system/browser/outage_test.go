package browser

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// openServing shows the Fleet page of a cluster that is well.
func openServing(t *testing.T) (*tab, *cluster.Cluster) {
	t.Parallel()
	chromium(t)
	c := cluster.Start(t, rig.Config{Queries: []string{cluster.QueryFile(t, rates)}})
	t.Cleanup(func() { require.NoError(t, c.ResumeAll()) })
	now := time.Now()
	c.Write(0, cluster.Steady(now.Add(-time.Hour), now, "__name__", "requests_total", "host", "a", "service", "checkout"))
	c.Wait()
	b := open(t, engineOf(t, c))
	b.visit("#/fleet")
	b.expect(".top", "0 late", "0 problems")
	return b, c
}

func TestWithNoAggregatorNothingIsKnownOfTheAgents(t *testing.T) {
	b, c := openServing(t)
	c.Pause("aggregator-0")
	b.expect(".top", "unknown late")
	b.expect(fact("Worst shard lag"), "unknown")
	b.expect(section("Late agents"), "Unknown")
	b.expect(section("Problems"), "1 of 1 aggregators are down")
	b.screenshot("outage")
	b.visit("#/rollout")
	b.expect("[data-tier=agent]", "1 agent, readiness unknown")
	b.expect("[data-tier=aggregator]", "0 of 1 aggregator ready")
	b.visit("#/plan")
	b.expect(fact("In use"), "unknown")
	status, err := c.Terrace("status")
	require.NoError(t, err)
	require.Contains(t, string(status), "Late agents: unknown")
}

func TestEveryPageNamesAFrozenRawStore(t *testing.T) {
	b, c := openServing(t)
	c.Pause("raw")
	b.expect(section("Problems"), "the raw store does not answer")
	b.fill(section("Find a host")+"input", "a"+kb.Enter)
	b.expect(section("Find a host"), "a controller answers", "the raw store, which lists the hosts, does not answer")
	b.visit("#/rollout")
	b.expect("[data-tier=agent]", "1 agent, readiness unknown")
	b.visit("#/series")
	b.expect("[role=alert]", "the raw store has not answered for")

	t.Log("With no controller, the console keeps what it last knew of writes.")
	for _, p := range c.Processes {
		if p.Role == "controller" {
			c.Pause(p.ID)
		}
	}
	b.expect("[role=alert]", "Writes have stopped", "nothing is known since")
}

func TestALateAgentIsNotSaidToBeHarmless(t *testing.T) {
	b, c := openServing(t)
	c.Pause("agent-0")
	b.expect(section("Late agents"), "agent-0", "Answers lack what they have yet to send")
}
