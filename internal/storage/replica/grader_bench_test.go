package replica

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

const benchSeries, benchInterval = 1000, 15_000

// scrapesOfPair returns one scrape of each of two replicas. Their times are set by advance.
func scrapesOfPair(b *testing.B) (writes [2][]series.Series) {
	for r, replica := range []string{"a", "b"} {
		for i := range benchSeries {
			name := fmt.Sprintf(`metric_%d{cluster="eu",job="app",instance="web-1:9100",path="/%d",__replica__=%q}`, i/10, i%10, replica)
			writes[r] = append(writes[r], series.Series{Labels: usual.Stored(labelsOf(b, name)), Samples: samples{{}}})
		}
	}
	return writes
}

func advance(write []series.Series, t int64) []series.Series {
	for _, s := range write {
		s.Samples[0].T = t
	}
	return write
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func BenchmarkGrade(b *testing.B) {
	for name, late := range map[string]int{"healthy": 0, "late queue": benchSeries / 4} {
		b.Run(name, func(b *testing.B) {
			writes := scrapesOfPair(b)
			var grader Grader
			before, t, held := liveHeap(), int64(0), 0
			round := func() {
				t += benchInterval
				grader.Grade(advance(writes[0][held:], t))
				grader.Grade(advance(writes[1], t+3000))
			}
			for range 20 {
				round()
			}
			heap, counted := liveHeap()-before, grader.Bytes()
			held = late
			for b.Loop() {
				round()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*(2*benchSeries-late)), "ns/sample")
			b.ReportMetric(heap/(2*benchSeries), "heap-B/copy")
			b.ReportMetric(float64(counted)/(2*benchSeries), "counted-B/copy")
		})
	}
}

func BenchmarkRecallOfAHealthyPair(b *testing.B) {
	s, writes, t := newTestStore(b), scrapesOfPair(b), int64(0)
	for ; t < 3*hour; t += benchInterval {
		for r, write := range writes {
			advance(write, t+int64(r)*3000)
			s.store(slices.Concat(write, Beats(write))...)
		}
	}
	next := Beats(advance(writes[0], t))
	for b.Loop() {
		require.NoError(b, new(Grader).Recall(b.Context(), s, next))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*2*benchSeries), "ns/copy")
}
