package evaluate_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	written "github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/model/summary"
)

// podsEvery returns 100 pods of host a, with a sample each interval.
func podsEvery(prefix string, from, to, interval int64) (all []written.Series) {
	for pod := range 100 {
		s := steady(from, to, "x", "host", "a", "job", "large", "pod", fmt.Sprint(prefix, pod))
		s.Samples = slices.DeleteFunc(s.Samples, func(sample written.Sample) bool { return (sample.T-start-from)%interval != 0 })
		all = append(all, s)
	}
	return all
}

func markEnded(all []written.Series) []written.Series {
	for i, s := range all {
		all[i].Samples = append(s.Samples, written.Sample{T: s.Samples[len(s.Samples)-1].T + 15_000, F: stale})
	}
	return all
}

// measureBothWays returns the size that an agent measures, and that of a stand-in.
func measureBothWays(t *testing.T, s plan.Summary, now int64, all ...written.Series) (sizes []summary.Size) {
	s.Grouping = plan.Grouping{Labels: []string{"pod"}}
	for _, q := range []storage.Queryable{openStore(t, all...), memoryOf(t, all...)} {
		measured, err := evaluate.Measure(t.Context(), q, plan.DefaultSourceLabels(), []plan.Source{"host=a", "host=b"}, []*plan.Summary{&s}, start+now)
		require.NoError(t, err)
		sizes = append(sizes, measured...)
	}
	return sizes
}

func TestASizeComesFromPanesThatHaveTheirSamples(t *testing.T) {
	const now = 2 * hour
	rate := plan.Summary{Kind: plan.Sum, Input: "rate(x[1m])"}
	for name, c := range map[string]struct {
		summary plan.Summary
		series  []written.Series
	}{
		"scrapes every 30 s":      {rate, podsEvery("", hour+14_000, now, 30_000)},
		"scrapes every 2 minutes": {plan.Summary{Kind: plan.Sum, Input: "rate(x[2m30s])"}, podsEvery("", hour+30_000, now, 2*minute)},
		"steps of an hour":        {plan.Summary{Kind: plan.Sum, Input: "x", Grid: pane.Grid{hour}}, podsEvery("", hour, now, 15_000)},
		"a host 90 s late":        {rate, podsEvery("", hour, now-90_000, 15_000)},
		"a host 40 minutes late":  {rate, podsEvery("", hour, now-40*minute, 15_000)},
		"a late host's sketches":  {plan.Summary{Kind: plan.Pooled, Input: "x", Scale: 5}, podsEvery("", hour, now-10*minute, 15_000)},
		"a batch job":             {plan.Summary{Kind: plan.Sum, Input: `max_over_time(x{job="large"}[1h])`}, markEnded(podsEvery("", hour, now-12*minute, 15_000))},
		"a nightly job":           {plan.Summary{Kind: plan.Sum, Input: `max_over_time(x{job="large"}[1d])`, Reach: 24 * hour}, markEnded(podsEvery("", 0, 10*minute, 15_000))},
	} {
		t.Run(name, func(t *testing.T) {
			for at := int64(now + 1); at < now+30_000; at += 7000 {
				punctual := steady(hour, at, "x", "host", "b", "pod", "other")
				for _, size := range measureBothWays(t, c.summary, at, append(slices.Clone(c.series), punctual)...) {
					require.InDelta(t, 100, size.Groups(), 3, "at %d", at)
					require.InDelta(t, 100, size.AgentGroups, 5, "at %d", at)
				}
			}
		})
	}
}

func TestSteadyChurnIsMeasuredAndOneDeploymentIsNot(t *testing.T) {
	const now = 2 * hour
	var churning []written.Series
	for from := int64(0); from < now; from += 5 * minute {
		churning = append(churning, markEnded(podsEvery(fmt.Sprint(from, "-"), from, from+5*minute-15_000, 15_000))...)
	}
	for _, size := range measureBothWays(t, plan.Summary{Kind: plan.Sum, Input: "x"}, now-minute, churning...) {
		require.InDelta(t, 100, size.Groups(), 3)
		require.InDelta(t, 1200, size.Churn(), 220, "the present pods may be one of the six sets of the last half hour")
	}
	for _, at := range []int64{now - 10*minute, now - 40*minute} {
		deployed := slices.Concat(markEnded(podsEvery("old", 0, at, 15_000)), podsEvery("new", at, now, 15_000))
		for _, size := range measureBothWays(t, plan.Summary{Kind: plan.Sum, Input: "x"}, now, deployed...) {
			require.InDelta(t, 100, size.Groups(), 3)
			require.Less(t, size.Churn(), 5.0)
		}
	}
}
