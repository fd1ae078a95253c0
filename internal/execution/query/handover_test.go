package query

import (
	"context"
	"testing"

	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// twoGenerations is an active world and an outgoing one, each with its own panes.
type twoGenerations struct {
	*world
	outgoing *world
}

func (g twoGenerations) Outgoing() *plan.Plan { return g.outgoing.plan }

func (g twoGenerations) Open(_ context.Context, s *plan.Summary) (View, error) {
	if s.Key.Generation == g.outgoing.plan.Generation {
		return g.outgoing, nil
	}
	return g.world, nil
}

func TestRawFillsInStepsOnlyIfNeitherGenerationHasThemAll(t *testing.T) {
	store := promqltest.LoadedStorage(t, "load 5s\n  c_total{service=\"a\"} 0+1x720\n")
	holding := func(generation uint64, spans ...pane.Span) *world {
		coverage := pane.Coverage{Runs: []pane.Run{{Spans: pane.Set(spans...), AsOf: now - 5000}}}
		return &world{t: t, store: store, plan: newPlan(generation), coverage: coverage}
	}
	for name, c := range map[string]struct {
		outgoing   pane.Span
		source     Origin
		generation uint64
	}{
		"the outgoing one has them": {seconds(600, 3600), FromSummary, 7},
		"neither has":               {seconds(1200, 3600), FromBoth, 8},
	} {
		both := twoGenerations{holding(8, seconds(600, 1800), seconds(2000, 3600)), holding(7, c.outgoing)}
		a, err := New(both, store, Limits{}, nil).Query(t.Context(), Request{Query: rates, Start: 720_000, End: 3_600_000, Step: 60_000, MaxLag: DefaultMaxLag})
		require.NoError(t, err, name)
		require.Equal(t, c.source, a.Origin, name)
		require.Equal(t, c.generation, a.Generation, name)
		a.Close()
	}
}
