//go:build linux

package history

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/pellucid-freight/terrace/test/cluster"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// coreRestored takes the embedded store and all controllers back to one moment, as when they share a machine. What they forget
// has a generation, an agent and hosts in it, whose numbers and shards the catalog will give out again.
func coreRestored(w *world) harm {
	core := slices.Concat(w.all("raw"), w.all("controller"))
	each := func(step func(*rig.Node) error) {
		for _, n := range core {
			w.Must(step(n))
		}
	}
	w.Settle()
	newest := w.Status(w.Nodes).Active
	over := w.Begin(trial.Excuse{Fault: "the backup", AllEnginesRefuse: true})
	w.lossFrom = time.Now()
	each((*rig.Node).Pause)
	each(func(n *rig.Node) error { return n.Disk.BackUp() })
	each((*rig.Node).Resume)
	w.awaitWrites(time.Now(), everyHost)
	w.Settle()
	over()

	agent := w.Make("agent", trial.East)
	w.Boot(agent)
	w.Join(agent)
	w.Join(w.another(agent))
	w.Install(w.Nodes)
	w.Settle()
	var followed func()
	return harm{
		// Each node that has seen the lost changes restarts itself.
		down: core, restarting: w.all("engine"), noRaw: true,
		begin: func() {
			w.Must(w.Stop(syscall.SIGKILL, core...))
			each(func(n *rig.Node) error { return n.Disk.Restore() })
			followed = w.CatalogRestored(newest)
		},
		mend: func() {
			w.Boot(core...)
			w.awaitWholeStore(time.Now())
			// Another plan takes the lost one's number.
			w.Install(w.Nodes)
			w.Settle()
			followed()
		},
	}
}

var refilled = regexp.MustCompile(`(?m)^terrace_agent_(sources_refilling 0|samples_refilled_total [1-9].*)$`)

// lostAfterRefill has an agent lose its disk and copy it from the store, which then loses the newest of those samples.
// The agent no longer knows when they arrived, and has the only copy.
func lostAfterRefill(w *world, host *trial.Host, store rollback) harm {
	agent := host.Agents()[0]
	h := rolledBackStore(w, host, store, harm{})
	over := w.Begin(trial.Excuse{Fault: "the loss of the agent's disk", Fail: rig.Nodes{agent}.URLs()})
	w.Must(agent.Wipe(w.T.Context()))
	w.AwaitReady(agent)
	w.awaitWrites(time.Now(), using(agent))
	w.Settle() // It learns of its idle sources in a round.
	w.Await(agent.ID+" is refilled", func() error {
		metrics, err := cluster.Get(agent.URL + "/metrics")
		if lines := refilled.FindAll(metrics, -1); len(lines) < 2 {
			return errors.Join(err, fmt.Errorf("it says only %q", bytes.Join(lines, nil)))
		}
		return nil
	})
	over()
	return h
}

// lostAfterFreeze has a ring go on without one replica, and then takes what another has: only the third has those writes.
func lostAfterFreeze(w *world, powerOnly bool) harm {
	host := w.liveHost()
	ring, order := w.Rings[hostRing(host)], w.Random.Perm(3)
	frozen, lost := order[0], order[1]
	w.lossFrom = time.Now()
	cutPower := ring.Synced()
	return harm{
		noRaw: true, mayLose: true,
		begin: func() {
			ring.Signal(syscall.SIGSTOP, frozen)
			for range 3 {
				w.Must(host.AwaitWrite(time.Now()))
			}
			if powerOnly {
				cutPower(lost)
			} else {
				ring.LoseDisk(lost)
			}
			ring.Signal(syscall.SIGCONT, frozen)
			ring.Restart(lost)
		},
	}
}

// withBlocks makes a fault on rings that have written and uploaded blocks, as all have after two hours.
func withBlocks(f fault) fault {
	return fault{name: f.name + " with blocks", prepare: func(w *world) harm {
		for _, ring := range w.Rings {
			ring.Flush()
		}
		w.awaitWrites(time.Now(), everyHost)
		return f.prepare(w)
	}}
}
