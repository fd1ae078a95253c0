package cortextest

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"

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
