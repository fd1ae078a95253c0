package aggregator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// evaluators returns the ids of the agents that a pull asks, and "stand-in" if one runs.
func (w *world) evaluators() (ids []string) {
	runs := w.standInRuns()
	for _, a := range w.agents {
		a.callsOf(pull.AgentPanes.Name)
	}
	require.EqualValues(w, 1, w.freshSum())
	for id, a := range w.agents {
		if a.callsOf(pull.AgentPanes.Name) > 0 {
			ids = append(ids, id)
		}
	}
	if w.standInRuns() > runs {
		ids = append(ids, "stand-in")
	}
	return ids
}

func TestARulerLeavesAHostWithItsAgent(t *testing.T) {
	inWorld(t, func(w *world) {
		own, ruler := w.agent("own"), w.agent("ruler")
		own.write(sample("x", "h", w.at, 1))
		for range 5 {
			ruler.write(sample("host:x", "h", time.Now().UnixMilli(), 1), own)
			w.round()
			require.Equal(w, []string{"own"}, w.evaluators())
			time.Sleep(time.Minute)
		}
		require.Zero(w, ruler.callsOf(pull.AgentProgress.Name))
	})
}

func TestAHostThatMovesIsAskedOfItsNewAgent(t *testing.T) {
	for name, leave := range map[string]func(*testAgent){
		"the old one declines": func(a *testAgent) { a.declines = true },
		"the old one is dead":  func(a *testAgent) { a.dead = true },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				old, next := w.agent("old"), w.agent("next")
				old.write(sample("x", "h", w.at, 1), next)
				w.round()
				old.set(func() { leave(old) })
				next.write(sample("x", "h", w.at+minute, 1))
				w.round()
				w.round()
				require.Equal(w, []string{"next"}, w.evaluators())
				require.Equal(w, old.dead, len(w.late()) > 0)
			})
		})
	}
}

func TestAnAgentThatDeclinesIsAskedForNoPanesUntilItAccepts(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.agent("a")
		a.write(sample("x", "h", w.at, 1))
		a.set(func() { a.declines = true })
		w.round()
		require.Equal(w, []string{"stand-in"}, w.evaluators())
		require.Equal(w, 1, w.report().Shards[0].Shared)
		require.Empty(w, w.late())

		a.set(func() { a.declines = false })
		time.Sleep(minDeclineBackoff)
		w.round()
		require.Equal(w, []string{"a"}, w.evaluators())
	})
}

func TestAnAgentThatIsBackIsNotLateThoughAnotherStillIs(t *testing.T) {
	inWorld(t, func(w *world) {
		restarted, dead := w.agent("restarted"), w.agent("dead")
		restarted.write(sample("x", "a", w.at, 1))
		dead.write(sample("x", "b", w.at, 1))
		w.round()
		for _, a := range w.agents {
			a.set(func() { a.dead = true })
		}
		time.Sleep(probeEvery)
		w.round()
		require.Equal(w, []string{"dead", "restarted"}, w.late())

		restarted.set(func() { restarted.dead = false })
		time.Sleep(probeEvery)
		w.round()
		require.Equal(w, []string{"dead"}, w.late())
	})
}
