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
	"slices"
	"sync"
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
// If there are originals it gives the panes of one of those instead, as originals.go describes.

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
	// Among copies, one agent in lateOneIn writes leastDelay to mostDelay late, as the hosts of fleet.DefaultModel do.
	lateOneIn             = 100
	leastDelay, mostDelay = 30 * time.Second, 2 * time.Minute
	// A copy's markers are copyAhead of the clock, so its aggregator never takes a pane that the original has samples in for blank.
	copyAhead = 2 * simulatedInterval
	// slowCall is how long a slow agent takes over each call for history. Its aggregator stands in for it before then.
	slowCall = 45 * time.Second
	// startingAtOnce is how many agents of a process make their first write together.
	startingAtOnce = 16
)

// panesMethods are the names that a call for panes has had since release 0.4.1. A blank reply is the same in all.
var panesMethods = slices.Compact([]string{"agent/panes5", "agent/panes6", pull.AgentPanes.Name})

// simulateCommand runs the simulated agents of one region.
type simulateCommand struct {
	Agents  int       `required:""`
	Region  string    `required:""`
	Address string    `required:""`
	Store   string    `required:""`
	Certs   string    `required:""`
	Metrics []string  `required:""`
	Start   time.Time `required:""`
	// Originals is their socket, if there are any. The fleet has All simulated agents, of which these are numbered from First.
	Originals        string
	First, All, Slow int
}

// simulatedCounts is what the agents of one process have done.
type simulatedCounts struct {
	// HistoryCalls are the calls for panes other than the newest.
	HistoryCalls int64
	// GivenUp counts the calls to copies that failed or were not waited for, and Unknown has their times by metric.
	// A stand-in may have answered in the copy's place, from a store that lacks its samples.
	GivenUp int64
	Unknown map[string]pane.Spans
}

func (c *simulatedCounts) add(more simulatedCounts) {
	c.HistoryCalls, c.GivenUp = c.HistoryCalls+more.HistoryCalls, c.GivenUp+more.GivenUp
	for metric, spans := range more.Unknown {
		if c.Unknown == nil {
			c.Unknown = map[string]pane.Spans{}
		}
		c.Unknown[metric] = c.Unknown[metric].Union(spans)
	}
}

// sharedCounts are those that all agents of a process add to.
type sharedCounts struct {
	mu     sync.Mutex
	counts simulatedCounts
}

func (s *sharedCounts) add(more simulatedCounts) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.counts.add(more)
}

func (s *sharedCounts) tell(w http.ResponseWriter, _ *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = json.NewEncoder(w).Encode(s.counts) // The caller sees a failure.
}

func (s *sharedCounts) noteGivenUp(p *plan.Plan, request pull.PanesRequest) {
	s.add(simulatedCounts{GivenUp: 1})
	for _, want := range slices.Concat(request.Wants, slices.Concat(request.Along...)) {
		if of := p.Summary(want.Key); of != nil {
			for _, metric := range of.Metrics {
				s.add(simulatedCounts{Unknown: map[string]pane.Spans{metric: {want.Span}}})
			}
		}
	}
}

func simulatedIdentity(region string, n int) wire.Identity {
	return wire.Identity{Role: wire.Agent, ID: fmt.Sprintf("simulated-%s-%d", region, n)}
}

func (c simulateCommand) Run(ctx context.Context) error {
	counts := new(sharedCounts)
	var starting errgroup.Group
	starting.SetLimit(startingAtOnce)
	toOriginals := dialOriginals(c.Originals)
	for n := range c.Agents {
		a := &simulatedAgent{counts: counts, plans: map[uint64]*pricedPlan{}, liveMetrics: []string{"simulated"}}
		switch number := c.First + n; {
		case c.Originals == "":
		case isSlow(number, c.Slow, c.All):
			a.isSlow = true
		case isLate(number):
			a.liveMetrics, a.delay = c.Metrics, leastDelay+rand.N(mostDelay-leastDelay)
		default:
			a.original, a.liveMetrics, a.delay = &copier{toOriginals, number}, c.Metrics, -copyAhead
		}
		starting.Go(func() error {
			err := a.start(ctx, c, simulatedIdentity(c.Region, n))
			if err == nil {
				go a.writeLive(ctx)
			}
			return err
		})
	}
	if err := starting.Wait(); err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", fmt.Sprint(c.Address, ":", countsPort))
	if err != nil {
		return err
	}
	serveUntilDone(ctx, listener, counts.tell)
	<-ctx.Done()
	return nil
}

func isLate(number int) bool { return number%lateOneIn == lateOneIn/2 }

// isSlow spaces some slow agents evenly among all.
func isSlow(number, slow, all int) bool { return (number+1)*slow/all > number*slow/all }

func serveUntilDone(ctx context.Context, listener net.Listener, handler http.HandlerFunc) {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }() // It ends only by Close.
}

