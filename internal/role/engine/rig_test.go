package engine

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/alecthomas/units"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/catalog"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/engine/collector"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/storage/columns"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

// Engines on a real store, under testing/synctest. No controller ever answers them: they have a catalog on their disks.

const total = `sum(x)`

type rig struct {
	t     *testing.T
	store *storetest.Store
	state catalog.State
	// old is the time of a pane that is well behind the live ones.
	old int64
	// hooks has, by method, what each call must do first.
	hooks sync.Map
	// onPull, if it is set, sees each call for panes.
	onPull func(pull.ShardPanesRequest)
	// paneTime is how long the aggregator takes for each pane.
	paneTime time.Duration
	// sources is what it reports of each shard.
	sources census.Report
	// skew is how far the clocks of the aggregator and the engines are ahead.
	skew atomic.Int64
}

func (r *rig) now() time.Time { return time.Now().Add(time.Duration(r.skew.Load())) }

// before has f run when a method is next called. All its calls wait for that.
func (r *rig) before(method string, f func()) {
	var begun atomic.Bool
	done := make(chan struct{})
	r.hooks.Store(method, func() {
		if begun.CompareAndSwap(false, true) {
			f()
			close(done)
		}
		<-done
	})
}

// newRig has a plan for total, which engines a and b hold and c does not. One host has written a 1 at the old pane.
func newRig(t *testing.T) *rig {
	r := &rig{t: t, store: storetest.Start(t, store.Config{}), old: time.Now().Add(-20 * time.Minute).Truncate(time.Minute).UnixMilli()}
	p := &plan.Plan{Version: plan.Version, SourceLabels: plan.DefaultSourceLabels(), Summaries: []*plan.Summary{{
		Kind: plan.Sum, Input: "x", Grid: pane.DefaultGrid(), Reach: 300_000, History: 3_600_000, Engines: []string{"a", "b"},
		Reserved: map[plan.Tier]plan.Reservation{plan.Agent: {Bytes: 1 << 20}, plan.Engine: {Groups: 10, Bytes: 1 << 20}},
	}}}
	p.SetGeneration(1)
	p.SetID(100)
	r.state = catalog.State{
		Catalog: &plan.Catalog{
			SourceLabels: p.SourceLabels,
			Generations:  []plan.Generation{{Number: 1, ID: p.ID, State: plan.Active}},
			Nodes:        []plan.Node{{ID: "aggregator", Tier: plan.Aggregator, URL: "http://aggregator"}},
		},
		Plans:    map[uint64]*plan.Plan{1: p},
		Position: objectlog.Position{RecordID: objectlog.RecordID{Seq: 1}},
	}
	for _, id := range []string{"a", "b", "c"} {
		r.state.Catalog.Nodes = append(r.state.Catalog.Nodes, plan.Node{ID: id, Tier: plan.Engine, URL: "http://" + id})
	}
	r.serveShards(p)
	r.write("first", 1)
	return r
}

func (r *rig) write(host string, value float64) {
	r.store.Write(series.Series{Labels: labels.FromStrings("__name__", "x", "host", host), Samples: []series.Sample{{T: r.old, F: value}}})
}

// listen serves a host until ctx ends.
func (r *rig) listen(ctx context.Context, host string) wire.Server {
	mux := http.NewServeMux()
	r.store.Net.Listen(ctx, host, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if hook, ok := r.hooks.Load(strings.TrimPrefix(request.URL.Path, "/peer/v2/")); ok {
			hook.(func())()
		}
		mux.ServeHTTP(w, request)
	}), nil)
	wire.ServePing(wire.HTTPServer{Mux: mux})
	return wire.HTTPServer{Mux: mux}
}

