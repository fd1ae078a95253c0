package aggregator

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// withThreeClasses has a plan of the sum over each of three windows. An agent has written a 1 into the first, and a 2 and a 4 before.
func withThreeClasses(t *testing.T, story func(*world, *testAgent)) {
	inWorld(t, func(w *world) {
		w.plan = &plan.Plan{SourceLabels: w.plan.SourceLabels}
		for _, window := range []time.Duration{5 * time.Minute, time.Hour, 6 * time.Hour} {
			w.plan.Summaries = append(w.plan.Summaries, &plan.Summary{
				Kind: plan.Sum, Input: "sum_over_time(x[" + window.String() + "])", Metrics: []string{"x"},
				Grid: pane.Grid{minute}, Reach: window.Milliseconds(), Tier: plan.Agent,
			})
		}
		w.plan.SetGeneration(1)
		w.plan.SetID(7)
		w.env.Follower = followerOf(t, &plan.Catalog{}, w.plan)
		w.restart()
		agent := w.agent("a")
		agent.write(sample("x", "a", w.at-180*minute, 4))
		agent.write(sample("x", "a", w.at-30*minute, 2))
		agent.write(sample("x", "a", w.at, 1))
		w.round()
		story(w, agent)
	})
}

// sumOfClass returns the live pane at w.at of that class's summary.
func (w *world) sumOfClass(class pull.Class) float64 {
	request := w.requestFor(pane.Span{From: w.at, To: w.at})
	request.Wants[0].Key = w.plan.Summaries[class].Key
	sum, _ := w.pull(schedule.With(w.Context(), schedule.Live), request)
	return sum
}

func (w *world) sumsOfClasses() [3]float64 {
	return [3]float64{w.sumOfClass(pull.Minutes), w.sumOfClass(pull.Hours), w.sumOfClass(pull.Day)}
}

func TestOneCallBringsTheLivePanesOfAllClasses(t *testing.T) {
	withThreeClasses(t, func(w *world, agent *testAgent) {
		for range 2 {
			require.Equal(t, [3]float64{1, 3, 7}, w.sumsOfClasses())
			require.Equal(t, 1, agent.callsOf(pull.AgentPanes.Name))
			w.at += minute
		}
		require.Zero(t, w.standInRuns())
	})
}

func TestAJointCallServesNoClassAfterAWrite(t *testing.T) {
	withThreeClasses(t, func(w *world, agent *testAgent) {
		require.Equal(t, 1.0, w.sumOfClass(pull.Minutes))
		agent.write(sample("x", "a", w.at-20*minute, 8))
		w.round()
		require.Equal(t, [3]float64{1, 11, 15}, w.sumsOfClasses())
	})
}

func TestAJointCallServesNoClassIfItsCopyIsRefused(t *testing.T) {
	withThreeClasses(t, func(w *world, agent *testAgent) {
		w.agent("b").write(sample("x", "a", w.at-20*minute, 8))
		agent.write(sample("x", "a", w.at-minute, 16))
		w.round()
		agent.set(func() { clear(agent.newest) })
		require.Equal(t, [3]float64{17, 27, 31}, w.sumsOfClasses())
		require.NotZero(t, agent.callsOf(pull.AgentPanes.Name))
	})
}

func TestAClassThatTheAgentLeavesOutMakesItsOwnCall(t *testing.T) {
	withThreeClasses(t, func(w *world, agent *testAgent) {
		agent.set(func() { agent.ignoresAlong = true })
		require.Equal(t, [3]float64{1, 3, 7}, w.sumsOfClasses())
		require.Equal(t, 3, agent.callsOf(pull.AgentPanes.Name))
		require.Zero(t, w.standInRuns())
	})
}

func TestAClassDoesNotWaitForAnothersSlowCall(t *testing.T) {
	withThreeClasses(t, func(w *world, agent *testAgent) {
		agent.set(func() { agent.afterEvaluating = func() { time.Sleep(time.Minute) } })
		go w.sumOfClass(pull.Day)
		synctest.Wait()
		agent.set(func() { agent.afterEvaluating = nil })
		began := time.Now()
		require.Equal(t, 1.0, w.sumOfClass(pull.Minutes))
		require.Less(t, time.Since(began), liveHedgeDelay.least)
		require.Zero(t, w.standInRuns())
	})
}

func TestAStarvedAgentIsStillCalledOnceForAllClasses(t *testing.T) {
	withThreeClasses(t, func(w *world, agent *testAgent) {
		agent.set(func() { agent.isQuick = true })
		w.sumsOfClasses()
		agent.callsOf(pull.AgentPanes.Name)
		agent.set(func() { agent.afterEvaluating = func() { time.Sleep(3 * jointWait) } })
		for first := range pull.Parted {
			w.at += minute
			var sums [3]float64
			var pulls sync.WaitGroup
			for n := range pull.Parted {
				class := (first + n) % pull.Parted
				pulls.Go(func() { sums[class] = w.sumOfClass(class) })
				synctest.Wait()
			}
			pulls.Wait()
			require.Equal(t, [3]float64{1, 3, 7}, sums)
			require.Equal(t, 1, agent.callsOf(pull.AgentPanes.Name))
		}
	})
}
