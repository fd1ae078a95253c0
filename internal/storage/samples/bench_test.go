package samples

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

func liveHeap() float64 {
	runtime.GC()
	runtime.GC() // the second empties pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / (1 << 20)
}

// BenchmarkMillionPods passes a million pod names through a store, 500 at a time.
func BenchmarkMillionPods(b *testing.B) {
	for b.Loop() {
		before, s := liveHeap(), open(b, b.TempDir())
		b.ReportMetric(float64(churn(b, s, 2000))/(1<<20), "peak-MiB")
		b.ReportMetric(liveHeap()-before, "heap-MiB")
	}
}

// BenchmarkQuarterMillionSeries writes forty minutes of 250,000 active series.
func BenchmarkQuarterMillionSeries(b *testing.B) {
	const all, scrapes = 250_000, 160
	for b.Loop() {
		before, s, peak := liveHeap(), open(b, b.TempDir()), int64(0)
		var longest time.Duration
		for scrape := range int64(scrapes) {
			for first := 0; first < all; first += 2000 {
				var batch []series.Series
				for pod := range 2000 {
					batch = append(batch, one(first+pod, start+scrape*15_000, float64(scrape)))
				}
				began := time.Now()
				require.NoError(b, s.Add(batch))
				longest = max(longest, time.Since(began))
				memory, _ := s.Bytes()
				peak = max(peak, memory)
			}
		}
		b.ReportMetric(float64(peak)/(1<<20), "peak-MiB")
		b.ReportMetric(longest.Seconds()*1e3, "longest-write-ms")
		b.ReportMetric(liveHeap()-before, "heap-MiB")
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*all*scrapes), "ns/sample")
}
