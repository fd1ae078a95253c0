package samplelog

import (
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
)

func TestAReportOfMorePairsThanItFollowsHasTheCommonOnes(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.put("a", numbered(0, 100_000, now(), alike("__name__", "clicks", "host", "h"))...)
		w.put("a", copyOf(`up{host="h",replica="a"}`, 1, now()))
		report := must(w.Cardinality(w.ctx, 10))
		require.EqualValues(w.t, 100_001, report.Series.Value)
		require.Contains(w.t, report.Pairs, cardinality.Count{Name: "__name__=clicks", Value: 100_000})
		values, _ := report.ByLabel()
		require.Len(w.t, values, 3, "a replica's label is hidden")
		require.InEpsilon(w.t, 100_000, values.Top(1, cardinality.ByValue)[0].Value, 0.05)
	})
}

// BenchmarkCardinality times a log's report, and an engine's sum of 16, before and after a flood of 500,000 series.
func BenchmarkCardinality(b *testing.B) {
	log := openOn(b, newFolder(b))
	forEachHost(*benchHosts, func(host int) {
		must(log.Write(b.Context(), Write{Writer: agent(fleet.HostName(host)), Series: scrapes(host, now()-minute)[0]}))
	})
	for _, name := range []string{"calm", "flood"} {
		var encoded []byte
		b.Run(name+"/log", func(b *testing.B) {
			for b.Loop() {
				encoded = must(cbor.Marshal(must(log.Cardinality(b.Context(), 100))))
			}
			b.ReportMetric(float64(len(encoded)), "bytes")
		})
		b.Run(name+"/sum", func(b *testing.B) {
			for b.Loop() {
				reports := make([]*cardinality.Report, 16)
				for i := range reports {
					require.NoError(b, wire.Decoder.Unmarshal(encoded, &reports[i]))
				}
				must(cardinality.Merge(reports)).ByLabel()
			}
		})
		for some := range slices.Chunk(numbered(0, 500_000, now(), alike("__name__", "clicks", "host", "h")), 50_000) {
			must(log.Write(b.Context(), Write{Series: some}))
		}
	}
}
