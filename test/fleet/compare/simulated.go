//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/uplink"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/directory"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// A simulated agent costs its aggregator what a real one does, but for the bytes: a connection, calls, turns, the time
// of an evaluation, and the store's confirmation of each reply that follows a write. It takes almost no processor time.
//
// Its source has each metric of the plan, so it is asked for every summary. Those series have only staleness markers,
// so its blank panes are right, and answers can be checked against the real hosts' samples alone.

const (
	// A call for history takes callTime, and its share of planTime. That is about what a full host, with a core to itself,
	// computes for the history of the 50 panels at every step.
	callTime, planTime = time.Millisecond, 2300 * time.Millisecond
	// simulatedInterval is the mean of the real hosts' intervals.
	simulatedInterval = 12 * time.Second
	// simulatedMemory is an agent's default summary memory.
	simulatedMemory = 48 << 20
	// countsPort is where the process tells its simulatedCounts, once all its agents have written.
	countsPort = 7000
)

// panesMethods are the names that a call for panes has had since release 0.4.1. A blank reply is the same in all.
var panesMethods = map[string]bool{"agent/panes5": true, pull.AgentPanes.Name: true}

// simulateCommand runs the simulated agents of one region.
type simulateCommand struct {
	Agents  int       `required:""`
	Region  string    `required:""`
	Address string    `required:""`
	Store   string    `required:""`
	Certs   string    `required:""`
	Metrics []string  `required:""`
	Start   time.Time `required:""`
}

// simulatedCounts is what the agents of one process have done.
type simulatedCounts struct {
	// HistoryCalls are the calls for panes other than the newest.
	HistoryCalls int64
}

func simulatedIdentity(region string, n int) wire.Identity {
	return wire.Identity{Role: wire.Agent, ID: fmt.Sprintf("simulated-%s-%d", region, n)}
}

func (c simulateCommand) Run(ctx context.Context) error {
	var historyCalls atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for n := range c.Agents {
		a := &simulatedAgent{historyCalls: &historyCalls, plans: map[uint64]*pricedPlan{}}
		if err := a.start(ctx, c, simulatedIdentity(c.Region, n)); err != nil {
			return err
		}
		group.Go(func() error { a.writeLive(ctx); return nil })
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", fmt.Sprint(c.Address, ":", countsPort))
	if err != nil {
		return err
	}
	serveUntilDone(ctx, listener, func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(simulatedCounts{historyCalls.Load()}) // The caller sees a failure.
	})
	return group.Wait()
}

func serveUntilDone(ctx context.Context, listener net.Listener, handler http.HandlerFunc) {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }() // It ends only by Close.
}

type simulatedAgent struct {
	writer       header.Writer
	store        *storeapi.Client
	finder       *directory.Finder
	historyCalls *atomic.Int64

	// writing is held during a write, so that a reply can wait for its receipt as a real agent's does.
	writing sync.Mutex

	mu     sync.Mutex
	newest objectlog.Position
	plans  map[uint64]*pricedPlan
}

// start serves the agent's methods, and writes the first samples of its source.
func (a *simulatedAgent) start(ctx context.Context, c simulateCommand, identity wire.Identity) error {
	credential, err := certs.Load(c.Certs, identity)
	if err != nil {
		return err
	}
	a.store, err = storeapi.NewClient(storeapi.Config{Addresses: []string{c.Store}, HTTP: node.StoreClient(credential)})
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", c.Address+":0")
	if err != nil {
		return err
	}
	a.writer = header.Writer{ID: identity.ID, Address: "https://" + listener.Addr().String(), Region: c.Region}
	methods := wire.HTTPServer{Mux: http.NewServeMux()}
	wire.ServePing(methods)
	for name := range panesMethods {
		wire.Method[pull.PanesRequest, pull.PanesReply]{Name: name}.Handle(methods, a.panes)
	}
	pull.AgentPrepare.Handle(methods, a.prepare)
	pull.AgentProgress.Handle(methods, func(context.Context, pull.ProgressRequest) (pull.ProgressReply, error) {
		return pull.ProgressReply{Budget: simulatedMemory}, nil
	})
	pull.AgentMeasure.Handle(methods, func(_ context.Context, request pull.MeasureRequest) (pull.MeasureReply, error) {
		return pull.MeasureReply{Sizes: make([]summary.Size, len(request.Summaries)), AgentBudget: simulatedMemory}, nil
	})
	dialer := &uplink.Dialer{Self: wire.Peer{ID: a.writer.ID, URL: a.writer.Address}, Credential: credential, Handler: methods.Mux, Log: slog.Default()}
	// Releases up to 0.4.1 have no directory, and connect to their agents.
	_, err = directory.Find.CallOwner(ctx, a.store, 0, directory.FindRequest{Agent: identity.ID})
	if !wire.Is(err, wire.Invalid) {
		a.finder = directory.NewFinder(ctx, a.store, identity.ID, c.Region, dialer.Keep)
	}
	serveUntilDone(ctx, tls.NewListener(listener, credential.Server()), func(w http.ResponseWriter, r *http.Request) {
		methods.Mux.ServeHTTP(w, r.WithContext(wire.WithCaller(r.Context(), certs.PeerOf(r.TLS))))
	})
	return a.write(ctx, c.Start, c.Metrics...)
}

