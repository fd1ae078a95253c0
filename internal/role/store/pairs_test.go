package store

import (
	"math"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

func scrapeOf(name, metric string, at int64, value float64) series.Series {
	scheme := replica.Scheme{Replica: []string{"__replica__"}, Source: plan.DefaultSourceLabels()}
	sent := labels.FromStrings("__name__", metric, "host", "h", "__replica__", name)
	return series.Series{Labels: scheme.Stored(sent), Samples: []series.Sample{{T: at, F: value}}}
}

// A header must cover all that its write changes in a read, and under a steady leader must leave the past alone.
func TestAPairsHeadersReachBackOnlyWhenTheLeadChanges(t *testing.T) {
	inWorld(t, 1, oneNode, func(t *testing.T, w *world) {
		a, admin := w.agent("agent"), w.admin()
		shown := func() map[int64]float64 {
			found, err := read(t.Context(), replica.View(admin), everything)
			require.NoError(t, err)
			values := map[int64]float64{}
			for _, sample := range found["h"] {
				values[sample.T] = sample.F
			}
			return values
		}
		// scrape sends a replica's scrape through two queues at once, and returns the times that their headers name.
		scrape := func(name string, value float64) (changed pane.Spans) {
			head, err := admin.Head(t.Context(), 0)
			require.NoError(t, err)
			before, at := shown(), now()
			var queues sync.WaitGroup
			queues.Go(func() { w.agent("other").write(scrapeOf(name, "up", at, 1)) })
			a.write(scrapeOf(name, "m", at, value))
			queues.Wait()
			headers, err := admin.Headers(t.Context(), 0, storeapi.HeadersRequest{After: head.Position})
			require.NoError(t, err)
			for _, h := range headers {
				changed = changed.Union(h.Changes().Times())
			}
			after := shown()
			for _, values := range []map[int64]float64{before, after} {
				for when := range values {
					if before[when] != after[when] {
						require.Empty(t, pane.Set(pane.Span{From: when, To: when}).Subtract(changed), "no header names a change")
					}
				}
			}
			return changed
		}
		reach := func(name string, value float64) int64 {
			at := now()
			changed := scrape(name, value)
			time.Sleep(7500*time.Millisecond - time.Duration(now()-at)*time.Millisecond)
			return at - changed.Hull().From
		}
		for i := range 100 {
			if i == 70 { // A new owner has seen no write.
				w.nodes["a"].kill()
				w.start("a")
			}
			steady := max(reach("a", 1), reach("b", 2))
			if i > 50 {
				require.LessOrEqual(t, steady, int64(0), "scrape %d", i)
			}
		}
		furthest := int64(math.MinInt64)
		for range 10 {
			furthest = max(furthest, reach("b", 2))
			time.Sleep(7500 * time.Millisecond)
		}
		require.Positive(t, furthest, "the leader has died")
	})
}
