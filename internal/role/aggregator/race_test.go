package aggregator

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

const forever = 24 * time.Hour

// worker takes some time over each attempt, and fails its first few.
type worker struct {
	takes    time.Duration
	failures int64
	// fetches says that it is fetching its samples in the attempts after those that fail, until this many have begun.
	fetches int64
	started atomic.Int64
}

func (w *worker) attempt(ctx context.Context) outcome {
	switch n := w.started.Add(1); {
	case !await.Sleep(ctx, w.takes), n <= w.failures:
		return failed
	case n <= w.fetches:
		return fetching
	}
	return finished
}

func TestRace(t *testing.T) {
	const always = 1 << 30
	for name, c := range map[string]struct {
		agents         int
		silentFor      time.Duration
		agent, standIn *worker
		took           time.Duration
		asked, stoodIn int64
	}{
		"a prompt agent needs no stand-in":            {1, 0, &worker{takes: time.Second}, &worker{}, time.Second, 1, 0},
		"a refusal starts the stand-in at once":       {1, 0, &worker{failures: always}, &worker{takes: time.Second}, time.Second, 1, 1},
		"one straggler is soon stood in for":          {1, 0, &worker{takes: forever}, &worker{takes: time.Second}, 3250 * time.Millisecond, 1, 1},
		"a silent agent is not waited for":            {1, time.Second, &worker{takes: forever}, &worker{takes: time.Second}, time.Second, 1, 1},
		"a slow agent beats a slower stand-in":        {1, 0, &worker{takes: time.Minute}, &worker{takes: forever}, time.Minute, 1, 1},
		"a slow crowd puts no load on the store":      {250, 0, &worker{takes: 20 * time.Second}, &worker{}, 20 * time.Second, 250, 0},
		"a lost crowd is stood in for in the end":     {250, 0, &worker{takes: forever}, &worker{takes: time.Second}, 28 * time.Second, 250, 250},
		"an agent that is back ends the queueing":     {1, 0, &worker{failures: 2}, &worker{takes: forever}, 4 * time.Second, 3, 1},
		"a failing store does not cut an agent off":   {1, 0, &worker{takes: 5 * time.Second}, &worker{failures: always}, 5 * time.Second, 1, 2},
		"a lone agent that fetches is not awaited":    {1, 0, &worker{fetches: always}, &worker{takes: time.Second}, time.Second, 1, 1},
		"a crowd whose fetches stick is still served": {10, 0, &worker{fetches: always}, &worker{takes: 150 * time.Millisecond}, 1500 * time.Millisecond, 10, 10},
		"two failures end it":                         {1, 0, &worker{failures: always}, &worker{failures: always}, 0, 1, 1},
		"so does one, after a long silence":           {1, time.Minute, &worker{takes: forever}, &worker{failures: always}, 0, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var quiet silence
				if c.silentFor > 0 {
					quiet.begin(0)
					time.Sleep(c.silentFor)
				}
				agents, began := &hedgeGroup{delay: liveHedgeDelay, yielding: await.NewGate(1)}, time.Now()
				var races sync.WaitGroup
				for range c.agents {
					races.Go(func() { agents.race(t.Context(), entrant{quiet: &quiet}, c.agent.attempt, c.standIn.attempt) })
				}
				races.Wait()
				synctest.Wait()
				require.Equal(t, c.took, time.Since(began))
				require.Equal(t, c.asked, c.agent.started.Load(), "calls to agents")
				require.Equal(t, c.stoodIn, c.standIn.started.Load(), "stand-ins")
			})
		})
	}
}

// This is what once stalled every summary: each emptied agent brought stand-ins, whose reads kept it from refilling.
func TestACrowdThatIsFetchingGetsOneStandInAtATime(t *testing.T) {
	const agents, fetchTime = 100, 10 * time.Second
	for name, c := range map[string]struct {
		priority, standInPriority schedule.Priority
		downFor                   time.Duration
	}{
		"live panes":                        {schedule.Live, schedule.Repair, 0},
		"history":                           {schedule.History, schedule.History, 0},
		"after a time in which it was down": {schedule.Live, schedule.Repair, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				group, began := &hedgeGroup{delay: liveHedgeDelay, yielding: await.NewGate(1)}, time.Now()
				agent := func(context.Context) outcome {
					switch since := time.Since(began); {
					case since < c.downFor:
						return failed
					case since < fetchTime:
						return fetching
					}
					return finished
				}
				var running [schedule.Background + 1]atomic.Int64
				standIn := func(ctx context.Context) outcome {
					running[schedule.PriorityOf(ctx)].Add(1)
					defer running[schedule.PriorityOf(ctx)].Add(-1)
					<-ctx.Done()
					return failed
				}
				var races sync.WaitGroup
				for range agents {
					races.Go(func() {
						group.race(schedule.With(t.Context(), c.priority), entrant{quiet: new(silence)}, agent, standIn)
					})
				}
				time.Sleep(fetchTime / 2)
				var all int64
				for priority := range running {
					all += running[priority].Load()
				}
				assert.EqualValues(t, 1, all)
				assert.EqualValues(t, 1, running[c.standInPriority].Load())
				races.Wait()
				require.Equal(t, fetchTime, time.Since(began))
			})
		})
	}
}
