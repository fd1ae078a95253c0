package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// backUpAsTheManualSays runs the script of a page on a node, and returns the archive.
func (c *Cluster) backUpAsTheManualSays(page string, n *rig.Node) string {
	manual, err := os.ReadFile(filepath.Join("../../docs", page))
	require.NoError(c.t, err)
	script := regexp.MustCompile("(?s)# Backups.*?```sh\n(.*?)```").FindSubmatch(manual)[1]
	pid, err := c.Signal(n.ID, 0)
	require.NoError(c.t, err)
	archive := filepath.Join(c.t.TempDir(), "backup.tar")
	output, err := exec.CommandContext(c.Context(), "sh", "-c", string(script), "backup", fmt.Sprint(pid), string(n.Disk), archive).CombinedOutput()
	require.NoError(c.t, err, "%s", output)
	return archive
}

// Each write is of a new host, so the catalog changes as often as the store does.
func TestTheManualsBackupsOfStoreAndCatalogLoseNothingUnderLoad(t *testing.T) {
	if exec.CommandContext(t.Context(), "sh", "-c", "tar --version && cp --version | grep GNU").Run() != nil {
		t.Skip("needs tar and GNU cp")
	}
	t.Parallel()
	c, at := Start(t, rig.Config{Agents: 2, Queries: []string{QueryFile(t, countAll)}}), pastMinute()
	var stop atomic.Bool
	var all atomic.Int64
	var load sync.WaitGroup
	defer load.Wait()
	defer stop.Store(true)
	for agent := range c.Agents {
		load.Go(func() {
			for n := 0; !stop.Load(); n++ {
				series := Steady(at.Add(-5*time.Minute), at, "__name__", "c", "host", fmt.Sprint(agent, "-", n))
				status, text := c.Send(agent, series)
				if !assert.Equal(t, 2, status/100, text) {
					return
				}
				all.Add(int64(len(series.Samples)))
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	moreWrites := func() {
		least := all.Load() + 500
		require.Eventually(t, func() bool { return all.Load() >= least }, 2*time.Minute, 10*time.Millisecond)
	}
	moreWrites()
	store, controller := c.Nodes().Of("raw")[0], c.Nodes().Of("controller")[0]
	archives := map[rig.Disk]string{store.Disk: c.backUpAsTheManualSays("raw-store.md", store)}
	moreWrites()
	archives[controller.Disk] = c.backUpAsTheManualSays("controller.md", controller)
	moreWrites()
	c.together(slices.Concat(c.Nodes().Of("raw"), c.Nodes().Of("controller")), func(d rig.Disk) error {
		if err := d.Wipe(); err != nil || archives[d] == "" {
			return err
		}
		return exec.CommandContext(c.Context(), "tar", "-xf", archives[d], "-C", string(d)).Run()
	})
	moreWrites()
	stop.Store(true)
	load.Wait()

	c.awaitCounted(at, int(all.Load()), false)
	c.Wait()
	warned, err := c.askCounted("summary", at, int(all.Load()))
	require.NoError(t, err)
	require.False(t, warned)
}
