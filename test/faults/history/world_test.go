//go:build linux

package history

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/admin"
	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/fleet/check"
	"github.com/pellucid-freight/terrace/internal/fleet/load"
	"github.com/pellucid-freight/terrace/internal/fleet/rig"
	"github.com/pellucid-freight/terrace/internal/rawstore/cortextest"
	"github.com/pellucid-freight/terrace/test/cluster"
)

const (
	east, west, north = "east", "west", "north"
	// history is what each host sends first.
	history          = 45 * time.Minute
	queriesPerSecond = 10
)

// storeKind is a raw store, and the faults that only it has.
type storeKind struct {
	start  func(*world) store
	faults []fault
}

type store struct {
	// flags point a node at the store, and query is the base of its own query API.
	flags  []string
	query  string
	cortex *cortextest.Cluster
}

// world is one cluster and its clients. Only the test's goroutine changes it.
type world struct {
	t           *testing.T
	number      int
	dir, binary string
	random      *rand.Rand
	model       fleet.Model
	store       store
	nodes       []*node
	made        int
	hosts       []*host

	// engines are those that the queries go to.
	engines atomic.Pointer[[]string]
	client  *load.Client
	answers *load.Log
	diary   diary
}

var worlds atomic.Int32

var stepped struct {
	once   sync.Once
	binary string
	err    error
}

func newWorld(t *testing.T, seed uint64, kind storeKind, episodes []episode) *world {
	w := &world{
		t: t, number: int(worlds.Add(1)), random: rand.New(rand.NewPCG(seed, 1)), client: load.NewClient(),
		model: fleet.Model{Seed: seed, Series: 200, Services: 20, Late: 0.01},
	}
	var err error
	if w.binary = cluster.Binary(t, "terrace"); slices.ContainsFunc(episodes, func(e episode) bool { return e.stepsClock }) {
		stepped.once.Do(func() { stepped.binary, stepped.err = buildWithSteppedClock(filepath.Dir(w.binary)) })
		require.NoError(t, stepped.err)
		w.binary = stepped.binary
	}
	w.dir, err = os.MkdirTemp(*keep, fmt.Sprintf("terrace-history-%d-", w.number))
	require.NoError(t, err)
	t.Cleanup(func() {
		if w.client.Close(); t.Failed() || *keep != "" {
			t.Logf("logs, disks and answers are in %s", w.dir)
		} else {
			require.NoError(t, os.RemoveAll(w.dir))
		}
	})
	w.answers, err = load.CreateLog(filepath.Join(w.dir, "answers"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, w.answers.Close()) })

	w.makeFirewall()
	w.store = kind.start(w)
	for _, role := range []string{"controller", "aggregator", "engine", "agent"} {
		// With fewer engines or shards than these, every engine would hold every summary.
		regions := []string{east, west, north}
		switch role {
		case "agent":
			regions = slices.Repeat(regions, 3)
		case "engine":
			regions = append(regions, east)
		}
		for _, region := range regions {
			w.add(role, region)
		}
		w.restart(w.all(role)...)
	}
	w.balanceQueries(w.all("engine"))
	return w
}

// restart starts nodes, and waits until they are ready.
func (w *world) restart(nodes ...*node) {
	for _, n := range nodes {
		n.start()
	}
	for _, n := range nodes {
		n.awaitReady()
	}
}

// live puts the cluster under load, makes each fault in turn, and judges all that the clients saw.
func (w *world) live(episodes []episode, total *totals) {
	for i := range 10 {
		w.join(w.all("agent")[i%9], time.Now())
	}
	w.install(w.nodes)
	w.settle()
	w.requireSpreadSummaries()

	ctx, stop := context.WithCancel(w.t.Context())
	var clients sync.WaitGroup
	queries := w.random.Uint64()
	clients.Go(func() { w.query(ctx, queries) })
	clients.Go(func() { w.watch(ctx) })
	// What was recorded is judged even if the cluster gets stuck.
	defer func() {
		stop()
		clients.Wait()
		w.judge(total)
	}()
	for _, e := range episodes {
		w.play(e)
	}
	w.settle()
	w.diary.calmSince = time.Now()
	time.Sleep(5 * time.Second)
}

// settle waits until the newest generation serves everything.
func (w *world) settle() {
	w.await("terrace wait returns", func() error { return w.terrace(w.nodes, "wait", "--timeout", "20s") })
}

func (w *world) requireSpreadSummaries() {
	status, copies := w.status(w.nodes), 0
	for _, n := range status.Nodes {
		copies += n.Summaries
	}
	i := slices.IndexFunc(status.Generations, func(g admin.Generation) bool { return g.Number == status.Active })
	if summaries := status.Generations[i].Summaries; status.Staged == 0 {
		require.GreaterOrEqual(w.t, copies, 2*summaries, "each summary has two copies")
		require.Less(w.t, copies, len(w.all("engine"))*summaries, "some queries must need another engine's copy")
	}
}

func (w *world) balanceQueries(engines []*node) {
	var urls []string
	for _, n := range engines {
		urls = append(urls, n.url())
	}
	w.engines.Store(&urls)
}

