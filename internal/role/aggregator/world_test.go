package aggregator

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/alecthomas/units"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/durable/memdir"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/catalog"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

const minute = 60_000

// logs is so many that each has one shard.
const logs = 4

// inFirstLog returns a host's name, made longer until it belongs in log 0.
func inFirstLog(host string) string {
	for series.LogOf(plan.Source("host="+host), logs) != 0 {
		host += "'"
	}
	return host
}

// world is a real store and an aggregator on a fake clock. The test plays the engine, and all sources are in shard 0.
// The plan has one summary, sum(x).
type world struct {
	sealDelay time.Duration
	*testing.T
	*Aggregator
	raw  *storetest.Store
	plan *plan.Plan
	env  Env
	// memory is that of the next aggregator to start.
	memory *memory.Account
	agents map[string]*testAgent
	// at is a grid time shortly before the start, and cursor the engine's.
	at     int64
	cursor *objectlog.Position
}

func inWorld(t *testing.T, story func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, raw: storetest.Start(t, store.Config{Logs: logs}), agents: map[string]*testAgent{}, at: pane.Grid{minute}.Floor(time.Now().UnixMilli()) - minute}
		layout, err := w.raw.Admin().Layout(t.Context())
		require.NoError(t, err)
		sum := &plan.Summary{Kind: plan.Sum, Input: "x", Metrics: []string{"x"}, Grid: pane.Grid{minute}, Reach: 5 * minute, Tier: plan.Agent}
		w.plan = &plan.Plan{SourceLabels: layout.SourceLabels, Summaries: []*plan.Summary{sum}}
		w.plan.SetGeneration(1)
		w.plan.SetID(7)
		w.env = Env{
			Follower: followerOf(t, &plan.Catalog{}, w.plan), Store: w.raw.Client(wire.Aggregator, "self"), Clock: time.Now,
			Panes: memdir.New(), Index: statefile.File[ArchiveIndex](filepath.Join(t.TempDir(), "index")),
		}
		w.restart()
		story(w)
		time.Sleep(2 * time.Minute) // Calls that outlive their rounds end.
	})
}

// followerOf returns one that has a catalog on its disk, and no controller.
func followerOf(t testing.TB, c *plan.Catalog, plans ...*plan.Plan) *catalog.Follower {
	state := catalog.State{Catalog: c, Position: objectlog.Position{Log: objectlog.Catalog, Store: "s"}, Plans: map[uint64]*plan.Plan{}}
	for _, p := range plans {
		state.Plans[p.Generation] = p
	}
	saved := statefile.File[catalog.State](filepath.Join(t.TempDir(), "catalog"))
	require.NoError(t, saved.Save(state))
	return catalog.NewFollower(new(controlapi.Client), nil, saved, slog.New(slog.DiscardHandler))
}

func (w *world) restart() {
	n := &node.Node{ID: "self", Memory: w.memory, Peers: handlers{}, Transport: w, Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()}
	w.Aggregator = New(n, w.env, Config{Memory: units.GiB, Disk: units.GiB})
}

func (w *world) head() objectlog.Position {
	head, err := w.raw.Admin().Head(w.Context(), 0)
	require.NoError(w, err)
	return head.Position
}

// tryRound asks for the changes up to the log's head.
func (w *world) tryRound() (pull.ShardChangesReply, error) {
	request := pull.ShardChangesRequest{AtLeast: w.head(), After: w.cursor, Through: time.Now().Add(-w.sealDelay).UnixMilli(), ReportBytes: 1 << 20}
	reply, err := w.changes(w.Context(), request)
	if err == nil {
		w.cursor = &reply.Cursor
	}
	synctest.Wait()
	return reply, err
}

func (w *world) round() pull.ShardChangesReply {
	reply, err := w.tryRound()
	require.NoError(w, err)
	return reply
}

func (w *world) requestFor(span pane.Span) pull.ShardPanesRequest {
	s := w.plan.Summaries[0]
	return pull.ShardPanesRequest{Floors: []pull.Floor{{Cursor: w.cursor}}, PlanID: w.plan.ID, Wants: []pull.Want{{Key: s.Key, Span: s.Grid.Snap(span)}}}
}

// pull returns the sum in the last pane of a request, and the positions that it reflects.
func (w *world) pull(ctx context.Context, request pull.ShardPanesRequest) (sum float64, _ []objectlog.Position) {
	reply, err := w.panes(ctx, request)
	require.NoError(w, err)
	require.Nil(w, reply.Results[0].Err)
	for _, b := range reply.Results[0].Blocks {
		last := b.Pane(len(b.Times) - 1)
		for key := range last.Present() {
			sum = last.Value(key)
		}
	}
	return sum, reply.Reflects
}

// sum returns the pane at w.at.
func (w *world) sum() float64 {
	sum, _ := w.pull(w.Context(), w.requestFor(pane.Span{From: w.at, To: w.at}))
	return sum
}

// freshSum is sum without the caches.
func (w *world) freshSum() float64 {
	w.recent.Clear()
	w.merged.Clear()
	return w.sum()
}

