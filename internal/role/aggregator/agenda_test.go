package aggregator

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

const swathTime = 4 * time.Second

// withSwaths has some hosts write a sample in each of the last hours, each of which is a swath. An agent takes swathTime for one.
// It returns the request that names them all, oldest first.
func (w *world) withSwaths(hosts, hours int) (pull.BuildRequest, []*testAgent) {
	const hour = 60 * minute
	w.plan.Summaries[0].Grid, w.plan.Summaries[0].History = pane.Grid{2500}, 24*hour
	w.env.Follower = followerOf(w, &plan.Catalog{}, w.plan)
	w.restart()
	end := pane.Grid{hour}.Floor(w.at) - hour
	request := pull.BuildRequest{Generation: 1, PlanID: w.plan.ID, Bounds: pull.Bounds{Through: w.at}}
	for n := range int64(hours) {
		request.Swaths = slices.Insert(request.Swaths, 0, pull.Swath{End: end - n*hour, Priority: schedule.History})
	}
	var agents []*testAgent
	for host := range hosts {
		agent := w.agent(fmt.Sprint("agent", host))
		for _, swath := range request.Swaths {
			agent.write(sample("x", fmt.Sprint(host), swath.End-minute, 1))
		}
		agent.write(sample("x", fmt.Sprint(host), w.at, 1))
		agent.afterEvaluating = func() { time.Sleep(swathTime) }
		agents = append(agents, agent)
	}
	w.round()
	return request, agents
}

// buildAll repeats a request as an engine does, and returns the swaths in the order in which they were ready.
func (w *world) buildAll(request pull.BuildRequest) (ready []pull.Swath) {
	for request.Swaths = slices.Clone(request.Swaths); len(request.Swaths) > 0; {
		reply, err := w.build(w.Context(), request)
		require.NoError(w, err)
		ready = append(ready, reply.Ready...)
		request.Swaths = slices.DeleteFunc(request.Swaths, func(swath pull.Swath) bool { return slices.Contains(reply.Ready, swath) })
	}
	return ready
}

func TestAShardEvaluatesNamedSwathsOnceNewestFirstAndWithNoPause(t *testing.T) {
	inWorld(t, func(w *world) {
		const hosts, hours = 4, 4 * swathsAtOnce
		request, agents := w.withSwaths(hosts, hours)
		began := time.Now()
		go w.buildAll(request) // The other holder names them too.
		ready := w.buildAll(request)
		require.Less(t, time.Since(began), (hours/swathsAtOnce+1)*swathTime)
		require.ElementsMatch(t, request.Swaths[hours-swathsAtOnce:], ready[:swathsAtOnce])

		w.merged.Clear()
		for _, swath := range request.Swaths {
			sum, _ := w.pull(schedule.With(w.Context(), schedule.History), w.requestFor(pane.Span{From: swath.End - 2499, To: swath.End}))
			require.InDelta(t, hosts, sum, 0)
		}
		for _, agent := range agents {
			require.Equal(t, hours, agent.callsOf(pull.AgentPanes.Name))
		}
	})
}

func TestAShardBeginsNoSwathThatIsNoLongerNamed(t *testing.T) {
	inWorld(t, func(w *world) {
		request, agents := w.withSwaths(1, 20)
		_, err := w.build(w.Context(), request)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.Equal(t, swathsAtOnce*int(pull.BuildLease/swathTime+1), agents[0].callsOf(pull.AgentPanes.Name))
	})
}

func TestAShardEvaluatesNothingAheadThatItsArchiveWouldNotKeep(t *testing.T) {
	inWorld(t, func(w *world) {
		request, agents := w.withSwaths(1, 6)
		w.archive.budget = 0
		require.Len(t, w.buildAll(request), 6)
		require.Zero(t, agents[0].callsOf(pull.AgentPanes.Name))
	})
}

func TestALateWriteCutsASwathThatWasBuiltAhead(t *testing.T) {
	inWorld(t, func(w *world) {
		request, agents := w.withSwaths(2, 1)
		w.buildAll(request)
		end := request.Swaths[0].End
		agents[0].write(sample("x", "0", end-minute/2, 5))
		w.round()
		sum, _ := w.pull(schedule.With(w.Context(), schedule.History), w.requestFor(pane.Span{From: end - 2499, To: end}))
		require.InDelta(t, 6, sum, 0)
	})
}

func TestARequestToBuildMustNameSwathsOfAShardThatIsServed(t *testing.T) {
	inWorld(t, func(w *world) {
		request, _ := w.withSwaths(1, 1)
		for _, swath := range []pull.Swath{{Summary: 1, Priority: schedule.History}, {Summary: -1, Priority: schedule.History}, {Priority: schedule.Live}} {
			bad := request
			bad.Swaths = []pull.Swath{swath}
			_, err := w.build(w.Context(), bad)
			require.True(t, wire.Is(err, wire.Invalid), "%+v: %v", swath, err)
		}
		request.Shard = 3
		_, err := w.build(w.Context(), request)
		require.True(t, wire.Is(err, wire.Unavailable))
	})
}

func TestSwathsThatFitOnlyOneAtATimeTakeTurns(t *testing.T) {
	inWorld(t, func(w *world) {
		request, agents := w.withSwaths(2, 1+swathsAtOnce)
		agents[0].afterEvaluating = nil // Each merge then holds its sums while it waits for the other.
		pullSwath := func(swath pull.Swath) pull.Result {
			reply, err := w.panes(schedule.With(w.Context(), schedule.History), w.requestFor(pane.Span{From: swath.End - 60*minute + 1, To: swath.End}))
			require.NoError(w, err)
			return reply.Results[0]
		}
		go pullSwath(request.Swaths[0])
		time.Sleep(swathTime / 2)
		oneMerge := w.room.Used()
		time.Sleep(swathTime)
		w.room = pull.NewRoom(plan.Aggregator, 4*oneMerge, w.scheduler.Processor)

		results := make([]pull.Result, swathsAtOnce)
		var pulls sync.WaitGroup
		for i := range results {
			pulls.Go(func() { results[i] = pullSwath(request.Swaths[1+i]) })
		}
		pulls.Wait()
		for _, result := range results {
			require.Nil(t, result.Err)
		}
	})
}
