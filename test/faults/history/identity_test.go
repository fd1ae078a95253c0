//go:build linux

package history

import (
	"syscall"
	"time"

	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// identityFaults are those in which a series could be counted twice, or two senders taken for one.
func identityFaults() []fault {
	return []fault{
		{name: "deal series with no source label to three agents", prepare: unlabelledDealt},
		{name: "clone a stopped agent", prepare: func(w *world) harm {
			return cloned(w, func(n *rig.Node, copyDisk func() error) error {
				return n.Restart(w.T.Context(), syscall.SIGTERM, copyDisk)
			})
		}},
		{name: "clone a running agent", prepare: func(w *world) harm { return cloned(w, (*rig.Node).Paused) }},
		{name: "kill each replica of an HA pair", prepare: func(w *world) harm { return replicasDie(w, 1) }},
		{name: "kill each replica of an HA pair behind a balancer", prepare: func(w *world) harm { return replicasDie(w, 2) }},
		{name: "kill the agent of an HA pair", prepare: pairsAgentKilled},
		{name: "replace the agent of an HA pair", prepare: pairsAgentReplaced},
	}
}

// unlabelledDealt has a balancer deal a backlog, and then live scrapes, to agents in three regions.
func unlabelledDealt(w *world) harm {
	var host *trial.Host
	return harm{
		begin: func() {
			host = w.EnlistUnlabelled(time.Now().Add(-trial.History), w.all("agent")[:3]...)
			w.Must(host.Load(time.Now(), cluster.Patience))
			host.GoLive()
		},
		during: func() {
			for range 3 {
				w.Must(host.AwaitWrite(time.Now()))
			}
		},
		mend: func() { host.Leave() },
	}
}

// cloned runs a copy of an agent's disk at another address, under the same id. Each then takes a backlog of a host of its own.
// The copy may refuse its writes, but whatever it acknowledges must count.
func cloned(w *world, snapshot func(n *rig.Node, copyDisk func() error) error) harm {
	original, past := w.victim("agent"), time.Now().Add(-30*time.Minute)
	old := w.NewHost(original, past)
	w.Settle()
	var (
		clone *rig.Node
		young *trial.Host
	)
	return harm{
		begin: func() {
			clone = w.Make("agent", original.Region)
			clone.ID = original.ID
			w.Must(snapshot(original, func() error { return original.Disk.CopyTo(clone.Disk) }))
			w.Must(w.Start(clone))
			w.AwaitReady(original)
			young = w.Enlist(time.Now().Add(-trial.History), clone)
		},
		during: func() {
			// Taking turns, each comes to number its changes as the other already has.
			for _, until := range []time.Time{past, past.Add(10 * time.Minute), time.Now()} {
				if err := young.Load(until, 15*time.Second); err != nil {
					w.T.Logf("the clone takes no writes: %v", err)
				}
				w.Settle()
				w.Must(old.Load(until, cluster.Patience))
				w.Settle()
			}
			old.GoLive()
		},
		mend: func() {
			w.destroy(clone)
			young.SendTo(w.another(original))
			young.GoLive()
		},
	}
}
