package launch

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

const (
	longestLog  = 16 << 20
	rotateEvery = 10 * time.Second
)

// keepLogsShort rotates the logs of some roles' nodes until ctx ends.
func (c *Cluster) keepLogsShort(ctx context.Context, roles []wire.Role) {
	for await.Sleep(ctx, rotateEvery) {
		for _, p := range c.processes {
			if p.Log != "" && slices.Contains(roles, p.Role) {
				if err := rotate(p.Log, longestLog); err != nil {
					c.report("the older lines of a log may be lost: " + err.Error())
				}
			}
		}
	}
}

// rotate moves the text of a log that has passed limit to PATH.1. It copies and truncates, because the node holds the
// file open: through a pipe, its logging would depend on this process. A line written between the two steps is lost.
func rotate(path string, limit int64) error {
	if info, err := os.Stat(path); err != nil || info.Size() <= limit {
		return nil //nolint:nilerr // a node that has not started has no log
	}
	// It is emptied even if the copy fails, which most likely means a full disk.
	return errors.Join(copyFile(path, path+".1"), os.Truncate(path, 0))
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_CREATE|os.O_TRUNC|os.O_WRONLY, 0o640)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
