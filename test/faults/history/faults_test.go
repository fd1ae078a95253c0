//go:build linux

package history

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// namedHarm is something that can be done to any node.
type namedHarm struct {
	name string
	harm func(*world, *rig.Node) harm
}

// faults are those that do not depend on the kind of raw store.
func faults() (all []fault) {
	for _, role := range []string{"agent", "aggregator", "engine", "controller"} {
		for _, f := range []namedHarm{
			{"kill", killed}, {"pause", paused}, {"wipe", wiped}, {"restore", restored}, {"corrupt", corrupted},
			{"isolate", isolated}, {"deafen", deafened}, {"mute", muted},
		} {
			all = append(all, fault{name: f.name + " " + role, prepare: func(w *world) harm { return f.harm(w, w.victim(role)) }})
		}
		all = append(all, clockFault(role), oneHoursAhead(role))
	}
	return append(slices.Concat(all, identityFaults(), regionFaults(), copyFaults(), ruleFaults(), lateRuleFaults()),
		sharedClock("all controllers"),
		fault{name: "fill the leader's disk", prepare: func(w *world) harm { return controllersFull(w, w.victim("controller")) }},
		fault{name: "fill all controllers' disks", prepare: func(w *world) harm { return controllersFull(w, w.all("controller")...) }},
		fault{name: "a host writes straight to the store", prepare: func(w *world) harm { return straightToStore(w, 0, nil) }},
		fault{name: "a known host turns straight to the store", prepare: func(w *world) harm { return straightToStore(w, 0, w.one("agent")) }},
		fault{name: "load a past straight into the store", prepare: func(w *world) harm { return straightToStore(w, 30*time.Minute, nil) }},
		fault{name: "scrape through an outage", prepare: scrapesThroughOutage},
		fault{name: "kill all controllers", prepare: func(w *world) harm {
			h := killedTogether(w, w.all("controller"))
			h.noController = true
			return h
		}},
		fault{name: "kill all aggregators", prepare: func(w *world) harm {
			h := killedTogether(w, w.all("aggregator"))
			h.noSummaries = true
			return h
		}},
		fault{name: "agents behind a firewall", prepare: agentsBehindAFirewall},
		fault{name: "kill a region", prepare: func(w *world) harm { return killedTogether(w, w.region(trial.West)) }},
		fault{name: "cut off a region", prepare: regionCutOff},
		fault{name: "replace a controller", prepare: controllerReplaced},
		fault{name: "fill an agent's disk", prepare: agentDiskFull},
		fault{name: "backlog to a cut-off agent", prepare: func(w *world) harm { return backlog(w, true) }},
		fault{name: "backlogs under a stand-in", prepare: backlogsUnderAStandIn},
		fault{name: "backlog of 30 minutes", prepare: func(w *world) harm { return backlog(w, false) }},
		fault{name: "add and drain an aggregator", prepare: func(w *world) harm { return succeeded(w, "aggregator") }},
		fault{name: "add and drain an engine", prepare: func(w *world) harm { return succeeded(w, "engine") }},
		fault{name: "lose a holder in mid-answer", prepare: holderLostInMidAnswer},
		fault{name: "abort", prepare: aborted},
		fault{name: "teams edit through a fold", prepare: func(w *world) harm { return teamsEdit(w, "aggregator") }},
		fault{name: "kill the leader as teams edit", prepare: func(w *world) harm { return killedAfterAnEdit(w, "controller") }},
		fault{name: "kill a holder as teams edit", prepare: func(w *world) harm { return killedAfterAnEdit(w, "engine") }},
		fault{name: "roll back", prepare: rolledBack},
		fault{name: "hosts join and leave", prepare: hostsJoinAndLeave},
		fault{name: "replace an agent's machine", prepare: machineReplaced},
		fault{name: "deal a host to two agents", prepare: func(w *world) harm { return twoAgents(w, w.liveHost(), false) }},
		fault{name: "copy a host to two agents", prepare: func(w *world) harm { return twoAgents(w, w.liveHost(), true) }},
		fault{name: "contradict what a second agent took", prepare: contradictedElsewhere},
	)
}

func killed(w *world, n *rig.Node) harm { return killedTogether(w, rig.Nodes{n}) }

func killedTogether(w *world, nodes rig.Nodes) harm {
	return harm{down: nodes, begin: func() { w.Must(w.Stop(syscall.SIGKILL, nodes...)) }, mend: func() { w.Boot(nodes...) }}
}

func paused(w *world, n *rig.Node) harm { return pausedTogether(w, rig.Nodes{n}) }

func pausedTogether(w *world, nodes rig.Nodes) harm {
	return harm{down: nodes, begin: func() { w.signal(nodes, syscall.SIGSTOP) }, mend: func() { w.signal(nodes, syscall.SIGCONT) }}
}

// withDisk restarts a node at once on a changed disk.
func withDisk(w *world, n *rig.Node, end syscall.Signal, change func() error) harm {
	return harm{down: rig.Nodes{n}, begin: func() { w.Must(n.Restart(w.T.Context(), end, change)) }}
}

