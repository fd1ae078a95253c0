package ruler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// A late sample changes a recorded time, and its engine then stops. Readers must see the old result and then the new one, and never a mix.
func TestATakeoverReplacesARecordedTimeWhole(t *testing.T) {
	t.Parallel()
	for engines := 1; engines <= 2; engines++ {
		inWorld(t, engines, func(w *world) {
			w.install(time.Minute, groupOf("g, interval: 1m", `{record: top, expr: "topk(1, x)"}`))
			at := w.engines["0"].definitions()[0].due(time.Now()).Add(time.Minute)
			w.put(labels.FromStrings("__name__", "x", "host", "prompt"), time.Now().UnixMilli(), 5)
			time.Sleep(time.Until(at) + 30*time.Second)

			ask := rules.EngineQueryFunc(dialect.NewEngine(promql.EngineOpts{}), replica.View(w))
			var shown []string
			watch := func(lasts time.Duration) {
				for end := time.Now().Add(lasts); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
					result, err := ask(w.t.Context(), "top", at)
					require.NoError(w.t, err)
					var members []string
					for _, sample := range result {
						members = append(members, fmt.Sprint(sample.Metric.Get("host"), "=", sample.F))
					}
					shown = append(shown, fmt.Sprint(members))
				}
			}
			watch(time.Second)
			w.put(labels.FromStrings("__name__", "x", "host", "late"), at.UnixMilli(), 9)
			runner := w.status("g").Engine
			w.stop(runner)
			watch(10 * time.Second)
			w.start(runner)
			watch(2 * mendEvery)
			require.Equal(w.t, []string{"[prompt=5]", "[late=9]"}, slices.Compact(shown))
		})
	}
}
