package cluster

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

func restore(c *Cluster, args ...string) error {
	_, err := rig.Command(c.Context(), c.Config.Binary, append([]string{"restore"}, args...)...)
	return err
}

// Each write brings a series of its own, with a live sample and one that is late, so the two go to different logs.
// Every fourth brings a new host, which changes the catalog.
func TestABackupUnderLoadRestoresADestroyedCluster(t *testing.T) {
	t.Parallel()
	const writers, count = 4, `count(batch)`
	c := Start(t, rig.Config{Agents: 2, Queries: []string{QueryFile(t, count)}})
	live := time.Now().Add(-time.Minute).Truncate(time.Minute)
	late := live.Add(-3 * time.Hour)
	var acknowledged [writers]atomic.Int64
	var stop atomic.Bool
	var senders errgroup.Group
	for w := range writers {
		senders.Go(func() error {
			for n := int64(0); !stop.Load(); n++ {
				labels := []string{"__name__", "batch", "host", fmt.Sprintf("h-%d-%d", w, n/4), "n", fmt.Sprint(n), "writer", fmt.Sprint(w)}
				series := Steady(late, late, labels...)
				series.Samples = append(series.Samples, Steady(live, live).Samples...)
				if status, text := c.Send(w%2, series); status >= http.StatusMultipleChoices {
					return fmt.Errorf("a write got %d: %s", status, text)
				}
				acknowledged[w].Store(n + 1)
			}
			return nil
		})
	}
	awaitWrites := func() (counts [writers]int64) {
		for w := range counts {
			from := acknowledged[w].Load()
			require.NoError(t, Await("more writes", func() error {
				if counts[w] = acknowledged[w].Load(); counts[w] < from+10 {
					return fmt.Errorf("writer %d is at %d", w, counts[w])
				}
				return nil
			}))
		}
		return counts
	}
	before, backup, data := awaitWrites(), filepath.Join(t.TempDir(), "backup"), filepath.Join(c.Config.Dir, "data")
	_, err := c.Terrace("backup", backup)
	awaitWrites()
	stop.Store(true)
	require.NoError(t, senders.Wait())
	require.NoError(t, err)
	_, err = c.Terrace("backup", backup)
	require.ErrorContains(t, err, "is not empty")
	require.ErrorContains(t, restore(c, "--data", data, backup), "is not empty")

	require.NoError(t, c.Stop())
	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, restore(c, "--data", data, backup))
	c.Config.Queries = nil // The plan must come from the backup.
	c.Resume()
	c.Wait()

	for w, n := range before {
		for _, at := range []time.Time{live, late} {
			kept := c.Value(fmt.Sprintf(`count(batch{writer="%d"})`, w), at, "store")
			require.GreaterOrEqual(t, kept, float64(n), "acknowledged before the backup")
			require.NotEmpty(t, c.Ask(load.Instant(fmt.Sprintf(`batch{writer="%d", n="%.0f"}`, w, kept-1), at)).Data.Result, "no gap")
		}
	}
	for _, at := range []time.Time{live, late} {
		require.Equal(t, c.Value(count, at, "store"), c.Value(count, at, "summary"))
	}
	was := c.Value(count, live, "store")
	c.Write(1, Steady(live, live, "__name__", "batch", "host", "h-0-0", "n", "after"))
	c.Wait()
	require.Equal(t, was+1, c.Value(count, live, "summary"))
	status, err := c.Terrace("status")
	require.NoError(t, err)
	require.NotContains(t, string(status), "Problem")

	archive := filepath.Join(backup, "raw.tar")
	require.NoError(t, os.Truncate(archive, 1024))
	other := filepath.Join(t.TempDir(), "other")
	require.ErrorContains(t, restore(c, "--data", other, backup), "does not match its checksum")
	require.NoDirExists(t, other)
}

// The agents keep their disks, and have a host that the backup never saw.
func TestAgentsBringARestoredStoreAndCatalogUpToDate(t *testing.T) {
	t.Parallel()
	const count = `count(batch)`
	c := Start(t, rig.Config{Agents: 2, Queries: []string{QueryFile(t, count)}, Args: []string{"--tls"}})
	at, backup, data := time.Now().Add(-time.Minute), filepath.Join(t.TempDir(), "backup"), filepath.Join(c.Config.Dir, "data")
	admin := "--certs=" + filepath.Join(data, "certs", "admin")
	c.Write(0, Steady(at, at, "__name__", "batch", "host", "a"))
	_, err := c.Terrace("backup", backup)
	require.ErrorContains(t, err, "admin certificate")
	_, err = c.Terrace("backup", admin, backup)
	require.NoError(t, err)
	c.Write(0, Steady(at, at, "__name__", "batch", "host", "a", "when", "after"))
	c.Write(1, Steady(at, at, "__name__", "batch", "host", "b"))

	require.NoError(t, c.Stop())
	for _, p := range c.Processes {
		if p.Role != "agent" {
			require.NoError(t, os.RemoveAll(filepath.Join(data, p.ID)))
		}
	}
	require.NoError(t, restore(c, "--role=raw", "--data", filepath.Join(data, "raw"), backup))
	require.NoError(t, restore(c, "--role=controller", "--data", filepath.Join(data, "controller-1"), backup))
	c.Config.Queries = nil
	c.Resume()
	_, err = c.Terrace("plan", "rollback", admin)
	require.NoError(t, err)
	c.Wait()
	require.NoError(t, Await("the writes after the backup", func() error {
		_, answer := c.Try(c.Query[0], load.Instant(count+" == 3", at.Add(time.Second)))
		if len(answer.Data.Result) == 0 {
			return fmt.Errorf("%+v", answer)
		}
		return nil
	}))
	c.Write(1, Steady(time.Now(), time.Now().Add(time.Second), "__name__", "batch", "host", "b"))
	host, err := c.Terrace("host", "b")
	require.NoError(t, err)
	require.Contains(t, string(host), "agent-1", "the agent must claim again what the catalog has forgotten")
}
