package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

const (
	// freshWithin is how long the newest panes may still be late, once the faults are over and senders have sent their backlogs.
	freshWithin = time.Minute
	// wholeWithin is how long after the faults those backlogs, and the hole behind the newest panes, may last.
	wholeWithin = 5 * time.Minute
)

// Work takes time here. Dashboards would need many times the raw nodes' cores if they all fell back to raw samples, and they
// never let up. Nothing prods the cluster after its faults.
func TestLagReturnsToNormalUnderSteadyQueries(t *testing.T) {
	for seed := *first; seed < *first+uint64(longtest.Size(1, *seeds/3)); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if *steady {
				cryptotest.SetGlobalRandom(t, seed)
			} else {
				t.Parallel()
			}
			synctest.Test(t, func(t *testing.T) { overload(t, seed) })
		})
	}
}

func overload(t *testing.T, seed uint64) {
	rng := rand.New(rand.NewPCG(seed, 3))
	w, end := newWorld(t, rng, seed, someLayout(rng), nil)
	defer end()
	w.workTakesTime = true
	for _, m := range w.machines {
		w.crash(m, rng)
		w.start(m)
	}
	w.install(rng)
	loaded, stop := context.WithCancel(w.ctx)
	defer w.clients.Wait()
	defer stop()
	var backlogSeen atomic.Int64
	for host := range 2 * hostsPerUnit {
		// One host has no agent, since a large fleet always has some stand-in.
		agents := w.all("agent")
		through := slices.Concat([]*machine{nil}, agents, agents, agents, agents)[host]
		w.clients.Go(func() { w.sendSteadily(loaded, host, through, &backlogSeen) })
	}
	time.Sleep(2 * time.Minute)
	var refused atomic.Int64
	viewers := rand.New(rand.NewPCG(seed, 4))
	w.clients.Go(func() { w.viewSteadily(loaded, viewers, &refused) })
	w.clients.Go(func() { w.investigate(loaded, rand.New(rand.NewPCG(seed, 5)), w.history) })
	time.Sleep(time.Minute)
	require.NoError(t, w.lagging(5*time.Minute), "before any fault")
	require.Zero(t, refused.Load(), "before any fault")

	began := time.Now()
	var undos []func()
	for range 1 + rng.IntN(2) {
		what, undo := w.largeFault(rng)
		t.Log("FAULT", what)
		undos = append(undos, undo)
		time.Sleep(time.Minute + upTo(rng, 2*time.Minute))
	}
	for _, undo := range undos {
		undo()
	}
	over := time.Now()
	var backlogLasted, lastLate, lastHoled time.Duration
	for ; time.Since(over) < wholeWithin+time.Minute; time.Sleep(5 * time.Second) {
		backlogLasted = max(0, time.UnixMilli(backlogSeen.Load()).Sub(over))
		require.Less(t, backlogLasted, wholeWithin, "senders still have backlogs")
		// The servers are less than half busy at rest, so only queries that do not give way can make a backlog outlast its cause.
		require.Less(t, backlogLasted, over.Sub(began), "the backlogs take longer to send than they took to form")
		if err := w.lagging(0); err != nil {
			lastLate = time.Since(over)
			require.Less(t, lastLate, backlogLasted+freshWithin, "the newest panes are late: %v", err)
		}
		if err := w.lagging(5 * time.Minute); err != nil {
			lastHoled = time.Since(over)
			require.Less(t, lastHoled, wholeWithin, "a graph has a hole: %v", err)
		}
	}
	t.Logf("RECOVERY from %.0f s of faults: sent after %.0f s, fresh after %.0f s, and whole after %.0f s",
		over.Sub(began).Seconds(), backlogLasted.Seconds(), lastLate.Seconds(), lastHoled.Seconds())
}

// largeFault starts a fault that leaves a backlog. It returns its description, and how to end it.
func (w *world) largeFault(rng *rand.Rand) (what string, undo func()) {
	role := pick(rng, []string{"raw", "agent", "aggregator", "engine"})
	victims := w.all(role)
	if rng.IntN(3) == 0 {
		victims = victims[:(len(victims)+1)/2]
	}
	what = fmt.Sprintf("%d of %d %s nodes", len(victims), len(w.all(role)), role)
	switch kind := rng.IntN(5); kind {
	case 0, 1:
		w.stall(true, w.all("raw")...)
		return "stall the bucket", func() { w.stall(false, w.all("raw")...) }
	case 2:
		w.pause(true, victims...)
		return "pause " + what, func() { w.pause(false, victims...) }
	default:
		wipes := kind == 4 && role != "raw"
		for _, m := range victims {
			w.crash(m, rng)
			if wipes {
				m.disk = newDisk()
			}
		}
		return fmt.Sprintf("crash %s, wiped: %v", what, wipes), func() {
			for _, m := range victims {
				w.start(m)
			}
		}
	}
}

// sendSteadily writes each of a host's samples until it is acknowledged, one at a time.
// It sets backlogSeen to the present whenever it has sent one that is over half a minute old.
func (w *world) sendSteadily(ctx context.Context, host int, through *machine, backlogSeen *atomic.Int64) {
	var due []int64
	for next := time.Now().UnixMilli() / interval * interval; await.Sleep(ctx, time.Second); {
		for ; next <= time.Now().UnixMilli(); next += interval {
			due = append(due, next)
		}
		for len(due) > 0 && w.write(through, samplesOf(host, due[:1]), nil) == nil {
			if now := time.Now().UnixMilli(); now-due[0] > 30_000 {
				backlogSeen.Store(now)
			}
			due = due[1:]
		}
	}
}

// viewSteadily sends two planned graphs a second, half of them for drawing, and judges their answers.
func (w *world) viewSteadily(ctx context.Context, rng *rand.Rand, refused *atomic.Int64) {
	for await.Sleep(ctx, upTo(rng, time.Second)) {
		m, s := pick(rng, w.all("engine")), pick(rng, shapes)
		// Viewers have their own filters, so that what was read from raw samples for one is of no use to the next.
		s.expr = strings.Replace(s.expr, "g[", fmt.Sprintf(`g{service=~"s.|viewer%d"}[`, rng.IntN(1000)), 1)
		r := lastMinutes(s, 5*time.Minute)
		r.Draw = rng.IntN(2) == 0
		w.clients.Go(func() {
			if w.answer(m, s, r, w.history) != nil {
				refused.Add(1)
			}
		})
	}
}

// lastMinutes returns a graph of some length, or with none a request for the present.
func lastMinutes(s shape, length time.Duration) query.Request {
	now := time.Now().UnixMilli()
	r := query.Request{Query: s.expr, Start: now, End: now, MaxLag: query.DefaultMaxLag, MaxLagIsDefault: true}
	if length > 0 {
		r.Step = 20_000
		r.End -= now % r.Step
		r.Start = r.End - length.Milliseconds()
	}
	return r
}

// lagging returns why some engine's summaries do not serve a short window within the default max_lag, over some length of time.
func (w *world) lagging(length time.Duration) error {
	for _, m := range w.all("engine") {
		r := lastMinutes(shapes[0], length)
		r.Origin = query.FromSummary
		if err := w.answer(m, shapes[0], r, w.history); err != nil {
			return fmt.Errorf("%s: %w", m.id, err)
		}
	}
	return nil
}
