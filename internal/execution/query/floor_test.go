package query

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query/render"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// ticking is a world whose panes land 5 seconds after their time, or later by late seconds. Its clock moves only while a query waits.
type ticking struct {
	*world
	answerer    *Answerer
	clock, late int64
}

func newTicking(t *testing.T) *ticking {
	store := promqltest.LoadedStorage(t, "load 5s\n  c_total{service=\"a\", host=\"1\"} 0+5x800")
	w := &ticking{world: &world{t: t, store: store, plan: newPlan(7)}}
	w.answerer = New(w, w, Limits{}, nil)
	return w
}

func (w *ticking) Now() time.Time                                    { return time.UnixMilli(w.clock) }
func (w *ticking) Open(context.Context, *plan.Summary) (View, error) { return w, nil }
func (w *ticking) AwaitPanes(context.Context) bool                   { w.clock += 100; return true }

func (w *ticking) Coverage() pane.Coverage {
	return pane.Coverage{Runs: []pane.Run{{Spans: pane.Set(seconds(600, w.clock/1000-5-w.late)), AsOf: w.clock}}}
}

// ask sends a request at some second, and returns the answer's source and time, and how many seconds it took.
func (w *ticking) ask(second int64, r Request) []any {
	w.clock, r.MaxLag = second*1000, DefaultMaxLag
	if r.End == 0 {
		r.Start, r.End = w.clock, w.clock
	}
	a, err := w.answerer.Query(w.t.Context(), r)
	require.NoError(w.t, err)
	defer a.Close()
	return []any{a.Origin, int(a.EvaluatedAt / 1000), int(w.clock/1000 - second)}
}

func TestRefreshesDoNotGoBack(t *testing.T) {
	w, panel := newTicking(t), Request{Query: rates}
	w.undecided = pane.Set(seconds(3585, 3585))
	require.Equal(t, []any{FromRaw, 3603, 0}, w.ask(3603, panel))
	require.Equal(t, []any{FromRaw, 3606, 0}, w.ask(3606, panel), "the pane at 3600 is before the last answer")
	require.Equal(t, []any{FromSummary, 3300, 0}, w.ask(3607, Request{Query: rates, Start: 3_307_000, End: 3_307_000}), "a time shift has no part in that")
	require.Equal(t, []any{FromRaw, 3614, 0}, w.ask(3614, panel))
	require.Equal(t, []any{FromSummary, 3615, 4}, w.ask(3616, panel), "quick refreshes return to summaries")
	require.Equal(t, []any{FromSummary, 3615, 0}, w.ask(3621, panel))
}

// slowly is ticking with waits that take time.
type slowly struct{ *ticking }

func (w slowly) AwaitPanes(ctx context.Context) bool {
	time.Sleep(100 * time.Millisecond)
	return w.ticking.AwaitPanes(ctx)
}

func TestRefreshesReturnToSummariesThatAreSteadilyLate(t *testing.T) {
	w := newTicking(t)
	synctest.Test(t, func(t *testing.T) {
		w.t, w.answerer, w.late = t, New(slowly{w}, w, Limits{}, nil), 100
		require.Equal(t, FromRaw, w.ask(3001, Request{Query: rates})[0])
		w.late = 25
		newest := 0
		for at := int64(3006); at < 3300; at = max(at+5, w.clock/1000) {
			answer := w.ask(at, Request{Query: rates})
			require.GreaterOrEqual(t, answer[1], newest)
			newest = answer[1].(int)
			require.True(t, at < 3090 || answer[0] == FromSummary && answer[2] == 0, "at %d: %v", at, answer)
		}
	})
}

