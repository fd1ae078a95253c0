package evaluate_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	written "github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

const laneCount, shipperCount = 40, 500

var pairSources = []plan.Source{"host=h"}

// addPairs gives every nth pair of a lane and a shipper a counter, with a sample every 15 seconds of span.
func addPairs(t testing.TB, store *samples.Store, nth int, span pane.Span) {
	times := pane.Grid{15_000}.Times(span)
	for lane := range laneCount {
		var batch []written.Series
		for shipper := lane % nth; shipper < shipperCount; shipper += nth {
			s := written.Series{Labels: labels.FromStrings("__name__", "x", "host", "h", "lane", fmt.Sprint(lane), "shipper", fmt.Sprint(shipper))}
			for _, at := range times {
				s.Samples = append(s.Samples, written.Sample{T: at, F: float64(at/1000*int64(1+lane+shipper) + at%7)})
			}
			batch = append(batch, s)
		}
		require.NoError(t, store.Add(batch))
	}
}

func pairEvaluator(t testing.TB, kind plan.Kind, input, splitBy string) (*evaluate.Evaluator, *plan.Summary) {
	s := &plan.Summary{
		Kind: kind, Input: input, Grouping: plan.Grouping{Labels: []string{"lane", "shipper"}}, Scale: 6, Grid: pane.Grid{60_000},
		Tier: plan.Aggregator, Partitions: 64, SplitBy: splitBy, Reserved: map[plan.Tier]plan.Reservation{plan.Agent: {Bytes: 12 << 20}},
	}
	p := &plan.Plan{SourceLabels: plan.DefaultSourceLabels(), Summaries: []*plan.Summary{s}}
	p.SetGeneration(1)
	e, err := evaluate.Prepare(p)
	require.NoError(t, err)
	return e, s
}

func TestAPartitionThatIsScannedAloneHasAllItsGroups(t *testing.T) {
	// Each series is in another mix of two segments and the head.
	store, last := openStore(t), pane.Span{From: 130 * 60_000, To: 130 * 60_000}
	for i, nth := range []int{2, 3, 7} {
		require.NoError(t, store.Sync(nil))
		addPairs(t, store, nth, pane.Span{From: int64(i) * 3_600_000, To: int64(i)*3_600_000 + 60_000})
	}
	for _, splitBy := range []string{"lane", "shipper", ""} {
		e, s := pairEvaluator(t, plan.Sum, "sum_over_time(x[3h])", splitBy)
		unsplit, same := pairEvaluator(t, plan.Sum, s.Input, splitBy)
		same.SplitAt = plan.Aggregator
		whole := unsplit.Panes(t.Context(), store, pairSources, []pull.Want{{Key: s.Key, Span: last}})[0]
		require.Nil(t, whole.Err)
		pieces, err := whole.Blocks[0].Split(s)
		require.NoError(t, err)
		for _, want := range pieces {
			got := e.Panes(t.Context(), store, pairSources, []pull.Want{{Key: want.Key, Span: last}})[0]
			require.Nil(t, got.Err)
			wantBytes, err := want.MarshalBinary()
			require.NoError(t, err)
			gotBytes, err := got.Blocks[0].MarshalBinary()
			require.NoError(t, err)
			require.Equal(t, wantBytes, gotBytes, "partition %d by %q", want.Key.Partition, splitBy)
		}
	}
}

func TestNoMemoIsMadeForAPartition(t *testing.T) {
	store, last := openStore(t), pane.Span{From: 180 * 60_000, To: 180 * 60_000}
	addPairs(t, store, 100, pane.Span{From: 0, To: last.To})
	e, s := pairEvaluator(t, plan.Sum, "rate(x[3h])", "lane")
	var wants []pull.Want
	for _, partition := range s.Pulled() {
		wants = append(wants, pull.Want{Key: partition.Key, Span: last})
	}
	for range 3 {
		for _, result := range e.Panes(t.Context(), store, pairSources, wants) {
			require.Nil(t, result.Err)
		}
	}
	require.Zero(t, e.Bytes())
}

// BenchmarkPartitions times one scan for the newest pane. The planner's constants for split summaries are fitted to it.
func BenchmarkPartitions(b *testing.B) {
	const hours, anHour = 25, 3_600_000
	store, last := openStore(b), pane.Span{From: hours*anHour - anHour/2, To: hours*anHour - anHour/2}
	for h := range int64(hours) {
		addPairs(b, store, 1, pane.Span{From: h * anHour, To: (h+1)*anHour - 1})
	}
	require.NoError(b, store.Sync(nil))
	for _, input := range []string{"rate(x[5m])", "rate(x[1h])", "rate(x[1d])", "max_over_time(x[1d])", "stddev_over_time(x[1d])", "x[5m]"} {
		for _, c := range []struct {
			name, splitBy string
			partitions    int
		}{{"all", "shipper", 64}, {"one-by-first-label", "lane", 1}, {"one-by-last-label", "shipper", 1}, {"one-by-group", "", 1}} {
			b.Run(input+"/"+c.name, func(b *testing.B) {
				kind := plan.Sum
				if input == "x[5m]" {
					kind = plan.Quantile
				}
				e, s := pairEvaluator(b, kind, input, c.splitBy)
				var wants []pull.Want
				for _, partition := range s.Pulled()[:c.partitions] {
					wants = append(wants, pull.Want{Key: partition.Key, Span: last})
				}
				for b.Loop() {
					for _, result := range e.Panes(b.Context(), store, pairSources, wants) {
						require.Nil(b, result.Err)
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*laneCount*shipperCount), "ns/series")
			})
		}
	}
}
