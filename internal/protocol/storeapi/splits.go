package storeapi

import (
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// Splits asks the owner of a log of samples for the targets that two HA pairs seem to share.
var Splits = Method[wire.Empty, []replica.Split]{"raw/splits"}

// followSplitsEvery is how old the list of KnownSplits gets while the store answers.
const followSplitsEvery = 10 * time.Second

// KnownSplits returns what FollowSplits has last heard. The caller must not change it.
func (c *Client) KnownSplits() []replica.Split {
	known := c.splits.Load()
	if known == nil {
		return nil
	}
	return *known
}

// FollowSplits keeps KnownSplits up to date until ctx ends. A log that does not answer keeps its last list.
func (c *Client) FollowSplits(ctx context.Context) {
	var byLog [][]replica.Split
	for await.Sleep(ctx, followSplitsEvery) {
		asking, cancel := c.WithTimeout(ctx, followSplitsEvery)
		replies, _ := askSampleLogs(asking, c, Splits, wire.Empty{})
		cancel()
		for log, reply := range replies {
			if log == len(byLog) {
				byLog = append(byLog, nil)
			}
			if reply != nil {
				byLog[log] = *reply
			}
		}
		c.splits.Store(new(slices.Concat(byLog...)))
	}
}
