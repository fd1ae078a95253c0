package agent_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// TestFaultAtEveryStep runs one story again and again, with one fault at each step in turn. The sender never
// retries, so only the agent can finish a batch that it left half stored.
func TestFaultAtEveryStep(t *testing.T) {
	for _, kind := range []string{"crash", "error"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			for at, reached := uint64(1), true; reached && !t.Failed(); at++ {
				simulate(t, at, func(t *testing.T, w *world) {
					var steps atomic.Uint64
					w.fault = func(h *host, step string) error {
						if steps.Add(1) != at {
							return nil
						}
						w.t.Cleanup(func() {
							if w.t.Failed() {
								w.t.Logf("%s at step %d: %s", kind, at, step)
							}
						})
						if kind == "crash" {
							h.kill()
						}
						return errDown
					}
					h := w.host("a")
					wait := func(d time.Duration) {
						if pass(d); h.alive.Err() != nil {
							h.reboot(nil)
						}
					}
					send := func(batch ...rawclient.Series) {
						_, _ = h.try(batch...)
						wait(scrape)
					}
					send(point("x", "one", now(), 1), point("y", "one", now(), 1), point("x", "two", now(), 1))
					send(point("x", "one", ago(scrape), 2), point("y", "one", now(), 2), point("z", "one", ago(3*time.Hour), 2))
					for range 3 { // through checkpoints, and the release of two
						wait(6 * time.Minute)
						send(point("x", "one", now(), 3))
					}
					send(point("x", "two", now(), 4), point("y", "two", now(), 4))
					w.setFault(nil)
					wait(time.Second)
					reached = steps.Load() >= at

					h.write(point("x", "one", now(), 5), point("x", "two", now(), 5))
					h.requireLevel("one")
					h.requireLevel("two")
					w.requireAllMarked()
				})
			}
		})
	}
}

// requireAllMarked checks that no sample reached the raw store without a later marker, acknowledged or not.
func (w *world) requireAllMarked() {
	w.mu.Lock()
	defer w.mu.Unlock()
next:
	for key, since := range w.arrived {
		for _, m := range w.markers[since:] {
			if m.Changed.Has(key.t) {
				continue next
			}
		}
		require.Fail(w.t, "a sample has no marker", "%v", key)
	}
}

// TestRandomFaults has two agents share sources while processes crash, calls fail, and disks are swapped for
// old, empty and damaged ones. Senders retry, as real ones do.
func TestRandomFaults(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			simulate(t, seed, func(_ *testing.T, w *world) { randomFaults(w, seed) })
		})
	}
}

func randomFaults(w *world, seed uint64) {
	w.foreign = seed%4 == 0
	rng, faults := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
	hosts := []*host{w.host("a"), w.host("b")}
	snapshots := []*memdisk.Disk{memdisk.New(), memdisk.New()}
	w.setFault(func(h *host, _ string) (err error) {
		w.locked(func() {
			switch n := faults.IntN(100); {
			case n == 0:
				h.kill()
			case n < 4:
				err = errDown
			}
		})
		return err
	})
	sources := []string{"one", "two", "three"}
	for range 60 {
		i := rng.IntN(len(hosts))
		h := hosts[i]
		switch rng.IntN(20) {
		case 0:
			h.reboot(memdisk.New())
		case 1:
			snapshots[i] = h.disk.Snapshot()
		case 2:
			h.reboot(snapshots[i].Snapshot())
		case 3:
			h.disk.CorruptSamples()
		case 4:
			h.crash()
			if names, _ := h.disk.Mount(nil).List(); len(names) > 0 {
				h.disk.CorruptFile(names[rng.IntN(len(names))], rng)
			}
			h.boot()
		case 5:
			pass(time.Duration(rng.IntN(90)) * time.Minute)
		}
		var batch []rawclient.Series
		for _, name := range []string{"x", "y", "z"}[:1+rng.IntN(3)] {
			t := now()
			if rng.IntN(3) == 0 { // a few old times, so that there are conflicts and resends
				t = w.start - int64(rng.IntN(3))*time.Hour.Milliseconds()
			}
			batch = append(batch, point(name, sources[(i+rng.IntN(8)/7+rng.IntN(2))%len(sources)], t, float64(rng.IntN(2))))
		}
		for tries := 0; ; tries++ {
			require.Less(w.t, tries, 100)
			if h.alive.Err() != nil {
				h.reboot(nil)
			}
			if _, err := h.try(batch...); err == nil {
				break
			}
			pass(time.Second)
		}
		pass(scrape)
	}

	// Once b has let go, a owns every source.
	w.setFault(nil)
	for _, h := range hosts {
		if h.alive.Err() != nil {
			h.reboot(nil)
		}
	}
	for range 4 {
		pass(5 * time.Minute)
		for _, source := range sources {
			hosts[0].write(point("x", source, now(), 1))
		}
	}
	for _, source := range sources {
		require.Equal(w.t, "a", w.enrolment(plan.Source("host="+source)).Owner)
		hosts[0].requireLevel(source)
	}
}
