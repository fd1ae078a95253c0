//go:build linux

package upgrade

import (
	"cmp"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/cluster"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/peers"
)

var (
	seed = flag.Uint64("seed", 1, "Seed of the data, the queries and the order of the nodes of a role.")
	mix  = flag.Duration("mix", 10*time.Second, "How long each mix of versions lasts. Over a minute, summaries that a mix holds up also pass max_lag.")
	keep = flag.String("keep", "", "Folder for the logs, records and answers. The default is kept only on failure.")
)

// order is the one that the documents give.
var order = []string{"raw", "controller", "engine", "aggregator", "agent"}

func TestMain(m *testing.M) { cluster.Main(m) }

func TestThePlanAndItsHistorySurvive(t *testing.T) {
	fromEachRelease(t, (*trial.World).BootEmbeddedStore, func(u *upgrade) {
		before := u.activeQueries()
		u.run(func() {})
		require.Equal(u.T, before, u.activeQueries())
	})
}

func TestPlansAreInstalledInEachMix(t *testing.T) {
	fromEachRelease(t, (*trial.World).BootEmbeddedStore, func(u *upgrade) { u.run(func() { u.Install(u.Nodes) }) })
}

// Engines go back one by one, once the plan has been made again for this release. They then come forward again.
func TestEnginesGoBackAfterTheUpgrade(t *testing.T) {
	fromRelease(t, peers.SecondRelease, (*trial.World).BootEmbeddedStore, func(u *upgrade) {
		var total trial.Totals
		defer u.T.Log(&total)
		u.Live(&total, func() {
			for _, role := range order {
				for _, n := range u.Nodes.Of(role) {
					u.replace(n)
				}
				if role == "raw" {
					time.Sleep(15 * time.Second) // the only pause that the changelog asks for
				}
			}
			u.Await("the plan is made again", func() error {
				if u.Status(u.Nodes).Active == 1 {
					return errors.New("the release's generation is still active")
				}
				return nil
			})
			u.Settle()
			for _, n := range u.Nodes.Of("engine") {
				u.restart(n, u.old, time.Now().Add(24*time.Hour))
			}
			u.Settle()
			u.linger(false, func() {})
			for _, n := range u.Nodes.Of("engine") {
				u.replace(n)
			}
		})
	})
}

func TestOnCortex(t *testing.T) {
	fromEachRelease(t, (*trial.World).BootCortex, func(u *upgrade) { u.run(func() {}) })
}

// upgrade is a world whose nodes start on the release. So do those that it gains later.
type upgrade struct {
	*trial.World
	old, next       string
	enginesUpgraded func()
}

func fromEachRelease(t *testing.T, bootStore func(*trial.World), test func(*upgrade)) {
	t.Parallel()
	for name, release := range map[string]peers.Program{"786a945": peers.FirstRelease, "3e0808c": peers.SecondRelease} {
		t.Run(name, func(t *testing.T) { fromRelease(t, release, bootStore, test) })
	}
}

func fromRelease(t *testing.T, release peers.Program, bootStore func(*trial.World), test func(*upgrade)) {
	if os.Getenv("TERRACE_TEST_LONG") == "" {
		t.Skip("set TERRACE_TEST_LONG=1")
	}
	t.Parallel()
	old, next := trial.Released(t, release), cluster.Binary(t, "terrace")
	tr := trial.New(t, fleet.Model{Seed: *seed, Series: 200, Services: 20, Late: 0.01}, *keep)
	tr.Rivals = true
	u := &upgrade{trial.NewWorld(tr, old), old, next, func() {}}
	if release == peers.FirstRelease {
		u.enginesUpgraded = tr.OldEngines()
	}
	bootStore(u.World)
	u.BootCluster()
	for _, engine := range u.Nodes.Of("engine") {
		u.RunsRelease(engine.URL, time.Now().Add(24*time.Hour))
	}
	test(u)
}

// run upgrades every node. It lingers, and calls inMix, after the first node of each role and after the last.
func (u *upgrade) run(inMix func()) {
	var total trial.Totals
	defer u.T.Log(&total)
	u.Live(&total, func() {
		for _, role := range order {
			nodes := u.Nodes.Of(role)
			u.Random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
			for i, n := range nodes {
				u.replace(n)
				last := i == len(nodes)-1
				if last && role == "engine" {
					u.enginesUpgraded()
				}
				if i == 0 || last {
					u.linger(role != "agent", inMix)
				}
			}
		}
		// The newest agents have now read their old disks. Each must take writes again.
		upgraded := time.Now()
		for _, host := range u.LiveHosts() {
			u.Must(host.AwaitWrite(upgraded.Add(-*mix)))
		}
	})
}

// replace restarts a node on the present source. Only its own clients may fail, and any query if it is the raw store.
func (u *upgrade) replace(n *rig.Node) {
	u.restart(n, u.next, time.Time{})
}

// restart runs a node on a binary, and notes up to when it runs the release: up to its restart, or later.
func (u *upgrade) restart(n *rig.Node, binary string, released time.Time) {
	u.T.Logf("%s restarting %s on %s", time.Now().Format(time.TimeOnly), n.ID, filepath.Base(binary))
	mended := u.Begin(trial.Excuse{Fault: "upgrade " + n.Role, Fail: []string{n.URL}, AllEnginesRefuse: n.Role == "raw"})
	n.Binary = binary
	u.Must(n.Restart(u.T.Context(), syscall.SIGTERM, nil))
	u.RunsRelease(n.URL, cmp.Or(released, time.Now()))
	u.AwaitReady(n)
	mended()
}

// linger gives a mix of versions the work in which they could misunderstand each other. A new host brings a backlog,
// which has panes built again, and another host moves. With enrol, the new host's agent is new too, and on the release.
func (u *upgrade) linger(enrol bool, inMix func()) {
	over := time.After(*mix)
	agents := u.Nodes.Of("agent")
	agent := agents[u.Random.IntN(len(agents))]
	hosts := u.LiveHosts()
	hosts[u.Random.IntN(len(hosts))].SendTo(agent)
	if enrol {
		agent = u.Make("agent", agent.Region)
		u.Boot(agent)
	}
	u.Join(agent)
	inMix()
	<-over
}

// activeQueries returns how many queries the active generation has.
func (u *upgrade) activeQueries() int {
	status := u.Status(u.Nodes)
	return status.Generations[slices.IndexFunc(status.Generations, func(g admin.Generation) bool { return g.Number == status.Active })].Queries
}
