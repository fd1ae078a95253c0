package rules

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// twins returns a catalog, and a backup of it that is restored a minute later.
func twins(t *testing.T) (lost, restored *world) {
	lost, restored = newWorld(t), newWorld(t)
	for _, w := range []*world{lost, restored} {
		w.do(func(c *Change) { c.RegisterReplica("c", "c", nil, "first") })
		w.claim("a", 1, "host=s")
	}
	restored.now += 60_000
	return lost, restored
}

func (w *world) stage(token string) uint64 {
	number := w.Basis().Last + 1
	w.do(func(c *Change) {
		require.NoError(w.t, c.Stage(c.Basis(), &Installed{Plan: &plan.Plan{Generation: number}, Token: token}, ""))
	})
	return number
}

func (w *world) abort(token string) (number uint64) {
	w.do(func(c *Change) { number, _ = c.Abort(0, token) })
	return number
}

func TestARestoredCatalogDoesNotDescendFromWhatItLost(t *testing.T) {
	lost, restored := twins(t)
	atBackup := lost.Mark()
	lost.stage("")
	restored.do(func(c *Change) { c.BeginLife("second") })
	restored.stage("")
	require.Greater(t, restored.Position(), lost.Position())
	require.True(t, restored.Mark().Descends(atBackup))
	require.False(t, restored.Mark().Descends(lost.Mark()))

	beforeRestart := lost.Mark()
	lost.do(func(c *Change) { c.BeginLife("third") })
	require.True(t, lost.Mark().Descends(beforeRestart))
}

func TestARestoredCatalogGivesNoEpochAgain(t *testing.T) {
	lost, restored := twins(t)
	for _, w := range []*world{lost, restored} {
		w.claim("b", 1, "host=s")
		w.release("b", 2, "host=s")
	}
	require.Greater(t, restored.enrolment("host=s").Epoch, lost.enrolment("host=s").Epoch)
}

func TestEveryDecisionMovesThePosition(t *testing.T) {
	w, _ := twins(t)
	for _, id := range []string{"e0", "e1"} {
		w.do(func(c *Change) { require.NoError(t, c.Register(plan.Node{ID: id, URL: id, Tier: plan.Engine})) })
	}
	for name, decide := range map[string]func(*Change){
		"abort":    func(c *Change) { _, _ = c.Abort(0, "") },
		"activate": func(c *Change) { c.Activate(c.Basis().Staged) },
		"drain":    func(c *Change) { _ = c.Drain("e0", true) },
		"forget":   func(c *Change) { c.forget(500) },
	} {
		w.stage("")
		before := w.Position()
		w.do(decide)
		require.Greater(t, w.Position(), before, name)
	}
}

func TestARepeatedAbortDoesNothing(t *testing.T) {
	w, _ := twins(t)
	for i := range uint64(2 * keptGenerations) {
		w.stage("")
		require.Equal(t, i+1, w.abort(fmt.Sprint("abort ", i)))
	}
	staged := w.stage("")
	require.EqualValues(t, 1, w.abort("abort 0"))
	require.Equal(t, staged, w.Basis().Staged)
}

func TestANodesAddressCannotNameAMethod(t *testing.T) {
	w, _ := twins(t)
	w.do(func(c *Change) {
		require.Error(t, c.Register(plan.Node{ID: "a", Tier: plan.Aggregator, URL: "https://c/peer/v1/controller/planning/install?"}))
	})
}
