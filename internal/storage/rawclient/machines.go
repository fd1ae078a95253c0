package rawclient

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

const (
	// rollCall is how long Machines waits for answers, and machineTimeout how long a question stays open.
	rollCall = 2 * time.Second
	// lastCall is how long it waits for the last of three or more.
	lastCall       = 500 * time.Millisecond
	machineTimeout = 10 * time.Second
	// lifeEvery is how often metrics are read on the same connection. It is well within SyncDelay.
	lifeEvery   = time.Minute
	startMetric = "process_start_time_seconds"
	// Replicated is the least number of machines among which the others can cover for one.
	Replicated = 3
)

// Machine is what one address of a ring says of its process.
type Machine struct {
	Address string
	// Silent means that it did not answer. The other fields are then zero, as they are if it does not tell when it started.
	Silent bool
	// Started is by the machine's clock, in Unix milliseconds, and Uptime is good to a second.
	Started int64
	Uptime  time.Duration
	// Unready means that it takes no writes yet, as while it reads its logs.
	Unready bool
	// Empty means that it is a Cortex ingester which had no block when its start was announced, or when it became ready: its disk is new, or its ring is.
	Empty bool
	// Damaged means that it has failed to write its log, as on a full disk. Its next start may drop all that follows.
	Damaged bool
	// Logged is the time up to which its log is whole, while its start is announced. It is 0 otherwise.
	Logged int64
	// IntactSince is an earlier start since which it has lost no write, while its start is announced. It is 0 otherwise.
	IntactSince int64
	// Lost is the last span in which each replica of Cortex may have lost writes, by name. It is nil if the ring's machines are listed.
	Lost map[string]pane.Span
	// Tally is nil unless it is one of several replicas of Cortex.
	Tally *Tally
	// Direct, Oldest, Follows and Origin are those of the embedded store's Start.
	Direct, Oldest, Follows int64
	Origin                  durable.Origin
}

// process follows whatever runs at one address. Its metrics are costly to gather, so they are read once a minute,
// and on a new connection: a process cannot restart and keep the old one.
type process struct {
	url *url.URL
	// remote has a client of its own, and so one connection.
	remote *Remote
	// aside has another, for the questions that no roll call waits for.
	aside    *Remote
	tallying tallying

	mu sync.Mutex
	// asking is closed when the open question has its answer. It is nil if there is none.
	asking chan struct{}
	silent bool
	// conn is the connection on which life was read.
	conn net.Conn
	life life
}

// life is what a process has said of itself.
type life struct {
	started int64
	// since is that moment on this process's clock.
	since                   time.Time
	unready, empty, damaged bool
	// announced means that terrace cortex has answered, which knows the disk before Cortex does.
	announced           bool
	logged, intactSince int64
	cortex              bool
	lost                map[string]pane.Span
	// read is when it said so.
	read time.Time
}

// Machines asks each address of a ring when its process started. With afresh it does not go by connections,
// which a load balancer keeps open across a restart behind it.
func (r *Remote) Machines(ctx context.Context, ring int, afresh bool) []Machine {
	ctx, cancel := context.WithTimeout(ctx, rollCall)
	defer cancel()
	if r.Syncs() {
		return []Machine{r.ownMachine(ctx)}
	}
	all := r.stores()[ring].machines
	answers, wasSilent := make([]chan struct{}, len(all)), make([]bool, len(all))
	for i, m := range all {
		answers[i], wasSilent[i] = m.ask(afresh, len(all) < Replicated)
	}
	// One machine is not waited for long, nor at all if it is known to be down: the ring serves without it, and readers are waiting.
	spare := len(all) >= Replicated
	known := spare && count(wasSilent) == 1
	answered, waiting := make(chan struct{}, len(all)), 0
	for i, answer := range answers {
		if !known || !wasSilent[i] {
			waiting++
			go func() { <-answer; answered <- struct{}{} }() // a question ends by itself
		}
	}
	for ; waiting > 0 && ctx.Err() == nil; waiting-- {
		if waiting == 1 && spare && !known {
			defer time.AfterFunc(lastCall, cancel).Stop()
		}
		select {
		case <-answered:
		case <-ctx.Done():
		}
	}
	found := make([]Machine, len(all))
	for i, m := range all {
		if found[i] = m.report(ctx.Err() != nil); spare && found[i].Started != 0 {
			found[i].Tally = m.tally(found[i].Started)
		}
	}
	return found
}

