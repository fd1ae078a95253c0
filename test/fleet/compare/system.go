//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/peers"
)

// system is something that is running, and that takes writes or queries.
type system struct {
	name, query string
	writes      []string
	// serving are the processes that answer queries. pids lists those and all others.
	serving []int
	pids    func() []int
	rewrite func(load.Request) load.Request
	stop    func() error

	// checked says that check judges its answers.
	checked bool
	check   func(context.Context, []*load.Log) (*check.Report, error)
	cluster *rig.Cluster
	writer  *fleet.Writer
	// originals, if it has any, are the hosts of which its simulated ones are copies.
	originals *originals
	// engines, if they have machines of their own, are not in cluster. The first is at query.
	engines  []*rig.Cluster
	machines []*rig.Machine
}

func (b *bench) add(s *system) (*system, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.systems = append(b.systems, s)
	// Loading is not timed, so it may use the whole machine.
	return s, rig.Pin(b.cores.all, s.pids()...)
}

func asIs(r load.Request) load.Request { return r }

// terrace starts a cluster with one engine, and with queries as its plan unless that is nil.
func (b *bench) terrace(ctx context.Context, name string, agents, aggregators int, queries []byte) (*system, error) {
	return b.up(ctx, name, rig.Config{Binary: b.Terrace, Agents: agents, Aggregators: aggregators}, queries)
}

// up is terrace for any binary and flags.
func (b *bench) up(ctx context.Context, name string, config rig.Config, queries []byte) (*system, error) {
	config.Dir, config.Engines = filepath.Join(b.dir, name), 1
	if queries != nil {
		config.Queries = []string{config.Dir + ".yaml"}
		if err := os.WriteFile(config.Queries[0], queries, 0o644); err != nil {
			return nil, err
		}
	}
	s := &system{name: name}
	if err := rig.StartOn(b.cores.serving, func() (err error) { s.cluster, err = rig.Up(ctx, config); return err }); err != nil {
		return nil, err
	}
	return b.addTerrace(s, s.cluster)
}

// addTerrace adds a system whose clusters have started. Queries go to the first.
func (b *bench) addTerrace(s *system, clusters ...*rig.Cluster) (*system, error) {
	s.rewrite, s.checked, s.query, s.writes = asIs, true, clusters[0].Query[0], s.cluster.WriteURLs()
	for _, c := range clusters {
		s.serving = append(s.serving, pidsOf(c, "engine")...)
	}
	s.stop = func() (err error) {
		for _, c := range clusters {
			err = errors.Join(err, c.Stop())
		}
		return err
	}
	s.pids = func() (pids []int) {
		for _, c := range clusters {
			pids = append(append(pids, pidsOf(c, "")...), c.PID())
		}
		return pids
	}
	s.check = func(ctx context.Context, logs []*load.Log) (*check.Report, error) {
		rules, record := check.DefaultOptions(), s.writer.Record()
		rules.Old = slices.Contains(b.Old, s.name)
		if s.originals != nil {
			record.Hosts, rules.Copies = append(record.Hosts, s.originals.writer.Record().Hosts...), s.originals.copies()
			rules.Unknown = s.originals.unknown
		}
		return check.Check(ctx, record, logs, rules)
	}
	return b.add(s)
}

// role returns the pids that a cluster's nodes of one role, or of any, have now.
func (s *system) role(role string) []int { return pidsOf(s.cluster, role) }

func pidsOf(c *rig.Cluster, role string) (pids []int) {
	e, err := rig.ReadEndpoints(c.Config.EndpointsFile())
	if err != nil {
		e = c.Endpoints
	}
	for _, p := range e.Processes {
		if p.PID > 0 && (role == "" || p.Role == role) {
			pids = append(pids, p.PID)
		}
	}
	return pids
}

func (s *system) wait(ctx context.Context) error {
	began := time.Now()
	_, err := rig.Command(ctx, s.cluster.Config.Binary, "wait", "--url", s.query, "--timeout", "30m")
	if err == nil {
		log.Printf("%s is ready after %.0fs", s.name, time.Since(began).Seconds())
	}
	return err
}

// peer starts a server, with the address to listen on as the value of a flag.
func (b *bench) peer(ctx context.Context, name string, program peers.Program, listen string, args ...string) (*system, error) {
	return b.peerOn(ctx, nil, name, program, listen, args...)
}

// peerOn starts it on a machine of the LAN, or on loopback if that is nil.
func (b *bench) peerOn(ctx context.Context, m *rig.Machine, name string, program peers.Program, listen string, args ...string) (*system, error) {
	binary, err := peers.Binary(program)
	if err != nil {
		return nil, err
	}
	return b.serve(ctx, m, name, program, binary, listen, args...)
}