func TestRefreshesReturnWithoutAWaitThatADashboardGivesUpOn(t *testing.T) {
	w := newTicking(t)
	synctest.Test(t, func(t *testing.T) {
		w.t, w.answerer, w.late = t, New(slowly{w}, w, Limits{}, nil), 100
		require.Equal(t, FromRaw, w.ask(3001, Request{Query: rates})[0])
		w.late = 35
		for at := int64(3006); at < 3300; at = max(at+5, w.clock/1000) {
			answer := w.ask(at, Request{Query: rates})
			require.Less(t, answer[2], 30)
			require.True(t, at < 3150 || answer[0] == FromSummary, "at %d: %v", at, answer)
		}
	})
}

// A pane is due 5 s after its time, and serves for 15 s. So those that are over 40 s late pass max_lag in every step.
func TestRefreshesWaitOnlyForPanesThatTheyCanReturnTo(t *testing.T) {
	w := newTicking(t)
	for late := int64(20); late <= 56; late++ {
		story := func(t *testing.T) {
			w.t, w.answerer, w.late = t, New(slowly{w}, w, Limits{}, nil), 100
			require.Equal(t, FromRaw, w.ask(3001, Request{Query: rates})[0])
			w.late = late
			for at := int64(3006); at < 3500; at = max(at+5, w.clock/1000) {
				answer := w.ask(at, Request{Query: rates})
				returning := at < 3200
				require.True(t, late > 35 || returning || answer[0] == FromSummary, "at %d: %v", at, answer)
				require.True(t, late < 45 && returning || answer[2] == 0, "at %d: %v", at, answer)
			}
		}
		t.Run(strconv.Itoa(int(late)), func(t *testing.T) { synctest.Test(t, story) })
	}
}

func TestRefreshesDoNotWaitLongForPanesThatHaveStopped(t *testing.T) {
	w := newTicking(t)
	synctest.Test(t, func(t *testing.T) {
		w.t, w.answerer = t, New(slowly{w}, w, Limits{}, nil)
		for at := int64(3060); at < 3200; at += 5 {
			w.late = at - 3000
			require.Equal(t, []any{FromRaw, int(at), 0}, w.ask(at, Request{Query: rates}))
		}
	})
}

func TestAGraphKeepsTheStepsThatItHad(t *testing.T) {
	w, graph := newTicking(t), Request{Query: rates, Start: 3_000_000, End: 3_600_000, Step: 15_000}
	require.Equal(t, []any{FromSummary, 3600, 0}, w.ask(3606, graph))
	// The clock stands for another copy, which is a moment behind, and then for one that is far behind.
	require.Equal(t, []any{FromSummary, 3600, 2}, w.ask(3603, graph))
	require.Equal(t, []any{FromBoth, 3600, 0}, w.ask(3570, graph))
}

// handingOver is ticking with a later generation, which has no panes yet.
type handingOver struct {
	*ticking
	next *plan.Plan
}

func (w *handingOver) Active() *plan.Plan { return cmp.Or(w.next, w.plan) }

func (w *handingOver) Outgoing() *plan.Plan {
	if w.next == nil {
		return nil
	}
	return w.plan
}

func (w *handingOver) Open(ctx context.Context, s *plan.Summary) (View, error) {
	if s.Key.Generation != w.plan.Generation {
		return nil, errors.New("no copy")
	}
	return w.ticking.Open(ctx, s)
}

func TestAnOutgoingGenerationKeepsItsFloors(t *testing.T) {
	w, panel := &handingOver{ticking: newTicking(t)}, Request{Query: rates}
	w.answerer, w.undecided = New(w, w, Limits{}, nil), pane.Set(seconds(3585, 3585))
	require.Equal(t, []any{FromRaw, 3603, 0}, w.ask(3603, panel))
	w.next = newPlan(8)
	require.Equal(t, []any{FromRaw, 3606, 0}, w.ask(3606, panel))
	require.Equal(t, []any{FromSummary, 3615, 0}, w.ask(3621, panel))
}

func TestARulerGetsTheTimeThatItAskedFor(t *testing.T) {
	w := newTicking(t)
	require.Equal(t, []any{FromSummary, 3600, 4}, w.ask(3601, Request{Query: rates, Start: 3_600_000, End: 3_600_000, Punctual: true}))
	require.Equal(t, []any{FromRaw, 3611, 0}, w.ask(3611, Request{Query: rates, Punctual: true}))
}

