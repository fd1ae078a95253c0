//go:build linux

package soak

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/test/cluster"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

const (
	// headSpan is how much the raw store's head holds before its oldest hours move to a block.
	headSpan = 3 * time.Hour
	// plannedPast is more than any summary keeps, so that engines drop a pane for each that they add.
	plannedPast = 26 * time.Hour
	// claimLife is how long after a host moves its old agent lets it go, and its new one copies its past.
	claimLife = 15 * time.Minute
	// forebears are enough hosts to have every service and region.
	forebears = 4
)

// host is a sender, behind a proxy that lets it change agents. The soak's mutex guards the fields after writer.
type host struct {
	number int
	writer *fleet.Writer

	url   string
	agent int
	// left has, for each agent that the host has left, the samples that it had sent by then.
	left map[int]int64
	// moved is when it last changed agents, and brought is how many samples it had that the new one did not.
	moved   time.Time
	brought int64
	// leave ends the live writes. It is nil unless they are running.
	leave func()
}

// enlist makes a host whose first sample is at start.
func (s *soak) enlist(start time.Time, agent int, to string) *host {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := &host{number: len(s.hosts), url: to, agent: agent, left: map[int]int64{}}
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			s.mu.Lock()
			defer s.mu.Unlock()
			r.Out.URL, _ = url.Parse(h.url) // It is from the endpoints file.
			r.Out.Host = ""
		},
		ModifyResponse: func(r *http.Response) error {
			if r.StatusCode/100 != 2 && r.StatusCode != http.StatusServiceUnavailable && r.StatusCode != http.StatusTooManyRequests {
				s.t.Errorf("%s answered a good write with %s", r.Request.URL, r.Status)
			}
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			http.Error(w, err.Error(), http.StatusBadGateway)
		},
	})
	s.t.Cleanup(proxy.Close)
	var err error
	h.writer, err = fleet.NewWriter(fleet.WriterConfig{
		Model: s.model, From: h.number, To: h.number + 1, URLs: []string{proxy.URL}, Protocol: fleet.Mixed, Start: start,
	})
	if err != nil {
		panic(err) // The configuration is constant.
	}
	s.hosts = append(s.hosts, h)
	return h
}

func (s *soak) load(until time.Time, hosts ...*host) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*cluster.Patience)
	defer cancel()
	var g errgroup.Group
	for _, h := range hosts {
		g.Go(func() error { return h.writer.Load(ctx, until) })
	}
	return g.Wait()
}

func (s *soak) goLive(h *host) {
	ctx, cancel := context.WithCancel(s.t.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if err := h.writer.Live(ctx); err != nil {
			s.t.Error(err)
		}
	}()
	s.mu.Lock()
	defer s.mu.Unlock()
	h.leave = func() {
		cancel()
		<-ended
	}
}

// fillHead loads the hosts' last hours into the raw store before any cluster uses it, and returns when its head will be full.
// A cluster's first marker would make them late samples, and the head would then not move to a block for two hours.
func (s *soak) fillHead() (full time.Time) {
	number, err := port.Free()
	require.NoError(s.t, err)
	base := "http://" + port.Address(number)
	raw := exec.Command(cluster.Binary(s.t, "terrace"), "raw", "--data", s.disk("raw"), "--listen", port.Address(number))
	raw.SysProcAttr = rig.DieWithParent()
	require.NoError(s.t, raw.Start())
	defer func() { require.NoError(s.t, errors.Join(raw.Process.Signal(syscall.SIGTERM), raw.Wait())) }()
	require.NoError(s.t, cluster.Await("the raw store is ready", func() error { return cluster.Ready(base) }))

	full = time.Now().Add(*duration / 4).Round(time.Second)
	start := full.Add(-headSpan)
	for i := range agents * hostsPerAgent {
		s.enlist(start, i%agents, base+"/api/v1/write?direct=true")
	}
	for t := start.Add(30 * time.Minute); t.Before(time.Now()); t = t.Add(30 * time.Minute) {
		require.NoError(s.t, s.load(t, s.hosts...))
	}
	return full
}

// startHosts turns the hosts to their agents, and has a few others send the day before them.
func (s *soak) startHosts() {
	for _, h := range s.hosts {
		h.url = s.Agents[h.agent].Write
	}
	require.NoError(s.t, s.load(time.Now(), s.hosts...))
	live := slices.Clone(s.hosts)
	for _, h := range live {
		s.goLive(h)
	}
	for i := range forebears {
		s.enlist(time.Now().Add(-plannedPast), i, s.Agents[i].Write)
	}
	require.NoError(s.t, s.load(time.Now().Add(-headSpan+*duration/4), s.hosts[len(live):]...))
	// Summaries know of a source only once an agent has taken a write for it.
	require.NoError(s.t, s.awaitWrites(time.Now()))
}

