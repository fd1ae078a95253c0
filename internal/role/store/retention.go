package store

import (
	"context"

	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

// applyRetention gives a log that has just been opened the retention of the node's flag, where that counts.
//
// The retention's home is the log, and only an admin's call shortens it: a flag may have been written long before that call.
// So the flag counts when a log is first served. In a folder, each new value of it may also lengthen the retention, once.
// In a bucket it may not, since the logs would then differ by the nodes that have owned them.
func (n *Node) applyRetention(ctx context.Context, number int, log *samplelog.Log) error {
	flag := n.config.Retention
	offer := flag
	if flag == 0 && log.Retention() == 0 {
		offer = defaultRetention
	}
	if n.config.RetentionHasCounted && n.isFolder() {
		err := log.NotePastOffer(ctx, flag)
		if err != nil {
			return err
		}
	}
	if log.AwaitsRetention() || n.isFolder() && flag != 0 {
		err := log.OfferRetention(ctx, offer)
		if err != nil {
			return err
		}
	}
	if flag != 0 && log.Retention() != flag {
		n.env.Logger.Warn("The log keeps its own retention, and not that of --retention. Change it with terrace store retention",
			"log", number, "retention", model.Duration(log.Retention()), "flag", model.Duration(flag))
	}
	return nil
}
