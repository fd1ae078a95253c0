package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

const (
	// rowBytes is about what a header or a source takes in a reply, and metricBytes what each of its metrics adds.
	rowBytes, metricBytes = 512, 8
	// replyCopies allows for the buffer in which a reply is encoded, which doubles as it grows, and for the result.
	replyCopies = 3
)

// chargeReply charges a call for encoding a reply of about so many bytes.
func chargeReply(ctx context.Context, bytes int) error {
	return memory.HoldOf(ctx).Add(replyCopies * int64(bytes))
}

func (n *Node) describe(ctx context.Context, _ wire.Empty) (storeapi.Layout, error) {
	k, err := n.currentManager()
	if err != nil {
		return storeapi.Layout{}, err
	}
	n.noteCaller(objectlog.StoreID(wire.CallerStore(ctx)), k.layout.Store)
	return k.layout, nil
}

func (n *Node) locate(ctx context.Context, e storeapi.Envelope[wire.Empty]) (storeapi.Located, error) {
	k, err := n.managerOf(e.Store, e.Log)
	if err != nil {
		return storeapi.Located{}, err
	}
	owner, err := k.locate(ctx, e.Log)
	return storeapi.Located{Owner: owner, Pace: k.store.SteadyPace()}, err
}

// localPace is the LocalPace of the node's own client.
func (n *Node) localPace() time.Duration {
	k, err := n.currentManager()
	if err != nil {
		return 0
	}
	return k.store.SteadyPace()
}

func (n *Node) reportLoad(ctx context.Context, e storeapi.Envelope[wire.Empty]) (storeapi.Load, error) {
	k, err := n.managerOf(e.Store, e.Log)
	if err != nil {
		return storeapi.Load{}, err
	}
	err = k.store.Probe(ctx, k.self.ID) // A node that cannot write must be no successor.
	if err != nil {
		return storeapi.Load{}, err
	}
	return k.load()
}

func (n *Node) share(ctx context.Context, e storeapi.Envelope[storeapi.Load]) (bool, error) {
	k, err := n.managerOf(e.Store, e.Log)
	if err != nil {
		return false, err
	}
	err = wire.CheckCaller(ctx, wire.Identity{Role: wire.Raw, ID: e.Request.Node.ID})
	if err != nil {
		return false, err
	}
	return k.handOverSmallest(e.Request)
}

func head(ctx context.Context, log *samplelog.Log, _ wire.Empty) (header.Head, error) {
	head, err := log.Head(ctx)
	head.Clock = time.Now().UnixMilli()
	return head, err
}

// snapshotAtLeast returns a snapshot that reflects a position, or for a zero one every write that has been acknowledged.
func snapshotAtLeast(ctx context.Context, log *samplelog.Log, position objectlog.Position) (*samplelog.Snapshot, error) {
	if position.IsZero() {
		return log.Snapshot(ctx)
	}
	return log.SnapshotAt(ctx, position)
}

// confirm needs no look at the fence if there is a cursor: positions that lie in one history with it do so for ever.
// But an agent that states its debt asks whether the log still has them, and a deposed owner cannot know that.
func (n *Node) confirm(ctx context.Context, log *ownedLog, request storeapi.ConfirmRequest) (reply storeapi.ConfirmReply, err error) {
	var end objectlog.Head
	if request.Through.IsZero() || request.Debt != nil {
		end, err = log.objects.Head(ctx)
		if err != nil {
			return reply, err
		}
	}
	check := log.objects.Check
	if request.Debt != nil && log.samples != nil {
		check = log.objects.CheckHeld
		err = takeDebt(ctx, log.samples, request.Through, *request.Debt)
		reply.AwaitedBy = n.rosterRelay.logsAwaiting(request.Debt.Agent)
		for _, gap := range end.Gaps {
			reply.Gaps = append(reply.Gaps, gap.ID)
		}
	} else {
		err = log.objects.Contains(ctx, request.Through)
	}
	if err != nil {
		return reply, err
	}
	reply.Verdicts, err = check(ctx, request.Positions...)
	if err != nil {
		return reply, err
	}
	if request.Room != nil && log.samples != nil {
		err = wire.CheckCaller(ctx, wire.Identity{Role: wire.Aggregator, ID: request.Room.Aggregator})
		if err != nil {
			return reply, err
		}
		log.samples.SetRoom(*request.Room)
	}
	if len(request.Authors) > 0 && log.samples != nil {
		err = takeAuthors(ctx, log.samples, request.Authors)
		if err != nil {
			return reply, err
		}
	}
	reply.Usable, err = confirmCopies(ctx, log, request)
	reply.Head = log.objects.Applied().Position
	reply.Repairs = log.objects.Repairs()
	if log.samples != nil {
		reply.ForgottenBefore = log.samples.ForgottenBefore()
	}
	reply.Nodes = n.neighbours()
	reply.Clock = time.Now().UnixMilli() // Callers want a second opinion, and not their own.
	return reply, err
}

