package simulation

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

var daySeeds = flag.Int("day-seeds", 3, "how many seeds of TestDaysPass to run")

// Each lull outlasts one more timer: a silent source's, a cut of the log, a checkpoint, and the life of headers and digests.
var lulls = []time.Duration{time.Minute, 17 * time.Minute, 17 * time.Minute, 70 * time.Minute, 26 * time.Hour, 59 * time.Hour, 85 * time.Hour}

// TestDaysPass has bursts of writes between lulls, in which agents run, stop, hang, or move with or without their disks.
// After each burst the summaries must be right at the times of all bursts so far.
func TestDaysPass(t *testing.T) {
	longtest.Skip(t)
	for seed := *first; seed < *first+uint64(*daySeeds); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				rng := rand.New(rand.NewPCG(seed, 1))
				w, end := newWorld(t, rng, seed, someLayout(rng), nil)
				defer end()
				w.live(rng)
			})
		})
	}
}

func (w *world) live(rng *rand.Rand) {
	h, backups := w.history, map[*machine]disk{}
	var bursts []int64
	w.installHistory(rng, 30*time.Hour)
	for day := range 5 {
		bursts = append(bursts, time.Now().Truncate(time.Minute).UnixMilli())
		// Most hosts keep to one agent in a burst, so that they come to have one owner after another.
		agents, turn := w.all("agent"), rng.IntN(2)
		for range 6 {
			host := rng.IntN(hostsPerUnit)
			agent := agents[(host+turn)%len(agents)]
			if rng.IntN(6) == 0 {
				agent = pick(rng, agents)
			}
			// Some writes fill in an earlier burst.
			at := pick(rng, slices.DeleteFunc(slices.Clone(bursts), func(t int64) bool { return time.Since(time.UnixMilli(t)) > 49*time.Hour }))
			w.writeOne(agent, sample{host, at - (slots+rng.Int64N(2*slots))*interval})
		}
		w.reviewBursts(h, bursts)
		w.installHistory(rng, 30*time.Hour)
		w.reviewBursts(h, bursts)
		if day < 4 {
			w.lull(rng, pick(rng, lulls), backups)
		}
	}
	// This is more history than the headers remember.
	w.installHistory(rng, 400*time.Hour)
	w.reviewBursts(h, bursts)
}

func (w *world) installHistory(rng *rand.Rand, keep time.Duration) {
	expr := shapes[0].expr
	w.installQueries(rng, []plan.Query{{Name: "q", Expr: expr, History: keep.Milliseconds(), Forms: []plan.Form{{Expr: expr, Steps: []int64{60_000}}}}})
}

// story is a cluster without faults, and the bursts written to it.
type story struct {
	*world
	rng    *rand.Rand
	sent   *history
	bursts []int64
}

// tell runs a story on a store in a folder.
func tell(t *testing.T, script func(*story)) { tellOn(t, inFolder, script) }

func tellOn(t *testing.T, layout layout, script func(*story)) { tellAs(t, 1, layout, script) }

// tellAs has the regions and settings of the world of some seed.
func tellAs(t *testing.T, seed uint64, layout layout, script func(*story)) {
	if *steady {
		cryptotest.SetGlobalRandom(t, *first) // Ids and nonces are drawn from it.
	} else {
		t.Parallel()
	}
	synctest.Test(t, func(t *testing.T) {
		rng := rand.New(rand.NewPCG(1, 1))
		w, end := newWorld(t, rng, seed, layout, nil)
		defer end()
		w.installHistory(rng, 30*time.Hour)
		script(&story{world: w, rng: rng, sent: w.history})
	})
}

// burst writes one sample of a host through an agent, and judges all that were written.
func (s *story) burst(agent, host int) {
	at := time.Now().Truncate(time.Minute).UnixMilli()
	s.bursts = append(s.bursts, at)
	s.writeOne(s.all("agent")[agent], sample{host, at - 60_000})
	s.reviewBursts(s.sent, s.bursts)
}

// rebuild judges a new generation, whose panes all come from what the agents hold now.
func (s *story) rebuild(keep time.Duration) {
	s.installHistory(s.rng, keep)
	s.reviewBursts(s.sent, s.bursts)
}

func TestASourceReturnsToAnEarlierOwner(t *testing.T) {
	longtest.Skip(t)
	tell(t, func(s *story) {
		for _, agent := range []int{0, 1, 0} {
			time.Sleep(17 * time.Minute)
			s.burst(agent, 0)
		}
		s.rebuild(30 * time.Hour)
	})
}

func TestASharedSourceGetsAnOwnerAgain(t *testing.T) {
	longtest.Skip(t)
	tell(t, func(s *story) {
		for _, agent := range []int{0, 1, 0, 0, 0, 0} {
			s.burst(agent, 0)
			time.Sleep(6 * time.Minute)
		}
		s.rebuild(30 * time.Hour)
	})
}

// writeOne tries until a sample is acknowledged.
func (w *world) writeOne(through *machine, s sample) {
	for try := 0; ; try++ {
		err := w.write(through, []sample{s}, nil)
		if err == nil {
			return
		}
		require.Less(w.t, try, 60, "no write is taken: %v", err)
		time.Sleep(time.Second)
	}
}

// reviewBursts judges summaries around each burst. Only those of the last day must be served.
func (w *world) reviewBursts(h *history, bursts []int64) {
	ctx, cancel := context.WithTimeout(w.ctx, 10*time.Minute)
	defer cancel()
	_, _, engine := w.process(w.all("engine")[0])
	_, err := engine.Wait(ctx)
	require.NoError(w.t, err)
	for _, m := range w.all("engine") {
		for _, at := range bursts {
			r := query.Request{Query: shapes[0].expr, Start: at - 2*60_000, End: at - 60_000, Step: 60_000, MaxLag: time.Minute, Origin: query.FromSummary}
			if err := w.answer(m, shapes[0], r, h); time.Since(time.UnixMilli(at)) < 29*time.Hour {
				require.NoError(w.t, err, "%s: %+v", m.id, r)
			}
		}
	}
}

// lull lets time pass. With backups, each machine may meet a fault first.
func (w *world) lull(rng *rand.Rand, length time.Duration, backups map[*machine]disk) {
	w.log.Info("LULL", "length", length)
	for _, m := range w.machines {
		old, saved := backups[m]
		fate := 0
		if backups != nil {
			backups[m], fate = m.disk.snapshot(), max(0, rng.IntN(14)-7)
		}
		switch {
		case m.role == "raw" || m.id == "controller-0" && length <= 2*time.Hour:
			continue
		case m.role != "agent" && length > 2*time.Hour:
			fate = 1 + fate%3 // days of rounds would be slow to simulate
		case m.role != "agent":
			fate %= 4
		}
		w.log.Info("FAULT", "id", m.id, "fate", fate)
		if fate == 0 {
			continue
		}
		if fate == 6 {
			w.pause(true, m)
			continue
		}
		w.crash(m, rng)
		if fate == 2 && saved {
			m.disk = old.snapshot()
		}
		if fate == 3 || fate == 4 {
			m.disk = newDisk()
		}
		if fate >= 4 {
			m.moves++
		}
	}
	time.Sleep(length)
	w.net.change(func() { clear(w.net.paused) })
	for _, m := range w.machines {
		time.Sleep(upTo(rng, time.Second))
		w.start(m)
	}
}