// write stores a staleness marker of each of some metrics.
func (a *simulatedAgent) write(ctx context.Context, at time.Time, metrics ...string) error {
	w := storeapi.Write{Writer: a.writer}
	for _, metric := range metrics {
		w.Series = append(w.Series, series.Series{
			Labels:  labels.FromStrings("__name__", metric, "host", a.writer.ID),
			Samples: []series.Sample{{T: at.UnixMilli(), F: math.Float64frombits(value.StaleNaN)}},
		})
	}
	a.writing.Lock()
	defer a.writing.Unlock()
	appended, err := a.store.Append(ctx, w)
	if err != nil {
		return err
	}
	if len(appended.Refusals) > 0 || len(appended.Receipts) != 1 {
		return fmt.Errorf("the store refused samples of %s: %v", a.writer.ID, appended.Refusals)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.newest = appended.Receipts[0].Position
	a.finder.NoteWrite(appended)
	return nil
}

func (a *simulatedAgent) writeLive(ctx context.Context) {
	for pause := rand.N(simulatedInterval); await.Sleep(ctx, pause); pause = simulatedInterval {
		_ = a.write(ctx, time.Now(), "simulated") // If the store has the write after all, it refuses this agent's replies until the next.
	}
}

// pricedPlan is a plan, with the weight of all its history.
type pricedPlan struct {
	*plan.Plan
	total float64
}

// weightOf stands for the work of evaluating some panes.
func weightOf(s *plan.Summary, span pane.Span) float64 {
	return float64(s.Grid.Count(span) * max(1, s.Reserved[plan.Agent].Groups))
}

func (a *simulatedAgent) prepare(_ context.Context, request pull.PrepareRequest) (wire.Empty, error) {
	if request.DryRun {
		return wire.Empty{}, nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	p := &pricedPlan{Plan: request.Plan}
	if known := a.plans[p.ID]; known != nil {
		p.Plan = known.Join(p.Plan)
	}
	for _, s := range p.Summaries {
		if s.Twin == 0 {
			p.total += weightOf(s, pane.Span{From: 1, To: (24 * time.Hour).Milliseconds()})
		}
	}
	a.plans[p.ID] = p
	return wire.Empty{}, nil
}

func (a *simulatedAgent) panes(ctx context.Context, request pull.PanesRequest) (pull.PanesReply, error) {
	a.mu.Lock()
	p, whole := a.plans[request.PlanID], a.newest
	a.mu.Unlock()
	if whole.Seq < request.Sources[0].Newest.Seq {
		a.writing.Lock()
		whole = a.newest
		a.writing.Unlock()
	}
	var weight float64
	for _, want := range request.Wants {
		if p == nil || want.Summary(p.Plan) == nil {
			return pull.PanesReply{}, wire.Errorf(wire.UnknownPlan, "this agent lacks the plan")
		}
		weight += weightOf(want.Summary(p.Plan), want.Span)
	}
	if !schedule.PriorityOf(ctx).Newest() {
		a.historyCalls.Add(1)
		await.Sleep(ctx, callTime+time.Duration(float64(planTime)*weight/p.total))
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	copies := []storeapi.Copy{{Source: request.Sources[0].Source, Whole: whole, Newest: a.newest}}
	return pull.PanesReply{Results: pull.Blank(request.Wants), Copies: copies, HidesBeats: true}, nil
}
