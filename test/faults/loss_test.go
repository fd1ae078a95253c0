package faults

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/cluster"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/peers/cortextest"
)

const countAll = `sum(count_over_time(c[30m]))`

// wholeOrRefused counts the samples from a source. It fails the test if the answer is not all of them, and returns a refusal.
func wholeOrRefused(t *testing.T, c *cluster.Cluster, source string, at time.Time, want int) error {
	t.Helper()
	r := load.Instant(countAll, at)
	r.Source = source
	status, response := c.Try(c.Query[0], r)
	if status == http.StatusServiceUnavailable {
		return errors.New(response.Error)
	}
	require.Equal(t, http.StatusOK, status, response.Error)
	require.Len(t, response.Data.Result, 1)
	require.InDelta(t, want, response.Data.Result[0].Value.V, 0, "from %s", source)
	require.Empty(t, response.Warnings)
	return nil
}

// requireMended keeps one agent paused, so that a stand-in answers for it, until the store is back and has been refused
// for a while. No answer may show the hole, before or after the agent resumes.
func requireMended(t *testing.T, c *cluster.Cluster, at time.Time, want int) {
	t.Helper()
	require.NoError(t, cluster.Await("reads are refused for the loss", func() error {
		err := wholeOrRefused(t, c, "store", at, want)
		require.Error(t, err, "the paused agent's samples cannot be back")
		if !strings.Contains(err.Error(), "may have lost writes") {
			return err
		}
		return nil
	}))
	for range 10 {
		_ = wholeOrRefused(t, c, "summary", at, want) // either will do
		require.Error(t, wholeOrRefused(t, c, "store", at, want))
		time.Sleep(200 * time.Millisecond)
	}
	require.NoError(t, c.ResumeAll())
	require.NoError(t, cluster.Await("the store is whole", func() error { return wholeOrRefused(t, c, "store", at, want) }))
	c.Wait()
	require.NoError(t, wholeOrRefused(t, c, "summary", at, want))
}

// writeHosts sends each agent some minutes of its own hosts, up to a time, and returns the number of samples.
func writeHosts(c *cluster.Cluster, name string, end time.Time) (samples int) {
	for host := range 4 * len(c.Agents) {
		series := cluster.Steady(end.Add(-5*time.Minute), end, "__name__", "c", "host", fmt.Sprint("h", host), "n", name)
		c.Write(host%len(c.Agents), series)
		samples += len(series.Samples)
	}
	return samples
}

func TestTheEmbeddedStoreIsRestoredFromABackup(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, rig.Config{Agents: 2, Queries: []string{cluster.QueryFile(t, countAll)}})
	at := time.Now().Add(-time.Minute).Truncate(time.Minute)
	want := writeHosts(c, "before", at)
	store, backup := c.IDs("raw")[0], filepath.Join(t.TempDir(), "backup")
	folder := filepath.Join(c.Config.Dir, "data", store)
	c.Pause(store)
	require.NoError(t, os.CopyFS(backup, os.DirFS(folder)))
	require.NoError(t, c.ResumeAll())

	want += writeHosts(c, "after", at) + writeHosts(c, "late", at.Add(-20*time.Minute))
	c.Wait()
	require.NoError(t, wholeOrRefused(t, c, "store", at, want))
	// The backup must be older than a pulse, which comes every second.
	time.Sleep(3 * time.Second)

	c.Pause(c.Agents[1].ID)
	c.Pause(store)
	require.NoError(t, os.RemoveAll(folder))
	require.NoError(t, os.Rename(backup, folder))
	require.NoError(t, c.Kill(c.Context(), store))
	requireMended(t, c, at, want)
}

// A restart that loses nothing must not wait for an agent.
func TestTheEmbeddedStoreRestartsWhileAnAgentIsAway(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, rig.Config{Agents: 2})
	at := time.Now().Add(-time.Minute)
	want := writeHosts(c, "before", at)
	c.Pause(c.Agents[1].ID)
	require.NoError(t, c.Kill(c.Context(), c.IDs("raw")[0]))
	require.NoError(t, cluster.Await("the store is back", func() error { return wholeOrRefused(t, c, "store", at, want) }))
}

func TestRingsLosePower(t *testing.T) {
	t.Parallel()
	rings := cortextest.StartRings(t, 2)
	c := cluster.Start(t, rig.Config{Agents: 2, Queries: []string{cluster.QueryFile(t, countAll)}, Args: []string{
		"--raw-url", rings[0].Direct.URL + ";" + rings[1].Direct.URL, "--raw-write-url", rings[0].Direct.WriteURL + ";" + rings[1].Direct.WriteURL,
	}})
	at := time.Now().Add(-time.Minute).Truncate(time.Minute)
	want := writeHosts(c, "synced", at)
	for _, loss := range []struct {
		name     string
		rings    []*cortextest.Cluster
		replicas []int
	}{
		{"two replicas", rings[:1], []int{0, 1}},
		{"all rings", rings, []int{0, 1, 2}},
	} {
		var cuts []func(...int)
		for _, ring := range loss.rings {
			cuts = append(cuts, ring.Synced())
		}
		want += writeHosts(c, loss.name, at)
		c.Wait()
		c.Pause(c.Agents[1].ID)
		for _, cutPower := range cuts {
			cutPower(loss.replicas...)
		}
		for _, ring := range loss.rings {
			ring.Restart(loss.replicas...)
		}
		requireMended(t, c, at, want)
	}

	// The others cover for one replica, so nothing is refused.
	c.Pause(c.Agents[1].ID)
	rings[1].Synced()(2)
	rings[1].Restart(2)
	for range 20 {
		require.NoError(t, wholeOrRefused(t, c, "store", at, want))
		time.Sleep(200 * time.Millisecond)
	}
}
