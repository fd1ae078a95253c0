package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

func (m *machine) knows(generation, id uint64) bool {
	request := pull.PanesRequest{Agent: m.id, PlanID: id, Wants: []pull.Want{{Key: pane.Key{Generation: generation}, Span: pane.Span{To: -1}}}}
	_, err := m.agent.Panes(m.t.Context(), request)
	return !wire.Is(err, wire.UnknownPlan)
}

func TestPrepareKeepsToTheBudget(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		held := func() (generations []uint64) {
			for g := range uint64(5) {
				if m.knows(g, 0) {
					generations = append(generations, g)
				}
			}
			return generations
		}
		require.NoError(t, m.prepare(sums(1, 0, 600<<10)))
		require.NoError(t, m.prepare(sums(1, 0, 600<<10), 1), "a repeat is not counted twice")
		require.True(t, wire.Is(m.prepare(sums(2, 0, 500<<10), 1), wire.OverBudget))
		_, err := m.agent.Prepare(t.Context(), pull.PrepareRequest{Plan: sums(2, 0, 500<<10), DryRun: true})
		require.NoError(t, err)
		require.Equal(t, []uint64{1}, held())

		require.NoError(t, m.prepare(sums(2, 0, 400<<10), 1))
		require.NoError(t, m.prepare(sums(4, 0, 100<<10), 2))
		require.Equal(t, []uint64{2, 4}, held())
		require.NoError(t, m.prepare(sums(3, 0, 600<<10), 2))
		require.Equal(t, []uint64{2, 3}, held())
	})
}

func TestAPlanForLargerAgentsDoesNotKeepOutItsReplacement(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m := w.machine("a")
		require.NoError(t, m.prepare(sums(1, time.Hour, 950<<10)))
		require.NoError(t, m.prepare(sums(2, time.Hour, 200<<10), 1))
		require.True(t, wire.Is(m.prepare(sums(1, time.Hour, 950<<10), 1, 2), wire.OverBudget), "a stand-in answers for it")
	})
}

func TestAnotherPlanUnderOneNumberIsUnknown(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		m, p := w.machine("a"), sums(1, 0, 0)
		p.SetID(7)
		require.NoError(t, m.prepare(p))
		require.True(t, m.knows(1, 7))
		require.False(t, m.knows(1, 8))
	})
}
