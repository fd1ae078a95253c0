package store

import (
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

func (n *Node) append(ctx context.Context, log *samplelog.Log, request storeapi.AppendRequest) (reply storeapi.AppendReply, _ error) {
	err := checkWriter(ctx, request)
	if err != nil {
		return reply, err
	}
	// This comes first, so that a gap which the caller's position reveals is in the log before its samples are.
	verdicts, err := log.Objects().Check(ctx, request.Newest)
	if err != nil {
		return reply, err
	}
	reply.Newest = verdicts[0]
	if reply.Newest == objectlog.OtherStore || reply.Newest == objectlog.Invalid {
		return reply, reply.Newest.Err()
	}
	relayed, pending, err := n.judge(ctx, log, request)
	if err != nil {
		return reply, err
	}
	reply.Reply, err = pending.Wait(ctx)
	if err != nil {
		return reply, err
	}
	if request.Mending && meetsALimit(reply.Refusals, pending.Outcomes) {
		return storeapi.AppendReply{}, errNoGap
	}
	reply.Outcomes, reply.Refs = pending.Outcomes, relayed.ByOrigin(pending.Refs)
	reply.Refusals = relayed.Refusals(reply.Refusals)
	return reply, nil
}

// errNoGap is not final, since the gap may be yet to come, and an agent never resends a sample that was refused.
var errNoGap = wire.Errorf(wire.Unavailable, "a limit refuses resent samples, since the log has no gap at their times; "+
	"if this store replaces another, give the engines and controllers --replace-store too")

// meetsALimit reports whether a write has any refusal that a gap would lift.
func meetsALimit(refusals []series.Refusal, outcomes []samplelog.Outcome) bool {
	byLimit := func(r series.Refusal) bool { return r.Kind != series.KindInvalid && r.Kind != series.KindConflict }
	inOutcome := func(o samplelog.Outcome) bool { return slices.ContainsFunc(o.Refusals, byLimit) }
	return slices.ContainsFunc(refusals, byLimit) || slices.ContainsFunc(outcomes, inOutcome)
}

// judge decodes a write and queues its records. Only as many writes as there are cores are ever held decoded.
func (n *Node) judge(ctx context.Context, log *samplelog.Log, request storeapi.AppendRequest) (remotewrite.Relayed, *samplelog.Pending, error) {
	err := n.admission.writes.Enter(ctx)
	if err != nil {
		return remotewrite.Relayed{}, nil, err
	}
	defer n.admission.writes.Leave()
	charged := memory.Share{Hold: memory.HoldOf(ctx)}
	defer charged.Release()
	relayed, err := remotewrite.DecodeRelayed(request.Series, &charged)
	if err != nil {
		return relayed, nil, err
	}
	write := samplelog.Write{
		Writer: request.Writer, Series: relayed.TakeSeries(), Continuations: request.Continuations,
		Mending: request.Mending, Yield: n.admission.yieldWrite,
	}
	if request.Mending {
		write.Lost = log.LostTimes()
	}
	if request.Clock != 0 {
		write.Clock = time.UnixMilli(request.Clock)
	}
	pending, err := log.Append(ctx, write)
	return relayed, pending, err
}
