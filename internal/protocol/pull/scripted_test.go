package pull

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// The shape of the whole fleet. Each region's merger has 88 or 89 children.
const fleetShards, fleetRegions = 355, 4

const (
	scriptedStep, scriptedGroups = 90_000, 3
	// scriptedSum is the value of each group, since shard n gives n+1.
	scriptedSum = fleetShards * (fleetShards + 1) / 2
)

// scriptedFleet has real pullers, rooms and caches on every node, and shards whose replies a test scripts.
type scriptedFleet struct {
	t       *testing.T
	plan    *plan.Plan
	catalog *plan.Catalog
	nodes   map[string]*scriptedAggregator
	// answer, unless nil, is called for each call that a shard serves. It may wait, and its error is that of every want.
	answer func(ctx context.Context, shard int, wants []Want) error

	mu sync.Mutex
	// floors are as an engine's round would give them now.
	floors []Floor
	// head is what shards reflect, and the only position that the store confirms.
	head objectlog.Position
	// isLost says whether packets between two nodes are.
	isLost func(from, to string) bool
	// written has the times that each shard has had written since its first cursor.
	written map[int]pane.Span
	// merges counts those of each slice, by its end. sent counts the slices that each shard has sent.
	merges map[int64]int
	sent   map[int]int
	// coldStarts counts the shards that a call for panes made an aggregator take up.
	coldStarts int
}

type scriptedAggregator struct {
	served
	puller *Puller
	pool   *Pool
	// The fleet's lock guards these. views has those of the shards that it serves.
	views  map[int]uint64
	caches map[string]*Cache
}

func newScriptedFleet(t *testing.T, aggregatorsOfARegion int, room int64) *scriptedFleet {
	s := &plan.Summary{Kind: plan.Sum, Input: "x", Grouping: plan.Grouping{Labels: []string{"id"}}, Grid: pane.Grid{scriptedStep}, Tier: plan.Agent, Partitions: 1, History: minSlice}
	s.Reserved = map[plan.Tier]plan.Reservation{
		plan.Aggregator: {Groups: scriptedGroups, Bytes: 512},
		plan.Engine:     {Groups: scriptedGroups, Bytes: 1 << 20, Disk: sliceBytes}, // So slices are the shortest.
	}
	f := &scriptedFleet{
		t: t, plan: &plan.Plan{Summaries: []*plan.Summary{s}}, catalog: new(plan.Catalog), nodes: map[string]*scriptedAggregator{},
		written: map[int]pane.Span{}, merges: map[int64]int{}, sent: map[int]int{},
	}
	f.plan.SetGeneration(1)
	f.plan.SetID(1)
	name := func(n int) string { return fmt.Sprintf("a%03d", n%(fleetRegions*aggregatorsOfARegion)) }
	for n := range fleetRegions * aggregatorsOfARegion {
		f.catalog.Nodes = append(f.catalog.Nodes, plan.Node{ID: name(n), Tier: plan.Aggregator, Region: strconv.Itoa(n % fleetRegions), URL: "http://127.0.0.1"})
		f.start(name(n), room)
	}
	for n := range fleetShards {
		floor := Floor{Shard: n, Region: strconv.Itoa(n % fleetRegions), Cursor: &objectlog.Position{RecordID: objectlog.RecordID{Seq: 1}}}
		f.catalog.Shards = append(f.catalog.Shards, plan.Shard{ID: n, Region: floor.Region, Aggregators: []string{name(n), name(n + fleetRegions), name(n + 1)}})
		f.floors = append(f.floors, floor)
		f.move(n, name(n))
	}
	return f
}

func (f *scriptedFleet) newPuller(id string, room *Room) *Puller {
	return NewPuller(NewRouter(scriptedLinks{f, id}, func() *plan.Catalog { return f.catalog }), id, room, 0)
}

func (f *scriptedFleet) start(id string, room int64) {
	a := &scriptedAggregator{served: served{}, pool: NewPool(64<<20, 12*time.Minute), views: map[int]uint64{}, caches: map[string]*Cache{}}
	a.pool.KeepOldFor(2 * time.Minute)
	a.puller = f.newPuller(id, NewRoom(plan.Aggregator, room, oneCore()))
	local := func(ctx context.Context, _ *plan.Plan, request ShardPanesRequest) (PanesReply, error) {
		return f.shardPanes(ctx, id, request)
	}
	wire.ServePing(a)
	ShardChanges.Handle(a, f.changes)
	ShardPanes.Handle(a, func(ctx context.Context, request ShardPanesRequest) (PanesReply, error) {
		switch {
		case len(request.Echo) > 0:
			return PanesReply{}, nil
		case len(request.Floors) == 1:
			return local(ctx, f.plan, request)
		}
		reply := f.merge(ctx, a, request, local)
		if request.Most > 0 && request.Floors[0].Cursor == nil && errorOfAny(reply.Results) == nil {
			return PanesReply{Withheld: 1 << 20}, nil
		}
		return reply, nil
	})
	f.nodes[id] = a
}