func wiped(w *world, n *rig.Node) harm { return withDisk(w, n, syscall.SIGKILL, n.Disk.Wipe) }

// corrupted stops cleanly, so that the disk has all that the node ever saves.
func corrupted(w *world, n *rig.Node) harm {
	return withDisk(w, n, syscall.SIGTERM, func() error { return n.Disk.Corrupt(w.Random) })
}

// restored takes a backup, lets the node work on, and then starts it from the backup.
func restored(w *world, n *rig.Node) harm {
	h := withDisk(w, n, syscall.SIGTERM, n.Disk.BackUp)
	h.during = func() {
		w.AwaitReady(n)
		for _, host := range w.LiveHosts() {
			if host.Uses(n) {
				w.Must(host.AwaitWrite(time.Now()))
			}
		}
	}
	h.mend = withDisk(w, n, syscall.SIGKILL, n.Disk.Restore).begin
	return h
}

// diskFull excuses nothing by itself.
func diskFull(w *world, n *rig.Node) harm {
	var undo func() error
	return harm{mend: func() { w.Must(undo()) }, begin: func() {
		var err error
		undo, err = n.Disk.Fill()
		w.Must(err)
	}}
}

// A partitioned node still hears from clients. An agent may fail their writes, and an engine may refuse their queries.
func partitioned(w *world, n *rig.Node, cut func(these, others rig.Nodes) error) harm {
	h := harm{cut: rig.Nodes{n}, cutFromRaw: rig.Nodes{n}, begin: func() { w.Must(cut(rig.Nodes{n}, w.Nodes.Without(n))) }, mend: w.heal}
	if n.Role == "agent" {
		h.down = h.cut
	}
	return h
}

func isolated(w *world, n *rig.Node) harm { return partitioned(w, n, w.Network.Part) }
func muted(w *world, n *rig.Node) harm    { return partitioned(w, n, w.Network.Drop) }

// deafened leaves a node able to call out, so that it still reports itself up.
func deafened(w *world, n *rig.Node) harm {
	h := partitioned(w, n, func(these, others rig.Nodes) error { return w.Network.Bar(others, these) })
	h.down, h.cutFromRaw = nil, nil
	if n.Role == "agent" {
		// It is called only over the links that it has opened, so those are cut.
		h.begin = func() { w.Must(w.Network.Part(rig.Nodes{n}, w.all("aggregator"))) }
		return h
	}
	// Engines call each other only for the summaries that they lack, so no packet need be dropped.
	h.mend = func() { w.Must(w.Network.Heal()) }
	return h
}

func clockFault(role string) fault {
	return fault{name: "step the clock of " + role, altered: true, prepare: func(w *world) harm {
		n, steps := w.victim(role), []syscall.Signal{syscall.SIGUSR1, syscall.SIGUSR2}
		first := w.Random.IntN(2)
		return harm{begin: func() { w.Must(n.Signal(steps[first])) }, mend: func() { w.Must(n.Signal(steps[1-first])) }}
	}}
}

// regionCutOff leaves the region's agents the raw store, so they go on acknowledging.
func regionCutOff(w *world) harm {
	region := w.region(trial.West)
	return harm{cut: region, begin: func() { w.Must(w.Network.Part(region, w.Nodes.Without(region...).Without(w.all("raw")...))) }, mend: w.heal}
}

// controllerReplaced gives the leader's place to a machine with an empty disk, at another address.
func controllerReplaced(w *world) harm {
	old := w.victim("controller")
	return harm{down: rig.Nodes{old}, begin: func() { w.Must(w.Stop(syscall.SIGKILL, old)) }, mend: func() {
		w.Forget(old)
		successor := w.Make("controller", old.Region)
		successor.ID = old.ID
		w.Boot(successor)
		// The others restart too, so the leader changes again.
		for _, n := range w.all("controller").Without(successor) {
			w.Must(w.Stop(syscall.SIGTERM, n))
			w.Boot(n)
		}
	}}
}

func agentDiskFull(w *world) harm {
	n := w.victim("agent")
	h := diskFull(w, n)
	h.down, h.during = rig.Nodes{n}, func() { w.awaitUnavailable(n) }
	return h
}

// backlog has a known host send the last 30 minutes at once, perhaps to an agent that reaches only the raw store.
func backlog(w *world, cutOff bool) harm {
	agent := w.one("agent")
	host := w.NewHost(agent, time.Now().Add(-30*time.Minute))
	w.Settle()
	h := harm{begin: func() {}, during: func() {
		w.Must(host.Load(time.Now(), cluster.Patience))
		host.GoLive()
	}}
	if cutOff {
		h.begin, h.mend = func() { w.Must(w.Network.Part(rig.Nodes{agent}, w.Nodes.Without(agent).Without(w.all("raw")...))) }, w.heal
	}
	return h
}