// serveShards runs an aggregator that has no cache and no agents, so that all it says is what the store has now.
func (r *rig) serveShards(p *plan.Plan) {
	server, raw := r.listen(r.t.Context(), "aggregator"), r.store.Client(wire.Aggregator, "aggregator")
	pull.ShardChanges.Handle(server, func(ctx context.Context, request pull.ShardChangesRequest) (pull.ShardChangesReply, error) {
		reply := pull.ShardChangesReply{Cursor: request.AtLeast, Clock: r.now().UnixMilli(), Sources: r.sources}
		if request.After == nil {
			return reply, nil
		}
		headers, err := raw.Headers(ctx, 0, storeapi.HeadersRequest{Shards: []int{request.Shard}, After: *request.After, UpTo: request.AtLeast})
		for _, h := range headers {
			reply.Changed = reply.Changed.Merge(h.Changes()...)
		}
		return reply, err
	})
	sent := pull.NewRemembered(1 << 20)
	pull.ShardPanes.Handle(server, func(ctx context.Context, request pull.ShardPanesRequest) (pull.PanesReply, error) {
		if len(request.Floors) == 0 { // It only tests the link.
			return pull.PanesReply{}, nil
		}
		if r.onPull != nil {
			r.onPull(request)
		}
		for _, want := range request.Wants {
			await.Sleep(ctx, r.paneTime*time.Duration(len(want.Times(cmp.Or(request.Plan, p)))))
		}
		floor := request.Floors[0]
		table, err := raw.Sources(ctx, 0, storeapi.SourcesRequest{Shards: []int{floor.Shard}})
		if err != nil {
			return pull.PanesReply{}, err
		}
		var sources []plan.Source
		for _, row := range table.Sources {
			sources = append(sources, row.Source)
		}
		evaluator, err := evaluate.Prepare(cmp.Or(request.Plan, p))
		if err != nil {
			return pull.PanesReply{}, err
		}
		var reflected pull.Reflected
		samples := raw.Queryable(storeapi.ReadOptions{Observe: func(_ int, view storeapi.View) { reflected.Add(view.Position) }})
		results := evaluator.Panes(ctx, samples, sources, request.Wants)
		return sent.Reply(request, pull.PanesReply{Results: results, Reflects: reflected.Positions(), HidesBeats: true})
	})
}

type running struct {
	*Engine
	rig *rig
	// stop saves a checkpoint.
	stop func()
}

// start runs an engine on a folder until the test ends.
func (r *rig) start(id, dir string) running {
	ctx, cancel := context.WithCancel(r.t.Context())
	log := slog.New(slog.NewTextHandler(r.t.Output(), nil)).With("engine", id)
	transport := wire.HTTPTransport{Client: r.store.Net.Client(wire.Identity{Role: wire.Engine, ID: id})}
	raw, saved := r.store.Client(wire.Engine, id), statefile.File[catalog.State](filepath.Join(dir, catalogFile))
	require.NoError(r.t, saved.Save(r.state))
	panes, err := columns.Open(filepath.Join(dir, columnsFolder), log)
	require.NoError(r.t, err)
	n := &node.Node{ID: id, URL: "http://" + id, Peers: r.listen(ctx, id), Transport: transport, Log: log, Metrics: prometheus.NewRegistry()}
	e := New(n, Env{
		Follower: catalog.NewFollower(&controlapi.Client{Transport: transport, URLs: []string{"http://controller"}}, raw, saved, log),
		Store:    raw, Panes: panes, Checkpoint: statefile.File[collector.Checkpoint](filepath.Join(dir, checkpointFile)), Clock: r.now,
	}, Config{Memory: units.GiB})
	var ran sync.WaitGroup
	ran.Go(func() { e.Run(ctx) })
	stop := func() {
		cancel()
		ran.Wait()
	}
	r.t.Cleanup(func() {
		stop()
		time.Sleep(time.Minute) // Probes outlive their engine.
	})
	return running{e, r, stop}
}

// twoRounds lets the engines hear of every write, and repair their panes.
func twoRounds() { time.Sleep(31 * time.Second) }

// isolate cuts an engine off from the store and the aggregator, so that it learns nothing.
func (r *rig) isolate(id string, cut bool) {
	r.store.Net.SetCut(id, storetest.Host, cut)
	r.store.Net.SetCut(id, "aggregator", cut)
}

// outcome is what a client sees of total at the old pane.
type outcome struct {
	value    float64
	warnings []string
	asOf     time.Time
	behind   int
}

func (e running) ask(request query.Request) (outcome, error) {
	request.Query, request.Start, request.End = total, e.rig.old, e.rig.old
	request.MaxLag, request.MaxLagIsDefault = cmp.Or(request.MaxLag, query.DefaultMaxLag), request.MaxLag == 0
	answer, err := e.Queries.Query(e.rig.t.Context(), request)
	if err != nil {
		return outcome{}, err
	}
	defer answer.Close()
	got := outcome{asOf: time.UnixMilli(answer.AsOf), behind: answer.SourcesBehind}
	got.warnings, _ = answer.Notes(total)
	switch value := query.Plain(answer.Value).(type) {
	case promql.Vector:
		got.value = value[0].F
	case promql.Matrix:
		got.value = value[0].Floats[0].F
	}
	return got, nil
}

// drawn returns the answer from summaries to a request for drawing.
func (e running) drawn() outcome {
	e.rig.t.Helper()
	got, err := e.ask(query.Request{Origin: query.FromSummary, Draw: true})
	require.NoError(e.rig.t, err)
	return got
}
