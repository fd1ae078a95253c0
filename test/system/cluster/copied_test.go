package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

func TestACopiedClusterAnswersOnceItIsUp(t *testing.T) {
	t.Parallel()
	c, at := Start(t, rig.Config{}), time.Now().Add(-time.Minute)
	all := c.writeCounted(0, "before", at)
	c.awaitCounted(at, all, false)
	require.NoError(t, c.Stop())
	data := filepath.Join(c.Config.Dir, "data")
	require.NoError(t, os.Rename(data, data+".original"))
	require.NoError(t, os.CopyFS(data, os.DirFS(data+".original")))

	c.Resume()
	_, err := Get(fmt.Sprintf("%s/api/v1/query?query=c&timeout=8s&time=%d", c.Query[0], at.Unix()))
	require.NoError(t, err)
	c.awaitCounted(at, all, false)
}

func TestReadsDoNotWaitMinutesForADeadAgentAfterALoss(t *testing.T) {
	t.Parallel()
	c, at := Start(t, rig.Config{Agents: 2}), time.Now().Add(-time.Minute)
	all := c.writeCounted(0, "before", at) + c.writeCounted(1, "before", at)
	c.awaitCounted(at, all, false)
	restore := c.backUpStore()
	all += c.writeCounted(0, "after", at)
	c.Pause(c.Agents[1].ID)
	restore()
	require.NoError(t, AwaitUntil(time.Now().Add(time.Minute), "it is answered", func() error {
		_, _, err := c.askCounted("store", at, all)
		return err
	}))
}