// query sends dashboard queries to the engines of the moment. One in ten asks for raw, or for no lag.
func (w *world) query(ctx context.Context, seed uint64) {
	mix := load.Mix{Panels: fleet.Dashboard(), Services: w.model.Services, Longest: time.Hour}
	var seconds sync.WaitGroup
	defer seconds.Wait()
	for tick := time.Tick(time.Second); ; seed++ {
		engines := slices.Clone(*w.engines.Load())
		engines = append(engines, engines...)[seed%uint64(len(engines)):][:len(engines)]
		config := load.Config{Engines: engines, PerSecond: queriesPerSecond, Duration: time.Second, Seed: seed}
		config.Draw = func(random *rand.Rand, now time.Time) load.Request {
			r := mix.Draw(random, now)
			switch random.IntN(20) {
			case 0:
				r.Source = "raw"
			case 1:
				r.MaxLag = "0"
			}
			return r
		}
		seconds.Go(func() {
			if err := load.Drive(ctx, config, w.answers); err != nil {
				w.t.Error(err)
			}
		})
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

// watch notes each generation's state, and any node over its budget.
func (w *world) watch(ctx context.Context) {
	for i := 0; ctx.Err() == nil; i++ {
		engines := *w.engines.Load()
		asking, cancel := context.WithTimeout(ctx, time.Second)
		asked := time.Now()
		if status, err := (admin.Client{URL: engines[i%len(engines)]}).Status(asking); err == nil {
			w.diary.noteStatus(w.t, asked, status)
		}
		<-asking.Done()
		cancel()
	}
}

// await fails the test unless a step succeeds within the usual patience.
func (w *world) await(what string, step func() error) {
	w.t.Helper()
	deadline := time.Now().Add(cluster.Patience)
	for err := step(); err != nil; err = step() {
		if time.Now().After(deadline) {
			w.t.Fatalf("%s: still waiting until %s: %v", time.Now().Format(time.TimeOnly), what, err)
		}
		time.Sleep(250 * time.Millisecond)
	}
}

func (w *world) output(name string, args ...string) (string, error) {
	out, err := exec.Command(name, args...).Output()
	return string(out), err
}

func engineAmong(nodes []*node) string {
	return nodes[slices.IndexFunc(nodes, func(n *node) bool { return n.role == "engine" })].url()
}

// terrace runs a command against an engine among some nodes.
func (w *world) terrace(among []*node, args ...string) error {
	ctx, cancel := context.WithTimeout(w.t.Context(), cluster.Patience)
	defer cancel()
	_, err := rig.Command(ctx, w.binary, append(args, "--url", engineAmong(among))...)
	return err
}

func (w *world) status(among []*node) (status admin.Status) {
	asked := time.Now()
	w.await("the controller gives its status", func() (err error) {
		ctx, cancel := context.WithTimeout(w.t.Context(), 10*time.Second)
		defer cancel()
		status, err = admin.Client{URL: engineAmong(among)}.Status(ctx)
		return err
	})
	w.diary.noteStatus(w.t, asked, status)
	return status
}

// install stages a new generation. Were its summaries the same as the last one's, mixing the two would be harmless,
// and so invisible. So it has the dashboard's queries in another order, among others that differ each time.
func (w *world) install(among []*node) {
	const item = "  - name: "
	queries := strings.Split(string(fleet.Queries()), item)[1:]
	for i := range 1 + w.random.IntN(4) {
		queries = append(queries, fmt.Sprintf("extra%d\n    expr: sum by (service) (%s(http_requests_total[%ds]))\n",
			i, []string{"rate", "avg_over_time", "changes"}[w.random.IntN(3)], 90+15*w.random.IntN(40)))
	}
	w.random.Shuffle(len(queries), func(i, j int) { queries[i], queries[j] = queries[j], queries[i] })
	file := cluster.File(w.t, "queries.yaml", "queries:\n"+item+strings.Join(queries, item))
	w.await("a plan is admitted", func() error { return w.terrace(among, "plan", "install", file) })
}

// awaitSummaries waits until an engine answers from summaries of at least a generation, as of a moment after now.
func (w *world) awaitSummaries(engine *node, since time.Time, generation uint64) {
	w.await(engine.id+" serves fresh summaries", func() error {
		var body bytes.Buffer
		r := load.Instant("sum(rate(http_requests_total[5m]))", time.Now())
		r.Source = "summary"
		var e check.Envelope
		if a := w.client.Ask(w.t.Context(), []string{engine.url()}, r, &body); a.Status != http.StatusOK || json.Unmarshal(body.Bytes(), &e) != nil {
			return fmt.Errorf("HTTP %d: %s%s", a.Status, a.Failure, &body)
		}
		if min(*e.Terrace.AsOf, *e.Terrace.EvaluatedAt) < float64(since.Unix()+1) || *e.Terrace.Generation < generation {
			return fmt.Errorf("want generation %d as of %d, got %s", generation, since.Unix(), &body)
		}
		return nil
	})
}

func responseError(response *http.Response) error {
	text, _ := io.ReadAll(response.Body) // The status is the error.
	return fmt.Errorf("%s: %s", response.Status, text)
}
