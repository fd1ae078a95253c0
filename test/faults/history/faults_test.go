//go:build linux

package history

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// faults are those that do not depend on the kind of raw store.
func faults() (all []fault) {
	for _, role := range []string{"agent", "aggregator", "engine", "controller"} {
		for _, f := range []struct {
			name string
			harm func(*node) harm
		}{
			{"kill", killed}, {"pause", paused}, {"wipe", wiped}, {"restore", restored}, {"corrupt", corrupted},
			{"isolate", isolated}, {"deafen", deafened}, {"mute", muted},
		} {
			all = append(all, fault{name: f.name + " " + role, prepare: func(w *world) harm { return f.harm(w.victim(role)) }})
		}
		all = append(all, clockFault(role))
	}
	return append(all,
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
		fault{name: "kill a region", prepare: func(w *world) harm { return killedTogether(w, w.region(west)) }},
		fault{name: "cut off a region", prepare: regionCutOff},
		fault{name: "replace a controller", prepare: controllerReplaced},
		fault{name: "fill an agent's disk", prepare: agentDiskFull},
		fault{name: "backlog to a cut-off agent", prepare: func(w *world) harm { return backlog(w, true) }},
		fault{name: "backlog of 30 minutes", prepare: func(w *world) harm { return backlog(w, false) }},
		fault{name: "add and drain an aggregator", prepare: func(w *world) harm { return succeeded(w, "aggregator") }},
		fault{name: "add and drain an engine", prepare: func(w *world) harm { return succeeded(w, "engine") }},
		fault{name: "abort", prepare: aborted},
		fault{name: "roll back", prepare: rolledBack},
		fault{name: "hosts join and leave", prepare: hostsJoinAndLeave},
		fault{name: "replace an agent's machine", prepare: machineReplaced},
		fault{name: "deal a host to two agents", prepare: func(w *world) harm { return twoAgents(w.liveHost(), false) }},
		fault{name: "copy a host to two agents", prepare: func(w *world) harm { return twoAgents(w.liveHost(), true) }},
		fault{name: "contradict what a second agent took", prepare: contradictedElsewhere},
	)
}

var embedded = storeKind{
	start: func(w *world) store {
		raw := w.add("raw", east)
		w.restart(raw)
		return store{flags: []string{"--raw-url", raw.url()}, query: raw.url()}
	},
	faults: []fault{
		{name: "kill raw", prepare: func(w *world) harm { return outage(w, killed(w.one("raw"))) }},
		{name: "pause raw", prepare: func(w *world) harm { return outage(w, paused(w.one("raw"))) }},
		{name: "isolate raw", prepare: func(w *world) harm { return outage(w, isolated(w.one("raw"))) }},
		{name: "mute raw", prepare: func(w *world) harm { return outage(w, muted(w.one("raw"))) }},
		{name: "fill the raw store's disk", prepare: func(w *world) harm {
			var undo func()
			return outage(w, harm{begin: func() { undo = w.one("raw").fill() }, mend: func() { undo() }})
		}},
		clockFault("raw"),
	},
}

// victim picks a node of a role: of the controllers the leader, and of the agents one that has a live host.
func (w *world) victim(role string) *node {
	switch role {
	case "controller":
		leader := w.status(w.nodes).Leader
		return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.id == leader })]
	case "agent":
		return w.liveHost().route.Load().agents[0]
	default:
		return w.one(role)
	}
}

func (w *world) liveHost() *host {
	hosts := w.liveHosts()
	return hosts[w.random.IntN(len(hosts))]
}

func (w *world) region(name string) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.region != name })
}

func outage(w *world, h harm) harm {
	h.noRaw, h.during = true, func() { w.awaitUnavailable(w.all("agent")...) }
	return h
}

func killed(n *node) harm { return killedTogether(n.w, []*node{n}) }

func killedTogether(w *world, nodes []*node) harm {
	return harm{down: nodes, mend: func() { w.restart(nodes...) }, begin: func() {
		for _, n := range nodes {
			n.stop(syscall.SIGKILL)
		}
	}}
}

func paused(n *node) harm {
	return harm{down: []*node{n}, begin: func() { n.signal(syscall.SIGSTOP) }, mend: func() { n.signal(syscall.SIGCONT) }}
}

// withDisk restarts a node at once on a changed disk.
func withDisk(n *node, end syscall.Signal, change func()) harm {
	return harm{down: []*node{n}, begin: func() {
		n.stop(end)
		change()
		n.start()
	}}
}

func wiped(n *node) harm { return withDisk(n, syscall.SIGKILL, n.wipe) }

// corrupted stops cleanly, so that the disk has all that the node ever saves.
func corrupted(n *node) harm { return withDisk(n, syscall.SIGTERM, n.corrupt) }

// restored takes a backup, lets the node work on, and then starts it from the backup.
func restored(n *node) harm {
	var restore func()
	h := withDisk(n, syscall.SIGTERM, func() { restore = n.backUp() })
	h.during = func() {
		n.awaitReady()
		for _, host := range n.w.liveHosts() {
			if host.uses(n) {
				host.awaitWrite(time.Now())
			}
		}
	}
	h.mend = withDisk(n, syscall.SIGKILL, func() { restore() }).begin
	return h
}

// A partitioned node still hears from clients. An agent may fail their writes, and an engine may refuse their queries.
func partitioned(n *node, cut func(these, others []*node)) harm {
	h := harm{cut: []*node{n}, begin: func() { cut([]*node{n}, without(n.w.nodes, n)) }, mend: n.w.heal}
	if n.role == "agent" {
		h.down = h.cut
	}
	return h
}

func isolated(n *node) harm { return partitioned(n, n.w.part) }
func muted(n *node) harm    { return partitioned(n, n.w.drop) }

