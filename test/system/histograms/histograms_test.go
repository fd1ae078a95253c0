package histograms

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed")
	seeds     = flag.Uint64("seeds", 3*uint64(traitCount), "how many seeds to try")
)

func TestMain(m *testing.M) { cluster.Main(m) }

// Each seed has a slot of time to itself, which is longer than its data and the lookback. Times are in milliseconds.
const (
	dataSpan, slot, step = 4 * 60_000, 10 * 60_000, 30_000
	seedsPerCluster      = 136
	hosts, pods          = 4, 3
)

// The quantiles are odd numbers, so that no rank lies at the edge of a bucket.
var queries = append([]string{
	`sum(h)`, `sum by (service) (h)`, `sum by (host, pod) (h)`, `avg by (service) (h)`, `count by (service) (h)`, `max(h)`, `sum(-h)`,
	`sum(rate(h[2m]))`, `sum by (service) (rate(h[2m]))`, `sum(rate(h{service="s0"}[2m]))`, `avg(increase(h[3m]))`, `sum(irate(h[1m]))`, `sum(delta(h[2m]))`, `sum(idelta(h[1m]))`,
	`sum(sum_over_time(h[1m]))`, `sum(avg_over_time(h[1m]))`, `sum(last_over_time(h[1m]))`, `sum(count_over_time(h[2m]))`, `sum(changes(h[3m]))`, `sum(resets(h[3m]))`,
	`histogram_quantile(0.9371, sum by (service) (rate(h[2m])))`, `histogram_quantile(0.1237, sum(h))`, `histogram_fraction(0, 1.7, sum(rate(h[2m])))`,
	`histogram_count(sum(rate(h[2m])))`, `histogram_sum(sum by (service) (h))`, `histogram_avg(sum(h))`, `histogram_stddev(sum(h))`,
	`sum(histogram_count(rate(h[2m])))`, `max(histogram_sum(h))`, `sum by (host) (histogram_fraction(0, 1, h))`, `max by (host) (histogram_quantile(0.1237, h))`,
	`min by (host) (histogram_quantile(0.9371, rate(h[2m])))`, `count(h == h offset 30s)`,
	`sum(histogram_count(h - h offset 30s))`, `histogram_sum(sum by (host, pod) (h) + sum by (host, pod) (h offset 30s))`, `histogram_count(sum(rate(h[2m])) - sum(h))`,
	`sum(rate(h[2m:30s]))`, `sum(rate(h[2m])) / 2 + sum(irate(h[1m]))`,
}, unordered...)

// The answers of these depend on a sample's empty buckets, which the oracle drops for all others.
var (
	// Prometheus begins a zero bucket at 0 if only one side has buckets, even empty ones.
	interpolating = []string{`sum by (host) (histogram_fraction(0, 1, h))`, `max by (host) (histogram_quantile(0.1237, h))`}
	// Samples that differ only in empty buckets are equal in a server if they share a chunk, and otherwise not.
	comparing = []string{`sum(changes(h[3m]))`, `count(h == h offset 30s)`}
)

// unordered queries give their sum its terms in the order of a Go map.
var unordered = []string{`sum(h * 2.5)`, `sum(h / 4)`, `sum(h + h offset 1m)`, `sum(h - h offset 1m)`, `sum(h </ 1.5)`}

func TestRandomHistogramsGetPrometheusAnswers(t *testing.T) {
	for first, end := *firstSeed, *firstSeed+longtest.Size(8, *seeds); first < end; first += seedsPerCluster {
		t.Run(fmt.Sprint("from seed ", first), func(t *testing.T) {
			t.Parallel()
			trySeeds(t, first, min(end-first, seedsPerCluster))
		})
	}
}

func trySeeds(t *testing.T, first, n uint64) {
	c := cluster.Start(t, rig.Config{Agents: hosts - 1, Aggregators: 2, Engines: 2, Queries: []string{cluster.QueryFile(t, queries...)}})
	newest := time.Now().UnixMilli()/slot*slot - 2*slot
	startOf := func(i uint64) int64 { return newest - int64(n-i)*slot }
	sent, generators := make([][]prompb.TimeSeries, n), make([]*generator, n)
	for i := range n {
		g := newGenerator(first + i)
		generators[i] = g
		for host := range hosts {
			for pod := range pods {
				sent[i] = append(sent[i], g.series(host, pod, startOf(i)))
			}
			if series := sent[i][host*pods:]; host < hosts-1 {
				c.Write(host, series...)
			} else { // a source with two writers is evaluated by a stand-in, from the raw store
				c.Write(0, series[:1]...)
				c.Write(1, series[1:]...)
			}
		}
	}
	c.Wait()

	var fromSummaries, numbers atomic.Int64
	var group errgroup.Group
	group.SetLimit(2)
	for i := range n {
		group.Go(func() error {
			// At the start of a slot, a subquery looks back to the end of the seed before.
			g, both := generators[i], slices.Concat(sent[max(i, 1)-1:i+1]...)
			compact, err := stored(t.Context(), both, scraped)
			whole, wholeErr := stored(t.Context(), both, asSent)
			ruled, ruledErr := stored(t.Context(), both, promised)
			err = cmp.Or(err, wholeErr, ruledErr)
			for k := 0; k < len(queries) && err == nil; k++ {
				expr, start, end := queries[k], startOf(i), startOf(i)+dataSpan+step
				store, interpolates := compact, slices.Contains(interpolating, expr)
				if interpolates && !g.has[oddCounts] {
					store = whole
				}
				var want, other, promise *answer
				want, err = exact(t.Context(), store, expr, start, end)
				if err != nil {
					break
				}
				// Prometheus has two answers for these. A count beyond the buckets is taken to lie before an empty one, or after it.
				// Terrace's must lie between them, and be the one that the manual promises.
				if interpolates && g.has[oddCounts] || slices.Contains(comparing, expr) && (g.has[emptyBuckets] || g.has[oddCounts]) {
					other, err = exact(t.Context(), whole, expr, start, end)
					if err != nil {
						break
					}
					promise, err = exact(t.Context(), ruled, expr, start, end)
					if err != nil {
						break
					}
				}
				for _, source := range []string{"", "raw", "store"} {
					got, err := ask(c.Query[k%len(c.Query)], expr, source, start, end)
					// Where Prometheus itself gives several answers, only raw may give one.
					if err == nil && (got.source == "summary" || !g.orderMatters() || !slices.Contains(unordered, expr)) {
						if other == nil {
							err = got.differs(want)
						} else {
							err = cmp.Or(got.differs(got.nearest(want, other)), got.differs(promise))
						}
					}
					assert.NoError(t, err, "-seed %d -seeds %d: %s from %s", first+max(i, 1)-1, min(i+1, 2), expr, got.source)
					if got.source == "summary" {
						fromSummaries.Add(1)
						numbers.Add(int64(len(got.numbers)))
					}
				}
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	asked := int64(n) * int64(len(queries))
	t.Logf("%d of %d answers, with %d numbers, came from summaries alone", fromSummaries.Load(), asked, numbers.Load())
	if n >= uint64(traitCount) {
		require.Greater(t, fromSummaries.Load(), asked/2, "the test must not pass by sending everything to raw")
		require.Greater(t, numbers.Load(), 10*asked)
	}
}
