package query

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/execution/query/kernel"
	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// largeSums is a world whose summary has so many large histograms, in groups of two that have no bucket in common.
type largeSums struct {
	*world
	histograms int
	pair       [2]*histogram.FloatHistogram
}

func (l largeSums) Open(context.Context, *plan.Summary) (View, error) { return l, nil }

func (l largeSums) Read(_ context.Context, _ plan.Read, times []int64) (*table.Table, error) {
	var sums promql.Matrix
	for i := range l.histograms {
		sum := promql.Series{Metric: labels.FromStrings("group", fmt.Sprint(i/2), "which", fmt.Sprint(i%2))}
		for _, at := range times {
			sum.Histograms = append(sum.Histograms, promql.HPoint{T: at, H: l.pair[i%2]})
		}
		sums = append(sums, sum)
	}
	return eval.TableOf(kernel.NewRun(nil, times, 1<<20), sums, eval.Steps{Start: times[0], End: times[len(times)-1], Step: minute})
}

func answererOfLargeSums(t *testing.T, histograms, buckets int, limits Limits) *Answerer {
	p := &plan.Plan{Summaries: []*plan.Summary{
		{Kind: plan.Sum, Input: "h", Grouping: plan.Grouping{Labels: []string{"group", "which"}}, Grid: pane.DefaultGrid(), History: 3_000_000},
	}}
	p.SetGeneration(1)
	w := &world{t: t, plan: p, coverage: pane.Coverage{Runs: []pane.Run{{Spans: pane.Spans{seconds(0, 3600)}, AsOf: now}}}}
	pair := [2]*histogram.FloatHistogram{largest(0), largest(1)}
	for _, h := range pair {
		h.Count, h.PositiveSpans, h.PositiveBuckets = float64(buckets), h.PositiveSpans[:buckets], h.PositiveBuckets[:buckets]
	}
	return New(largeSums{w, histograms, pair}, w, limits, nil)
}

// processorTime returns how much the process has used.
func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Nothing can stop one addition, and on busy cores that takes any time. So this mainly limits the work after the deadline.
func TestOneStepAboveSummariesStopsAtItsTimeout(t *testing.T) {
	longtest.Skip(t)
	const timeout = time.Second
	began, atDeadline := time.Now(), make(chan time.Duration, 1)
	time.AfterFunc(timeout, func() { atDeadline <- processorTime() })
	_, err := answererOfLargeSums(t, 200, native.MaxBuckets, Limits{Timeout: timeout}).Query(t.Context(), Request{
		Query:  `histogram_quantile(0.5, avg by (group) (sum by (group, which) (h)))`,
		MaxLag: time.Minute, Start: 3_600_000, End: 3_600_000, Origin: FromSummary,
	})
	took, atEnd := time.Since(began), processorTime()
	require.Less(t, atEnd-<-atDeadline, timeout)
	require.Less(t, took, 5*timeout)
	require.ErrorAs(t, err, new(promql.ErrQueryTimeout))
}

func TestARehearsedQueryAboveSummariesHasItsAnswer(t *testing.T) {
	const sums = "sum by (group, which) (h)"
	for text, count := range map[string]float64{
		"avg(" + sums + ")":                                      3000,
		"sum(" + sums + " + " + sums + ")":                       12_000,
		"sum(" + sums + " + on () group_left avg(" + sums + "))": 12_000,
		"sum(sum_over_time(" + sums + "[2m:1m]))":                12_000,
	} {
		answer, err := answererOfLargeSums(t, 2, 3000, Limits{}).Query(t.Context(), Request{
			Query: text, MaxLag: time.Minute, Start: 3_480_000, End: 3_600_000, Step: minute, Origin: FromSummary,
		})
		require.NoError(t, err, text)
		points := eval.Plain(answer.Value).(promql.Matrix)[0].Histograms
		require.Len(t, points, 3, text)
		require.InDelta(t, count, points[2].H.Count, 0, text)
		answer.Close()
	}
}
