package eval

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query/kernel"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/test/support/outcome"
)

// zipf returns groups of Zipf's sizes. With bounds each is a histogram, in which some buckets are often empty.
func zipf(s Steps, groups int, bounds ...string) *table.Table {
	random, t := rand.New(rand.NewPCG(5, 5)), &table.Table{Times: s.Times(0)}
	order := random.Perm(groups)
	for _, group := range order {
		for b := range max(1, len(bounds)) {
			series := labels.NewBuilder(labels.FromStrings("service", fmt.Sprint("service-", group)))
			if bounds != nil {
				series.Set("le", bounds[b])
			}
			t.Series = append(t.Series, series.Labels())
		}
	}
	for range t.Times {
		column := make([]float64, 0, len(t.Series))
		for _, group := range order {
			total := 1 / float64(1+group)
			for b := range max(1, len(bounds)) {
				total += math.Floor(1e5/float64(1+group)*2*random.Float64()*math.Exp(-math.Abs(float64(b-group%5)))) / 300
				column = append(column, total)
			}
		}
		t.Values = append(t.Values, column)
	}
	return t
}

// BenchmarkAboveLeaves compares ways to evaluate what is left of a query once its leaves are read.
func BenchmarkAboveLeaves(b *testing.B) {
	day, instant := Steps{Start: 60_000, End: 1440 * 60_000, Step: 60_000}, Steps{Start: 60_000, End: 60_000, Step: 0}
	bounds := strings.Fields("0.005 0.01 0.025 0.05 0.1 0.25 0.5 1 2.5 5 10 +Inf")
	for _, c := range []struct {
		name, query string
		steps       Steps
		groups      int
		bounds      []string
	}{
		{"p99/instant", "histogram_quantile(0.99, A)", instant, 500, bounds},
		{"p99/day", "histogram_quantile(0.99, A)", day, 500, bounds},
		{"ratio/day", "100 * A / B", day, 500, nil},
		{"top10/day", "topk(10, A)", day, 500, nil},
		{"top20of250000/instant", "topk(20, A)", instant, 250_000, nil},
	} {
		text, leaf := leafNames.Replace(c.query), zipf(c.steps, c.groups, c.bounds...)
		expr, err := dialect.Parse(text)
		require.NoError(b, err)
		b.Run(c.name+"/prometheus", func(b *testing.B) {
			over := asSeries([]*table.Table{leaf, leaf})
			for b.Loop() {
				q, err := outcome.NewQuery(b.Context(), plainEngine, over, text, c.steps)
				require.NoError(b, err)
				require.NoError(b, q.Exec(b.Context()).Err)
				q.Close()
			}
		})
		for name, bytes := range map[string]int{"kernels": 128 << 20, "kernels-uncached": 0} {
			b.Run(c.name+"/"+name, func(b *testing.B) {
				e := newEngine()
				e.Layouts = kernel.NewLayouts(bytes)
				for b.Loop() {
					ev, t, err := evaluateOver(b.Context(), e, expr, c.steps, leaf, leaf)
					require.NoError(b, err)
					ev.run.Rows(t, !ev.steps.Ordered(expr))
					ev.run.Release()
				}
			})
		}
	}
}
