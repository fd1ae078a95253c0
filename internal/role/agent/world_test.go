package agent_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/agent"
	"github.com/pellucid-freight/terrace/internal/role/agent/disk"
	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

const scrape = 15 * time.Second

var stale = math.Float64frombits(value.StaleNaN)

func now() int64 { return time.Now().UnixMilli() }

func ago(d time.Duration) int64 { return now() - d.Milliseconds() }

func pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

// world is a real raw store and some agents, under a fake clock.
type world struct {
	t     *testing.T
	store *storetest.Store
	rng   *rand.Rand
}

func simulate(t *testing.T, story func(*testing.T, *world)) {
	t.Helper()
	simulateWith(t, store.Config{}, story)
}

func simulateWith(t *testing.T, config store.Config, story func(*testing.T, *world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		story(t, &world{t: t, store: storetest.Start(t, config), rng: rand.New(rand.NewPCG(1, 0))})
	})
}

// machine runs one agent process after another.
type machine struct {
	wrapDisk func(disk.Disk) disk.Disk

	*world
	id   string
	disk *memdisk.Disk
	// folder, if set, takes the place of disk. It and the next three count from the next boot.
	folder     string
	ceiling    int64
	diskBudget int64
	binding    *storeapi.Binding
	// skew is how far its wall clock is ahead.
	skew atomic.Int64
	// scope, if it is set, has the sources on its certificate.
	scope atomic.Pointer[wire.Scope]
	// maxCallBytes, unless it is 0, is the size above which the store finds its calls too large.
	maxCallBytes atomic.Int64

	mu sync.Mutex
	// diskFault may fail a change of the disk. intercept stands between the agent and the store.
	diskFault func(operation string) error
	intercept func(method string, call func() error) error
	// readPriorities has that of each read of the store.
	readPriorities []schedule.Priority
	// hasNoSpareCores keeps the store from ever beginning a Background read.
	hasNoSpareCores bool

	agent    *agent.Agent
	registry *prometheus.Registry
	cancel   context.CancelFunc
	done     chan struct{}
}

func (w *world) machine(id string, options ...func(*machine)) *machine {
	m := &machine{world: w, id: id, disk: memdisk.New()}
	for _, option := range options {
		option(m)
	}
	m.boot()
	w.t.Cleanup(m.stop)
	return m
}

func (m *machine) setDiskFault(fault func(string) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.diskFault = fault
}

func (m *machine) setIntercept(intercept func(string, func() error) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.intercept = intercept
}

func (m *machine) beforeChange(operation string) error {
	m.mu.Lock()
	fault := m.diskFault
	m.mu.Unlock()
	if fault == nil {
		return nil
	}
	return fault(operation)
}

// intercepted is a machine's way to the store. An error of its intercept reaches the agent as a refusal, which its client does not retry.
type intercepted struct {
	machine *machine
	next    http.RoundTripper
}

