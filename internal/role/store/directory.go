package store

import (
	"context"
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/directory"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// Neither call looks at the log's fence. A deposed owner's answer can only cost a stand-in.

func (n *Node) takeAnnouncement(ctx context.Context, e storeapi.Envelope[directory.Announcement]) (wire.Empty, error) {
	_, err := n.sampleLog(ctx, e.Store, e.Log)
	if err != nil {
		return wire.Empty{}, err
	}
	return wire.Empty{}, n.directory.Note(ctx, e.Log, e.Request)
}

// aggregatorsOf spares a host's own agent, which writes to one shard, its calls of findAggregators.
func (n *Node) aggregatorsOf(writer header.Writer, receipts []header.Receipt) []wire.Peer {
	if writer.ID == "" || len(receipts) == 0 || slices.ContainsFunc(receipts, func(r header.Receipt) bool { return r.Shard != receipts[0].Shard }) {
		return nil
	}
	return n.directory.Aggregators(receipts[0].Position.Log, []int{receipts[0].Shard}, writer.ID, writer.Region)
}

func (n *Node) findAggregators(ctx context.Context, e storeapi.Envelope[directory.FindRequest]) (reply directory.FindReply, _ error) {
	log, err := n.sampleLog(ctx, e.Store, e.Log)
	if err != nil {
		return reply, err
	}
	err = wire.CheckCaller(ctx, wire.Identity{Role: wire.Agent, ID: e.Request.Agent})
	if err != nil {
		return reply, err
	}
	shards := e.Request.Shards
	// An agent learns nothing of a source that its certificate does not list.
	sources := slices.DeleteFunc(e.Request.Sources, func(source plan.Source) bool { return !wire.CallerScope(ctx).Has(string(source)) })
	if len(sources) > 0 {
		snapshot, err := log.SnapshotAt(ctx, log.Objects().Applied().Position)
		if err != nil {
			return reply, err
		}
		rows, _ := snapshot.Only(sources...).SourcesSince(math.MinInt64)
		for _, row := range rows {
			shards = append(shards, row.Shard)
		}
	}
	reply.Shards = slices.Compact(slices.Sorted(slices.Values(shards)))
	reply.Aggregators = n.directory.Aggregators(e.Log, reply.Shards, e.Request.Agent, e.Request.Region)
	return reply, nil
}
