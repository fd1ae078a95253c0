package query

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestAnswersThatReachAnUnmendedLossWarnOfIt(t *testing.T) {
	e := New(nil, promqltest.LoadedStorage(t, "load 1m\n  m 1x120\n"), Limits{}, nil)
	loss := plan.Loss{Arrived: pane.Span{From: 600_000, To: 900_000}, State: plan.Overdue, Silent: 2}
	e.Losses = func() []plan.Loss { return []plan.Loss{loss} }
	warnings := func(query string) []string {
		answer, err := e.Query(t.Context(), Request{Query: query, Start: 7_200_000, End: 7_200_000})
		require.NoError(t, err)
		defer answer.Close()
		warnings, _ := answer.Annotations.AsStrings(query, 10, 10)
		return warnings
	}
	require.Empty(t, warnings("m"))
	require.Contains(t, warnings("sum_over_time(m[2h])")[0], "2 agents have not come back")
	require.Len(t, warnings("m offset 110m"), 1)
	loss.State = plan.Covered
	require.Empty(t, warnings("sum_over_time(m[2h])"))
}

func TestLookUpsAndOlderAnswersWarnOfALossToo(t *testing.T) {
	e := New(nil, promqltest.LoadedStorage(t, "load 1m\n  m 1x120\n"), Limits{}, nil)
	loss := plan.Loss{Arrived: pane.Span{From: 600_000, To: 900_000}, State: plan.Overdue, Silent: 2}
	e.Losses = func() []plan.Loss { return []plan.Loss{loss} }
	_, notes, err := e.LabelNames(t.Context(), Lookup{End: 7_200_000})
	require.NoError(t, err)
	require.Len(t, notes, 1)

	warnings := func() int {
		answer, err := e.Query(t.Context(), Request{Query: "m", Start: 7_200_000, End: 7_200_000, Lookback: 2 * time.Hour})
		require.NoError(t, err)
		defer answer.Close()
		return len(answer.Annotations)
	}
	require.Equal(t, 1, warnings())
	loss.State, loss.Ended = plan.Mended, time.Now().Add(time.Hour).UnixMilli()
	require.Equal(t, 1, warnings(), "the answer is as of before then")
	loss.Ended = time.Now().Add(-time.Hour).UnixMilli()
	require.Zero(t, warnings())
}

func TestNoLossIsLeftOutOfTheWarningsHoweverManyThereAre(t *testing.T) {
	e := New(nil, promqltest.LoadedStorage(t, "load 1m\n  m 1x120\n"), Limits{}, nil)
	var losses []plan.Loss
	e.Losses = func() []plan.Loss { return slices.Clone(losses) }
	warnings := func() (spans []string) {
		answer, err := e.Query(t.Context(), Request{Query: "sum_over_time(m[2h])", Start: 7_200_000, End: 7_200_000})
		require.NoError(t, err)
		defer answer.Close()
		for i := range 50 {
			answer.Annotations.Add(fmt.Errorf("%w: of the query itself, number %d", annotations.PromQLWarning, i))
		}
		all, _ := answer.Notes("")
		require.Equal(t, "40 more warning annotations omitted", all[len(all)-1])
		for _, text := range all {
			if _, span, ok := strings.Cut(strings.ReplaceAll(text, "1970-01-01T", ""), "between "); ok {
				spans = append(spans, span)
			}
		}
		return spans
	}
	for i := range int64(12) {
		losses = append(losses, plan.Loss{Ring: int(i % 3), Arrived: pane.Span{From: 60_000 + 1000*i, To: 120_000 + 1000*i}, State: plan.Overdue, Silent: 1 + int(i%2)})
	}
	losses = append(losses, plan.Loss{Arrived: pane.Span{From: 90_000, To: 100_000}, State: plan.Lasting})
	cut := "00:01:00Z and 00:02:11Z: 2 agents have not come back to send them again"
	require.ElementsMatch(t, []string{cut, "00:01:30Z and 00:01:40Z: agents no longer had them"}, warnings())

	for minute := range int64(20) {
		losses = append(losses, plan.Loss{Arrived: pane.Span{From: (10 + minute) * 60_000, To: (10+minute)*60_000 + 1000}, State: plan.Lasting})
	}
	require.Len(t, warnings(), 22)
}