func (i intercepted) RoundTrip(r *http.Request) (resp *http.Response, failure error) {
	i.machine.mu.Lock()
	intercept := i.machine.intercept
	if strings.HasSuffix(r.URL.Path, storeapi.ReadMethod) {
		i.machine.readPriorities = append(i.machine.readPriorities, schedule.PriorityOf(r.Context()))
	}
	waits := i.machine.hasNoSpareCores && schedule.PriorityOf(r.Context()) == schedule.Background
	i.machine.mu.Unlock()
	if waits {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	if scope := i.machine.scope.Load(); scope != nil {
		r = r.WithContext(wire.WithScope(r.Context(), *scope))
	}
	if limit := i.machine.maxCallBytes.Load(); limit > 0 && r.ContentLength > limit {
		return refusalWith(wire.Errorf(wire.TooLarge, "the call is too large"))
	}
	if intercept == nil {
		return i.next.RoundTrip(r)
	}
	_, method, _ := strings.Cut(r.URL.Path, "raw/")
	err := intercept("raw/"+method, func() error {
		resp, failure = i.next.RoundTrip(r) //nolint:bodyclose // It is closed below.
		if failure != nil {
			return nil //nolint:nilerr // It reaches the agent as it is.
		}
		// A reply that is delayed must outlast the node that sent it.
		body, err := io.ReadAll(resp.Body)
		_ = resp.Body.Close()
		resp.Body = io.NopCloser(bytes.NewReader(body))
		return err
	})
	if err == nil {
		return resp, failure
	}
	return refusalWith(wire.Errorf(wire.Unavailable, "%v", err))
}

func refusalWith(cause error) (*http.Response, error) {
	refusal := httptest.NewRecorder()
	refusal.Header().Set("Content-Type", "application/cbor")
	refusal.WriteHeader(http.StatusInternalServerError)
	err := cbor.NewEncoder(refusal).Encode(cause)
	return refusal.Result(), err
}

func (m *machine) boot() {
	caller := m.store.Net.Client(wire.Identity{Role: wire.Agent, ID: m.id})
	caller.Transport = intercepted{m, caller.Transport}
	client, err := storeapi.NewClient(storeapi.Config{Addresses: []string{storetest.URL}, HTTP: caller, Binding: m.binding})
	require.NoError(m.t, err)
	m.registry = prometheus.NewRegistry()
	options := agent.Options{
		ID: m.id, URL: "http://" + m.id, Budget: 1000 << 10, DiskBudget: m.diskBudget, Store: client, Disk: m.disk.Mount(m.beforeChange),
		Replicas: agent.ReplicaLabels{Replica: []string{"__replica__", "prometheus_replica"}}, Log: slog.New(slog.DiscardHandler), Metrics: m.registry,
		Clock: func() time.Time { return time.Now().Add(time.Duration(m.skew.Load())) },
	}
	if m.folder != "" {
		options.Disk = disk.Folder{Path: m.folder}
	}
	if m.wrapDisk != nil {
		options.Disk = m.wrapDisk(options.Disk)
	}
	if m.ceiling > 0 {
		options.Account = memory.New(m.ceiling)
	}
	ctx, cancel := context.WithCancel(context.Background())
	a, done := agent.New(options), make(chan struct{})
	m.agent, m.cancel, m.done = a, cancel, done
	go func() {
		defer close(done)
		assert.NoError(m.t, a.Run(ctx))
	}()
	pass(time.Second)
}

// stop shuts the agent down cleanly.
func (m *machine) stop() {
	m.cancel()
	<-m.done
}

// crash cuts the power.
func (m *machine) crash() {
	m.disk.Crash(m.rng)
	m.stop()
}

// reboot crashes, and starts on another disk if one is given.
func (m *machine) reboot(disk *memdisk.Disk) {
	m.crash()
	if disk != nil {
		m.disk = disk
	}
	m.boot()
}

func (m *machine) metric(name string) float64 {
	families, err := m.registry.Gather()
	require.NoError(m.t, err)
	for _, family := range families {
		if family.GetName() == "terrace_agent_"+name {
			return family.GetMetric()[0].GetCounter().GetValue() + family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	require.Fail(m.t, "no such metric", name)
	return 0
}

// point is one sample of a series of a host.
func point(name, host string, t int64, v float64, more ...string) series.Series {
	return series.Series{Labels: labels.FromStrings(append(more, "__name__", name, "host", host)...), Samples: []series.Sample{{T: t, F: v}}}
}

// run is a series c, with a sample every 15 s in a span.
func run(host string, from, to int64, more ...string) series.Series {
	s := point("c", host, 0, 0, more...)
	s.Samples = nil
	for _, t := range (pane.Grid{scrape.Milliseconds()}).Times(pane.Span{From: from, To: to}) {
		s.Samples = append(s.Samples, series.Sample{T: t, F: float64(t / 1000 % 100_000)})
	}
	return s
}

func (m *machine) write(all ...series.Series) {
	m.t.Helper()
	refusals, err := m.agent.Write(m.t.Context(), all)
	require.NoError(m.t, err)
	require.Empty(m.t, refusals)
}

// steady writes that series as time passes.
func (m *machine) steady(host string, d time.Duration) {
	m.t.Helper()
	for end := now() + d.Milliseconds(); now() < end; {
		pass(scrape)
		m.write(run(host, ago(scrape)+1, now()))
	}
}

// sums is a plan of sum(sum_over_time(c[5m])), which any sample changes.
func sums(generation uint64, history time.Duration, bytes int64, metrics ...string) *plan.Plan {
	p := &plan.Plan{SourceLabels: plan.DefaultSourceLabels(), Summaries: []*plan.Summary{{
		Kind: plan.Sum, Input: "sum_over_time(c[5m])", Grid: pane.Grid{scrape.Milliseconds()}, Tier: plan.Aggregator,
		History: history.Milliseconds(), Reach: (5 * time.Minute).Milliseconds(), Metrics: metrics,
		Reserved: map[plan.Tier]plan.Reservation{plan.Agent: {Bytes: bytes}},
	}}}
	p.SetGeneration(generation)
	return p
}

func (m *machine) prepare(p *plan.Plan, keep ...uint64) error {
	_, err := m.agent.Prepare(m.t.Context(), pull.PrepareRequest{Plan: p, Keep: keep})
	synctest.Wait()
	return err
}

func (w *world) logOf(host string) int {
	layout, err := w.store.Admin().Layout(w.t.Context())
	require.NoError(w.t, err)
	return layout.LogOf(plan.Source("host=" + host))
}

// request asks for the pane of generation 1 at or before t, over one host as of its log's head.
func (m *machine) request(host string, t int64) pull.PanesRequest {
	needed := pull.Needed{Source: plan.Source("host=" + host)}
	table, err := m.store.Admin().Sources(m.t.Context(), m.logOf(host), storeapi.SourcesRequest{Sources: []plan.Source{needed.Source}})
	require.NoError(m.t, err)
	for _, row := range table.Sources {
		needed.Newest = row.Newest
	}
	t = pane.Grid{scrape.Milliseconds()}.Floor(t)
	return pull.PanesRequest{
		Agent: m.id, Through: table.Position, Sources: []pull.Needed{needed},
		Wants: []pull.Want{{Key: pane.Key{Generation: 1}, Span: pane.Span{From: t, To: t}}},
	}
}

func (m *machine) panes(request pull.PanesRequest) (pull.PanesReply, error) {
	reply, err := m.agent.Panes(m.t.Context(), request)
	if wire.Is(err, wire.UnknownPlan) {
		require.NoError(m.t, m.prepare(sums(1, 24*time.Hour, 100<<10)))
		return m.agent.Panes(m.t.Context(), request)
	}
	return reply, err
}

// gives asks for a pane as an aggregator does, and reports whether that would take it. If so, it must equal the store's.
func (m *machine) gives(host string, t int64) bool {
	m.t.Helper()
	request := m.request(host, t)
	reply, err := m.panes(request)
	if err != nil || len(reply.Declined) > 0 || reply.Results[0].Err != nil {
		return false
	}
	confirmed, err := m.store.Admin().Confirm(m.t.Context(), m.logOf(host), storeapi.ConfirmRequest{Through: request.Through, Copies: reply.Copies})
	require.NoError(m.t, err)
	if !confirmed.Usable[0] {
		return false
	}
	evaluator, err := evaluate.Prepare(sums(1, 0, 100<<10))
	require.NoError(m.t, err)
	want := evaluator.Panes(m.t.Context(), m.store.Admin(), pull.SourcesOf(request.Sources), request.Wants)[0]
	require.Nil(m.t, want.Err)
	if m.request(host, t).Sources[0] != request.Sources[0] {
		return true // Somebody has written since the cursor, so either pane may have that or not.
	}
	if len(reply.Results[0].Blocks) == 0 {
		reply.Results[0] = evaluator.Panes(m.t.Context(), storage.QueryableFunc(noSamples), nil, request.Wants)[0]
	}
	wanted, err := want.Blocks[0].MarshalBinary()
	require.NoError(m.t, err)
	got, err := reply.Results[0].Blocks[0].MarshalBinary()
	require.NoError(m.t, err)
	if !bytes.Equal(wanted, got) {
		assert.Equal(m.t, m.stored(host), m.dump(m.agent, host, 0))
		require.Failf(m.t, "wrong pane", "%s gave one of %s at %d that is not the store's", m.id, host, t)
	}
	return true
}

func noSamples(int64, int64) (storage.Querier, error) { return storage.NoopQuerier(), nil }

// askSince asks for all panes from a time on, which starts a backfill of what the agent lacks.
func (m *machine) askSince(host string, since int64) {
	request := m.request(host, now())
	request.Wants[0].Span = pane.Grid{scrape.Milliseconds()}.Snap(pane.Span{From: since, To: now() + 600_000})
	_, _ = m.panes(request)
}

// requireGives gives the agent a moment to backfill.
func (m *machine) requireGives(host string, t int64) {
	m.t.Helper()
	if !m.gives(host, t) {
		pass(5 * time.Second)
		require.True(m.t, m.gives(host, t), "%s gives no pane of %s", m.id, host)
	}
}

// dump lists a store's samples of a host from a time on, bit for bit.
func (w *world) dump(from storage.Queryable, host string, since int64) (lines []string) {
	q, err := from.Querier(since, math.MaxInt64/4)
	require.NoError(w.t, err)
	defer q.Close()
	set := q.Select(w.t.Context(), true, nil, labels.MustNewMatcher(labels.MatchEqual, "host", host))
	for set.Next() {
		it := set.At().Iterator(nil)
		for kind := it.Seek(since); kind != chunkenc.ValNone; kind = it.Next() {
			lines = append(lines, line(set.At().Labels(), series.At(it, kind)))
		}
	}
	require.NoError(w.t, set.Err())
	return lines
}

func line(name labels.Labels, s series.Sample) string {
	if s.H != nil {
		return fmt.Sprint(name, s.T, *s.H)
	}
	return fmt.Sprint(name, s.T, s.F)
}

func (w *world) stored(host string) []string { return w.dump(w.store.Admin(), host, 0) }

// requireLevel checks that the agent comes to give a day of a host's panes, and then holds exactly what the store does.
func (m *machine) requireLevel(host string) {
	m.t.Helper()
	since := ago(24 * time.Hour)
	m.askSince(host, since)
	pass(5 * time.Second)
	m.requireGives(host, since)
	m.requireGives(host, now())
	require.Equal(m.t, m.dump(m.store.Admin(), host, since), m.dump(m.agent, host, since))
}
