package query

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/test/xfail"
)

// inRounds is ticking with a round at 3,620 s, and the next at some later second.
type inRounds struct {
	*ticking
	next int64
}

func (w *inRounds) Open(context.Context, *plan.Summary) (View, error) { return w, nil }

func (w *inRounds) Coverage() pane.Coverage {
	coverage := w.ticking.Coverage()
	if coverage.Runs[0].AsOf = 3_620_000; w.clock >= w.next*1000 {
		coverage.Runs[0].AsOf = w.next * 1000
	}
	return coverage
}

func TestARulersAnswerReflectsTheWritesOfItsDelay(t *testing.T) {
	w, rule := &inRounds{newTicking(t), 3635}, Request{Query: rates, Start: 3_600_000, End: 3_600_000, Punctual: true}
	w.answerer = New(w, w, Limits{}, nil)
	require.Equal(t, []any{FromSummary, 3600, 0}, w.ask(3622, rule), "a shorter delay")
	require.Equal(t, []any{FromSummary, 3600, 4}, w.ask(3631, rule))
	require.Equal(t, []any{FromSummary, 3600, 0}, w.ask(3636, rule), "the group's other rules")

	w.next = 3700
	require.Equal(t, []any{FromRaw, 3600, 7}, w.ask(3638, rule), "rounds have stalled")
	require.Equal(t, []any{FromRaw, 3600, 0}, w.ask(3645, rule), "the group's other rules")
	rule.Origin = FromSummary
	require.Equal(t, []any{FromSummary, 3600, 0}, w.ask(3645, rule))
}

func TestARulerWithAShorterDelayGetsTheWritesOfIt(t *testing.T) {
	w, rule := &inRounds{newTicking(t), 3628}, Request{Query: rates, Start: 3_600_000, End: 3_600_000, Punctual: true}
	w.answerer = New(w, w, Limits{}, nil)
	require.Equal(t, []any{FromSummary, 3600, 3}, w.ask(3625, rule))
	require.Equal(t, []any{FromSummary, 3600, 0}, w.ask(3628, rule), "the group's other rules")
}

func TestARulerWithALongerDelayGetsTheWritesOfAllOfIt(t *testing.T) {
	xfail.Always(t, "a ruler's answer can lack a write that was acknowledged over 29 s after its time")
	w := &inRounds{newTicking(t), 3635}
	w.answerer, w.clock = New(w, w, Limits{}, nil), 3_660_000
	answer, err := w.answerer.Query(t.Context(), Request{Query: rates, Start: 3_600_000, End: 3_600_000, Punctual: true, MaxLag: DefaultMaxLag})
	require.NoError(t, err)
	defer answer.Close()
	require.GreaterOrEqual(t, answer.AsOf, int64(3_660_000))
}
