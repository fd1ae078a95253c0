package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/cluster"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/peers/cortextest"
)

// With all nodes on one machine no clock is there to overrule the wrong one.
// The short step is never believed, and the long one is.
func TestWritesResumeAfterTheOnlyClockWasHoursAhead(t *testing.T) {
	long(t)
	t.Parallel()
	binary, err := rig.BuildWithSteppedClock(t.Context(), t.TempDir())
	require.NoError(t, err)
	for _, lasting := range []time.Duration{9 * time.Second, time.Minute} {
		t.Run(fmt.Sprint("for ", lasting), func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, rig.Config{Binary: binary, Queries: []string{cluster.QueryFile(t, "sum(jobs)")}})
			step := func(signal syscall.Signal) {
				for _, id := range []string{"raw", "controller-0", "controller-1", "controller-2", "aggregator-0", "engine-0", "agent-0"} {
					require.NoError(t, c.Node(id).Signal(signal))
				}
			}
			c.Wait()
			at, hosts := time.Now().Truncate(15*time.Second), 0
			// A new host needs a position from the controller, and one from the agent.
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

			t.Log("The positions outlast a restart, and an agent's disk.")
			require.NoError(t, c.Stop())
			c.Resume()
			check()
			require.NoError(t, c.Node("agent-0").Wipe(c.Context()))
			check()
		})
	}
}

// Cortex's clock cannot be set, so while the agent's is ahead it is allowed to take what it would take on the same machine.
func TestWritesResumeAfterCortexTookMarkersFromTheFuture(t *testing.T) {
	long(t)
	t.Parallel()
	binary, err := rig.BuildWithSteppedClock(t.Context(), t.TempDir())
	require.NoError(t, err)
	for _, disk := range []string{"kept", "wiped"} {
		t.Run("its disk is "+disk, func(t *testing.T) {
			t.Parallel()
			limits := filepath.Join(t.TempDir(), "limits.yaml")
			allowAhead := func(d string) {
				require.NoError(t, os.WriteFile(limits, []byte("overrides: {fake: {creation_grace_period: "+d+"}}\n"), 0o600))
				time.Sleep(time.Second)
			}
			allowAhead("3h")
			store := cortextest.Start(t, "-runtime-config.file="+limits, "-runtime-config.reload-period=200ms").Direct
			c := cluster.Start(t, rig.Config{
				Binary: binary, Queries: []string{cluster.QueryFile(t, "sum(jobs)")}, Args: []string{"--raw-url", store.URL, "--raw-write-url", store.WriteURL},
			})
			agent, at := c.Node("agent-0"), time.Now().Truncate(15*time.Second)
			require.NoError(t, agent.Signal(rig.HoursAhead)) // An agent believes the clock of its first write.
			time.Sleep(time.Second)
			c.Write(0, cluster.Steady(at, at, "__name__", "jobs", "host", "h"))
			c.Wait()
			require.NoError(t, agent.Signal(rig.HoursBack))
			if allowAhead("10m"); disk == "wiped" {
				require.NoError(t, agent.Wipe(c.Context()))
			}

			began := time.Now()
			c.Write(0, cluster.Steady(at, at, "__name__", "jobs", "host", "h", "sent", "late"))
			t.Log("writes resumed after", time.Since(began))
			require.Less(t, time.Since(began), time.Minute)
			time.Sleep(20 * time.Second)
			c.Write(0, cluster.Steady(at, at, "__name__", "jobs", "host", "h", "sent", "later"))
			c.Wait()
			require.InDelta(t, 3000, c.Value("sum(jobs)", at, "summary"), 0)
			client, err := rawclient.Dial(store)
			require.NoError(t, err)
			markers, err := client.Markers(t.Context(), "agent-0~2", 0)
			require.NoError(t, err)
			require.NotEmpty(t, markers)
		})
	}
}
