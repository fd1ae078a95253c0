package conformance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// askAboutStarts queries hosts whose values are timestamps, and so are large beside their spread.
func askAboutStarts(t *testing.T, seed uint64, text string, origin query.Origin) promql.Vector {
	const at = 60_000
	rng := rand.New(rand.NewPCG(seed, 1))
	var all []series.Series
	for i := range 20 {
		ls := labels.FromStrings("__name__", "started", "host", fmt.Sprint("h", i%4), "pod", fmt.Sprint(i))
		all = append(all, series.Series{Labels: ls, Samples: []series.Sample{{T: at, F: 1.8e9 + rng.Float64()}}})
	}
	e := newFleet(t, plan.DefaultSourceLabels(), all, at).answerer(inStore(t, all), query.Limits{})
	answer, err := e.Query(t.Context(), query.Request{Query: text, Start: at, End: at, MaxLag: time.Minute, Origin: origin})
	require.NoError(t, err)
	t.Cleanup(answer.Close)
	return query.Plain(answer.Value).(promql.Vector)
}

func TestOneHostHasTheLargestDeviation(t *testing.T) {
	for seed := range uint64(5) {
		for _, deviation := range []string{`stddev by (host) (started)`, `stdvar without (pod) (started)`, `stddev(started)`} {
			text := fmt.Sprintf(`%[1]s == on () group_left max(%[1]s)`, deviation)
			require.Len(t, askAboutStarts(t, seed, text, ""), 1, text)
		}
	}
}

func TestAnInstantFromThePrometheusEngineIsSortedUnlessItsQueryOrdersIt(t *testing.T) {
	byLabels := func(a, b promql.Sample) int { return labels.Compare(a.Metric, b.Metric) }
	require.True(t, slices.IsSortedFunc(askAboutStarts(t, 1, `started{host="h3"} or started`, query.FromStore), byLabels))
	require.False(t, slices.IsSortedFunc(askAboutStarts(t, 1, `sort(started)`, query.FromStore), byLabels))
}

// A Prometheus server moves the matchers that only take series away behind the others, before absent reads them.
func TestAbsentHasTheLabelsThatAPrometheusServerGives(t *testing.T) {
	for text, want := range map[string]string{
		`absent(x{a!="1", a="1"})`: `{}`, `absent_over_time(x{a!~"2", a="1", b="2"}[1m])`: `{b="2"}`, `absent(x{a=~"1|2", a="1"})`: `{a="1"}`,
	} {
		for _, origin := range []query.Origin{"", query.FromStore} {
			require.Equal(t, want, askAboutStarts(t, 1, text, origin)[0].Metric.String(), text)
		}
	}
}