func TestTheEndOfARangeIsWaitedFor(t *testing.T) {
	require.Equal(t, []any{FromSummary, 3600, 3}, newTicking(t).ask(3602, Request{Query: stableTop, Start: 3_000_000, End: 3_600_000, Step: 15_000}))
}

func TestAViewerWhoseClockIsAheadSetsNoFloorForOthers(t *testing.T) {
	w := newTicking(t)
	require.Equal(t, []any{FromRaw, 3609, 0}, w.ask(3519, Request{Query: rates, Start: 3_609_000, End: 3_609_000}))
	require.Equal(t, []any{FromSummary, 3600, 0}, w.ask(3610, Request{Query: rates}))
}

func TestATimeThatWasFirstServedAheadIsAFloorOnceItHasCome(t *testing.T) {
	w, graph := newTicking(t), Request{Query: rates, Start: 3_000_000, End: 3_600_000, Step: 15_000}
	require.Equal(t, []any{FromBoth, 3600, 0}, w.ask(3420, graph))
	require.Equal(t, []any{FromSummary, 3600, 0}, w.ask(3615, graph))
	w.late = 20
	require.Equal(t, []any{FromBoth, 3600, 0}, w.ask(3616, graph))
}

func TestATimeThatIsServedAgainIsRememberedAfresh(t *testing.T) {
	w, shifted := newTicking(t), Request{Query: rates, Start: 3_303_000, End: 3_303_000}
	w.undecided = pane.Set(seconds(3300, 3300))
	require.Equal(t, []any{FromRaw, 3303, 0}, w.ask(3500, shifted))
	require.Equal(t, []any{FromRaw, 3303, 0}, w.ask(3603, shifted))
	w.undecided = nil
	require.Equal(t, []any{FromRaw, 3304, 0}, w.ask(3604, Request{Query: rates, Start: 3_304_000, End: 3_304_000}))
}

// overtaken is ticking with a holder that already serves a later generation, until that is this engine's too.
type overtaken struct {
	*ticking
	next *plan.Plan
}

func (w overtaken) Forward(context.Context, []*plan.Summary, Request, *render.Text) (*Answer, bool) {
	if w.plan == w.next {
		return nil, false
	}
	return &Answer{Origin: FromSummary, Generation: w.next.Generation, EvaluatedAt: 3_600_000, Value: &render.Text{}}, true
}

func TestAnAnswerFromAHoldersLaterGenerationIsAFloorInIt(t *testing.T) {
	w, panel := overtaken{newTicking(t), newPlan(8)}, Request{Query: rates}
	w.answerer, w.late = New(w, w, Limits{}, nil), 3
	require.Equal(t, []any{FromSummary, 3600, 0}, w.ask(3605, panel))
	w.plan = w.next
	require.Equal(t, []any{FromSummary, 3600, 2}, w.ask(3606, panel))
}

func TestRefreshesDoNotGoBackHoweverManyPanelsThereAre(t *testing.T) {
	w, panel := newTicking(t), Request{Query: rates}
	w.undecided = pane.Set(seconds(3585, 3585))
	require.Equal(t, []any{FromRaw, 3603, 0}, w.ask(3603, panel))
	for other := range int64(20_000) {
		w.ask(3605, Request{Query: rates, Start: 3_000_000, End: 3_000_000, Step: (other + 1) * 15_000})
	}
	require.Equal(t, []any{FromRaw, 3606, 0}, w.ask(3606, panel), "the pane at 3600 is before the last answer")
}

func TestARulersQuerySetsNoPanelsMark(t *testing.T) {
	var marks floorMarks
	marks.raise(panel{generation: 1, punctual: true}, now)
	require.Zero(t, marks.newest(panel{generation: 1}))
}
