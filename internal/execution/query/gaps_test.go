package query

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// gapped returns a world whose panes are whole but for a gap from 1,000 to 2,000 s, which is hours old.
func gapped(t *testing.T, mended bool) *world {
	w := &world{t: t, store: promqltest.LoadedStorage(t, "load 5s\n  c_total{service=\"a\"} 0+1x720\n"), plan: newPlan(7)}
	w.coverage.Runs = []pane.Run{{Spans: pane.Set(seconds(600, 3600)), AsOf: now - 5000}}
	w.gaps = []Gap{{Gap: objectlog.Gap{ID: "g", Cause: objectlog.Restored, From: 1_000_000, To: 2_000_000, Written: now - 10*time.Hour.Milliseconds(), WholeAt: 400_000, Mended: mended}}}
	return w
}

func warningsAt(t *testing.T, e *Answerer, request Request, at int64) ([]string, error) {
	request.Start, request.End, request.MaxLag = at, at, DefaultMaxLag
	answer, err := e.Query(t.Context(), request)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	warnings, _ := answer.Notes(request.Query)
	return warnings, nil
}

func TestAnswersFromSummariesWarnOfTheGapsThatTheyReach(t *testing.T) {
	w := gapped(t, true)
	e := New(w, w, Limits{}, nil)
	count := func(query string, at int64) int {
		warnings, err := warningsAt(t, e, Request{Query: query, Origin: FromSummary}, at)
		require.NoError(t, err)
		return len(warnings)
	}
	require.Zero(t, count(rates, 900_000))
	require.Equal(t, 1, count(rates, 2_040_000), "its window reaches back")
	require.Zero(t, count(rates, now))
	require.Equal(t, 1, count(`sum by (service) (rate(c_total[1m] offset 30m))`, now))

	w.gaps[0].Cleared = now - 4999
	require.Equal(t, 1, count(rates, 1_500_000), "the panes are from before the gap was cleared")
	w.gaps[0].Cleared = now - 5000
	require.Zero(t, count(rates, 1_500_000))
}

func TestADrawnAnswerStatesAnAsOfFromBeforeAnUnmendedGap(t *testing.T) {
	for _, origin := range []Origin{FromSummary, FromStore} {
		for _, mended := range []bool{false, true} {
			w := gapped(t, mended)
			request := Request{Query: rates, Start: 1_500_000, End: 1_500_000, MaxLag: DefaultMaxLag, Origin: origin, Draw: true}
			answer, err := New(w, warningStore(w), Limits{}, nil).Query(t.Context(), request)
			require.NoError(t, err)
			want := w.gaps[0].WholeAt
			if mended {
				want = answer.AsOf
			}
			require.Equal(t, want, answer.StatedAsOf())
			answer.Close()
		}
	}
}

func TestAGapIsUnmendedForPanesFromBeforeItWasMended(t *testing.T) {
	w := gapped(t, true)
	w.gaps[0].MendedAsOf = now - 4999
	_, err := warningsAt(t, New(w, w, Limits{}, nil), Request{Query: rates, Origin: FromSummary}, 1_500_000)
	require.ErrorIs(t, err, ErrUnmended)
}

func TestAnUnmendedGapRefusesAllButDrawing(t *testing.T) {
	for _, refused := range []bool{true, false} {
		w := gapped(t, !refused)
		e := New(w, warningStore(w), Limits{}, nil)
		for _, origin := range []Origin{FromSummary, FromStore} {
			warnings, err := warningsAt(t, e, Request{Query: rates, Origin: origin, Draw: true}, 1_500_000)
			require.NoError(t, err)
			require.Len(t, warnings, 1)
			_, err = warningsAt(t, e, Request{Query: rates, Origin: origin}, 1_500_000)
			require.Equal(t, refused, FailureOf(err) == Unavailable, "from %s: %v", origin, err)
			_, err = warningsAt(t, e, Request{Query: rates, Origin: origin}, 900_000)
			require.NoError(t, err, "it does not reach the gap")
		}
		for _, draw := range []bool{false, true} {
			l := Lookup{Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "service", "a")}}, End: now, Draw: draw}
			_, notes, err := e.Series(t.Context(), l)
			require.Equal(t, refused && !draw, FailureOf(err) == Unavailable)
			require.Len(t, notes, 1)
		}
	}
}

// warningStore is the world's samples, with the warnings of its gap that the store's client adds.
func warningStore(w *world) storage.Queryable {
	return storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
		q, err := w.Querier(from, to)
		return warningQuerier{q, header.GapWarnings([]objectlog.Gap{w.gaps[0].Gap}, from, to)}, err
	})
}

type warningQuerier struct {
	storage.Querier
	warnings annotations.Annotations
}

func (q warningQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return warningSet{q.Querier.Select(ctx, sorted, hints, matchers...), q.warnings}
}

type warningSet struct {
	storage.SeriesSet
	warnings annotations.Annotations
}

func (s warningSet) Warnings() annotations.Annotations { return s.warnings }

func TestNoGapIsLeftOutOfTheWarningsHoweverManyThereAre(t *testing.T) {
	var answer Answer
	for i := range 50 {
		answer.Annotations.Add(fmt.Errorf("%w: of the query itself, number %d", annotations.PromQLWarning, i))
		answer.Annotations.Add(header.GapWarning{Gap: objectlog.Gap{ID: fmt.Sprint(i)}})
	}
	warnings, _ := answer.Notes("")
	require.Len(t, warnings, 50+10+1)
	require.Equal(t, "40 more warning annotations omitted", warnings[60])
}
