package store

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

func writers(ctx context.Context, log *samplelog.Log, within time.Duration) (map[int]header.ShardWriters, error) {
	snapshot, err := visibleSnapshot(ctx, log, objectlog.Position{}, nil)
	if err != nil {
		return nil, err
	}
	shards := snapshot.Writers(within)
	agents := 0
	for _, shard := range shards {
		agents += len(shard.Agents)
	}
	return shards, chargeReply(ctx, rowBytes*agents)
}
