//go:build linux

package history

import (
	"hash/crc32"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/cortextest"
)

const ringCount = 3

// TestRings gives nodes the address of every replica, so failing over is up to them.
// It does not run beside the other stores: the aggregators' caches of all three would take over 100 GiB.
func TestRings(t *testing.T) {
	needCortex(t)
	checkHistories(t, storeKind{
		start: func(w *world) (s store) {
			var reads, writes, queries []string
			s.rings = cortextest.StartRings(w.t, ringCount)
			for _, c := range s.rings {
				reads, writes, queries = append(reads, c.Direct.URL), append(writes, c.Direct.WriteURL), append(queries, c.Config.URL)
			}
			s.flags = []string{"--raw-url", strings.Join(reads, ";"), "--raw-write-url", strings.Join(writes, ";")}
			s.query = strings.Join(queries, ";")
			return s
		},
		// These make nodes read samples or markers from the store.
		general: regexp.MustCompile(`^(kill|pause|wipe|restore|isolate) agent|all controllers|region|backlog|machine|two agents|second agent`),
		faults:  ringFaults(),
	})
}

func ringFaults() (all []fault) {
	for _, how := range []struct {
		name string
		harm func(*cortextest.Cluster, []int) harm
	}{{"kill", replicasKilled}, {"pause", replicasPaused}} {
		one := func(w *world, ring int) harm {
			return how.harm(w.store.rings[ring], w.random.Perm(cortextest.Replicas)[:1])
		}
		whole := func(w *world, ring int) harm {
			return ringOutage(w, ring, how.harm(w.store.rings[ring], w.random.Perm(cortextest.Replicas)))
		}
		all = append(all,
			fault{name: how.name + " a replica of a ring", prepare: func(w *world) harm { return one(w, w.liveHost().ring()) }},
			fault{name: how.name + " a ring", prepare: func(w *world) harm { return whole(w, w.liveHost().ring()) }},
			fault{name: how.name + " a replica under a stand-in", prepare: func(w *world) harm {
				host := w.liveHost()
				return together(paused(host.route.Load().agents[0]), one(w, host.ring()))
			}},
			fault{name: how.name + " a replica under two writers", prepare: func(w *world) harm {
				host := w.liveHost()
				return together(twoAgents(host, w.random.IntN(2) == 0), one(w, host.ring()))
			}},
			fault{name: how.name + " a ring under two writers", prepare: func(w *world) harm {
				host := w.liveHost()
				two, lost := twoAgents(host, w.random.IntN(2) == 0), whole(w, host.ring())
				return afterwards(two, lost)
			}},
			fault{name: how.name + " the ring of a backlog's samples", prepare: func(w *world) harm {
				return backlogWithout(w, func(h *host) harm { return whole(w, h.ring()) })
			}},
			fault{name: how.name + " the ring of a backlog's markers", prepare: func(w *world) harm {
				return backlogWithout(w, func(h *host) harm { return whole(w, ringOf(h.route.Load().agents[0].id)) })
			}},
		)
	}
	return all
}

// ringOf follows docs/formats/rings.md.
func ringOf(origin string) int { return int(crc32.ChecksumIEEE([]byte(origin)) % ringCount) }

func (h *host) ring() int { return ringOf(fleet.HostName(h.number)) }

func replicasPaused(ring *cortextest.Cluster, victims []int) harm {
	return harm{begin: func() { ring.Signal(syscall.SIGSTOP, victims...) }, mend: func() { ring.Signal(syscall.SIGCONT, victims...) }}
}

// ringOutage lets every engine refuse. Only the agents whose samples or markers are in the ring may fail writes.
func ringOutage(w *world, ring int, h harm) harm {
	needy := func() []*node {
		return slices.DeleteFunc(w.all("agent"), func(agent *node) bool {
			return ringOf(agent.id) != ring && !slices.ContainsFunc(w.liveHosts(), func(h *host) bool { return h.uses(agent) && h.ring() == ring })
		})
	}
	h.noRaw, h.during = true, func() {
		lost, stalled := time.Now(), needy()
		w.awaitUnavailable(stalled...)
		for _, host := range w.liveHosts() {
			if !host.uses(stalled...) {
				host.awaitWrite(lost)
			}
		}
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
func backlogWithout(w *world, lose func(*host) harm) harm {
	ring := ringOf(fleet.HostName(len(w.hosts)))
	agents := slices.DeleteFunc(w.all("agent"), func(n *node) bool { return ringOf(n.id) == ring })
	host := w.enlist(agents[w.random.IntN(len(agents))], time.Now().Add(-30*time.Minute))
	w.settle()
	h := lose(host)
	begin := h.begin
	h.begin = func() { begin(); host.goLive() }
	return h
}
