package collector

import (
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/catalog"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/engine/clock"
	"github.com/pellucid-freight/terrace/internal/storage/columns"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

func TestQuickInstallsLeaveAtMostTwoGenerations(t *testing.T) {
	store, err := columns.Open(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	c := &Collector{store: store, puller: &pull.Puller{Received: pull.NewRemembered(1 << 20)}, moved: make(chan struct{}), generations: map[uint64]*generation{}}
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
	require.GreaterOrEqual(t, (&Collector{eraBegan: time.Now().Add(-75 * time.Second)}).lag(), 75*time.Second)
}

func TestAnotherPlanUnderAKnownNumberSharesNothing(t *testing.T) {
	store, err := columns.Open(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	c := New(Env{
		Self: plan.Node{ID: "a", Budget: 1 << 30}, Follower: catalog.NewFollower(&controlapi.Client{}, &storeapi.Client{}, statefile.File[catalog.State](filepath.Join(t.TempDir(), "catalog")), slog.New(slog.DiscardHandler)),
		Panes: store, Checkpoint: statefile.File[Checkpoint](filepath.Join(t.TempDir(), "checkpoint")),
		Puller: &pull.Puller{Received: pull.NewRemembered(1 << 20)}, Clock: clock.New(time.Now),
	}, Config{})
	adopt := func(id uint64) *plan.Summary {
		s := &plan.Summary{Kind: plan.Sum, Input: "x", Grid: pane.Grid{10}, History: 1000, Engines: []string{"a"}}
		p := &plan.Plan{Summaries: []*plan.Summary{s}}
		p.SetGeneration(1)
		p.SetID(id)
		c.applyCatalog(t.Context(), catalog.State{Catalog: &plan.Catalog{}, Plans: map[uint64]*plan.Plan{1: p}})
		return s
	}
	old, all := adopt(100), pane.Span{From: 1, To: 100}
	store.PutBlank(old, all)
	require.NoError(t, store.Flush())
	c.update(func() {
		c.through = all.To
		c.ledger(IDOf(old)).beginFetch(all).publish()
	})
	held, err := c.Holdings([]SummaryID{IDOf(old)})
	require.NoError(t, err)
	require.NotEmpty(t, held[0].Coverage.Runs)
	_, err = c.Holdings([]SummaryID{{Key: old.Key, PlanID: 101}})
	require.ErrorIs(t, err, errNotHeld)

	other := adopt(101)
	_, err = c.Holdings([]SummaryID{IDOf(old)})
	require.ErrorIs(t, err, errNotHeld)
	held, err = c.Holdings([]SummaryID{IDOf(other)})
	require.NoError(t, err)
	require.Empty(t, held[0].Coverage.Runs)
	require.Empty(t, store.Load(other))
}