// takeDebt fails unless the log contains the agent's newest position. If it lacks that, the agent owes, whatever it says.
func takeDebt(ctx context.Context, log *samplelog.Log, newest objectlog.Position, debt header.Debt) error {
	err := wire.CheckCaller(ctx, wire.Identity{Role: wire.Agent, ID: debt.Agent})
	if err != nil {
		return err
	}
	verdicts, err := log.Objects().CheckHeld(ctx, newest)
	if err != nil {
		return err
	}
	err = verdicts[0].Err()
	switch {
	case err == nil:
		return log.NoteDebt(ctx, debt)
	case errors.Is(err, objectlog.ErrLacking):
		unsaved := log.NoteDebt(ctx, header.Debt{Agent: debt.Agent, Owes: true, Lifetime: debt.Lifetime})
		return cmp.Or(unsaved, err)
	}
	return err
}

// takeAuthors refuses an agent, whose key would otherwise hold up any host's writes in another's name.
func takeAuthors(ctx context.Context, log *samplelog.Log, authors []header.Author) error {
	caller, _ := wire.Caller(ctx)
	if caller.Role == wire.Agent {
		return wire.Errorf(wire.Denied, "an agent may speak only for itself")
	}
	return log.NoteAuthors(ctx, authors)
}

func (n *Node) neighbours() []string {
	k, err := n.currentManager()
	if err != nil {
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.neighbours
}

func confirmCopies(ctx context.Context, log *ownedLog, request storeapi.ConfirmRequest) ([]bool, error) {
	if len(request.Copies) == 0 {
		return nil, nil
	}
	if log.samples == nil {
		return nil, wire.Errorf(wire.Invalid, "the catalog's log has no sources")
	}
	var named []plan.Source
	for _, c := range request.Copies {
		named = append(named, c.Source)
	}
	snapshot, err := visibleSnapshot(ctx, log.samples, request.Through, named)
	if err != nil {
		return nil, err
	}
	usable := make([]bool, len(request.Copies))
	for i, c := range request.Copies {
		usable[i], err = isUsable(ctx, log.objects, snapshot, request.Through, c)
		if err != nil {
			return nil, err
		}
	}
	return usable, nil
}

// isUsable reports whether an agent's copy has every record of its source up to a cursor, and none that the log lacks.
func isUsable(ctx context.Context, log *objectlog.Log, snapshot *samplelog.Snapshot, through objectlog.Position, c storeapi.Copy) (bool, error) {
	verdicts, err := log.Check(ctx, c.Whole, c.Newest)
	if err != nil || slices.ContainsFunc(verdicts, func(v objectlog.Verdict) bool { return v != objectlog.Contained }) {
		return false, err
	}
	if through.IsZero() {
		through = snapshot.Head().Position
	}
	// The log contains both, so their numbers order them.
	if c.Whole.Seq >= through.Seq {
		return true, nil
	}
	missed, err := snapshot.Only(c.Source).Headers(ctx, nil, c.Whole, through)
	return len(missed) == 0, err
}

func headers(ctx context.Context, log *samplelog.Log, request storeapi.HeadersRequest) ([]header.Header, error) {
	// Either position may be the later. Both are checked, so a false number gains nothing.
	latest := request.UpTo
	if !latest.IsZero() && request.After.Seq > latest.Seq {
		latest = request.After
	}
	snapshot, err := visibleSnapshot(ctx, log, latest, request.Sources)
	if err != nil {
		return nil, err
	}
	found, err := snapshot.HeadersFor(ctx, request.Agent, request.Shards, request.After, request.UpTo)
	if err != nil {
		return nil, err
	}
	bytes := rowBytes * len(found)
	for _, h := range found {
		for _, change := range h.Written {
			bytes += metricBytes * len(change.Metrics)
		}
	}
	return found, chargeReply(ctx, bytes)
}

func sources(ctx context.Context, log *samplelog.Log, request storeapi.SourcesRequest) (storeapi.SourcesReply, error) {
	snapshot, err := visibleSnapshot(ctx, log, request.AtLeast, request.Sources)
	if err != nil {
		return storeapi.SourcesReply{}, err
	}
	reply := storeapi.SourcesReply{Position: snapshot.Head().Position}
	since := cmp.Or(request.Since, request.ListedFrom)
	switch {
	case request.During != nil:
		reply.Sources = snapshot.SourcesDuring(*request.During, request.Shards...)
	case since != 0:
		reply.Sources, reply.Past = snapshot.SourcesSince(since, request.Shards...)
	default:
		reply.Sources = snapshot.Sources(request.Shards...)
	}
	if request.SharesMetrics {
		reply.ShareMetrics()
	}
	bytes := rowBytes * len(reply.Sources)
	for _, set := range reply.MetricSets {
		bytes += metricBytes * len(set)
	}
	for _, row := range reply.Sources {
		bytes += metricBytes * len(row.Metrics)
	}
	return reply, chargeReply(ctx, bytes)
}

func (n *Node) status(ctx context.Context, log *ownedLog, _ wire.Empty) (storeapi.LogStatus, error) {
	end, err := log.objects.Head(ctx)
	if err != nil {
		return storeapi.LogStatus{}, err
	}
	stats := log.stats()
	status := storeapi.LogStatus{
		Log: log.objects.Number(), Owner: n.env.Self, Epoch: log.objects.Epoch(), Gaps: end.Gaps,
		Sources: int64(stats.Sources), Series: int64(stats.Series), MemoryBytes: stats.MemoryBytes,
		Blocks: int64(stats.Blocks), BlockBytes: stats.BlockBytes,
		Certificates: n.env.Credential.Endings(), Unconfined: n.env.Credential.Unconfined(), Refused: n.env.Credential.Refused(),
		NewestRevocation: n.env.Credential.NewestRevocation(), ClockLead: n.clocks.lead(),
	}
	if log.samples != nil {
		status.RetentionSeconds = int64(log.samples.Retention().Seconds())
		status.Mending, status.HoldsBacklogs = log.samples.Mending(), log.samples.HoldsBacklogs()
		status.GapsDoubtingRetention = log.samples.GapsDoubtingRetention()
		status.ImportRoomBytes = n.resources.ImportRoom()
		status.Offenders = log.samples.Offenders()
		status.Splits = log.samples.Splits()
	}
	status.HasCatalog = log.catalog != nil && !log.catalog.isEmpty()
	return status, nil
}

func listDisplaced(ctx context.Context, log *ownedLog, gapID string) (objectlog.Displaced, error) {
	return log.objects.Displaced(ctx, gapID)
}

func clearGap(ctx context.Context, log *ownedLog, id string) (wire.Empty, error) {
	return wire.Empty{}, log.objects.ClearGap(ctx, id)
}

func setRetention(ctx context.Context, log *samplelog.Log, retention time.Duration) (wire.Empty, error) {
	err := checkRetention(retention)
	if err != nil {
		return wire.Empty{}, wire.Errorf(wire.Invalid, "%v", err)
	}
	return wire.Empty{}, log.SetRetention(ctx, retention)
}

func repairBlock(ctx context.Context, log *samplelog.Log, id string) (storeapi.Repair, error) {
	lost, err := log.RepairBlock(ctx, id)
	if errors.Is(err, samplelog.ErrNoBlock) {
		return storeapi.Repair{}, nil
	}
	return storeapi.Repair{Found: true, LostSamples: lost}, err
}

func appendCatalog(ctx context.Context, log *catalogLog, request storeapi.CatalogAppend) (objectlog.Position, error) {
	return log.append(ctx, request)
}

func followCatalog(ctx context.Context, log *catalogLog, request storeapi.CatalogFollow) (storeapi.CatalogChanges, error) {
	changes, err := log.follow(ctx, request)
	if err != nil {
		return changes, err
	}
	bytes := 0
	if changes.Snapshot != nil {
		bytes = len(changes.Snapshot.Data)
	}
	for _, record := range changes.Records {
		bytes += entryBytes + len(record.Data)
	}
	return changes, chargeReply(ctx, bytes)
}

func snapshotCatalog(ctx context.Context, log *catalogLog, snapshot storeapi.CatalogRecord) (wire.Empty, error) {
	return wire.Empty{}, log.saveSnapshot(ctx, snapshot)
}