// deafened leaves a node able to call out, so that it still reports itself up.
func deafened(n *node) harm {
	h := partitioned(n, func(these, others []*node) { n.w.bar(others, these) })
	h.down = nil
	// Engines call each other only for the summaries that they lack, and controllers over connections that they keep.
	h.mend = func() { n.w.nft("flush chain TABLE cuts\n") }
	return h
}

func clockFault(role string) fault {
	return fault{name: "step the clock of " + role, stepsClock: true, prepare: func(w *world) harm {
		n, steps := w.victim(role), []syscall.Signal{syscall.SIGUSR1, syscall.SIGUSR2}
		first := w.random.IntN(2)
		return harm{begin: func() { n.signal(steps[first]) }, mend: func() { n.signal(steps[1-first]) }}
	}}
}

// regionCutOff leaves the region's agents the raw store, so they go on acknowledging.
func regionCutOff(w *world) harm {
	region := w.region(west)
	return harm{cut: region, begin: func() { w.part(region, without(without(w.nodes, region...), w.all("raw")...)) }, mend: w.heal}
}

// controllerReplaced gives the leader's place to a machine with an empty disk, at another address.
func controllerReplaced(w *world) harm {
	old := w.victim("controller")
	return harm{down: []*node{old}, begin: func() { old.stop(syscall.SIGKILL) }, mend: func() {
		w.forget(old)
		others, successor := w.all("controller"), w.add("controller", old.region)
		successor.id = old.id
		w.restart(successor)
		for _, n := range others {
			n.stop(syscall.SIGTERM)
			w.restart(n)
		}
	}}
}

func agentDiskFull(w *world) harm {
	n := w.victim("agent")
	var undo func()
	return harm{down: []*node{n}, begin: func() { undo = n.fill() }, during: func() { w.awaitUnavailable(n) }, mend: func() { undo() }}
}

// backlog has a known host send the last 30 minutes at once, perhaps to an agent that reaches only the raw store.
func backlog(w *world, cutOff bool) harm {
	agent := w.one("agent")
	host := w.enlist(agent, time.Now().Add(-30*time.Minute))
	w.settle()
	h := harm{begin: func() {}, during: func() {
		host.load(time.Now())
		host.goLive()
	}}
	if cutOff {
		h.begin, h.mend = func() { w.part([]*node{agent}, without(w.nodes, append(w.all("raw"), agent)...)) }, w.heal
	}
	return h
}

// succeeded adds a node, and drains, stops and removes another. No query may fail.
func succeeded(w *world, role string) harm {
	old := w.one(role)
	var successor *node
	return harm{
		begin: func() {
			successor = w.add(role, old.region)
			w.restart(successor)
			w.balanceQueries(without(w.all("engine"), old))
			w.await("the drain is taken", func() error { return w.terrace(w.nodes, "node", "drain", old.id) })
		},
		during: func() {
			w.await(old.id+" is drained", func() error {
				nodes := w.status(w.nodes).Nodes
				if n := nodes[slices.IndexFunc(nodes, func(n admin.Node) bool { return n.ID == old.id })]; n.Shards+n.Summaries > 0 {
					return fmt.Errorf("it has %d shards and %d summaries", n.Shards, n.Summaries)
				}
				return nil
			})
			// Queries that were dealt to it before it left the balancer have now been sent.
			time.Sleep(2 * time.Second)
			old.stop(syscall.SIGTERM)
			w.forget(old)
			w.await(old.id+" is removed", func() error { return w.terrace(w.nodes, "node", "remove", old.id) })
		},
	}
}

// aborted gives up a generation while engines build it. A pause of the aggregators keeps them from finishing first.
func aborted(w *world) harm {
	return harm{begin: func() {}, during: func() {
		w.await("a staged generation is aborted", func() error {
			w.install(w.nodes)
			for _, n := range w.all("aggregator") {
				n.signal(syscall.SIGSTOP)
				defer n.signal(syscall.SIGCONT)
			}
			return w.terrace(w.nodes, "plan", "abort")
		})
		// An abort leaves the active generation, so a rollout under way has to be begun again.
		w.install(w.nodes)
	}}
}

func rolledBack(w *world) harm {
	w.install(w.nodes)
	w.settle()
	return harm{begin: func() {}, during: func() {
		before := w.status(w.nodes)
		w.await("the rollback is admitted", func() error { return w.terrace(w.nodes, "plan", "rollback") })
		w.await("it is active", func() error {
			if w.status(w.nodes).Active <= max(before.Active, before.Staged) {
				return errors.New("the active generation is not a new one")
			}
			return nil
		})
	}}
}

func hostsJoinAndLeave(w *world) harm {
	return harm{begin: func() { w.liveHost().leave() }, during: func() {
		agent := w.add("agent", east)
		w.restart(agent)
		w.join(agent, time.Now())
		w.join(w.one("agent"), time.Now())
	}}
}

// machineReplaced moves an agent's hosts to a new agent, with another id and an empty disk.
func machineReplaced(w *world) harm {
	old := w.victim("agent")
	return harm{begin: func() { old.stop(syscall.SIGKILL); w.forget(old) }, during: func() {
		successor := w.add("agent", old.region)
		w.restart(successor)
		for _, h := range w.hosts {
			if h.uses(old) {
				h.sendTo(successor)
			}
		}
	}}
}

func twoAgents(host *host, both bool) harm {
	first := host.route.Load().agents[0]
	second := host.w.another(first)
	return harm{
		begin: func() { host.route.Store(&route{[]*node{first, second}, both}) },
		during: func() {
			for range 2 {
				host.awaitWrite(time.Now())
			}
		},
		mend: func() { host.sendTo(second) },
	}
}
