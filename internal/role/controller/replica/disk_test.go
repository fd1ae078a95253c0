package replica

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
)

// takeLogAway leaves a link to a volume that is not mounted in place of a replica's log.
// etcd sees no log then, just as when it may not list the directory.
func takeLogAway(c *cluster, id string) (mend func()) {
	log, away := filepath.Join(c.disk(id), "member", "wal"), filepath.Join(c.dir, "away")
	require.NoError(c.t, os.Rename(log, away))
	require.NoError(c.t, os.Symlink(filepath.Join(c.dir, "volume"), log))
	return func() { require.NoError(c.t, os.Rename(away, filepath.Join(c.dir, "volume"))) }
}

// lockLog makes etcd fail to start on sound files with an error that has no errno, as it does on a full disk.
func lockLog(c *cluster, id string) (mend func()) {
	logs, err := filepath.Glob(filepath.Join(c.disk(id), "member", "wal", "*.wal"))
	require.NoError(c.t, err)
	lock, err := fileutil.TryLockFile(logs[0], os.O_RDWR, 0o600)
	require.NoError(c.t, err)
	return func() {
		require.NoError(c.t, lock.Close())
		// A copy is free of the locks that the end of the process would release.
		c.copyDisk(c.disk(id), filepath.Join(c.dir, "copy"))
		c.copyDisk(filepath.Join(c.dir, "copy"), c.disk(id))
	}
}

func TestTheOnlyCopyOutlastsAFaultOfTheMachine(t *testing.T) {
	for name, fault := range map[string]func(*cluster, string) func(){"unreadable": takeLogAway, "cannot start": lockLog} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, "a")
			c.start("a")
			c.write("a")
			c.stop("a")
			mend := fault(c, "a")
			r, err := New(Config{ID: "a", Dir: c.disk("a"), Cluster: c.urls, Log: slog.New(slog.DiscardHandler)})
			require.NoError(t, err)
			_, err = r.join(t.Context())
			require.ErrorContains(t, err, "left as it is")
			require.NoDirExists(t, c.disk("a")+".damaged")
			mend()
			c.start("a")
			c.holdsAll("a")
		})
	}
}

func TestAnUnreadableDiskIsReplacedFromWorkingReplicas(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.start("a", "b", "c")
	c.holdsAll("a", "b", "c")
	c.stop("c")
	takeLogAway(c, "c")
	c.start("c")
	c.holdsAll("c")
}

func TestARepairOfTheLogThatCannotBeWrittenIsTheDisksFailure(t *testing.T) {
	c := newCluster(t, "a")
	c.start("a")
	c.write("a")
	c.stop("a")
	logs, err := filepath.Glob(filepath.Join(c.disk("a"), "member", "wal", "*.wal"))
	require.NoError(t, err)
	data, err := os.ReadFile(logs[0])
	require.NoError(t, err)
	require.NoError(t, os.Truncate(logs[0], int64(len(bytes.TrimRight(data, "\x00"))-1)))
	require.NoError(t, os.Mkdir(logs[0]+".broken", 0o750), "etcd copies a torn log there, and does not say why that fails")

	var failure error
	r, err := New(Config{ID: "a", Dir: c.disk("a"), Cluster: c.urls, Log: slog.New(slog.DiscardHandler), Vouched: func() bool { return true }, DiskFailed: func(err error) { failure = err }})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.ErrorIs(t, r.Run(ctx), errCannotResume)
	require.ErrorContains(t, failure, "failed to repair WAL")
}
