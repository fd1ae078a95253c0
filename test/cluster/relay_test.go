package cluster

import (
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

func TestARulesOutputGoesToItsHostsAgent(t *testing.T) {
	t.Parallel()
	const ruler, sum = 0, `sum({__name__="instance:load:max"})`
	c := Start(t, rig.Config{Agents: 3, Queries: []string{QueryFile(t, sum)}, Args: []string{"--tls"}})
	at := time.Now().Add(-10 * time.Minute).Truncate(time.Minute)
	point := func(name, instance string, value float64) prompb.TimeSeries {
		return Series(at, at, func(time.Duration) float64 { return value }, "__name__", name, "instance", instance)
	}
	host := func(name string) admin.Host {
		found, err := admin.Client{URL: c.Query[0]}.Hosts(c.Context(), name)
		require.NoError(t, err)
		require.Len(t, found.Hosts, 1)
		return found.Hosts[0]
	}
	writers := func(name string) (members []string) {
		for _, agent := range host(name).Agents {
			members = append(members, agent.Member)
		}
		return members
	}
	c.Write(1, point("load", "a", 1))
	c.Write(2, point("load", "b", 1))
	first := at

	at = at.Add(9 * time.Minute)
	c.Write(ruler, point("instance:load:max", "a", 1), point("instance:load:max", "b", 2), point("instance:load:max", "new", 4), point("ALERTS", "b", 1))
	require.Equal(t, []string{"agent-1"}, writers("a"))
	require.Equal(t, []string{"agent-2"}, writers("instance=b"))
	require.Equal(t, []string{"agent-0"}, writers("NEW"))
	c.Wait()
	require.InDelta(t, 7, c.Value(sum, at, "summary"), 0)

	t.Log("Outputs do not make a host look alive.")
	require.Equal(t, admin.Silent, host("b").State)
	require.Equal(t, first.UnixMilli(), host("agent-2").LastSample)

	t.Log("A refusal comes back for the right series.")
	status, text := c.Send(ruler, point("instance:load:max", "a", 1), point("instance:load:max", "b", 3))
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, text, `instance="b"`)
	require.NotContains(t, text, `instance="a"`)

	t.Log("What a host's agent does not take is written all the same.")
	c.Pause("agent-2")
	at = at.Add(15 * time.Second)
	c.Write(ruler, point("instance:load:max", "a", 10), point("instance:load:max", "b", 20))
	require.Equal(t, []string{"agent-1"}, writers("a"))
	require.Equal(t, []string{"agent-0", "agent-2"}, writers("b"))
	require.NoError(t, c.ResumeAll())
	c.Wait()
	require.InDelta(t, 34, c.Value(sum, at, "summary"), 0)
}
