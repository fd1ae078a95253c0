package evaluate_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	written "github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// steadyDisks grow by 0.1 a second, and are probed 0.2 times a second.
func steadyDisks() (all []written.Series) {
	for disk := range int64(6) {
		used := written.Series{Labels: labels.FromStrings("__name__", "used", "host", "a", "disk", fmt.Sprint(disk))}
		probes := written.Series{Labels: labels.FromStrings("__name__", "probes", "host", "a", "disk", fmt.Sprint(disk))}
		for i := range int64(720) {
			at := start + 15_000*i + 1700*disk + i*i%7
			used.Samples = append(used.Samples, written.Sample{T: at, F: 1e5 + 0.1*float64(at-start)/1000})
			probes.Samples = append(probes.Samples, written.Sample{T: start + 15_000*i + 1700*disk, F: float64(1000 + 3*i)})
		}
		all = append(all, used, probes)
	}
	return all
}

func evaluateDisks(t *testing.T, s *plan.Summary) (pull.Result, []int64) {
	span := pane.Span{From: start + 2*hour, To: start + 2*hour + 30*minute}
	result := prepare(t, s).Panes(t.Context(), memoryOf(t, steadyDisks()...), []plan.Source{"host=a"}, []pull.Want{{Key: s.Key, Span: span}})[0]
	return result, s.Grid.Times(span)
}

// An engine compares these values to the last bit.
func TestSingleSeriesKeepPrometheussDigits(t *testing.T) {
	for _, kind := range []plan.Kind{plan.Series, plan.TopK} {
		for _, input := range []string{`deriv(used[1h])`, `predict_linear(used[1h], 60)`, `stddev_over_time(used[1h])`} {
			s := &plan.Summary{Kind: kind, Input: input, K: 6}
			result, times := evaluateDisks(t, s)
			compare(t, input, askPrometheus(t, memoryOf(t, steadyDisks()...), input, times), read(t, s, result), false)
		}
	}
}

func TestTheRuleForTiesReachesAboveALeaf(t *testing.T) {
	s := &plan.Summary{Kind: plan.Series, Input: `max by (host, disk) (rate(probes[5m])) >= 0.2`}
	result, _ := evaluateDisks(t, s)
	for _, passed := range answersOf(read(t, s, result)) {
		require.Len(t, passed, 6)
	}
}
