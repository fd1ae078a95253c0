package samplelog

import (
	"flag"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

var (
	benchHosts   = flag.Int("hosts", 50, "hosts of the fleet's model in benchmarks")
	benchMinutes = flag.Int64("minutes", 30, "minutes of their samples")
)

// scrapes returns one host's writes of one minute, each with one sample of a series.
func scrapes(host int, from int64) (writes [][]series.Series) {
	model := fleet.DefaultModel()
	clock := model.Clock(host)
	first, last := clock.Scrape(from), clock.Scrape(from+minute)-1
	writes = make([][]series.Series, last-first+1)
	for _, s := range model.Samples(host, host+1, clock.Time(first), clock.Time(last)) {
		for i, sample := range s.Samples {
			write := &writes[clock.Scrape(sample.T)-first]
			*write = append(*write, series.Series{Labels: s.Labels, Samples: s.Samples[i : i+1]})
		}
	}
	return writes
}

// filled is a log on a folder with a full tail, whose last minute is not rolled up.
type filled struct {
	*Log
	folder             bucket.Bucket
	end                int64
	appending, rolling time.Duration
}

func fill(b *testing.B, also func([]series.Series)) *filled {
	folder := must(bucket.OpenFolder(b.TempDir()))
	b.Cleanup(func() { _ = folder.Close() })
	f := &filled{Log: openOn(b, folder), folder: folder, end: now()/(2*hour)*(2*hour) - minute}
	for from := f.end - *benchMinutes*minute; from < f.end; from += minute {
		began := time.Now()
		require.NoError(b, f.tidy(b.Context()))
		require.NoError(b, f.RollUp(b.Context()))
		f.rolling += time.Since(began)
		for host := range *benchHosts {
			for _, write := range scrapes(host, from) {
				began := time.Now()
				must(f.Append(b.Context(), Write{Writer: agent(fleet.HostName(host)), Series: write}))
				f.appending += time.Since(began)
				also(write)
			}
		}
		require.NoError(b, f.drain(b.Context()))
	}
	return f
}

func heapBytes() float64 {
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkPeriod takes one period's samples through each step. Run it with -benchtime 1x.
func BenchmarkPeriod(b *testing.B) {
	for range b.N {
		f := fill(b, func([]series.Series) {})
		stats := f.Stats()
		samples := float64(stats.Appended)
		b.ReportMetric(samples, "samples")
		b.ReportMetric(float64(stats.Series), "series")
		b.ReportMetric(float64(f.appending)/samples, "append-ns/sample")
		b.ReportMetric(float64(f.rolling)/samples, "roll-up-ns/sample")
		b.ReportMetric(heapBytes()/(1<<20), "heap-MiB")
		b.ReportMetric(float64(stats.MemoryBytes)/(1<<20), "counted-MiB")
		b.ReportMetric(float64(f.resources.series.Load())/float64(stats.Series), "counted-B/series")

		f.Close()
		began := time.Now()
		next := openOn(b, f.folder)
		b.ReportMetric(time.Since(began).Seconds(), "takeover-s")

		began = time.Now()
		require.NoError(b, next.Cut(b.Context()))
		b.ReportMetric(float64(time.Since(began))/samples, "cut-ns/sample")
		cut := int64(0)
		for _, meta := range next.current().Blocks {
			cut += meta.Samples
		}
		require.Equal(b, stats.Appended, cut)
	}
}

// BenchmarkRead reads the tail, and a Prometheus head with the same samples.
func BenchmarkRead(b *testing.B) {
	db := openPrometheus(b)
	f := fill(b, func(write []series.Series) { appendToPrometheus(b, db, write...) })
	stores := []struct {
		name string
		storage.Queryable
	}{{"tail", must(f.Snapshot(b.Context()))}, {"prometheus", db}}
	host := `{host="` + fleet.HostName(7) + `"}`
	for _, c := range []struct {
		name, selector string
		back           int64
		hints          storage.SelectHints
		label          string
	}{
		{name: "host_minute", selector: host, back: minute},
		{name: "host_all", selector: host, back: hour},
		{name: "small_metric", selector: `node_load1`, back: 5 * minute},
		{name: "large_metric_minute", selector: `http_requests_total`, back: minute},
		{name: "large_metric_all", selector: `http_requests_total`, back: hour},
		{name: "service", selector: `http_requests_total{service="` + fleet.ServiceName(3) + `",status=~"5.."}`, back: 5 * minute},
		{name: "series_100", selector: `{__name__=~".+"}`, back: hour, hints: storage.SelectHints{Func: "series", Limit: 100}},
		{name: "values", selector: `{}`, back: hour, label: "service"},
		{name: "values_of_metric", selector: `http_requests_total`, back: hour, label: "service"},
	} {
		matchers := must(promQL.ParseMetricSelector(c.selector))
		c.hints.Start, c.hints.End = f.end-c.back, f.end
		for _, store := range stores {
			b.Run(c.name+"/"+store.name, func(b *testing.B) {
				found := 0
				for b.Loop() {
					querier := must(store.Querier(c.hints.Start, c.hints.End))
					if c.label == "" {
						found = countSamples(querier.Select(b.Context(), false, &c.hints, slices.Clone(matchers)...), c.hints.Limit)
					} else {
						values, _, _ := querier.LabelValues(b.Context(), c.label, nil, matchers...)
						found = len(values)
					}
					_ = querier.Close()
				}
				b.ReportMetric(float64(found), "found")
			})
		}
	}
}

// countSamples counts series in their place if it is given a limit.
func countSamples(set storage.SeriesSet, limit int) (count int) {
	var it chunkenc.Iterator
	for (limit == 0 || count < limit) && set.Next() {
		if limit > 0 {
			count++
			continue
		}
		it = set.At().Iterator(it)
		for it.Next() != chunkenc.ValNone {
			count++
		}
	}
	return count
}