func errorOfAny(results []Result) error {
	for _, result := range results {
		if result.Err != nil {
			return result.Err
		}
	}
	return nil
}

// merge is what role/aggregator/regions.go does.
func (f *scriptedFleet) merge(ctx context.Context, a *scriptedAggregator, request ShardPanesRequest, local Local) PanesReply {
	merge := func(ctx context.Context, wants []Want) PanesReply {
		f.mu.Lock()
		for _, want := range wants {
			f.merges[want.Span.To]++
		}
		f.mu.Unlock()
		missing := request
		missing.Wants = wants
		return a.puller.Merge(ctx, f.plan, missing, local)
	}
	if request.Floors[0].Cursor != nil {
		return merge(ctx, request.Wants)
	}
	key := MergesOf(request.Floors)
	f.mu.Lock()
	if a.caches[key] == nil {
		a.caches[key] = a.pool.NewCache()
	}
	cache := a.caches[key]
	f.mu.Unlock()
	return cache.ShareMerged(ctx, f.plan, request, Logs{ChangesBetween: a.puller.Logs(nil).ChangesBetween, Confirm: f.confirm}, merge)
}

func (f *scriptedFleet) confirm(_ context.Context, _ storeapi.Positions, positions []objectlog.Position) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if slices.ContainsFunc(positions, func(position objectlog.Position) bool { return position != f.head }) {
		return ErrorOfVerdict(objectlog.Forgotten)
	}
	return nil
}

func (f *scriptedFleet) changes(_ context.Context, request ShardChangesRequest) (reply ShardChangesReply, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if span, isWritten := f.written[request.Shard]; isWritten && request.After.Seq == 1 {
		reply.Changed = pane.OfAll(span)
	}
	return reply, nil
}

func (f *scriptedFleet) shardPanes(ctx context.Context, id string, request ShardPanesRequest) (PanesReply, error) {
	floor := request.Floors[0]
	err := f.advanceToFloor(id, request)
	if err != nil {
		return PanesReply{}, err
	}
	await.Sleep(ctx, time.Duration(floor.Shard)*10*time.Millisecond)
	if f.answer != nil {
		err = f.answer(ctx, floor.Shard, request.Wants)
	}
	if err != nil {
		return PanesReply{Results: Failed(request.Wants, err)}, nil
	}
	if request.Most > 0 {
		return PanesReply{Withheld: 1 << 20}, nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	reply := PanesReply{Reflects: []objectlog.Position{f.head}}
	for _, want := range request.Wants {
		f.sent[floor.Shard]++
		reply.Results = append(reply.Results, Result{Blocks: []*summary.Block{f.blockOf(floor.Shard, want)}})
	}
	return reply, nil
}

func (f *scriptedFleet) advanceToFloor(id string, request ShardPanesRequest) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	floor := request.Floors[0]
	view, isServed := f.nodes[id].views[floor.Shard]
	switch {
	case floor.Cursor == nil && (!isServed || view != floor.Stamp.View):
		return wire.Errorf(wire.Unavailable, "%s did not give out that stamp", id)
	case !isServed && request.IfServed:
		return wire.Errorf(wire.Unavailable, "%s does not serve that shard", id)
	case !isServed:
		f.coldStarts++
	}
	return nil
}

func (f *scriptedFleet) blockOf(shard int, want Want) *summary.Block {
	times := want.Times(f.plan)
	builder := summary.NewBuilder(f.plan.Summaries[0], times)
	for id := range scriptedGroups {
		ref, _ := builder.Series(labels.FromStrings("id", strconv.Itoa(id)))
		for i := range times {
			builder.Add(ref, i, float64(shard+1))
		}
	}
	b, err := builder.Block()
	require.NoError(f.t, err)
	return b
}

// move is a round that gives a shard to an aggregator, in a new view. Its earlier aggregator forgets it.
func (f *scriptedFleet) move(shard int, to string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	floor := &f.floors[shard]
	if from := f.nodes[floor.Aggregator]; from != nil {
		delete(from.views, shard)
	}
	floor.Aggregator, floor.Stamp = to, Stamp{View: max(floor.Stamp.View, uint64(shard)<<8) + 1, Revision: 1}
	f.nodes[to].views[shard] = floor.Stamp.View
}

