package launch

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/prometheus/tsdb/fileutil"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/node"
)

// exitTimeout is how long a process that was killed may keep its locks and ports.
const exitTimeout = 2 * time.Second

// Lock makes this process the supervisor of a directory, and returns once the nodes of the last one are gone.
//
// Nodes whose supervisor was killed stop by themselves, but first finish their requests and save their state.
// A run that began meanwhile would find their ports taken, and fail or move nodes to other addresses.
func Lock(ctx context.Context, dir string) (fileutil.Releaser, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	lock, err := awaitLock(ctx, filepath.Join(dir, "cluster.lock"), exitTimeout)
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s; is another terrace using it? %w", dir, err)
	}
	nodes, _ := fs.Glob(os.DirFS(dir), "*/"+node.LockFile) // the pattern is valid
	for _, name := range nodes {
		held, err := awaitLock(ctx, filepath.Join(dir, name), 4*stopTimeout)
		if err == nil {
			err = held.Release()
		}
		if err != nil {
			_ = lock.Release() // the lock also ends with the process
			return nil, fmt.Errorf("a node is still using %s; stop it: %w", filepath.Join(dir, filepath.Dir(name)), err)
		}
	}
	return lock, nil
}

func awaitLock(ctx context.Context, path string, timeout time.Duration) (lock fileutil.Releaser, err error) {
	err = retry(ctx, timeout, syscall.EWOULDBLOCK, func() error {
		lock, _, err = fileutil.Flock(path)
		return err
	})
	return lock, err
}

// retry calls try until it gives something other than the error busy, or the time is up.
func retry(ctx context.Context, timeout time.Duration, busy error, try func() error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		if err := try(); !errors.Is(err, busy) || !await.Sleep(ctx, 10*time.Millisecond) {
			return err
		}
	}
}