type simulatedAgent struct {
	writer header.Writer
	store  *storeapi.Client
	finder *directory.Finder
	counts *sharedCounts
	// original is nil if its panes are blank. Those of a slow or a late agent are, since they must be true to the store.
	original *copier
	isSlow   bool
	// Each live write has liveMetrics, and is late by delay.
	liveMetrics []string
	delay       time.Duration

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
	for _, name := range panesMethods {
		methods.Serve(name, func(ctx context.Context, body []byte) ([]byte, error) { return a.panes(ctx, name, body) })
	}
	methods.Serve(pull.AgentPrepare.Name, a.prepare)
	methods.Serve(pull.AgentMeasure.Name, a.measure)
	pull.AgentProgress.Handle(methods, func(context.Context, pull.ProgressRequest) (pull.ProgressReply, error) {
		return pull.ProgressReply{Budget: simulatedMemory}, nil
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
	if err := a.write(ctx, c.Start, c.Metrics...); err != nil {
		return err
	}
	return a.writeNow(ctx)
}

func (a *simulatedAgent) writeNow(ctx context.Context) error {
	return a.write(ctx, time.Now().Add(-a.delay), a.liveMetrics...)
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
		_ = a.writeNow(ctx) // If the store has the write after all, it refuses this agent's replies until the next.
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

func (a *simulatedAgent) measure(ctx context.Context, body []byte) ([]byte, error) {
	if a.original != nil {
		return a.original.call(ctx, pull.AgentMeasure.Name, body)
	}
	var request pull.MeasureRequest
	if err := wire.Decoder.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	return wire.Marshal(pull.MeasureReply{Sizes: make([]summary.Size, len(request.Summaries)), AgentBudget: simulatedMemory})
}

func (a *simulatedAgent) prepare(ctx context.Context, body []byte) ([]byte, error) {
	var request pull.PrepareRequest
	err := wire.Decoder.Unmarshal(body, &request)
	if err == nil && a.original != nil {
		_, err = a.original.call(ctx, pull.AgentPrepare.Name, body)
	}
	if err != nil {
		return nil, err
	}
	if !request.DryRun {
		a.learn(request.Plan)
	}
	return wire.Marshal(wire.Empty{})
}

func (a *simulatedAgent) learn(excerpt *plan.Plan) {
	a.mu.Lock()
	defer a.mu.Unlock()
	p := &pricedPlan{Plan: excerpt}
	if known := a.plans[p.ID]; known != nil {
		p.Plan = known.Join(p.Plan)
	}
	for _, s := range p.Summaries {
		if s.Twin == 0 {
			p.total += weightOf(s, pane.Span{From: 1, To: (24 * time.Hour).Milliseconds()})
		}
	}
	a.plans[p.ID] = p
}

func (a *simulatedAgent) panes(ctx context.Context, method string, body []byte) (reply []byte, err error) {
	var request pull.PanesRequest
	if err := wire.Decoder.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	a.mu.Lock()
	p, whole := a.plans[request.PlanID], a.newest
	a.mu.Unlock()
	if whole.Seq < request.Sources[0].Newest.Seq {
		a.writing.Lock()
		whole = a.newest
		a.writing.Unlock()
	}
	if p == nil || slices.ContainsFunc(request.Wants, func(want pull.Want) bool { return want.Summary(p.Plan) == nil }) {
		return nil, wire.Errorf(wire.UnknownPlan, "this agent lacks the plan")
	}
	if !schedule.PriorityOf(ctx).Newest() {
		a.counts.add(simulatedCounts{HistoryCalls: 1})
	}
	if a.original != nil {
		reply, err = a.original.call(ctx, method, body)
		if ctx.Err() != nil || err != nil {
			a.counts.noteGivenUp(p.Plan, request)
		}
	} else {
		reply, err = a.blank(ctx, p, request.Wants)
	}
	if err != nil {
		return nil, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return withField(reply, copiesField, []storeapi.Copy{{Source: request.Sources[0].Source, Whole: whole, Newest: a.newest}})
}

// blank returns a reply that lacks only its copies. For history it first waits as long as a host would compute.
func (a *simulatedAgent) blank(ctx context.Context, p *pricedPlan, wants []pull.Want) ([]byte, error) {
	var weight float64
	for _, want := range wants {
		weight += weightOf(want.Summary(p.Plan), want.Span)
	}
	switch priority := schedule.PriorityOf(ctx); {
	case a.isSlow && priority.Unhurried():
		await.Sleep(ctx, slowCall)
	case !priority.Newest():
		await.Sleep(ctx, callTime+time.Duration(float64(planTime)*weight/p.total))
	}
	return wire.Marshal(pull.PanesReply{Results: pull.Blank(wants), HidesBeats: true})
}
