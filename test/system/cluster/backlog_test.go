package cluster

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// All hosts write every second, with samples that are an hour old. b writes through a balancer. c and d have a second queue
// that is on time, and that of d goes to the other agent.
func TestASenderWithABacklogIsCounted(t *testing.T) {
	longtest.Skip(t)
	const expr = `sum(rate(c[1m]))`
	c := Start(t, rig.Config{Queries: []string{QueryFile(t, expr)}, Agents: 2})
	old := func(host string) prompb.TimeSeries {
		at := time.Now().Add(-time.Hour)
		return Steady(at, at, "__name__", "c", "host", host)
	}
	behind := func(source string) int {
		r := load.Instant(expr, time.Now())
		r.Source = source
		return c.Ask(r).Terrace.SourcesBehind
	}
	for i, began := 0, time.Now(); i == 0 || behind("summary") != 4 || behind("raw") != 4; i++ {
		require.Less(t, time.Since(began), 2*time.Minute, "%d sources are behind", behind("raw"))
		c.Write(0, old("a"))
		c.Write(i%2, old("b"))
		for agent, host := range []string{"c", "d"} {
			c.Write(0, old(host))
			at := time.Now().Truncate(15 * time.Second)
			c.Write(agent, Series(at.Add(-time.Minute), at.Add(30*time.Second), func(time.Duration) float64 { return 1 }, "__name__", "c", "host", host, "queue", "on time"))
		}
		c.Wait()
		time.Sleep(time.Second)
	}
}

func TestADirectSenderWithABacklogIsCounted(t *testing.T) {
	longtest.Skip(t)
	const expr = `sum(rate(c[1m]))`
	c := Start(t, rig.Config{Queries: []string{QueryFile(t, expr)}})
	// The backlog passes through the history of a host that has retired.
	status, text := postOnce(t, c.RawQuery+"/api/v1/write?direct=true", Steady(time.Now().Add(-2*time.Hour), time.Now().Add(-30*time.Minute), "__name__", "c", "host", "retired"))
	require.Equal(t, 2, status/100, text)
	behind := func() int { return c.Ask(load.Instant(expr, time.Now())).Terrace.SourcesBehind }
	for began := time.Now(); behind() == 0; time.Sleep(time.Second) {
		require.Less(t, time.Since(began), time.Minute, "no source is behind")
		at := time.Now().Add(-time.Hour)
		status, text := postOnce(t, c.RawQuery+"/api/v1/write?direct=true", Steady(at, at, "__name__", "c", "host", "a"))
		require.Equal(t, 2, status/100, text)
	}
	require.Equal(t, 1, behind())
}

func TestOneLateQueueOfADirectSenderIsCounted(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	const expr = `sum(rate(c[1m]))`
	c := Start(t, rig.Config{Queries: []string{QueryFile(t, expr)}})
	for began := time.Now(); c.Ask(load.Instant(expr, time.Now())).Terrace.SourcesBehind == 0; time.Sleep(time.Second) {
		require.Less(t, time.Since(began), time.Minute, "no source is behind")
		late, now := time.Now().Add(-time.Hour), time.Now().Truncate(15*time.Second)
		status, text := postOnce(t, c.RawQuery+"/api/v1/write?direct=true", Steady(late, late, "__name__", "c", "host", "a"),
			Series(now.Add(-time.Minute), now.Add(time.Minute), func(time.Duration) float64 { return 1 }, "__name__", "c", "host", "a", "queue", "on time"))
		require.Equal(t, 2, status/100, text)
	}
}

// Agent 0 has only seen the sender's series an hour behind. Agent 1 then gets the rest of them.
func TestASenderThatCatchesUpThroughAnotherAgentIsNotCounted(t *testing.T) {
	longtest.Skip(t)
	const expr = `sum(rate(c[1m]))`
	c := Start(t, rig.Config{Queries: []string{QueryFile(t, expr)}, Agents: 2})
	behind := func(source string) int {
		c.Wait()
		r := load.Instant(expr, time.Now())
		r.Source = source
		return c.Ask(r).Terrace.SourcesBehind
	}
	for began := time.Now(); behind("summary") == 0; time.Sleep(time.Second) {
		require.Less(t, time.Since(began), 2*time.Minute, "no source is behind")
		at := time.Now().Add(-time.Hour)
		c.Write(0, Steady(at, at, "__name__", "c"))
	}
	at := time.Now().Truncate(15 * time.Second)
	c.Write(1, Steady(at.Add(-50*time.Minute), at.Add(2*time.Minute), "__name__", "c"))
	require.Zero(t, behind("summary"))
	require.Zero(t, behind("raw"))
	require.Zero(t, behind("summary"), "in a round that finds no writes")
}

// One of a metric's two series catches up through agent 1. The other has yet to.
func TestASenderThatCatchesUpInPartIsCounted(t *testing.T) {
	longtest.Skip(t)
	const expr = `sum(rate(c[1m]))`
	c := Start(t, rig.Config{Queries: []string{QueryFile(t, expr)}, Agents: 2})
	behind := func() int {
		c.Wait()
		r := load.Instant(expr, time.Now())
		r.Source = "summary"
		return c.Ask(r).Terrace.SourcesBehind
	}
	for began := time.Now(); behind() == 0; time.Sleep(time.Second) {
		require.Less(t, time.Since(began), 2*time.Minute, "no source is behind")
		at := time.Now().Add(-time.Hour)
		c.Write(0, Steady(at, at, "__name__", "c", "queue", "quick"))
		c.Write(0, Steady(at, at, "__name__", "c", "queue", "slow"))
	}
	at := time.Now().Truncate(15 * time.Second)
	c.Write(1, Steady(at.Add(-50*time.Minute), at.Add(2*time.Minute), "__name__", "c", "queue", "quick"))
	require.Equal(t, 1, behind())
}
