package query

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// onDemand is slowly with an as_of that moves only when a round is demanded.
type onDemand struct {
	slowly
	asOf    int64
	stalled bool
}

func (w *onDemand) Open(context.Context, *plan.Summary) (View, error) { return w, nil }
func (w *onDemand) Confirmed() View                                   { return w }

func (w *onDemand) DemandRound(after int64) {
	if !w.stalled {
		w.asOf = after + 1
	}
}

func (w *onDemand) Coverage() pane.Coverage {
	coverage := w.ticking.Coverage()
	coverage.Runs[0].AsOf = w.asOf
	return coverage
}

func TestARulersAnswerReflectsEveryWriteBeforeItsRequest(t *testing.T) {
	w := &onDemand{slowly: slowly{newTicking(t)}}
	w.answerer = New(w, w, Limits{}, nil)
	for _, delay := range []int64{6_000, 22_000, 30_000, 60_000, 600_000} {
		arrival := 3_600_000 + delay
		w.clock, w.asOf = arrival, arrival-500
		answer, err := w.answerer.Query(t.Context(), Request{Query: rates, Start: 3_600_000, End: 3_600_000, Punctual: true, MaxLag: DefaultMaxLag})
		require.NoError(t, err)
		require.Equal(t, FromSummary, answer.Origin)
		require.GreaterOrEqual(t, answer.AsOf, arrival)
		answer.Close()
	}
}

func TestOnlyTheFirstRulesWaitForRoundsThatHaveStalled(t *testing.T) {
	w := &onDemand{slowly: slowly{newTicking(t)}, asOf: 3_620_000, stalled: true}
	synctest.Test(t, func(t *testing.T) {
		w.t, w.answerer = t, New(w, w, Limits{}, nil)
		rule := Request{Query: rates, Start: 3_600_000, End: 3_600_000, Punctual: true}
		require.Equal(t, []any{FromRaw, 3600, 12}, w.ask(3634, rule))
		require.Equal(t, []any{FromRaw, 3600, 0}, w.ask(3645, rule))
	})
}

// The result has the time asked for, so a ruler could not tell an earlier or staler value from the right one.
func TestARulerThatForbidsRawIsRefusedRatherThanServedLate(t *testing.T) {
	w := &onDemand{slowly: slowly{newTicking(t)}, asOf: 3_645_000}
	w.answerer, w.clock = New(w, w, Limits{}, nil), 3_646_000
	evaluate := func(at int64) error {
		rule := Request{Query: rates, Start: at, End: at, Punctual: true, MaxLag: DefaultMaxLag, Origin: FromSummary}
		answer, err := w.answerer.Query(t.Context(), rule)
		if err == nil {
			answer.Close()
		}
		return err
	}
	require.NoError(t, evaluate(3_600_000))
	require.ErrorContains(t, evaluate(3_601_000), "on the grid")
	w.asOf, w.stalled = 3_620_000, true
	require.ErrorContains(t, evaluate(3_600_000), "reflects every write before it")
}
