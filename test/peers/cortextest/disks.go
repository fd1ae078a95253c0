package cortextest

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/port"
)

// Flush has each replica write a block and upload it, as it does every two hours. Before its first block, a replica
// compacts all that it has at each start, and so behaves otherwise than one in a ring of any age.
func (c *Cluster) Flush() {
	for i := range c.replicas {
		req, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, c.scheme+port.Address(c.replicas[i].http)+"/ingester/flush?wait=true", nil)
		require.NoError(c.t, err)
		resp, err := c.client.Do(req)
		require.NoError(c.t, err)
		require.NoError(c.t, resp.Body.Close())
		require.Equal(c.t, http.StatusNoContent, resp.StatusCode)
	}
}

// LoseDisk kills a replica, and deletes its logs and blocks. What it has uploaded stays.
func (c *Cluster) LoseDisk(replica int) {
	c.Kill(replica)
	require.NoError(c.t, os.RemoveAll(filepath.Join(c.dir, fmt.Sprint("replica-", replica), "tsdb")))
}

// Without runs f while the others send a replica no writes, though it answers every question.
func (c *Cluster) Without(replica int, f func()) {
	become := func(mode string, active int) {
		req, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, c.scheme+port.Address(c.replicas[replica].http)+"/ingester/mode?mode="+mode, nil)
		require.NoError(c.t, err)
		resp, err := c.client.Do(req)
		require.NoError(c.t, err)
		require.NoError(c.t, resp.Body.Close())
		for _, r := range c.replicas {
			require.Eventually(c.t, func() bool {
				return strings.Count(c.get(c.scheme+port.Address(r.http)+"/ingester/ring"), `"ACTIVE"`) == active
			}, time.Minute, 20*time.Millisecond)
		}
	}
	become("READONLY", Replicas-1)
	f()
	become("ACTIVE", Replicas)
}