// FirstMissing returns the oldest of some pulses, given in rising order, that a read through any of a ring's addresses
// does not show, or 0. Replicas lose different amounts, and each address asks the two that answer it first.
func (r *Remote) FirstMissing(ctx context.Context, ring int, pulses []plan.Position) plan.Position {
	if len(pulses) == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, rollCall)
	defer cancel()
	all := r.stores()[ring].machines
	missing := make([]int, len(all))
	var reads sync.WaitGroup
	for i, m := range all {
		reads.Go(func() {
			held, err := readMarkers(ctx, m.remote.withMarkers(), PulseWriter, pulses[0]-1)
			missing[i] = slices.IndexFunc(pulses, func(p plan.Position) bool { return err == nil && !HasMarker(held, p) })
		})
	}
	reads.Wait()
	if missing = slices.DeleteFunc(missing, func(i int) bool { return i < 0 }); len(missing) == 0 {
		return 0
	}
	return pulses[slices.Min(missing)]
}

func count(flags []bool) (n int) {
	for _, set := range flags {
		if set {
			n++
		}
	}
	return n
}

// ask has the whole ring described too if the address may be a load balancer's.
func (m *process) ask(afresh, balanced bool) (answered chan struct{}, wasSilent bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.asking == nil {
		m.asking = make(chan struct{})
		known := m.conn
		if afresh {
			known = nil
		}
		go m.question(known, balanced)
	}
	return m.asking, m.silent
}

func (m *process) question(known net.Conn, balanced bool) {
	untraced, cancel := context.WithTimeout(context.Background(), machineTimeout)
	defer cancel()
	var conn net.Conn
	ctx := httptrace.WithClientTrace(untraced, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { conn = info.Conn }})
	status := m.remote.ping(ctx, m.url)
	answers := status != 0 && status < http.StatusBadGateway // a proxy answers for a machine that is down
	m.mu.Lock()
	found := m.life
	m.mu.Unlock()
	changed := answers && (conn != known || time.Since(found.read) > lifeEvery)
	if answers && (changed || found.unready) {
		// Readiness comes first, since the metrics say nothing of the disk before then.
		if unready := m.isUnready(ctx); changed || !unready {
			var err error
			found, err = m.readLife(ctx)
			found.unready = unready
			answers = !Unavailable(err) && ctx.Err() == nil // any other failure is that of a store without such a metric
		}
	}
	if answers && balanced && found.cortex {
		found.lost = lostBy(m.aside.readMembers(untraced, m.url))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.silent = !answers; answers {
		m.conn, m.life = conn, found
	} else {
		m.conn = nil // a proxy keeps it open
	}
	close(m.asking)
	m.asking = nil
}

func (m *process) isUnready(ctx context.Context) bool {
	refusal, refused := errors.AsType[*statusError](m.remote.ready(ctx, m.url))
	return refused && refusal.status == http.StatusServiceUnavailable
}

func (m *process) readLife(ctx context.Context) (found life, err error) {
	found.read = time.Now()
	resp, err := m.remote.getRoot(ctx, m.url, "/metrics")
	if err != nil {
		return found, err
	}
	defer discard(resp)
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(resp.Body)
	if len(families[startMetric].GetMetric()) == 0 {
		return found, err
	}
	found.started = int64(families[startMetric].GetMetric()[0].GetGauge().GetValue() * 1000)
	found.cortex = families["cortex_build_info"] != nil || families["terrace_cortex_empty"] != nil
	found.empty = found.cortex && families["cortex_ingester_memory_users"] != nil
	for _, blocks := range families["cortex_ingester_tsdb_blocks_loaded"].GetMetric() {
		found.empty = found.empty && blocks.GetGauge().GetValue() == 0
	}
	for _, announced := range families["terrace_cortex_empty"].GetMetric() {
		found.empty, found.announced = announced.GetGauge().GetValue() > 0, true
	}
	for _, logged := range families["terrace_cortex_logged_timestamp_seconds"].GetMetric() {
		found.logged = int64(logged.GetGauge().GetValue() * 1000)
	}
	for _, since := range families["terrace_cortex_intact_since_timestamp_seconds"].GetMetric() {
		found.intactSince = int64(since.GetGauge().GetValue() * 1000)
	}
	for _, failures := range families["cortex_ingester_tsdb_wal_writes_failed_total"].GetMetric() {
		found.damaged = found.damaged || failures.GetCounter().GetValue() > 0
	}
	// The machine's own clock says how long ago that was. Without it, the start passes for recent.
	found.since = time.Now()
	if now, err := http.ParseTime(resp.Header.Get("Date")); err == nil {
		found.since = found.since.Add(time.UnixMilli(found.started).Sub(now))
	}
	return found, nil
}

func (m *process) report(late bool) Machine {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.silent = m.silent || late && m.asking != nil
	if m.silent || m.life.started == 0 {
		return Machine{Address: m.url.Host, Silent: m.silent}
	}
	return Machine{
		Address: m.url.Host, Started: m.life.started, Uptime: time.Since(m.life.since),
		Unready: m.life.unready, Empty: m.life.empty && (!m.life.unready || m.life.announced), Damaged: m.life.damaged, Logged: m.life.logged,
		IntactSince: m.life.intactSince, Lost: m.life.lost,
	}
}