// moveOn gives a shard to the second aggregator of its list.
func (f *scriptedFleet) moveOn(shard int) { f.move(shard, f.catalog.Shards[shard].Aggregators[1]) }

// write gives a shard a new cursor, and late samples at some times.
func (f *scriptedFleet) write(shard int, span pane.Span) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.written[shard], f.floors[shard].Cursor = span, &objectlog.Position{RecordID: objectlog.RecordID{Seq: 2}}
}

// lose drops the packets between some nodes, from and until some times after now.
func (f *scriptedFleet) lose(from, until time.Duration, between func(from, to string) bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	began := time.Now()
	f.isLost = func(a, b string) bool {
		return time.Since(began) >= from && time.Since(began) < until && (between(a, b) || between(b, a))
	}
}

// scriptedLinks is the Transport of one node. A call waits while its packets are lost.
type scriptedLinks struct {
	*scriptedFleet
	from string
}

func (l scriptedLinks) RoundTrip(ctx context.Context, to wire.Peer, method string, request []byte) ([]byte, error) {
	awaitLink := func() error {
		for {
			l.mu.Lock()
			isLost := l.isLost != nil && l.isLost(l.from, to.ID)
			l.mu.Unlock()
			if !isLost || !await.Sleep(ctx, 200*time.Millisecond) {
				return ctx.Err()
			}
		}
	}
	err := awaitLink()
	if err != nil {
		return nil, err
	}
	reply, err := l.nodes[to.ID].RoundTrip(ctx, to, method, request)
	if err != nil {
		return nil, err
	}
	return reply, awaitLink()
}

// slicesWanted returns the want of so many slices.
func (f *scriptedFleet) slicesWanted(count int) Want {
	return Want{Key: f.plan.Summaries[0].Key, Span: pane.Span{From: 1, To: int64(count) * minSlice}}
}

// known returns what a round would tell an engine now.
func (f *scriptedFleet) known() Shards {
	f.mu.Lock()
	defer f.mu.Unlock()
	return Shards{Floors: append([]Floor(nil), f.floors...), News: make([][]News, fleetShards), MergeFrom: 3}
}

func (f *scriptedFleet) pullBy(engine *Puller, want Want) Result {
	ctx, cancel := context.WithTimeout(schedule.With(f.t.Context(), schedule.History), Timeout(schedule.History))
	defer cancel()
	return engine.Pull(ctx, f.plan, ShardPanesRequest{Wants: []Want{want}}, f.known()).Results[0]
}

func (f *scriptedFleet) newEngine() *Puller {
	return f.newPuller("engine", NewRoom(plan.Engine, 1<<30, oneCore()))
}

// pull has a new engine pull so many slices, and checks that each pane has each shard once. It returns how many came without a root.
func (f *scriptedFleet) pull(count int) (rootless int) {
	engine, want := f.newEngine(), f.slicesWanted(count)
	f.check(want, f.pullBy(engine, want))
	return int(testutil.ToFloat64(engine.metrics.rootless))
}

func (f *scriptedFleet) check(want Want, result Result) {
	require.Nil(f.t, result.Err)
	require.True(f.t, covers(result.Blocks, want.Times(f.plan)))
	for _, b := range result.Blocks {
		for i := range b.Times {
			var values []float64
			for at := range b.Pane(i).Present() {
				values = append(values, b.Pane(i).Value(at))
			}
			require.Equal(f.t, []float64{scriptedSum, scriptedSum, scriptedSum}, values)
		}
	}
}

// sleep lets time pass, after which each aggregator's report looks at its pool.
func (f *scriptedFleet) sleep(d time.Duration) {
	time.Sleep(d)
	for _, a := range f.nodes {
		a.pool.Used()
	}
}

// cost is the work that was done, once all calls have ended.
type cost struct {
	// merges counts each slice of each merge, and sent each slice that a shard sent.
	merges, sent, coldStarts int
}

// leastCost is that of so many slices with no fault.
func leastCost(slices int) cost {
	return cost{merges: slices * fleetRegions, sent: slices * fleetShards}
}

func (f *scriptedFleet) cost() cost {
	time.Sleep(time.Hour) // Calls outlast their callers.
	f.mu.Lock()
	defer f.mu.Unlock()
	c := cost{coldStarts: f.coldStarts}
	for _, count := range f.merges {
		c.merges += count
	}
	for _, count := range f.sent {
		c.sent += count
	}
	for id, a := range f.nodes {
		require.Zero(f.t, a.puller.room.Used(), id)
	}
	return c
}
