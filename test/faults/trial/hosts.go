package trial

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// Host is a simulated host's sender, behind a balancer that deals its requests to agents.
type Host struct {
	Number int
	Writer *fleet.Writer
	// Unavailable counts the 503s that it got, and Contradicted the 400s that its rival got.
	Unavailable, Contradicted atomic.Int64

	trial *Trial
	route atomic.Pointer[route]
	turn  atomic.Int64
	// leave ends the live writes. It is nil unless they are running.
	leave atomic.Pointer[func()]
}

type route struct {
	agents rig.Nodes
	// all sends each request to every agent. Otherwise they take turns.
	all bool
}

// Enlist makes the next host, whose first sample is at start. It has sent nothing yet.
func (tr *Trial) Enlist(start time.Time, agents ...*rig.Node) *Host {
	return tr.enlist(fleet.WriterConfig{Protocol: fleet.Mixed, Start: start}, agents)
}

// EnlistUnlabelled returns the one host whose series have no source label. It is made at the first call.
func (tr *Trial) EnlistUnlabelled(start time.Time, agents ...*rig.Node) *Host {
	for _, h := range tr.Hosts() {
		if h.Number == fleet.Unlabelled {
			h.SendTo(agents...)
			return h
		}
	}
	return tr.enlist(fleet.WriterConfig{From: fleet.Unlabelled, Protocol: fleet.Mixed, Start: start}, agents)
}

// EnlistDirect makes a host that writes straight to a raw node.
func (tr *Trial) EnlistDirect(start time.Time, raw *rig.Node) *Host {
	return tr.enlist(fleet.WriterConfig{Protocol: fleet.V1, Once: true, Start: start}, rig.Nodes{raw})
}

// enlist makes a host with the next number, unless the configuration has one.
func (tr *Trial) enlist(config fleet.WriterConfig, agents rig.Nodes) *Host {
	tr.hostsMu.Lock()
	defer tr.hostsMu.Unlock()
	h := &Host{trial: tr, Number: cmp.Or(config.From, len(tr.hosts))}
	h.SendTo(agents...)
	balancer := httptest.NewServer(http.HandlerFunc(h.balance))
	tr.T.Cleanup(balancer.Close)
	tr.T.Cleanup(h.Leave)
	var err error
	config.Model, config.From, config.To, config.URLs = tr.Model, h.Number, h.Number+1, []string{balancer.URL}
	h.Writer, err = fleet.NewWriter(config)
	if err != nil {
		panic(err) // Only a model that no test could use gets here.
	}
	tr.hosts = append(tr.hosts, h)
	return h
}

// Hosts returns every host so far.
func (tr *Trial) Hosts() []*Host {
	tr.hostsMu.Lock()
	defer tr.hostsMu.Unlock()
	return slices.Clone(tr.hosts)
}

// LiveHosts returns the hosts that send each scrape as it falls due.
func (tr *Trial) LiveHosts() []*Host {
	return slices.DeleteFunc(tr.Hosts(), func(h *Host) bool { return !h.Live() })
}

// StopHosts ends all live writes.
func (tr *Trial) StopHosts() {
	for _, h := range tr.Hosts() {
		h.Leave()
	}
}

// Record returns all that has been sent so far.
func (tr *Trial) Record() *fleet.Record {
	record := &fleet.Record{Model: tr.Model}
	if len(tr.LiveHosts()) > 0 {
		record.Until = time.Now().UnixMicro()
	}
	for _, h := range tr.Hosts() {
		record.Hosts = append(record.Hosts, h.record())
	}
	return record
}

func (h *Host) record() fleet.HostRecord { return h.Writer.Record().Hosts[0] }

// SendTo deals the host's requests to some agents in turn.
func (h *Host) SendTo(agents ...*rig.Node) { h.route.Store(&route{agents: agents}) }

// CopyTo sends each of the host's requests to all of some agents.
func (h *Host) CopyTo(agents ...*rig.Node) { h.route.Store(&route{agents: agents, all: true}) }

// Agents returns the agents that the host writes to.
func (h *Host) Agents() rig.Nodes { return h.route.Load().agents }

// Uses reports whether the host writes to any of some nodes.
func (h *Host) Uses(nodes ...*rig.Node) bool {
	return slices.ContainsFunc(h.Agents(), func(n *rig.Node) bool { return slices.Contains(nodes, n) })
}

func (h *Host) balance(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	to := *h.route.Load()
	if !to.all {
		to.agents = to.agents[h.turn.Add(1)%int64(len(to.agents)):][:1]
	}
	replies := make(chan Reply, len(to.agents))
	for _, agent := range to.agents {
		go func() { replies <- h.forward(agent, r.Header.Clone(), body) }()
	}
	// One acknowledgement is a promise, whatever another agent says.
	var reply Reply
	for range to.agents {
		reply = <-replies
		if reply.Taken() {
			w.WriteHeader(http.StatusNoContent)
			return
		}
	}
	// The sender retries even a wrong refusal, so that the rest of the run can still be judged.
	w.Header().Set("Retry-After", reply.RetryAfter)
	http.Error(w, reply.String(), http.StatusBadGateway)
}

func (h *Host) forward(agent *rig.Node, header http.Header, body []byte) Reply {
	reply := h.trial.postGood(agent, header, body)
	if reply.Status == http.StatusServiceUnavailable {
		h.Unavailable.Add(1)
	}
	return reply
}

// Load sends all that is due by a time. The host must not be live.
func (h *Host) Load(until time.Time, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(h.trial.T.Context(), patience)
	defer cancel()
	return h.Writer.Load(ctx, until)
}

// GoLive sends any backlog, and then each scrape when it is due, until Leave.
func (h *Host) GoLive() {
	ctx, cancel := context.WithCancel(h.trial.T.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := h.Writer.Live(ctx); err != nil {
			h.trial.T.Error(err)
		}
	})
	if h.trial.Rivals {
		running.Go(func() { h.rival(ctx) })
	}
	h.leave.Store(new(func() {
		cancel()
		running.Wait()
	}))
}

// Live reports whether the host is between GoLive and Leave.
func (h *Host) Live() bool { return h.leave.Load() != nil }

// Leave ends the live writes, if there are any.
func (h *Host) Leave() {
	if leave := h.leave.Swap(nil); leave != nil {
		(*leave)()
	}
}

// AwaitWrite waits for the acknowledgement of a batch that was first sent after a time.
func (h *Host) AwaitWrite(since time.Time) error {
	return cluster.Await(fleet.HostName(h.Number)+" gets a write acknowledged", func() error { return h.acknowledged(since, 1) })
}

// AwaitRetries waits until no live host is left with a batch in doubt that it first sent before a time.
func (tr *Trial) AwaitRetries(before time.Time) error {
	return cluster.Await("writes are acknowledged", func() error {
		for _, h := range tr.LiveHosts() {
			if err := h.acknowledged(before, 0); err != nil {
				return err
			}
		}
		return nil
	})
}

// acknowledged fails unless all scrapes sent before a time, and some more, have been acknowledged.
func (h *Host) acknowledged(before time.Time, more int64) error {
	if r := h.record(); r.AckedBefore(math.MaxInt64) < r.SentBefore(before.UnixMicro())+more {
		return fmt.Errorf("the last retry of %s was for %s", fleet.HostName(h.Number), h.Writer.Stats().LastRetry)
	}
	return nil
}
