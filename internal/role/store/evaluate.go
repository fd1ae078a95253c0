package store

import (
	"context"
	"errors"

	"github.com/pellucid-freight/terrace/internal/execution/pushdown"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

// serveQueries registers the methods by which engines have queries evaluated here.
func (n *Node) serveQueries(s wire.HTTPServer) {
	n.metrics.calls.WithLabelValues("panes", string(wire.Busy)) // An alert must see its first rise.
	queries := evaluator{n.admission.queries}
	serve(n, s, pull.LogPanes, withLog(n, n.sampleLog, queries.panes))
	serve(n, s, pull.LogChanges, withLog(n, n.sampleLog, changes))
}

type evaluator struct{ *pushdown.Node }

func (e evaluator) panes(ctx context.Context, log *samplelog.Log, request pull.LogPanesRequest) (reply pull.LogPanesReply, _ error) {
	memory.HoldOf(ctx).Lower()
	snapshot, err := scopedSnapshot(ctx, log, storeapi.Scope{Shown: request.Shown})
	if err != nil {
		return reply, err
	}
	reply.View = viewOf(snapshot, nil)
	if request.From != nil {
		snapshot = snapshot.From(*request.From)
	}
	reply.Results, err = e.Evaluate(ctx, snapshot, request)
	if estimate, ok := errors.AsType[*pull.Estimate](err); ok {
		return pull.LogPanesReply{Estimate: estimate}, nil
	}
	if err != nil {
		return reply, err
	}
	bytes := 0
	for _, result := range reply.Results {
		bytes += int(result.Bytes())
	}
	return reply, chargeReply(ctx, bytes)
}

func changes(ctx context.Context, log *samplelog.Log, request pull.LogChangesRequest) (reply pull.LogChangesReply, _ error) {
	snapshot, err := scopedSnapshot(ctx, log, storeapi.Scope{Shown: request.Shown})
	if err != nil {
		return reply, err
	}
	reply.View = viewOf(snapshot, nil)
	reply.Changed, err = snapshot.ChangedSince(ctx, request.Since)
	return reply, err
}
