package cortextest

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

// Synced takes all that the replicas have logged so far to be on their disks. It returns a function that cuts the power of some:
// it kills them, and cuts their logs back to this moment and a few bytes, which leaves the last record torn.
func (c *Cluster) Synced() (cutPower func(replicas ...int)) {
	logs := func(replica int) []string {
		paths, err := filepath.Glob(filepath.Join(c.dir, fmt.Sprint("replica-", replica), "tsdb", "*", "w[ab]l", "0*"))
		require.NoError(c.t, err)
		return paths
	}
	size := func(path string) int64 {
		info, err := os.Stat(path)
		require.NoError(c.t, err)
		return info.Size()
	}
	synced := map[string]int64{}
	for replica := range Replicas {
		for _, path := range logs(replica) {
			synced[path] = size(path)
		}
	}
	return func(replicas ...int) {
		c.Kill(replicas...)
		for _, replica := range replicas {
			for _, path := range logs(replica) {
				require.NoError(c.t, os.Truncate(path, min(size(path), synced[path]+10)))
			}
		}
	}
}
