package blocks

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

func folderStore(b *testing.B) Store {
	folder, err := bucket.OpenFolder(b.TempDir())
	require.NoError(b, err)
	b.Cleanup(func() { folder.Close() })
	return newStore(b, folder)
}

// BenchmarkRead reads one block of 100,000 series and two hours from a folder: with Prometheus's reader, with all
// that is needed in the cache, and with nothing there. The system's page cache has the files throughout.
func BenchmarkRead(b *testing.B) {
	s := folderStore(b)
	metas, err := s.Write(b.Context(), Window, tidy(400, 250, 480))
	require.NoError(b, err)
	block := download(b, s, metas[0])

	selects := func(text string, hints *storage.SelectHints) func(storage.Querier) error {
		matchers := selector(b, text)
		return func(q storage.Querier) error {
			var it chunkenc.Iterator
			set := q.Select(b.Context(), true, hints, matchers...)
			for count := 1; set.Next() && (hints == nil || count != hints.Limit); count++ {
				if hints != nil && hints.Func == "series" {
					continue
				}
				it = set.At().Iterator(it)
				for it.Next() != chunkenc.ValNone {
					it.At()
				}
			}
			return set.Err()
		}
	}
	values := func(name, text string) func(storage.Querier) error {
		matchers := selector(b, text)
		return func(q storage.Querier) error {
			_, _, err := q.LabelValues(b.Context(), name, nil, matchers...)
			return err
		}
	}
	for _, c := range []struct {
		name string
		read func(storage.Querier) error
	}{
		{"series", selects(`m007{host="h0007"}`, nil)},
		{"metric", selects(`m007`, nil)},
		{"host", selects(`{host="h0007"}`, nil)},
		{"quarter", selects(`{__name__=~"m1.*"}`, nil)},
		{"quarter-5m", selects(`{__name__=~"m1.*"}`, &storage.SelectHints{Start: Window - 300_000, End: Window})},
		{"list", selects(`{host!=""}`, &storage.SelectHints{End: Window, Func: "series"})},
		{"list-100", selects(`{host!=""}`, &storage.SelectHints{End: Window, Func: "series", Limit: 100})},
		{"values", values("host", `{}`)},
		{"values-of-metric", values("host", `m007`)},
		{"values-of-service", values("__name__", `{service="s1"}`)},
	} {
		for _, reader := range []string{"prometheus", "cached", "uncached"} {
			b.Run(c.name+"/"+reader, func(b *testing.B) {
				for b.Loop() {
					var q storage.Querier
					switch reader {
					case "prometheus":
						q, _ = tsdb.NewBlockQuerier(block, 0, Window)
					case "cached":
						q = s.Querier(metas, 0, Window)
					default:
						q = cold(s).Querier(metas, 0, Window)
					}
					err := c.read(q)
					if err != nil {
						b.Fatal(err)
					}
					q.Close()
				}
			})
		}
	}
}

func BenchmarkWriteAndMerge(b *testing.B) {
	s := folderStore(b)
	all := collect(tidy(100, 250, 480))
	var cuts [][]series.Series
	var metas []Meta
	for start := int64(0); start < Window; start += halfHour {
		cuts = append(cuts, within(all, start, start+halfHour-1))
		metas = append(metas, write(b, s, cuts[len(cuts)-1]...)...)
	}
	report := func(b *testing.B, meta Meta) {
		b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(meta.Samples), "ns/sample")
		b.ReportMetric(float64(meta.Bytes)/float64(meta.Samples), "B/sample")
	}
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			write(b, s, cuts[0]...)
		}
		report(b, metas[0])
	})
	b.Run("merge", func(b *testing.B) {
		var merged Meta
		for b.Loop() {
			all, err := s.Merge(b.Context(), metas)
			require.NoError(b, err)
			merged = all[0]
		}
		report(b, merged)
	})
}

// BenchmarkHistogramChunks shows what it costs not to pad. Each sample sees 20 more log-normal observations.
func BenchmarkHistogramChunks(b *testing.B) {
	for _, c := range []struct {
		name   string
		hint   histogram.CounterResetHint
		before int
	}{{"old-counter", 0, 5760}, {"new-counter", 0, 0}, {"gauge", histogram.GaugeType, 0}} {
		random := rand.New(rand.NewPCG(1, 1))
		h := &histogram.FloatHistogram{CounterResetHint: c.hint, Schema: 3, PositiveSpans: []histogram.Span{{Length: 128}}, PositiveBuckets: make([]float64, 128)}
		var samples []series.Sample
		for i := range c.before + 480 {
			if c.hint == histogram.GaugeType {
				h.Count = 0
				clear(h.PositiveBuckets)
			}
			for range 20 {
				h.PositiveBuckets[64+int(8*random.NormFloat64())]++
				h.Count++
				h.Sum += random.Float64()
			}
			sample := series.Sample{T: int64(i) * 15_000, H: h.Copy()}
			require.NoError(b, native.Admit(sample.H))
			samples = append(samples, sample)
		}
		samples = samples[c.before:]
		padded := func(all []series.Sample) (encoded []chunks.Meta, _ error) {
			for part := range slices.Chunk(all, chunkSamples) {
				chunk := chunkenc.Chunk(chunkenc.NewHistogramChunk())
				appender, _ := chunk.Appender()
				for _, sample := range part {
					recoded, _, next, err := appender.AppendHistogram(nil, 0, sample.T, asIntegers(sample.H), false)
					if err != nil {
						return nil, err
					}
					appender = next
					if recoded != nil {
						chunk = recoded
					}
				}
				encoded = append(encoded, chunks.Meta{Chunk: chunk})
			}
			return encoded, nil
		}
		paddedFloats := func(all []series.Sample) ([]chunks.Meta, error) {
			one := &storage.SeriesEntry{SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator { return series.NewIterator(all, nil) }}
			return storage.ExpandChunks(storage.NewSeriesToChunkEncoder(one).Iterator(nil))
		}
		for i, encode := range []func([]series.Sample) ([]chunks.Meta, error){Encode, padded, paddedFloats} {
			b.Run(c.name+"/"+[]string{"exact", "padded", "padded-floats"}[i], func(b *testing.B) {
				bytes := 0
				for b.Loop() {
					encoded, err := encode(samples)
					require.NoError(b, err)
					for _, chunk := range encoded {
						bytes += len(chunk.Chunk.Bytes()) + 14 // its frame, and its place in the index
					}
				}
				b.ReportMetric(float64(bytes)/float64(b.N*len(samples)), "B/sample")
			})
		}
	}
}
