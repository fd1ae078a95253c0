package summary

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// An aggregator's work for one summary: 250 agents of 60 groups each, which run 50 different sets of services.
func BenchmarkDecodeAndMerge(b *testing.B) {
	for _, kind := range []plan.Kind{plan.Sum, plan.TopK, plan.Quantile, plan.Increase} {
		for _, panes := range []int64{1, 60} {
			b.Run(fmt.Sprintf("%s/%d panes", kind, panes), func(b *testing.B) {
				s := newSummary(kind)
				times := s.Grid.Times(pane.Span{From: 1, To: panes * minute})
				var sent [250][]byte
				for host := range sent {
					sent[host] = encode(b, hostBlock(b, s, times, host, host%50*24, 60))
				}
				b.ReportAllocs()
				for b.Loop() {
					m := NewMerger(s, times, plan.Aggregator)
					for _, data := range sent {
						var block Block
						if err := block.UnmarshalBinary(data); err != nil || m.Add(&block) != nil {
							b.Fatal("cannot merge", err)
						}
					}
					finish(b, m.fold)
				}
				b.ReportMetric(float64(len(sent[0])), "wire-B/block")
				b.ReportMetric(float64(hostBlock(b, s, times, 0, 0, 60).Bytes()), "memory-B/block")
			})
		}
	}
}

func BenchmarkBuilderSeries(b *testing.B) {
	builder, series := NewBuilder(newSummary(plan.Sum), oneTime), seriesOf(1, 1)
	b.ReportAllocs()
	for b.Loop() {
		ref, _ := builder.Series(series)
		builder.Add(ref, 0, 1)
	}
	require.Equal(b, 1, finish(b, builder.fold).Len())
}
