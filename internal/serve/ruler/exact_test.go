package ruler

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

const (
	medianRule = `{record: median, expr: "quantile(0.5, x)"}`
	// blur is what a sketch makes of 1.
	blur = 0.995
)

// answerWithSketches is answer, with an error in each quantile that summaries may give.
func (w *world) answerWithSketches(ctx context.Context, request query.Request) (*query.Answer, error) {
	answer, err := w.answer(ctx, request)
	if err != nil || request.MaxLag == 0 || !strings.HasPrefix(request.Query, "quantile(") {
		return answer, err
	}
	answer.Value, answer.RelativeError = query.Plain(answer.Value), 0.01
	switch value := answer.Value.(type) {
	case promql.Vector:
		for i := range value {
			value[i].F *= blur
		}
	case promql.Matrix:
		for _, s := range value {
			for i := range s.Floats {
				s.Floats[i].F *= blur
			}
		}
	}
	return answer, nil
}

func TestOnlyARuleThatNoOtherReadsIsRecordedFromSketches(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.interceptQueries(w.answerWithSketches)
		w.scrape(3, "x", one)
		w.install(5*time.Minute, groupOf("g", medianRule, `{record: drawn, expr: "quantile(0.5, x)"}`, `{record: counted, expr: "quantile(0.5, x)"}`),
			groupOf("h", `{alert: Busy, expr: median >= 1}`, `{alert: Idle, expr: median < 1}`, `{record: busy, expr: counted >= bool 1}`))
		w.requirePages("Busy")
		for metric, want := range map[string]float64{"median": 1, "busy": 1, "drawn": blur} {
			w.requireRecorded(metric, time.Time{}, want)
		}
	})
}

func TestANewRuleReadsNoApproximatePointFromBeforeItsInstall(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	for _, isTakenOver := range []bool{false, true} {
		inWorld(t, 1, func(w *world) {
			w.interceptQueries(w.answerWithSketches)
			w.scrape(3, "x", one)
			w.install(40*time.Minute, groupOf("g", medianRule))
			began := w.installed
			if isTakenOver {
				w.stop("0")
			}
			w.install(0, groupOf("g", medianRule), groupOf("h", `{alert: Idle, expr: "min_over_time(median[20m]) < 1"}`, `{record: least, expr: "min_over_time(median[30m])"}`))
			if isTakenOver {
				w.start("0")
			}
			time.Sleep(4 * mendEvery)
			w.requirePages()
			w.requireRecorded("least", time.Time{}, 1)
			require.Equal(w.t, map[float64]int{blur: 20}, w.recordedIn("median", began, began.Add(5*time.Minute)))
		})
	}
}
