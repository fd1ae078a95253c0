package store

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

// applyRetention gives a log that has just been opened the retention of the node's flag, where that counts.
//
// The retention's home is the log, and only an admin's call shortens it: a flag may have been written long before that call.
// So the flag sets the retention of a new log. In a folder, each new value of it may also lengthen the retention, once.
// In a bucket it may not, since the logs would then differ by the nodes that have owned them.
func (n *Node) applyRetention(ctx context.Context, number int, log *samplelog.Log) error {
	present, flag := log.Retention(), n.config.Retention
	if present == 0 {
		// An upgrade by 0.4.0 may have left a longer history, and no retention.
		err := log.LengthenRetention(ctx, max(cmp.Or(flag, defaultRetention), log.CoveredTime()))
		if err != nil {
			return err
		}
	}
	if flag == 0 {
		return nil
	}
	if n.isFolder() {
		err := n.lengthenOnce(ctx, number, log)
		if err != nil {
			return err
		}
	}
	if log.Retention() != flag {
		n.env.Logger.Warn("The log keeps its own retention, and not that of --retention. Change it with terrace store retention",
			"log", number, "retention", model.Duration(log.Retention()), "flag", model.Duration(flag))
	}
	return nil
}

// lengthenOnce lengthens a log's retention to the flag's, unless that value is the last that it was offered.
func (n *Node) lengthenOnce(ctx context.Context, number int, log *samplelog.Log) error {
	offered := statefile.File[time.Duration](filepath.Join(n.env.Dir, fmt.Sprintf("retention-flag-%d", number)))
	last, err := offered.Load()
	if err == nil && last == n.config.Retention {
		return nil
	}
	err = log.LengthenRetention(ctx, n.config.Retention)
	if err != nil {
		return err
	}
	return offered.Save(n.config.Retention)
}