func (w *world) standInRuns() int { return int(testutil.ToFloat64(w.standIns.runs)) }

func (w *world) late() []string { return w.report().Shards[0].Late }

// sample returns a series of one sample. The pairs are labels beside the name and the host.
func sample(name, host string, at int64, value float64, pairs ...string) series.Series {
	ls := labels.FromStrings(slices.Concat([]string{"__name__", name, "host", inFirstLog(host)}, pairs)...)
	return series.Series{Labels: ls, Samples: []series.Sample{{T: at, F: value}}}
}

// handlers is a wire.Server.
type handlers map[string]wire.Handler

func (h handlers) Serve(method string, handler wire.Handler) { h[method] = handler }

// RoundTrip calls an agent.
func (w *world) RoundTrip(ctx context.Context, to wire.Peer, method string, request []byte) ([]byte, error) {
	a := w.agents[to.ID]
	a.mu.Lock()
	dead := a.dead
	a.calls[method]++
	a.mu.Unlock()
	if dead {
		return nil, wire.Errorf(wire.Unavailable, "down")
	}
	return a.handlers[method](ctx, request)
}

// testAgent has just the samples that it is given, and describes them truly. It never fetches, and checks nothing.
type testAgent struct {
	world    *world
	writer   header.Writer
	handlers handlers
	samples  *memstore.Store

	mu             sync.Mutex
	newest         map[plan.Source]objectlog.Position
	dead, declines bool
	// countsBeats has it reply as an agent of 0.5.0 does.
	countsBeats bool
	// ignoresAlong has it evaluate only a request's own wants.
	ignoresAlong bool
	// isQuick is what it says of all wants.
	isQuick bool
	calls   map[string]int
	// evaluated has the wants of its calls for panes, and afterEvaluating runs before each reply.
	evaluated       []pull.Want
	afterEvaluating func()
}

func (w *world) agent(id string) *testAgent {
	a := &testAgent{
		world: w, writer: header.Writer{ID: id, Address: "http://" + id}, handlers: handlers{},
		samples: memstore.New(), newest: map[plan.Source]objectlog.Position{}, calls: map[string]int{},
	}
	pull.AgentPanes.Handle(a.handlers, a.panes)
	pull.AgentAsk.Handle(a.handlers, a.panes)
	wire.Ping.Handle(a.handlers, func(context.Context, wire.Empty) (wire.Empty, error) { return wire.Empty{}, nil })
	pull.AgentProgress.Handle(a.handlers, a.progress)
	w.agents[id] = a
	return a
}

// write stores series, and keeps them. The other agents keep them too, as if they had fetched them.
func (a *testAgent) write(s series.Series, others ...*testAgent) {
	client := a.world.raw.Client(wire.Agent, a.writer.ID)
	appended, err := client.Append(a.world.Context(), storeapi.Write{Writer: a.writer, Series: []series.Series{s}})
	require.NoError(a.world, err)
	require.Empty(a.world, appended.Refusals)
	for _, keeper := range append(others, a) {
		_, err := keeper.samples.Write(a.world.Context(), []series.Series{s})
		require.NoError(a.world, err)
		keeper.set(func() { keeper.newest[appended.Receipts[0].Source] = appended.Receipts[0].Position })
	}
}

func (a *testAgent) set(change func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change()
}

// callsOf returns how often a method has been called since the last time.
func (a *testAgent) callsOf(method string) (calls int) {
	a.set(func() { calls, a.calls[method] = a.calls[method], 0 })
	return calls
}

func (a *testAgent) panes(ctx context.Context, request pull.PanesRequest) (reply pull.PanesReply, _ error) {
	a.mu.Lock()
	if a.afterEvaluating != nil {
		defer a.afterEvaluating()
	}
	defer a.mu.Unlock()
	a.evaluated = append(a.evaluated, request.Wants...)
	sources := pull.SourcesOf(request.Sources)
	if a.declines {
		return pull.PanesReply{Declined: sources}, nil
	}
	evaluator, err := evaluate.Prepare(a.world.plan)
	if err != nil {
		return reply, err
	}
	for _, source := range sources {
		reply.Copies = append(reply.Copies, storeapi.Copy{Source: source, Whole: a.newest[source], Newest: a.newest[source]})
	}
	reply.Results, reply.HidesBeats = evaluator.Panes(ctx, a.samples, sources, request.Wants), !a.countsBeats
	reply.AreQuick = a.isQuick
	for i := 0; i < len(request.Along) && !a.ignoresAlong; i++ {
		reply.Along = append(reply.Along, evaluator.Panes(ctx, a.samples, sources, request.Along[i]))
	}
	return reply, nil
}

func (a *testAgent) progress(ctx context.Context, request pull.ProgressRequest) (reply pull.ProgressReply, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	sources := pull.SourcesOf(request.Sources)
	if a.declines {
		return pull.ProgressReply{Declined: sources}, nil
	}
	reply.Progress, err = evaluate.Progress(ctx, a.samples, a.world.plan.SourceLabels, sources, time.Now().UnixMilli())
	return reply, err
}
