package aggregator

import (
	"context"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// lastHour returns a request for the hour that ends at w.at, and its context.
func (w *world) lastHour(priority schedule.Priority) (context.Context, pull.ShardPanesRequest) {
	return schedule.With(w.Context(), priority), w.requestFor(pane.Span{From: w.at - 60*minute + 1, To: w.at})
}

// oldSum returns the pane at w.at, as part of the hour before it.
func (w *world) oldSum(priority schedule.Priority) float64 {
	sum, _ := w.pull(w.lastHour(priority))
	return sum
}

// archiveAll runs the archiver until it has nothing left to do.
func (w *world) archiveAll() {
	ctx, cancel := context.WithTimeout(w.Context(), 2*archiveEvery)
	defer cancel()
	w.runArchiver(ctx)
}

// loseAWrite leaves an agent with a sample of 1 that the log has, and one of 2 that the log has lost.
func (w *world) loseAWrite() {
	a := w.agent("a")
	a.write(sample("x", "h", w.at, 1))
	revert := w.raw.Snapshot()
	a.write(sample("x", "h", w.at, 2, "n", "2"))
	revert()
}

func TestARefusedCopyReachesNoReplyCacheOrFile(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*world)
		sum   float64
	}{
		"it has a lost record": {(*world).loseAWrite, 1},
		"it lacks a record": {func(w *world) {
			w.agent("a").write(sample("x", "h", w.at, 1))
			w.raw.Write(sample("x", "h", w.at, 2, "n", "2"))
		}, 3},
	} {
		for _, priority := range []schedule.Priority{schedule.Staged, schedule.Repair, schedule.History} {
			t.Run(name+"/"+priority.String(), func(t *testing.T) {
				inWorld(t, func(w *world) {
					w.at = pane.Grid{window}.Floor(w.at - 30*minute)
					c.spoil(w)
					w.agent("b").write(sample("x", "sound", w.at, 10))
					w.round()
					require.Equal(w, 10+c.sum, w.oldSum(priority))
					require.Equal(w, 10+c.sum, w.oldSum(priority), "from memory")

					w.archiveAll()
					w.restart()
					w.round()
					w.agents["b"].callsOf(pull.AgentPanes.Name)
					require.Equal(w, 10+c.sum, w.oldSum(schedule.History), "from the archive")
					require.Zero(w, w.agents["b"].callsOf(pull.AgentPanes.Name))
				})
			})
		}
	}
}

func TestACopyThatTheStoreCannotJudgeIsNotTaken(t *testing.T) {
	inWorld(t, func(w *world) {
		w.at = pane.Grid{window}.Floor(w.at - 30*minute)
		w.loseAWrite()
		w.round()
		resume := w.raw.Pause()
		reply, err := w.panes(w.lastHour(schedule.History))
		require.True(w, err != nil || reply.Results[0].Err != nil)
		w.archiveAll()

		resume()
		time.Sleep(time.Minute)
		w.round()
		require.EqualValues(w, 1, w.oldSum(schedule.History))
	})
}

func TestHistoryCallsEveryAgentWhileTheStoreConfirms(t *testing.T) {
	inWorld(t, func(w *world) {
		w.at = pane.Grid{window}.Floor(w.at - 30*minute)
		const agents = 3 * swathFanOut
		for i := range agents {
			w.agent(strconv.Itoa(i)).write(sample("x", strconv.Itoa(i), w.at, 1))
		}
		w.round()
		for id, a := range w.agents {
			a.write(sample("x", id, w.at+20*minute, 1)) // No round has seen this, so each reply needs confirming.
		}
		resume := w.raw.Pause()
		sum := make(chan float64, 1)
		go func() { sum <- w.oldSum(schedule.History) }()
		time.Sleep(time.Second)
		called, hasLeft := 0, len(sum) > 0
		for _, a := range w.agents {
			called += a.callsOf(pull.AgentPanes.Name)
		}
		resume()
		require.Equal(w, agents, called)
		require.False(w, hasLeft, "the merge has left before it was confirmed")
		require.EqualValues(w, agents, <-sum)
	})
}

func TestOneConfirmationThatFailsHasNoAgentCalledAgain(t *testing.T) {
	const agents = 2 * swathFanOut
	for name, c := range map[string]struct {
		spoil func(*world)
		sum   float64
	}{
		"the copy is refused": {func(w *world) {
			w.raw.Write(sample("x", "0", w.at, 2, "n", "2"))
			w.round()
		}, agents + 2},
		"the store does not answer in time": {func(w *world) {
			w.agents["0"].write(sample("x", "0", w.at+20*minute, 1))
			time.AfterFunc(2*storeTimeout+time.Second, w.raw.Pause())
		}, agents},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.at = pane.Grid{window}.Floor(w.at - 30*minute)
				for i := range agents {
					w.agent(strconv.Itoa(i)).write(sample("x", strconv.Itoa(i), w.at, 1))
				}
				w.round()
				c.spoil(w)
				require.Equal(w, c.sum, w.oldSum(schedule.History))
				for id, a := range w.agents {
					require.Equal(w, 1, a.callsOf(pull.AgentPanes.Name), id)
				}
			})
		})
	}
}

func TestRepliesThatWaitForTheProcessorKeepTheirPlaces(t *testing.T) {
	inWorld(t, func(w *world) {
		pullSwath := w.swathsOf(3*swathFanOut, 1)
		var taken []*schedule.Turn
		for range max(1, runtime.GOMAXPROCS(0)/2) {
			turn, err := w.scheduler.Processor.Enter(w.Context(), schedule.Work{})
			require.NoError(w, err)
			taken = append(taken, turn)
		}
		called := make(chan int, 1)
		time.AfterFunc(time.Second, func() {
			var calls int
			for _, a := range w.agents {
				calls += a.callsOf(pull.AgentPanes.Name)
			}
			called <- calls
			for _, turn := range taken {
				turn.Leave()
			}
		})
		pullSwath(0)
		require.Equal(w, swathFanOut, <-called)
	})
}
