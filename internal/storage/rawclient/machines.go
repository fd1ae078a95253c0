package rawclient

import (
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const (
	// rollCall is how long Machines waits for answers, and machineTimeout how long a question stays open.
	rollCall       = 2 * time.Second
	machineTimeout = 10 * time.Second
	startMetric    = "process_start_time_seconds"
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
}

// process follows whatever runs at one address. Its metrics are costly to gather, so they are read only
// on a new connection: a process cannot restart and keep the old one.
type process struct {
	url *url.URL
	// remote has a client of its own, and so one connection.
	remote *Remote

	mu sync.Mutex
	// asking is closed when the open question has its answer. It is nil if there is none.
	asking chan struct{}
	silent bool
	// conn is the connection on which started was read, and since is that moment on this process's clock.
	conn    net.Conn
	started int64
	since   time.Time
}

// Machines asks each address of a ring when its process started. With afresh it does not go by connections,
// which a load balancer keeps open across a restart behind it. Terrace's own store syncs, and is not asked.
func (r *Remote) Machines(ctx context.Context, ring int, afresh bool) []Machine {
	all := r.stores()[ring].machines
	ctx, cancel := context.WithTimeout(ctx, rollCall)
	defer cancel()
	answers, wasSilent := make([]chan struct{}, len(all)), make([]bool, len(all))
	for i, m := range all {
		answers[i], wasSilent[i] = m.ask(afresh)
	}
	// One machine that is known to be down is not waited for: the ring serves without it, and readers are waiting.
	spare := len(all) >= Replicated && count(wasSilent) == 1
	found := make([]Machine, len(all))
	for i, m := range all {
		late := false
		if !spare || !wasSilent[i] {
			select {
			case <-answers[i]:
			case <-ctx.Done():
				late = true
			}
		}
		found[i] = m.report(late)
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
			held, err := readMarkers(ctx, m.remote.withMarkers(), pulseWriter, pulses[0]-1)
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

func (m *process) ask(afresh bool) (answered chan struct{}, wasSilent bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.asking == nil {
		m.asking = make(chan struct{})
		known := m.conn
		if afresh {
			known = nil
		}
		go m.question(known)
	}
	return m.asking, m.silent
}

func (m *process) question(known net.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), machineTimeout)
	defer cancel()
	var conn net.Conn
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { conn = info.Conn }})
	var started int64
	var since time.Time
	answers := m.remote.ping(ctx, m.url) != 0
	changed := answers && conn != known
	if changed {
		var err error
		started, since, err = m.readStart(ctx)
		answers = !Unavailable(err) && ctx.Err() == nil // any other failure is that of a store without such a metric
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.silent = !answers; answers && changed {
		m.conn, m.started, m.since = conn, started, since
	}
	close(m.asking)
	m.asking = nil
}

func (m *process) readStart(ctx context.Context) (started int64, since time.Time, err error) {
	u := *m.url
	u.Path, u.RawPath = "/metrics", ""
	resp, err := m.remote.exchange(ctx, http.MethodGet, &u, nil, http.Header{})
	if err != nil {
		return 0, since, err
	}
	defer discard(resp)
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(resp.Body)
	if len(families[startMetric].GetMetric()) == 0 {
		return 0, since, err
	}
	started = int64(families[startMetric].GetMetric()[0].GetGauge().GetValue() * 1000)
	// The machine's own clock says how long ago that was. Without it, the start passes for recent.
	since = time.Now()
	if now, err := http.ParseTime(resp.Header.Get("Date")); err == nil {
		since = since.Add(time.UnixMilli(started).Sub(now))
	}
	return started, since, nil
}

func (m *process) report(late bool) Machine {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.silent = m.silent || late && m.asking != nil
	if m.silent || m.started == 0 {
		return Machine{Address: m.url.Host, Silent: m.silent}
	}
	return Machine{Address: m.url.Host, Started: m.started, Uptime: time.Since(m.since)}
}
