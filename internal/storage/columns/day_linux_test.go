package columns

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// day is a summary whose groups have rates of Zipf's sizes. A fiftieth of them are absent from any one hour.
type day struct {
	name    string
	groups  int
	native  bool
	labelOf func(g int) labels.Labels
	one     []string
}

var days = []day{
	{name: "classic", groups: 6000, one: []string{"service", "service-7"}, labelOf: func(g int) labels.Labels {
		return labels.FromStrings("le", fmt.Sprint(g%12), "service", fmt.Sprint("service-", g/12))
	}},
	{name: "native", groups: 500, native: true, one: []string{"service", "service-7"}, labelOf: func(g int) labels.Labels {
		return labels.FromStrings("service", fmt.Sprint("service-", g))
	}},
	{name: "pairs", groups: 250_000, one: []string{"lane", "lane-7", "shipper", "shipper-77"}, labelOf: func(g int) labels.Labels {
		return labels.FromStrings("lane", fmt.Sprint("lane-", g%50), "shipper", fmt.Sprint("shipper-", g/50))
	}},
}

func (d day) hour(b *testing.B, s *plan.Summary, h int64) *summary.Block {
	b.Helper()
	rng, times := rand.New(rand.NewPCG(2711, uint64(h))), minutes(h*60+1, h*60+60)
	builder := summary.NewBuilder(s, times)
	for g := range d.groups {
		if rng.IntN(50) == 0 {
			continue
		}
		ref, _ := builder.Series(d.labelOf(g))
		rate := func() float64 { return 1e4 / float64(g+1) * math.Exp(rng.NormFloat64()/10) }
		for i := range times {
			if !d.native {
				builder.Add(ref, i, rate())
				continue
			}
			rates := &histogram.FloatHistogram{Schema: 2, PositiveSpans: []histogram.Span{{Offset: -20, Length: uint32(20 + g%30)}}}
			for range 20 + g%30 {
				v := rate()
				rates.PositiveBuckets, rates.Count = append(rates.PositiveBuckets, v), rates.Count+v
			}
			builder.AddHistogram(ref, i, rates, 0)
		}
	}
	block, err := builder.Block()
	require.NoError(b, err)
	return block
}

// chill drops the files under dir from the operating system's cache.
func chill(b *testing.B, dir string) (files int, bytes int64) {
	b.Helper()
	require.NoError(b, filepath.Walk(dir, func(path string, info os.FileInfo, err error) error {
		if err != nil || info.IsDir() {
			return err
		}
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		defer f.Close()
		files, bytes = files+1, bytes+info.Size()
		return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
	}))
	return files, bytes
}

// BenchmarkDay reads a saved day at steps of a minute. A cold read is the first of a new process, with nothing in any cache.
func BenchmarkDay(b *testing.B) {
	for _, d := range days {
		b.Run(d.name, func(b *testing.B) {
			var names []string
			d.labelOf(0).Range(func(l labels.Label) { names = append(names, l.Name) })
			s, dir, before := newSummary(plan.Sum, by(names...)), b.TempDir(), heapBytes()
			st := open(b, dir)
			for h := range int64(24) {
				require.NoError(b, put(st, s, d.hour(b, s, h)))
				st.Spill()
			}
			require.NoError(b, st.Flush())
			files, bytes := chill(b, dir)
			b.Logf("%.1f MiB of heap, %.1f MiB in %d files", float64(heapBytes()-before)/(1<<20), float64(bytes)/(1<<20), files)
			one, times := whole(s), minutes(1, 1440)
			for i := 0; i < len(d.one); i += 2 {
				one.Matchers = append(one.Matchers, labels.MustNewMatcher(labels.MatchEqual, d.one[i], d.one[i+1]))
			}
			b.Run("start and one/cold", func(b *testing.B) {
				for b.Loop() {
					b.StopTimer()
					chill(b, dir)
					b.StartTimer()
					st := open(b, dir)
					st.Load(s)
					_, err := st.Read(one, times)
					require.NoError(b, err)
				}
			})
			benchmarkRead(b, st, "one", one, times)
			benchmarkRead(b, st, "wide hour/cached", whole(s), minutes(61, 120))
			b.Run("wide hour/decoded", func(b *testing.B) {
				for b.Loop() {
					st.cache.DeleteFunc(func(k cacheKey) bool { return k.kind == cachedPanes })
					_, _ = st.Read(whole(s), minutes(61, 120))
				}
			})
			// The floor reads the same bytes, checks them, and copies them to new memory.
			b.Run("wide hour/floor", func(b *testing.B) {
				seg, _ := st.shelf(s.Key).snapshot().tiles[coarse].find(epoch + 2*hour)
				var buf []byte
				for b.Loop() {
					var columns [][]byte
					for at := int64(0); at < seg.data.size; at += readBytes {
						buf, _ = seg.data.read(buf, at, int(min(readBytes, seg.data.size-at)))
						durable.Checksum(buf)
						columns = append(columns, slices.Clone(buf))
					}
					runtime.KeepAlive(columns)
				}
			})
			block := d.hour(b, s, 3)
			b.Run("put and save an hour", func(b *testing.B) {
				for b.Loop() {
					require.NoError(b, put(st, s, block))
					require.NoError(b, st.Flush())
				}
			})
		})
	}
}