// backlogsUnderAStandIn has hosts that were silent for five minutes catch up one after another, while a stand-in reads them for a new plan.
func backlogsUnderAStandIn(w *world) harm {
	agent := w.victim("agent")
	var hosts []*trial.Host
	for range 4 {
		hosts = append(hosts, w.NewHost(agent, time.Now().Add(-5*time.Minute)))
	}
	w.Settle()
	h := deafened(w, agent)
	h.during = func() {
		time.Sleep(20 * time.Second)
		w.Install(w.Nodes)
		for _, host := range hosts {
			time.Sleep(time.Duration(w.Random.IntN(1500)) * time.Millisecond)
			host.GoLive()
		}
	}
	return h
}

// succeeded adds a node, and drains, stops and removes another. No query may fail.
func succeeded(w *world, role string) harm {
	old := w.one(role)
	var successor *rig.Node
	return harm{
		keepsPlan: true,
		begin: func() {
			successor = w.Make(role, old.Region)
			w.Boot(successor)
			w.Balance(w.all("engine").Without(old))
			w.Await("the drain is taken", func() error { return w.Terrace(w.Nodes, "node", "drain", old.ID) })
		},
		during: func() {
			w.Await(old.ID+" is drained", func() error {
				nodes := w.Status(w.Nodes).Nodes
				if n := nodes[slices.IndexFunc(nodes, func(n admin.Node) bool { return n.ID == old.ID })]; n.Shards+n.Summaries > 0 {
					return fmt.Errorf("it has %d shards and %d summaries", n.Shards, n.Summaries)
				}
				return nil
			})
			// Queries that were dealt to it before it left the balancer have now been sent.
			time.Sleep(2 * time.Second)
			w.Must(w.Stop(syscall.SIGTERM, old))
			w.Forget(old)
			w.Await(old.ID+" is removed", func() error { return w.Terrace(w.Nodes, "node", "remove", old.ID) })
		},
	}
}

// aborted gives up a generation while engines build it. A pause of the aggregators keeps them from finishing first.
func aborted(w *world) harm {
	return harm{begin: func() {}, during: func() {
		w.Await("a staged generation is aborted", func() error {
			w.Install(w.Nodes)
			for _, n := range w.all("aggregator") {
				w.Must(n.Signal(syscall.SIGSTOP))
				defer func() { w.Must(n.Resume()) }()
			}
			return w.Terrace(w.Nodes, "plan", "abort")
		})
		// An abort leaves the active generation, so a rollout under way has to be begun again.
		w.Install(w.Nodes)
	}}
}

func rolledBack(w *world) harm {
	w.Install(w.Nodes)
	w.Settle()
	return harm{begin: func() {}, during: func() {
		before := w.Status(w.Nodes)
		w.Await("the rollback is admitted", func() error { return w.Terrace(w.Nodes, "plan", "rollback") })
		w.Await("it is active", func() error {
			if w.Status(w.Nodes).Active <= max(before.Active, before.Staged) {
				return errors.New("the active generation is not a new one")
			}
			return nil
		})
	}}
}

func hostsJoinAndLeave(w *world) harm {
	return harm{begin: func() { w.liveHost().Leave() }, during: func() {
		agent := w.Make("agent", trial.East)
		w.Boot(agent)
		w.Join(agent)
		w.Join(w.one("agent"))
	}}
}

// machineReplaced moves an agent's hosts to a new agent, with another id and an empty disk.
func machineReplaced(w *world) harm {
	old := w.victim("agent")
	return harm{begin: func() { w.destroy(old) }, during: func() {
		successor := w.Make("agent", old.Region)
		w.Boot(successor)
		for _, h := range w.Hosts() {
			if h.Uses(old) {
				h.SendTo(successor)
			}
		}
	}}
}

func twoAgents(w *world, host *trial.Host, both bool) harm {
	first := host.Agents()[0]
	second, route := w.another(first), host.SendTo
	if both {
		route = host.CopyTo
	}
	return harm{
		begin: func() { route(first, second) },
		during: func() {
			for range 2 {
				w.Must(host.AwaitWrite(time.Now()))
			}
		},
		mend: func() { host.SendTo(second) },
	}
}

// contradictedElsewhere has a second agent take a host's backlog. The first, which has yet to hear of that, then gets other values for it.
func contradictedElsewhere(w *world) harm {
	first := w.one("agent")
	host := w.NewHost(first, time.Now().Add(-30*time.Minute))
	w.Settle()
	second := w.another(first)
	return harm{begin: func() { host.SendTo(second) }, during: func() {
		_, known := host.Settled()
		w.Must(host.Load(time.Now(), cluster.Patience))
		_, last := host.Settled()
		require.Greater(w.T, last, known)
		for range 5 {
			scrape := last - w.Random.Int64N(last-known)
			w.Await("a second value is refused", func() error { return host.Contradict(w.T.Context(), first, scrape) })
		}
		host.GoLive()
	}}
}