func (s *soak) liveHosts() []*host {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h.leave == nil })
}

// awaitWrites waits until no live host is left with a batch in doubt that it first sent before a time.
func (s *soak) awaitWrites(before time.Time) error {
	return cluster.Await("writes are acknowledged", func() error {
		for _, h := range s.liveHosts() {
			if r := h.writer.Record().Hosts[0]; r.AckedBefore(math.MaxInt64) < r.SentBefore(before.UnixMicro()) {
				return fmt.Errorf("the last retry of %s was for %s", fleet.HostName(h.number), h.writer.Stats().LastRetry)
			}
		}
		return nil
	})
}

// retire ends a host's writes, and returns its agent.
func (s *soak) retire(h *host) int {
	s.mu.Lock()
	leave, agent := h.leave, h.agent
	h.leave = nil
	s.mu.Unlock()
	leave()
	return agent
}

func (s *soak) stopHosts() {
	for _, h := range s.liveHosts() {
		s.retire(h)
	}
}

// replaceHost retires a host for a new one, which may bring a backlog. Now and then two hosts also swap agents.
// So each agent always has as many live hosts, and what it uses has no reason to grow.
func (s *soak) replaceHost(random *rand.Rand) error {
	old := pick(random, s.liveHosts()...)
	agent, backlog := s.retire(old), pick(random, 0, 0, 5*time.Minute, 20*time.Minute, time.Hour, 3*time.Hour, 7*time.Hour)
	h := s.enlist(time.Now().Add(-backlog), agent, s.Agents[agent].Write)
	s.note("host replaced", "%d by %d on agent-%d, with a backlog of %v", old.number, h.number, agent, backlog)
	s.goLive(h)
	if a, b := pick(random, s.liveHosts()...), pick(random, s.liveHosts()...); random.IntN(4) == 0 && a.agent != b.agent {
		s.note("hosts swap agents", "%d of agent-%d and %d of agent-%d", a.number, a.agent, b.number, b.agent)
		s.mu.Lock()
		defer s.mu.Unlock()
		other := a.agent
		s.move(a, b.agent)
		s.move(b, other)
	}
	return nil
}

// move needs the soak's mutex.
func (s *soak) move(h *host, agent int) {
	sent := h.writer.Stats().Samples
	h.left[h.agent], h.moved, h.brought = sent, time.Now(), sent-h.left[agent]
	h.agent, h.url = agent, s.Agents[agent].Write
}

// sendLate holds a live host back for minutes, or has a host that is long gone deliver some of its past.
func (s *soak) sendLate(random *rand.Rand) error {
	if random.IntN(2) == 0 {
		h, hold := pick(random, s.liveHosts()...), between(random, time.Minute, 18*time.Minute)
		s.note("host held back", "%d for %v", h.number, hold)
		h.writer.Hold(h.number, time.Now().Add(hold))
		return nil
	}
	agent, age := random.IntN(agents), between(random, time.Hour, pick(random, 6*time.Hour, 24*time.Hour, 49*time.Hour))
	start := time.Now().Add(-age)
	h := s.enlist(start, agent, s.Agents[agent].Write)
	s.note("old samples", "host %d on agent-%d, from %v ago", h.number, agent, age)
	return s.load(start.Add(between(random, 10*time.Minute, 50*time.Minute)), h)
}

// record returns all that has been sent so far.
func (s *soak) record() *fleet.Record {
	s.mu.Lock()
	defer s.mu.Unlock()
	record := s.hosts[0].writer.Record()
	for _, h := range s.hosts[1:] {
		record.Hosts = append(record.Hosts, h.writer.Record().Hosts...)
	}
	return record
}

// duties returns how many samples each agent and the raw store have reason to hold, and how long each agent's slowest
// live host took to get its last batch acknowledged, or has waited so far.
func (s *soak) duties() (samples, lag map[string]float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	samples, lag = map[string]float64{}, map[string]float64{}
	for _, h := range s.hosts {
		id, sent := s.Agents[h.agent].ID, float64(h.writer.Stats().Samples)
		samples["raw"] += sent
		if samples[id] += sent; time.Since(h.moved) < claimLife {
			samples[id] -= float64(h.brought)
		}
		for agent, then := range h.left {
			if agent != h.agent {
				samples[s.Agents[agent].ID] += float64(then)
			}
		}
		if batches := h.writer.Record().Hosts[0].Batches; h.leave != nil && len(batches) > 0 {
			last := batches[len(batches)-1]
			if last.Acked == 0 {
				last.Acked = time.Now().UnixMicro()
			}
			lag[id] = max(lag[id], float64(last.Acked-last.Sent)/1e6)
		}
	}
	return samples, lag
}
