package store

import (
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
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

func recall(ctx context.Context, log *samplelog.Log, request storeapi.RecallRequest) (reply storeapi.RecallReply, _ error) {
	err := wire.CheckCaller(ctx, wire.Identity{Role: wire.Agent, ID: request.Agent})
	if err != nil {
		return reply, err
	}
	snapshot, err := snapshotAtLeast(ctx, log, request.AtLeast)
	if err != nil {
		return reply, err
	}
	if max(len(request.During), len(request.Lifetime.Absences)) > header.MaxOwedSpans {
		return reply, wire.Errorf(wire.Invalid, "a recall may have at most %d spans", header.MaxOwedSpans)
	}
	sources := snapshot.WrittenBy(request.Agent, request.Before, pane.Set(request.During...))
	sources = slices.DeleteFunc(sources, func(source plan.Source) bool { return request.After != "" && source <= request.After })
	reply.Sources = sources[:min(len(sources), storeapi.MaxListed)]
	reply.HasMore = len(reply.Sources) < len(sources)
	reply.IsWhole = !reply.HasMore && len(log.Objects().OpenGaps()) == 0
	reply.IsBelieved = log.Believes(request.Agent, request.Lifetime)
	reply.IsDoubted = !reply.IsBelieved
	reply.Clock = time.Now().UnixMilli()
	return reply, chargeReply(ctx, rowBytes*len(reply.Sources))
}
