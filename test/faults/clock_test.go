package faults

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// With all nodes on one machine no clock is there to overrule the wrong one.
func TestWritesResumeAfterTheOnlyClockWasHoursAhead(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	binary, err := rig.BuildWithSteppedClock(t.Context(), t.TempDir())
	require.NoError(t, err)
	for _, lasting := range []time.Duration{9 * time.Second, time.Minute} {
		t.Run(fmt.Sprint("for ", lasting), func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, rig.Config{Binary: binary, Queries: []string{cluster.QueryFile(t, "sum(jobs)")}})
			step := func(signal syscall.Signal) {
				for _, n := range c.Nodes() {
					require.NoError(t, n.Signal(signal))
				}
			}
			c.Wait()
			at, hosts := time.Now().Truncate(15*time.Second), 0
			write := func() {
				hosts++
				began := time.Now()
				c.Write(0, cluster.Steady(at, at, "__name__", "jobs", "host", fmt.Sprint("h", hosts)))
				require.Less(t, time.Since(began), time.Minute)
			}
			check := func() {
				write()
				c.Wait()
				// The pane of the present was first built while the clock was ahead, before this host wrote.
				for _, when := range []time.Time{at, time.Now().Truncate(15 * time.Second)} {
					require.InDelta(t, 1000*hosts, c.Value("sum(jobs)", when, "store"), 0)
					require.InDelta(t, 1000*hosts, c.Value("sum(jobs)", when, "summary"), 0)
				}
			}
			write()
			step(rig.HoursAhead)
			for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(time.Second) {
				write()
			}
			step(rig.HoursBack)
			write()
			time.Sleep(20 * time.Second)
			check()

			t.Log("The samples outlast a restart, and an agent's disk.")
			require.NoError(t, c.Stop())
			c.Resume()
			check()
			require.NoError(t, c.Node("agent-0").Wipe(c.Context()))
			check()
		})
	}
}

// The agent scrapes its host, and writes to the raw node on that host, so all three have the wrong time.
func TestWritesResumeAfterAnAgentAndItsRawNodeWereFarAhead(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	binary, err := rig.BuildWithSteppedClock(t.Context(), t.TempDir())
	require.NoError(t, err)
	for name, atStart := range map[string]bool{"a step": false, "a start": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, rig.Config{Binary: binary})
			write := func() time.Time {
				at := time.Now()
				c.Write(0, cluster.Steady(at, at, "__name__", "jobs", "host", "web"))
				return at
			}
			write()
			require.NoError(t, c.Node("raw").Signal(rig.HoursAhead))
			if atStart {
				require.NoError(t, c.Node("agent-0").Kill(c.Context()))
				require.NoError(t, cluster.Await("the agent listens for signals", func() error { return cluster.Ready(c.Node("agent-0").URL) }))
			}
			require.NoError(t, c.Node("agent-0").Signal(rig.HoursAhead))
			for end := time.Now().Add(2 * time.Minute); time.Now().Before(end); time.Sleep(time.Second) {
				at := time.Now().Add(2 * time.Hour)
				c.Offer(30*time.Second, 0, cluster.Steady(at, at, "__name__", "jobs", "host", "web"))
			}
			require.NoError(t, c.Node("raw").Signal(rig.HoursBack))
			require.NoError(t, c.Node("agent-0").Signal(rig.HoursBack))
			time.Sleep(time.Minute)
			began := time.Now()
			at := write()
			require.Less(t, time.Since(began), 5*time.Second)
			require.InDelta(t, 1000, c.Value("sum(jobs)", at, "store"), 0)
		})
	}
}
