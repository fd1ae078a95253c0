//go:build linux

package history

import (
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// storeKind is a raw store, and the faults that only it has.
type storeKind struct {
	start  func(*world)
	faults []fault
	// general picks among the faults that every store has. Without it, all are made.
	general *regexp.Regexp
}

// world is one cluster and its clients, with ways to pick victims.
type world struct {
	*trial.World
	// rollouts counts the faults that met a generation that was still staged.
	rollouts int
	// faultBegan and down are those of the present fault.
	faultBegan time.Time
	down       rig.Nodes
	// savedGeneration is the newest in the backup of the present loss, and followed ends that loss in the diary.
	savedGeneration uint64
	followed        func()
	// storeBack ends once the store has been seen to answer after the present loss.
	storeBack sync.WaitGroup
	// destroyed has the ids of the agents that are gone for good. An admin must give them up after a loss.
	destroyed []string
	// killedAtLoss has the ids of the nodes that were killed just before the last loss.
	killedAtLoss []string
	// gaveUpAt is when an admin last gave an agent's samples up. No recorded point that reads earlier times is mended.
	gaveUpAt time.Time
}

var stepped struct {
	once   sync.Once
	binary string
	err    error
}

// cutEvery is how often the logs of the altered build cut blocks.
const cutEvery = time.Minute

// alteredBinary returns a build whose clock can be stepped, and whose logs soon cut blocks.
func alteredBinary(t *testing.T) string {
	dir := filepath.Dir(cluster.Binary(t, "terrace"))
	stepped.once.Do(func() {
		stepped.binary, stepped.err = rig.BuildWithSteppedClock(context.Background(), dir, rig.CutEvery(cutEvery))
	})
	require.NoError(t, stepped.err)
	return stepped.binary
}

// This build changes package time, and so compiles everything again. CI runs this first, so that no cluster shares its cores with the compiler.
func TestTheAlteredBinaryBuilds(t *testing.T) {
	longtest.Skip(t)
	_, err := rig.Command(t.Context(), alteredBinary(t), "--version")
	require.NoError(t, err)
}

// booting has an item for each cluster that is loading its history, which takes several cores.
var booting = make(chan struct{}, 3)

func newWorld(t *testing.T, seed uint64, kind storeKind, binary string) *world {
	booting <- struct{}{}
	defer func() { <-booting }()
	tr := trial.New(t, fleet.Model{Seed: seed, Series: 200, Services: 20, Late: 0.01}, *keep)
	tr.Rivals = true
	w := &world{World: trial.NewWorld(tr, binary)}
	w.Extras = true
	kind.start(w)
	w.BootCluster()
	return w
}

func (w *world) all(role string) rig.Nodes { return w.Nodes.Of(role) }

func (w *world) pick(nodes rig.Nodes) *rig.Node { return nodes[w.Random.IntN(len(nodes))] }

func (w *world) one(role string) *rig.Node { return w.pick(w.all(role)) }

// another picks a different node of the same role.
func (w *world) another(n *rig.Node) *rig.Node { return w.pick(w.all(n.Role).Without(n)) }

// victim picks a node of a role: of the controllers the leader, and of the agents and raw nodes one that has a live host.
func (w *world) victim(role string) *rig.Node {
	switch role {
	case "controller":
		leader := w.Status(w.Nodes).Leader
		return w.Nodes.Where(func(n *rig.Node) bool { return n.ID == leader })[0]
	case "agent":
		return w.liveHost().Agents()[0]
	case "raw":
		return w.ownerOf(w.liveHost())
	default:
		return w.one(role)
	}
}

func (w *world) liveHost() *trial.Host {
	hosts := w.LiveHosts()
	return hosts[w.Random.IntN(len(hosts))]
}

func (w *world) region(name string) rig.Nodes {
	return w.Nodes.Where(func(n *rig.Node) bool { return n.Region == name })
}

// destroy kills an agent that never comes back.
func (w *world) destroy(agent *rig.Node) {
	w.Must(w.Stop(syscall.SIGKILL, agent))
	w.Forget(agent)
	hasTwin := slices.ContainsFunc(w.Nodes, func(n *rig.Node) bool { return n.ID == agent.ID })
	if !hasTwin {
		w.destroyed = append(w.destroyed, agent.ID)
	}
}

// awaitWrites waits until each live host that passes a test has had a batch acknowledged that it first sent after a time.
func (w *world) awaitWrites(since time.Time, chosen func(*trial.Host) bool) {
	w.T.Helper()
	for _, host := range w.LiveHosts() {
		if chosen(host) {
			w.Must(host.AwaitWrite(since))
		}
	}
}

func everyHost(*trial.Host) bool { return true }

func using(agents ...*rig.Node) func(*trial.Host) bool {
	return func(h *trial.Host) bool { return h.Uses(agents...) }
}

func notUsing(agents ...*rig.Node) func(*trial.Host) bool {
	return func(h *trial.Host) bool { return !h.Uses(agents...) }
}

// awaitUnavailable waits until one of the live hosts of some agents gets a 503.
func (w *world) awaitUnavailable(agents ...*rig.Node) {
	count := func() (n int64) {
		for _, h := range w.Hosts() {
			if h.Uses(agents...) {
				n += h.Unavailable.Load()
			}
		}
		return n
	}
	before := count()
	w.Await("a write gets 503", func() error {
		if count() == before {
			return fmt.Errorf("still %d", before)
		}
		return nil
	})
}

// heal ends all partitions, once it has seen that they bite.
func (w *world) heal() {
	w.Await("the partition drops a packet", w.Network.Bites)
	w.Must(w.Network.Heal())
}
