//go:build linux

package upgrade

import (
	"errors"
	"flag"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

var (
	seed = flag.Uint64("seed", 1, "Seed of the data, the queries and the order in which nodes start.")
	keep = flag.String("keep", "", "Folder for the logs, records and answers. The default is kept only on failure.")
)

// mixLasts is longer than the time between two rounds.
const mixLasts = 20 * time.Second

// stopOrder is the one that the manual gives.
var stopOrder = []string{"agent", "aggregator", "engine", "controller", "raw"}

func TestThePlanAndItsHistorySurvive(t *testing.T) {
	fromEachRelease(t, func(u *upgrade) {
		before := u.newestQueries()
		u.run()
		require.Equal(u.T, before, u.activeQueries())
	})
}

func TestARolloutThatTheStopCutShortIsFinished(t *testing.T) {
	fromEachRelease(t, func(u *upgrade) {
		var installed int
		u.beforeStop = func() {
			// Each plan has up to four queries of its own, so five more tell this one from the last.
			u.Planned = []string{"min(node_load1)", "max(node_load1)", "sum(node_load1)", "min(queue_depth)", "max(queue_depth)"}
			u.Install(u.Nodes)
			installed = u.newestQueries()
		}
		u.run()
		require.Equal(u.T, installed, u.activeQueries())
	})
}

func TestAPlanIsInstalledRightAfterTheUpgrade(t *testing.T) {
	fromEachRelease(t, func(u *upgrade) {
		u.afterStart = func() { u.Install(u.Nodes) }
		u.run()
	})
}

// An operator can miss some machines, or put the old binary back on them. That may cost answers, but no right one, and no sample.
func TestNodesThatMissTheUpgradeOrGoBackDoNoHarm(t *testing.T) {
	fromEachRelease(t, func(u *upgrade) {
		for _, role := range []string{"agent", "aggregator", "engine"} {
			u.missed = append(u.missed, u.Nodes.Of(role)[0])
		}
		// The checker knows only the present contract, which an old engine's own answers do not keep.
		u.Balance(u.Nodes.Of("engine").Without(u.missed...))
		old := u.Binary
		u.whileMixed = func() {
			for _, binary := range []string{u.next, old, u.next} {
				u.Join(u.Nodes.Of("agent")[1])
				time.Sleep(mixLasts)
				u.restartMissed(binary)
			}
			u.Balance(u.Nodes.Of("engine"))
		}
		u.run()
	})
}

// upgrade is a world whose nodes start on a release.
type upgrade struct {
	*trial.World
	// next is the binary of the present source.
	next string
	// missed are the nodes that start on the release again. whileMixed must upgrade them.
	missed                             rig.Nodes
	beforeStop, whileMixed, afterStart func()
}

func fromEachRelease(t *testing.T, test func(*upgrade)) {
	forEachRelease(t, releasesToConvert, func(t *testing.T, release peers.Program) {
		old := trial.Released(t, release)
		next := cluster.Binary(t, "terrace")
		tr := trial.New(t, fleet.Model{Seed: *seed, Series: 200, Services: 20, Late: 0.01}, *keep)
		tr.Rivals = true
		u := &upgrade{World: trial.NewWorld(tr, old), next: next, beforeStop: func() {}, whileMixed: func() {}, afterStart: func() {}}
		u.MoreFlags = u.flagsOfRelease
		u.BootEmbeddedStore()
		u.BootCluster()
		test(u)
	})
}

// flagsOfRelease gives a controller of a release the addresses of etcd's members.
func (u *upgrade) flagsOfRelease(n *rig.Node) []string {
	if n.Role != "controller" || n.Binary == u.next {
		return nil
	}
	var members []string
	for _, c := range u.Nodes.Of("controller") {
		members = append(members, c.ID+"="+strings.Replace(c.URL, ":9000", ":9001", 1))
	}
	return []string{"--cluster", strings.Join(members, ",")}
}

// run stops the cluster while its hosts write, and starts it on the present source while queries arrive too.
func (u *upgrade) run() {
	var total trial.Totals
	defer u.T.Log(&total)
	u.changeHosts()
	u.beforeStop()
	for _, role := range stopOrder {
		u.Must(u.Stop(syscall.SIGTERM, u.Nodes.Of(role)...))
	}
	ready := u.Begin(trial.Excuse{Fault: "upgrade", Fail: u.Nodes.URLs(), AllEnginesRefuse: true})
	u.Live(&total, func() {
		u.startUpgraded()
		ready()
		upgraded := time.Now()
		u.afterStart()
		u.changeHosts()
		for _, host := range u.LiveHosts() {
			u.Must(host.AwaitWrite(upgraded))
		}
	})
}

// startUpgraded upgrades the store, starts every node on the present source in a random order, and waits until all are ready.
func (u *upgrade) startUpgraded() {
	command := []string{"upgrade"}
	for _, n := range slices.Concat(u.Nodes.Of("raw"), u.Nodes.Of("controller")) {
		command = append(command, string(n.Disk))
	}
	_, err := rig.Command(u.T.Context(), u.next, command...)
	u.Must(err)
	u.Binary = u.next
	for _, i := range u.Random.Perm(len(u.Nodes)) {
		if !slices.Contains(u.missed, u.Nodes[i]) {
			u.Nodes[i].Binary = u.next
		}
		u.Must(u.Start(u.Nodes[i]))
	}
	u.whileMixed()
	u.AwaitReady(u.Nodes...)
}

// restartMissed runs the missed nodes on a binary. A release may have refused their upgraded disks, and ended.
func (u *upgrade) restartMissed(binary string) {
	for _, n := range u.missed {
		err := u.Stop(syscall.SIGTERM, n)
		if n.Binary == u.next || !errors.Is(err, rig.ErrEnded) {
			u.Must(err)
		}
		n.Binary = binary
		u.Must(u.Start(n))
	}
}

// changeHosts moves one host to another agent. It also adds an agent, whose new host brings a backlog that has panes built again.
func (u *upgrade) changeHosts() {
	agents := u.Nodes.Of("agent")
	agent := agents[u.Random.IntN(len(agents))]
	hosts := u.LiveHosts()
	hosts[u.Random.IntN(len(hosts))].SendTo(agent)

	added := u.Make("agent", agent.Region)
	u.Boot(added)
	u.Join(added)
}

// activeQueries returns how many queries the active generation has.
func (u *upgrade) activeQueries() int {
	status := u.Status(u.Nodes)
	return queriesOf(status, status.Active)
}

// newestQueries returns how many the staged generation has, or else the active one.
func (u *upgrade) newestQueries() int {
	status := u.Status(u.Nodes)
	return queriesOf(status, max(status.Active, status.Staged))
}

func queriesOf(status admin.Status, generation uint64) int {
	i := slices.IndexFunc(status.Generations, func(g admin.Generation) bool { return g.Number == generation })
	return status.Generations[i].Queries
}
