package evaluate_test

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// perUnit runs a benchmark whose body returns how many units of work it did, and reports the processor time of one.
func perUnit(b *testing.B, name, unit string, body func(b *testing.B) int) {
	b.Run(name, func(b *testing.B) {
		units, began := 0, processorTime(b)
		for b.Loop() {
			units += body(b)
		}
		b.ReportMetric(float64(processorTime(b)-began)/float64(units), "cpu-ns/"+unit)
	})
}

// BenchmarkFloors times the bare arithmetic of an agent's two stages, on an hour of one series in the nearest cache.
func BenchmarkFloors(b *testing.B) {
	const n, width = 240, 14
	packed, times, values := make([]byte, 2*n*width), make([]int64, n), make([]float64, n)
	sums, carries := make([]float64, n), make([]float64, n)
	perUnit(b, "decode", "sample", func(*testing.B) int {
		for i := 0; i < n; i += 4 {
			t, v := binary.LittleEndian.Uint64(packed[i*width/8:]), binary.LittleEndian.Uint64(packed[(n+i)*width/8:])
			for j := i; j < i+4; j, t, v = j+1, t>>width, v>>width {
				times[j], values[j] = int64(j)*15_000+int64(t%(1<<width)), float64(int64(v%(1<<width)))
			}
		}
		return n
	})
	perUnit(b, "evaluate", "series-step", func(*testing.B) int {
		for i := 20; i < n; i++ {
			v := (values[i] - values[i-20]) * (1.0 / 300)
			sum := sums[i] + v
			taken := sum - sums[i]
			sums[i], carries[i] = sum, carries[i]+((sums[i]-(sum-taken))+(v-taken))
		}
		return n - 20
	})
}

// BenchmarkStages times a day of a thin and of a full host: decoding all its floats, summing the rates of its largest
// metric from the files to the finished panes, and the whole plan of 50 panels. Each call is for an hour.
func BenchmarkStages(b *testing.B) {
	const now = start + 48*hour
	for _, series := range []int{80, 1500} {
		model := fleet.DefaultModel()
		model.Seed, model.Series = 2027, series
		host, store := &simulatedHost{Host: model.Host(7)}, openStore(b)
		host.row = make([]float64, host.Width)
		for n := host.Scrape(start); host.Time(n) <= now; n++ {
			require.NoError(b, store.Add(host.scrape(n)))
			if host.Time(n)%(5*minute) < host.Interval {
				require.NoError(b, store.Sync(nil))
			}
		}
		active, largest := map[string]int{}, ""
		for _, s := range host.scrape(host.Scrape(now)) {
			if name := s.Labels.Get("__name__"); strings.HasSuffix(name, "_bucket") || strings.HasSuffix(name, "_total") {
				active[name]++
				if active[name] > active[largest] {
					largest = name
				}
			}
		}
		eachHour := func(f func(pane.Span)) {
			for to := int64(now); to > now-24*hour; to -= hour {
				f(pane.Span{From: to - hour + 1, To: to})
			}
		}
		day := func(b *testing.B, e *evaluate.Evaluator, summaries ...*plan.Summary) {
			eachHour(func(span pane.Span) {
				var wants []pull.Want
				for _, s := range summaries {
					wants = append(wants, pull.Want{Key: s.Key, Span: span})
				}
				sources := []plan.Source{plan.Source("host=" + fleet.HostName(7))}
				askInHalves(b, func(wants []pull.Want) []pull.Result { return e.Panes(b.Context(), store, sources, wants) }, wants)
			})
		}
		var run samples.Run
		perUnit(b, fmt.Sprintf("%d/decode", series), "sample", func(b *testing.B) (floats int) {
			eachHour(func(span pane.Span) {
				q, err := store.Querier(span.From, span.To)
				require.NoError(b, err)
				require.NoError(b, q.(*samples.Snapshot).Scan(b.Context(), largest, span, func(s *samples.Series) error {
					defer func() { floats += len(run.T) }()
					return s.Read(&run, nil)
				}))
				require.NoError(b, q.Close())
			})
			return floats
		})
		rates := &plan.Summary{Kind: plan.Sum, Input: "rate(" + largest + "[5m])"}
		e := prepare(b, rates)
		perUnit(b, fmt.Sprintf("%d/sum-of-rates", series), "series-step", func(b *testing.B) int {
			day(b, e, rates)
			return active[largest] * len(rates.Grid.Times(pane.Span{From: start + 1, To: start + 24*hour}))
		})
		p := dashboardPlan(b)
		e, err := evaluate.Prepare(p)
		require.NoError(b, err)
		perUnit(b, fmt.Sprintf("%d/plan", series), "day", func(b *testing.B) int {
			day(b, e, p.Summaries...)
			return 1
		})
		b.Logf("%s has %d series, %d ms apart", largest, active[largest], host.Interval)
	}
}
