//go:build linux

package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/cortextest"
	"github.com/pellucid-freight/terrace/test/cluster"
	"github.com/pellucid-freight/terrace/test/faults/diary"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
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
	// general picks among the faults that every store has. Without it, all are made.
	general *regexp.Regexp
}

type store struct {
	// flags point a node at the store, and query is the base of its own query API.
	flags []string
	query string
	// rings is empty for the embedded store.
	rings []*cortextest.Cluster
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
	diary   diary.Diary
	// rollouts counts the faults that met a generation that was still staged.
	rollouts int
	// badStatus is set if an agent refuses a good write for good.
	badStatus atomic.Pointer[error]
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
	clients.Go(func() { w.diary.Watch(ctx, w.t, func() []string { return *w.engines.Load() }) })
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
	w.diary.Calm()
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

func (w *world) balanceQueries(engines []*node) { w.engines.Store(new(urls(engines))) }

// query sends dashboard queries to the engines of the moment.
func (w *world) query(ctx context.Context, seed uint64) {
	mix := load.Mix{Panels: fleet.Dashboard(), Services: w.model.Services, Longest: time.Hour}
	var seconds sync.WaitGroup
	defer seconds.Wait()
	for tick := time.Tick(time.Second); ; seed++ {
		engines := slices.Clone(*w.engines.Load())
		engines = append(engines, engines...)[seed%uint64(len(engines)):][:len(engines)]
		config := load.Config{Engines: engines, PerSecond: queriesPerSecond, Duration: time.Second, Seed: seed, Draw: diary.Draw(mix)}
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

// await fails the test unless a step succeeds within the usual patience.
func (w *world) await(what string, step func() error) {
	w.t.Helper()
	if err := cluster.Await(what, step); err != nil {
		w.t.Fatal(err)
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
	w.diary.NoteStatus(w.t, asked, status)
	return status
}

// install stages a new generation.
func (w *world) install(among []*node) {
	file := cluster.File(w.t, "queries.yaml", diary.Plan(w.random))
	w.await("a plan is admitted", func() error { return w.terrace(among, "plan", "install", file) })
}

// awaitSummaries waits until an engine answers from summaries of at least a generation, as of a moment after now.
func (w *world) awaitSummaries(engine *node, since time.Time, generation uint64) {
	w.await(engine.id+" serves fresh summaries", func() error { return diary.Fresh(w.t.Context(), w.client, engine.url(), since, generation) })
}
