package evaluate_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	written "github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// prepareQuery readies an input as the plan of one query, which has generation 0.
func prepareQuery(t *testing.T, input string) (*evaluate.Evaluator, *plan.Summary) {
	s := &plan.Summary{Kind: plan.Series, Input: input, Grid: pane.Grid{15_000}, Partitions: 1, Tier: plan.Agent}
	e, err := evaluate.Prepare(&plan.Plan{SourceLabels: plan.DefaultSourceLabels(), Summaries: []*plan.Summary{s}})
	require.NoError(t, err)
	return e, s
}

func TestInnerSumsHaveTheBitsOfPrometheus(t *testing.T) {
	inputs := []string{
		`sum by (host) (rate(x{kind=~"[01]"}[2m]))`, `sum by (host, kind) (rate(x[1m]))`, `sum by (host, pod) (increase(x[10m] offset 1m))`,
		`sum by (host, kind) ((x * 0.1))`, `sum by (host, __name__, kind) (-x{kind=~"[0-3]"})`, `sum by (host, pod) (x{kind=~"[01]"})`, `sum without (pod) (delta(x[3m]))`,
		`sum by (host, kind) (delta(x{kind=~"[0135]"}[3m]) > 0)`, `sum by (host, pod) (rate(x{kind=~"[05]"}[2m]))`, `sum by (host) (rate(typed[2m]))`,
		`sum by (host, pod) (rate(x{kind="0"}[2m])) / sum by (host, pod) (rate(x{kind="1"}[2m]))`,
		`sum by (host, pod) (rate(x{kind="1"}[2m])) - on (host) group_left () sum by (host) (rate(x{kind="1"}[2m]))`,
		`max_over_time(sum by (host, pod) (rate(x{kind=~"[01]"}[2m]))[10m:1m])`, `sum by (host) (max_over_time(rate(x{kind="1"}[2m])[10m:1m]))`,
	}
	// These depend on the order of the groups, which is that of their first series at one time.
	instant := []string{`limitk by (host) (2, sum by (host, pod) (rate(x{kind=~"[01]"}[2m])))`, `avg by (host) (sum by (host, pod) (rate(x{kind="1"}[2m])))`}
	for seed := range *oracleSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 2))
			var all []written.Series
			for i := range 70 {
				// Keys put the shorter value first, and Prometheus does not.
				ls := []string{"host", "a", "kind", fmt.Sprint(i % 7), "pod", fmt.Sprint(7 + r.IntN(5)), "id", fmt.Sprint(i * 37 % 1000)}
				all = append(all, randomSeries(r, labels.FromStrings(append(ls, "__name__", "x")...), i%7))
				if i < 4 {
					all = append(all, randomSeries(r, labels.FromStrings(append(ls, "__name__", "typed", "__unit__", fmt.Sprint(i%2))...), 1))
				}
			}
			local, oracle := openStore(t), memoryOf(t, all...)
			scatter(t, r, local, all)
			for length, inputs := range map[int64][]string{0: append(instant, inputs...), 6 * minute: inputs} {
				from := start + 3*hour + int64(seed*41%180)*minute
				span := pane.Span{From: from, To: from + length}
				for _, input := range inputs {
					e, s := prepareQuery(t, input)
					want, wants := askPrometheus(t, oracle, input, s.Grid.Times(span)), []pull.Want{{Key: s.Key, Span: span}}
					compare(t, input, want, read(t, s, e.Panes(t.Context(), local, []plan.Source{"host=a"}, wants)[0]), false)
					compare(t, input+" remote", want, read(t, s, e.Panes(t.Context(), oracle, []plan.Source{"host=a"}, wants)[0]), false)
				}
			}
		})
	}
}

func TestAnInnerSumThatMayDifferIsLeftToPrometheus(t *testing.T) {
	x := func(id string, v float64, later ...written.Sample) written.Series {
		return written.Series{Labels: labels.FromStrings("__name__", "x", "host", "a", "id", id), Samples: append([]written.Sample{{T: start, F: v}}, later...)}
	}
	for name, all := range map[string][]written.Series{
		"0 in Prometheus's order, and 1 in that of the keys": {x("1", 1e60), x("2", 1e30), x("3", -1e30), x("4", -1e60), x("10", 1)},
		"a total of two would be rounded before the third":   {x("1", 0.1), x("2", 0.2), x("3", 0.3, written.Sample{T: start + 1, H: &histogram.FloatHistogram{}})},
	} {
		e, s := prepareQuery(t, `sum by (host) (x * 1)`)
		span := pane.Span{From: start, To: start + 15_000}
		result := e.Panes(t.Context(), openStore(t, all...), []plan.Source{"host=a"}, []pull.Want{{Key: s.Key, Span: span}})[0]
		compare(t, name, askPrometheus(t, memoryOf(t, all...), s.Input, s.Grid.Times(span)), read(t, s, result), false)
	}
}

func TestAnInnerSumHoldsItsGroupsAndNotItsSeries(t *testing.T) {
	var all []written.Series
	for id := range 3000 {
		all = append(all, steady(0, hour, "x", "host", "a", "id", fmt.Sprint(id)))
	}
	e, s := prepareQuery(t, `sum by (host) (rate(x[2m]))`)
	result := e.Panes(t.Context(), openStore(t, all...), []plan.Source{"host=a"}, []pull.Want{{Key: s.Key, Span: pane.Span{From: start, To: start + hour}}})[0]
	require.Nil(t, result.Err, "the values of all series would take twice a call's memory")
}
