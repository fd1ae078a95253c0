package engine

import (
	"log/slog"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/catalog"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/columns"
)

func TestQuickInstallsLeaveAtMostTwoGenerations(t *testing.T) {
	store, err := columns.Open(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	c := &collector{store: store, puller: &pull.Puller{Received: pull.NewRemembered(1 << 20)}, moved: make(chan struct{}), generations: map[uint64]*generation{}}
	adopt := func(numbers ...uint64) []uint64 {
		state := catalog.State{Catalog: &plan.Catalog{}, Plans: map[uint64]*plan.Plan{}}
		for _, number := range numbers {
			state.Plans[number] = &plan.Plan{Generation: number}
		}
		c.applyCatalog(t.Context(), state)
		return slices.Sorted(maps.Keys(c.generations))
	}
	adopt(1, 2)
	require.Equal(t, []uint64{1, 2}, adopt(2), "other engines may still read the first")
	require.Equal(t, []uint64{2, 3}, adopt(2, 3))
	require.Equal(t, []uint64{2, 4}, adopt(2, 4), "the third was aborted")
	require.Equal(t, []uint64{4, 5}, adopt(5))
}

func TestAnEngineWithNoRoundLagsByItsAge(t *testing.T) {
	require.GreaterOrEqual(t, (&collector{eraBegan: time.Now().Add(-75 * time.Second)}).lag(), 75*time.Second)
}

func TestAnotherPlanUnderAKnownNumberSharesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		a := r.start("a", t.TempDir())
		twoRounds()
		a.stop()
		old := r.state.Plans[1]
		other := *old
		other.Summaries = []*plan.Summary{new(*old.Summaries[0])}
		other.SetID(old.ID + 1)
		oldID, otherID := idsOf(old.Summaries), idsOf(other.Summaries)
		_, err := a.holdings(otherID)
		require.ErrorIs(t, err, errNotHeld)

		a.completed = 0 // No lane pulls.
		a.applyCatalog(t.Context(), catalog.State{Catalog: r.state.Catalog, Plans: map[uint64]*plan.Plan{1: &other}})
		_, err = a.holdings(oldID)
		require.ErrorIs(t, err, errNotHeld)
		held, err := a.holdings(otherID)
		require.NoError(t, err)
		require.Empty(t, held[0].Coverage.Runs)
		require.Empty(t, a.store.Load(other.Summaries[0]))
	})
}
