//go:build linux

package history

import (
	"hash/crc32"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/peers/cortextest"
)

const ringCount = 3

func TestRings(t *testing.T) {
	needCortex(t)
	t.Parallel()
	checkHistories(t, storeKind{
		start: func(w *world) { w.BootRings(ringCount) },
		// These make nodes read samples or markers from the store.
		general: regexp.MustCompile(`^(kill|pause|wipe|restore|isolate) agent|all controllers|region|backlog|machine|two agents|second agent|straight|source label|clone`),
		faults:  ringFaults(),
	})
}

func ringFaults() (all []fault) {
	for _, how := range []struct {
		name string
		harm func(*cortextest.Cluster, []int) harm
	}{{"kill", replicasKilled}, {"pause", replicasPaused}} {
		one := func(w *world, ring int) harm {
			return how.harm(w.Rings[ring], w.Random.Perm(cortextest.Replicas)[:1])
		}
		whole := func(w *world, ring int) harm {
			return ringOutage(w, ring, how.harm(w.Rings[ring], w.Random.Perm(cortextest.Replicas)))
		}
		all = append(all,
			fault{name: how.name + " a replica of a ring", prepare: func(w *world) harm { return one(w, hostRing(w.liveHost())) }},
			fault{name: how.name + " a ring", prepare: func(w *world) harm { return whole(w, hostRing(w.liveHost())) }},
			fault{name: how.name + " a replica under a stand-in", prepare: func(w *world) harm {
				host := w.liveHost()
				return together(paused(w, host.Agents()[0]), one(w, hostRing(host)))
			}},
			fault{name: how.name + " a replica under two writers", prepare: func(w *world) harm {
				host := w.liveHost()
				return together(twoAgents(w, host, w.Random.IntN(2) == 0), one(w, hostRing(host)))
			}},
			fault{name: how.name + " a ring under two writers", prepare: func(w *world) harm {
				host := w.liveHost()
				two, lost := twoAgents(w, host, w.Random.IntN(2) == 0), whole(w, hostRing(host))
				return afterwards(two, lost)
			}},
			fault{name: how.name + " the ring of a backlog's samples", prepare: func(w *world) harm {
				return backlogWithout(w, func(h *trial.Host) harm { return whole(w, hostRing(h)) })
			}},
			fault{name: how.name + " the ring of a backlog's markers", prepare: func(w *world) harm {
				return backlogWithout(w, func(h *trial.Host) harm { return whole(w, ringOf(h.Agents()[0].ID)) })
			}},
		)
	}
	all = append(all, fault{name: "cut the power of all rings twice", prepare: powerCutTwice},
		fault{name: "cut a replica's power after another froze", prepare: func(w *world) harm { return lostAfterFreeze(w, true) }},
		fault{name: "lose a replica's disk after another froze", prepare: func(w *world) harm { return lostAfterFreeze(w, false) }})
	all = slices.Concat(all, rollbackFaults("cut the power of all rings", allRingsLosePower),
		rollbackFaults("cut the power of a ring", func(w *world, h *trial.Host) rollback { return ringsLosePower(w, w.Rings[hostRing(h)]) }))
	for _, f := range all {
		if alsoWithBlocks.MatchString(f.name) {
			all = append(all, withBlocks(f))
		}
	}
	return all
}

var alsoWithBlocks = regexp.MustCompile(`a replica of a ring$|a replica under a stand-in|power of (a ring|all rings)$|another froze`)

// ringOf follows docs/formats/rings.md.
func ringOf(origin string) int { return int(crc32.ChecksumIEEE([]byte(origin)) % ringCount) }

func hostRing(h *trial.Host) int { return ringOf(fleet.HostName(h.Number)) }

func replicasPaused(ring *cortextest.Cluster, victims []int) harm {
	return harm{begin: func() { ring.Signal(syscall.SIGSTOP, victims...) }, mend: func() { ring.Signal(syscall.SIGCONT, victims...) }}
}

// ringOutage lets every engine refuse. Only the agents whose samples or markers are in the ring may fail writes.
func ringOutage(w *world, ring int, h harm) harm {
	needy := func() rig.Nodes {
		return slices.DeleteFunc(w.all("agent"), func(agent *rig.Node) bool {
			return ringOf(agent.ID) != ring && !slices.ContainsFunc(w.LiveHosts(), func(h *trial.Host) bool { return h.Uses(agent) && hostRing(h) == ring })
		})
	}
	h.noRaw, h.during = true, func() {
		lost, stalled := time.Now(), needy()
		w.awaitUnavailable(stalled...)
		w.awaitWrites(lost, notUsing(stalled...))
	}
	return h
}

// together makes two faults at once, of which the second excuses nothing.
func together(a, b harm) harm {
	both := a
	both.begin, both.mend = func() { a.begin(); b.begin() }, func() { b.mend(); a.mend() }
	return both
}

// afterwards makes a second fault once the first is under way. The first excuses nothing.
func afterwards(a, b harm) harm {
	both := b
	both.begin, both.mend = func() { a.begin(); a.during(); b.begin() }, func() { b.mend(); a.mend() }
	return both
}

// backlogWithout has a host start to send 30 minutes while a ring is lost. Its samples and its markers are in different rings.
func backlogWithout(w *world, lose func(*trial.Host) harm) harm {
	ring := ringOf(fleet.HostName(len(w.Hosts())))
	agents := slices.DeleteFunc(w.all("agent"), func(n *rig.Node) bool { return ringOf(n.ID) == ring })
	host := w.NewHost(agents[w.Random.IntN(len(agents))], time.Now().Add(-30*time.Minute))
	w.Settle()
	h := lose(host)
	begin := h.begin
	h.begin = func() { begin(); host.GoLive() }
	return h
}
