package aggregator

import (
	"math"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// swathsOf gives each of some agents a sample in each of so many windows. It returns what pulls the nth of those, and how long that took.
func (w *world) swathsOf(agents int, swaths int64) (pullSwath func(n int64) time.Duration) {
	w.at -= 30 * minute
	for i := range agents {
		a := w.agent(strconv.Itoa(i))
		for n := range swaths {
			a.write(sample("x", strconv.Itoa(i), windowSpan(w.at-(swaths-1-n)*window).To, 1))
		}
	}
	w.round()
	return func(n int64) time.Duration {
		began := time.Now()
		sum, _ := w.pull(schedule.With(w.Context(), schedule.History), w.requestFor(windowSpan(w.at-n*window)))
		require.EqualValues(w, agents, sum)
		return time.Since(began)
	}
}

func TestAnAgentThatIsSlowAtHistoryIsWaitedForOnce(t *testing.T) {
	for name, c := range map[string]struct {
		agents       int
		reply, first time.Duration
	}{
		"among others": {20, 25 * time.Second, stragglerWait},
		"alone":        {1, time.Minute, historyHedgeDelay.least + historyHedgeDelay.each},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				const swaths = 5
				pullSwath := w.swathsOf(c.agents, swaths)
				w.agents["0"].afterEvaluating = func() { time.Sleep(c.reply) }
				require.InDelta(w, c.first, pullSwath(0), float64(time.Second))
				for n := range int64(swaths - 1) {
					require.Less(w, pullSwath(n+1), time.Second)
				}
				require.Equal(w, swaths, w.standInRuns())
			})
		})
	}
}

func TestAStragglerThatHasRecoveredIsSoonLeftToItself(t *testing.T) {
	inWorld(t, func(w *world) {
		pullSwath := w.swathsOf(20, 2)
		var isSlow atomic.Bool
		isSlow.Store(true)
		w.agents["0"].afterEvaluating = func() {
			if isSlow.Swap(false) {
				time.Sleep(25 * time.Second)
			}
		}
		pullSwath(0)
		time.Sleep(stragglerMemory)
		pullSwath(1)
		require.Equal(w, 1, w.standInRuns())
	})
}

func TestABusyShardIsNotSentToTheStore(t *testing.T) {
	const agents, swaths = 2 * swathFanOut, 3
	for name, isSlow := range map[string]func(agent int) bool{
		"all agents are slow": func(int) bool { return true },
		"half of them are":    func(agent int) bool { return agent%2 == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				pullSwath := w.swathsOf(agents, swaths)
				for i := range agents {
					if isSlow(i) {
						w.agents[strconv.Itoa(i)].afterEvaluating = func() { time.Sleep(20 * time.Second) }
					}
				}
				for n := range int64(swaths) {
					pullSwath(n)
				}
				require.Zero(w, w.standInRuns())
			})
		})
	}
}

func TestAShardThatWasOverdueAsAWholeIsNotRacedAsAWhole(t *testing.T) {
	inWorld(t, func(w *world) {
		pullSwath := w.swathsOf(swathFanOut, 2)
		for _, a := range w.agents {
			a.afterEvaluating = func() { time.Sleep(time.Minute) }
		}
		pullSwath(0)
		require.Equal(w, swathFanOut, w.standInRuns())
		for _, a := range w.agents {
			a.set(func() { a.afterEvaluating = func() { time.Sleep(time.Second) } })
		}
		pullSwath(1)
		require.Equal(w, swathFanOut+1+swathFanOut/racedShare, w.standInRuns())
	})
}

// The agents share a few machines with those of other shards. Most calls find a core at once, and the rest wait for seconds.
func TestAgentsThatQueueForCoresAreNoStragglers(t *testing.T) {
	const agents, swaths = 7 * swathFanOut, 5
	inWorld(t, func(w *world) {
		pullSwath := w.swathsOf(agents, swaths)
		for i := range agents {
			rng := rand.New(rand.NewPCG(uint64(i), 1))
			w.agents[strconv.Itoa(i)].afterEvaluating = func() {
				time.Sleep(time.Duration(float64(8*time.Second) * math.Pow(rng.Float64(), 6)))
			}
		}
		for n := range int64(swaths) {
			pullSwath(n)
		}
		require.Zero(w, w.standInRuns())
	})
}
