package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// Agents and stand-ins keep memos of a long window's past. A late sample must reach the live panes through both.
func TestALateSampleReachesALongWindow(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	const expr = `sum(count_over_time(c[3h]))`
	c := Start(t, rig.Config{Queries: []string{QueryFile(t, expr)}, Agents: 2})
	at, count := time.Now().Add(-time.Minute).Truncate(time.Minute), 0
	write := func(agent int, host string, age time.Duration) {
		c.Write(agent, Steady(at.Add(-age), at.Add(-age), "__name__", "c", "host", host))
		count++
	}
	// Only a stand-in can evaluate a source with two writers.
	write(1, "shared", 2*time.Hour)
	for _, age := range []int{6, 5, 4, 3, 2, 1, 3600, 0} {
		write(0, "own", time.Duration(age)*time.Second)
		write(0, "shared", time.Duration(age)*time.Second)
		c.Wait()
		require.InDelta(t, count, c.Value(expr, at, "summary"), 0, "after samples %d s old", age)
	}
}
