package agent_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/role/agent/memdisk"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// victim is an agent that may fail at any step: a change of its disk, a request to the store, or the reply to one.
type victim struct {
	*machine
	dead         atomic.Bool
	acknowledged []series.Series
}

// failAt asks a function before each step whether that fails, and whether the power goes with it.
func (v *victim) failAt(decide func(step string) (fails, crashes bool)) {
	step := func(name string) error {
		if v.dead.Load() {
			return errLost
		}
		fails, crashes := decide(name)
		if crashes && !v.dead.Swap(true) {
			v.disk.Crash(rand.New(rand.NewPCG(uint64(now()), 0)))
			v.cancel()
		}
		if fails || crashes {
			return errLost
		}
		return nil
	}
	v.setDiskFault(step)
	v.setIntercept(func(method string, call func() error) error {
		err := step("the request of " + method)
		if err != nil {
			return err
		}
		return errors.Join(call(), step("the reply of "+method))
	})
}

// wait lets time pass, and then starts the agent again if it has died.
func (v *victim) wait(d time.Duration) {
	pass(d)
	for v.dead.Load() {
		v.stop()
		v.dead.Store(false)
		v.boot()
	}
}

// send makes one attempt, so only the agent can bring its copy level with a write that is in doubt.
func (v *victim) send(batch ...series.Series) {
	refusals, err := v.agent.Write(v.t.Context(), batch)
	if err == nil && len(refusals) == 0 && !v.dead.Load() {
		v.acknowledged = append(v.acknowledged, batch...)
	}
	v.wait(scrape)
}

// heal ends the faults, and gives the agent time to call the store.
func (v *victim) heal() {
	v.setDiskFault(nil)
	v.setIntercept(nil)
	v.wait(0)
	pass(2 * time.Minute)
}

func (v *victim) requireAcknowledgedAreStored() {
	for _, sent := range v.acknowledged {
		require.Contains(v.t, strings.Join(v.stored(sent.Labels.Get("host")), "\n"), line(sent.Labels, sent.Samples[0]))
	}
}

// TestFaultAtEveryStep runs one story again and again, with one fault at each step in turn.
// The store goes back twice, so the steps include those of mending, and the journal must outlast each fault.
func TestFaultAtEveryStep(t *testing.T) {
	longtest.Skip(t)
	for _, kind := range []string{"crash", "error"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			for at, reached := int64(1), true; reached && !t.Failed(); at++ {
				simulate(t, func(t *testing.T, w *world) {
					var steps atomic.Int64
					v := &victim{machine: w.machine("a")}
					v.failAt(func(step string) (fails, crashes bool) {
						if steps.Add(1) != at {
							return false, false
						}
						t.Logf("%s at step %d: %s", kind, at, step)
						return true, kind == "crash"
					})
					revert := w.store.Snapshot()
					v.send(point("c", "one", now(), 1), point("y", "one", now(), 1), point("c", "two", now(), 1))
					w.store.Write(point("c", "two", ago(time.Minute), 5, "n", "direct"))
					v.send(point("c", "one", now(), 2), point("z", "one", ago(3*time.Hour), 2), point("c", "two", now(), 2))
					v.gives("two", now())
					v.wait(6 * time.Minute) // through a checkpoint
					v.send(point("c", "one", now(), 3))
					revert()
					v.send(point("c", "two", now(), 4), point("y", "two", now(), 4))
					v.wait(time.Minute)
					v.heal()
					reached = steps.Load() >= at

					v.requireAcknowledgedAreStored()
					v.requireLevel("one")
					v.requireLevel("two")
					revert()
					pass(2 * time.Minute)
					v.requireAcknowledgedAreStored()
				})
			}
		})
	}
}

// TestRandomCrashesAndDamage has two agents share sources while processes crash, steps fail, and disks are swapped for
// old, empty and damaged ones. The store stays sound, so it must get no gap.
func TestRandomCrashesAndDamage(t *testing.T) {
	for seed := range longtest.Size[uint64](4, 40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			simulate(t, func(_ *testing.T, w *world) { crashAndDamage(w, seed) })
		})
	}
}

func crashAndDamage(w *world, seed uint64) {
	w.rng = rand.New(rand.NewPCG(seed, 1))
	victims := []*victim{{machine: w.machine("a")}, {machine: w.machine("b")}}
	snapshots := []*memdisk.Disk{memdisk.New(), memdisk.New()}
	sources, start := []string{"one", "two", "three"}, now()
	var steps atomic.Uint64
	for _, v := range victims {
		v.failAt(func(string) (fails, crashes bool) {
			n := rand.New(rand.NewPCG(seed, steps.Add(1))).IntN(100)
			return n < 4, n == 0
		})
	}
	for range 60 {
		i := w.rng.IntN(len(victims))
		v := victims[i]
		v.wait(0)
		v.harmSometimes(&snapshots[i])
		var batch []series.Series
		for _, name := range []string{"c", "y", "z"}[:1+w.rng.IntN(3)] {
			t := now()
			if w.rng.IntN(3) == 0 { // a few old times, so that there are conflicts and repeats
				t = start - int64(w.rng.IntN(3))*time.Hour.Milliseconds()
			}
			batch = append(batch, point(name, sources[(i+w.rng.IntN(8)/7+w.rng.IntN(2))%len(sources)], t, float64(w.rng.IntN(2))))
		}
		v.send(batch...)
		v.gives(sources[w.rng.IntN(len(sources))], now())
	}

	for _, v := range victims {
		v.heal()
	}
	for _, v := range victims {
		require.NotEmpty(w.t, v.acknowledged)
		v.requireAcknowledgedAreStored()
		for _, source := range sources {
			v.write(point("c", source, now(), 1))
			v.requireLevel(source)
		}
	}
	require.Empty(w.t, w.store.Gaps())
}

func (v *victim) harmSometimes(snapshot **memdisk.Disk) {
	switch v.rng.IntN(20) {
	case 0:
		v.reboot(memdisk.New())
	case 1:
		*snapshot = v.disk.Snapshot()
	case 2:
		v.reboot((*snapshot).Snapshot())
	case 3:
		v.disk.CorruptSamples()
	case 4:
		v.crash()
		names, err := v.disk.Mount(nil).List()
		require.NoError(v.t, err)
		if len(names) > 0 {
			v.disk.CorruptFile(names[v.rng.IntN(len(names))], v.rng)
		}
		v.boot()
	case 5:
		pass(time.Duration(v.rng.IntN(90)) * time.Minute)
	}
	v.wait(0)
}
