package conformance

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/storage/columns"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
)

// BenchmarkCascade times a day's graph of 250,000 shipper and lane pairs, from an engine's disk to the rendered answer,
// with no cache of results. The panes are made up, and take some minutes of processor time and 4 GB of disk to store.
func BenchmarkCascade(b *testing.B) {
	const shippers, lanes, partitions, day = 500, 500, 16, 24 * 60 * splitMinute
	pairs, buckets := plan.Grouping{Labels: []string{"lane", "shipper"}}, plan.Grouping{Labels: []string{"lane", "le", "shipper"}}
	p := &plan.Plan{SourceLabels: plan.DefaultSourceLabels(), Summaries: []*plan.Summary{
		{Kind: plan.Sum, Input: "rate(x[5m])", Grouping: pairs},
		{Kind: plan.Sum, Input: "rate(x[5m])", Grouping: pairs, Leaders: plan.Leaders{Top: 20}},
		{Kind: plan.Count, Input: "x", Grouping: pairs, Leaders: plan.Leaders{By: plan.ByCount}},
		{Kind: plan.Sum, Input: "rate(y[5m])", Grouping: buckets, Leaders: plan.Leaders{Top: 20, By: plan.ByBuckets, Quantile: 0.99}},
	}}
	p.SetGeneration(1)
	store, err := columns.Open(b.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, store.Close()) })

	// Each pair has a level of its own, and moves by a tenth from minute to minute, so hundreds pass through the top.
	blockOf := func(s *plan.Summary, times []int64) *summary.Block {
		builder, rng := summary.NewBuilder(s, times), rand.New(rand.NewPCG(uint64(times[0]), uint64(s.Key.Partition)))
		values, counts := make([]float64, len(times)), make([]float64, len(times))
		add := func(values []float64, pairs ...string) {
			ref, _ := builder.Series(labels.FromStrings(pairs...))
			builder.AddRun(ref, 0, values)
		}
		for shipper := range shippers {
			name := fmt.Sprint("shipper-", shipper)
			if s.PartitionOf([]byte(name)) != s.Key.Partition {
				continue
			}
			levels := rand.New(rand.NewPCG(uint64(shipper), 1))
			for lane := range lanes {
				level, pair := math.Exp(levels.NormFloat64()/2), []string{"shipper", name, "lane", fmt.Sprint("lane-", lane), "le", ""}
				for i := range values {
					values[i] = level * (1 + rng.NormFloat64()/10)
				}
				if s.Leaders.By != plan.ByBuckets {
					add(values, pair[:4]...)
					continue
				}
				for _, le := range []float64{0.1, 1, 10, 30, 100, math.Inf(1)} {
					for i, mean := range values {
						counts[i] = 1 - 1/(1+le*le/(mean*mean))
					}
					pair[5] = fmt.Sprint(le)
					add(counts, pair...)
				}
			}
		}
		block, _ := builder.Block() // It has no cap to outgrow.
		if s.Leaders.Only() {
			return block.Leaders(s)
		}
		return block
	}
	var stored errgroup.Group
	stored.SetLimit(8)
	for _, s := range p.Summaries {
		s.Grid, s.History, s.Tier, s.Partitions, s.SplitBy = pane.Grid{splitMinute}, 2*day, plan.Agent, partitions, "shipper"
		s.Reserved = map[plan.Tier]plan.Reservation{plan.Engine: {Groups: shippers * lanes}}
		for end := day; end > 0; end -= 60 * splitMinute {
			for _, held := range s.Held() {
				stored.Go(func() error {
					var parts [][]*summary.Block
					for _, unit := range held.Pulled() {
						parts = append(parts, []*summary.Block{blockOf(unit, s.Grid.Times(pane.Span{From: end - 60*splitMinute + 1, To: end}))})
					}
					defer store.Spill()
					return store.Put(held, parts)
				})
			}
		}
	}
	require.NoError(b, stored.Wait())
	require.NoError(b, store.Flush())

	engine := &split{plan: p, store: store, from: 1, now: day}
	for name, expr := range map[string]string{
		"top 20":    `topk(20, sum by (shipper, lane) (rate(x[5m])))`,
		"count":     `count(count by (shipper, lane) (x))`,
		"worst p99": `topk(20, histogram_quantile(0.99, sum by (shipper, lane, le) (rate(y[5m]))))`,
		"one group": `sum by (shipper, lane) (rate(x{shipper="shipper-7",lane="lane-9"}[5m]))`,
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				store.ClearCache()
				request := query.Request{Query: expr, Start: splitMinute, End: day, Step: splitMinute, MaxLag: time.Minute, Origin: query.FromSummary}
				answer, err := query.New(engine, memstore.New(), query.Limits{}, nil).Query(b.Context(), request)
				require.NoError(b, err)
				answer.Close()
			}
		})
	}
}
