package replica

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

func TestAPowerCutUndoesTheRenameOfASnapshot(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.start("a", "b", "c")
	c.write("a")
	c.compact("a")
	c.stop("b")
	c.start("b")
	c.holdsAll("b")
	c.stop("a", "b", "c")

	// The database has its first name again, and the one that it replaced is back: empty, but for a later index.
	index, err := verify(c.disk("b"))
	require.NoError(t, err)
	db := datadir.ToBackendFileName(c.disk("b"))
	data, err := os.ReadFile(db)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(db), fmt.Sprintf("%016x.snap.db", index)), data, 0o600))
	old, err := bbolt.Open(db, 0o600, nil)
	require.NoError(t, err)
	require.NoError(t, old.Update(func(tx *bbolt.Tx) error {
		for _, name := range []string{"key", "members"} {
			require.NoError(t, tx.DeleteBucket([]byte(name)))
			_, err := tx.CreateBucket([]byte(name))
			require.NoError(t, err)
		}
		return nil
	}))
	require.NoError(t, old.Close())

	c.start("a", "b")
	c.holdsAll("a", "b")
}