// serve starts the binary of a program.
func (b *bench) serve(ctx context.Context, m *rig.Machine, name string, program peers.Program, binary, listen string, args ...string) (*system, error) {
	free, err := port.Free()
	if err != nil {
		return nil, err
	}
	dir, address := filepath.Join(b.dir, name), port.Address(free)
	if m != nil {
		address = fmt.Sprint(m.Address, ":", free)
	}
	if err := os.Mkdir(dir, 0o755); err != nil {
		return nil, err
	}
	output, err := os.Create(dir + ".log")
	if err != nil {
		return nil, err
	}
	defer output.Close()
	cmd := exec.CommandContext(context.WithoutCancel(ctx), binary, append(args, listen+"="+address)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = dir, output, output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if program == peers.VMAgent {
		// An agent allows itself two processors, and more would cost vmagent memory and wake-ups too.
		cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	}
	if err := rig.StartOn(b.cores.serving, func() error { return m.Inside(cmd.Start) }); err != nil {
		return nil, err
	}
	s := &system{name: name, query: "http://" + address, serving: []int{cmd.Process.Pid}, rewrite: asIs}
	s.writes, s.pids = []string{s.query + "/api/v1/write"}, func() []int { return s.serving }
	s.stop = func() error {
		err := cmd.Process.Kill()
		_ = cmd.Wait() // it reports the kill
		return err
	}
	if _, err := b.add(s); err != nil {
		return nil, err
	}
	for began := time.Now(); ; {
		if _, err := get(ctx, s.query+"/-/ready"); err == nil {
			return s, nil
		} else if time.Since(began) > time.Minute || !await.Sleep(ctx, 100*time.Millisecond) {
			return nil, fmt.Errorf("%s did not start: %w", name, err)
		}
	}
}

func (b *bench) prometheus(ctx context.Context) (*system, error) {
	// A retried batch is out of order, which Prometheus takes only with this window.
	config := filepath.Join(b.dir, "prometheus.yaml")
	if err := os.WriteFile(config, []byte("storage: {tsdb: {out_of_order_time_window: 1h}}\n"), 0o644); err != nil {
		return nil, err
	}
	return b.peer(ctx, "prometheus", peers.Prometheus, "--web.listen-address",
		"--config.file="+config, "--web.enable-remote-write-receiver", "--query.max-samples=1000000000")
}

func (b *bench) victoria(ctx context.Context, name string) (*system, error) {
	return b.victoriaOn(ctx, nil, name)
}

func (b *bench) victoriaOn(ctx context.Context, m *rig.Machine, name string, flags ...string) (*system, error) {
	// The limits are lifted so that it refuses nothing, and the offset so that it hides no fresh sample.
	s, err := b.peerOn(ctx, m, name, peers.VictoriaMetrics, "-httpListenAddr", append(flags,
		"-search.latencyOffset=1ms", "-search.maxUniqueTimeseries=10000000", "-search.maxQueueDuration=30s", "-maxInsertRequestSize=256MB")...)
	if err == nil {
		s.rewrite = func(r load.Request) load.Request { r.Expr = metricsQL(r.Expr); return r }
	}
	return s, err
}

// feed loads a fleet's history into a system, and then writes live until the row ends.
func (b *bench) feed(ctx context.Context, s *system, model fleet.Model, hosts int, start time.Time) error {
	return b.feedHosts(ctx, s, fleet.WriterConfig{Model: model, To: hosts, Start: start})
}

// feedHosts is feed for any hosts. If their history is thinned, what they write live is whole.
func (b *bench) feedHosts(ctx context.Context, s *system, hosts fleet.WriterConfig) error {
	err := s.loadHosts(ctx, hosts)
	if err == nil && hosts.Thin {
		hosts.Thin, hosts.After, hosts.Start = false, s.writer.Record(), time.Now()
		err = s.loadHosts(ctx, hosts)
	}
	if err == nil {
		b.background.Go(func() error { return s.writer.Live(ctx) })
	}
	return err
}

// load writes a fleet's history up to now.
func (b *bench) load(ctx context.Context, s *system, model fleet.Model, hosts int, start time.Time) error {
	return s.loadHosts(ctx, fleet.WriterConfig{Model: model, To: hosts, Start: start})
}

func (s *system) loadHosts(ctx context.Context, hosts fleet.WriterConfig) (err error) {
	// Version 1 is what every peer takes.
	hosts.URLs, hosts.Protocol, hosts.Once = s.writes, fleet.V1, s.cluster == nil
	s.writer, err = fleet.NewWriter(hosts)
	began := time.Now()
	for i := 0; i < 2 && err == nil; i++ {
		err = s.writer.Load(ctx, time.Now())
	}
	if err == nil {
		log.Printf("%s took %d samples in %.0fs", s.name, s.writer.Stats().Samples, time.Since(began).Seconds())
	}
	return err
}

// together runs steps at once. They keep the row's context, since what they start outlives them.
func together(steps ...func() error) error {
	errs := make(chan error)
	for _, step := range steps {
		go func() { errs <- step() }()
	}
	var err error
	for range steps {
		err = errors.Join(err, <-errs)
	}
	return err
}

var client = &http.Client{Transport: &http.Transport{DisableCompression: true}}

func get(ctx context.Context, url string) ([]byte, error) { return getBy(ctx, client, url) }

func getBy(ctx context.Context, client *http.Client, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	return sendBy(client, request)
}

func send(request *http.Request) ([]byte, error) { return sendBy(client, request) }

func sendBy(client *http.Client, request *http.Request) ([]byte, error) {
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode/100 != 2 {
		err = fmt.Errorf("%s: %s: %.300s", request.URL, response.Status, body)
	}
	return body, err
}
