package samplelog

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
)

var (
	benchHosts   = flag.Int("hosts", 50, "hosts of the fleet's model in benchmarks")
	benchMinutes = flag.Int64("minutes", 30, "minutes of their samples")
)

// samplesOf returns a host's scrapes from one time up to another.
func samplesOf(host int, from, to int64) []series.Series {
	clock := fleet.DefaultModel().Clock(host)
	return fleet.DefaultModel().Samples(host, host+1, clock.Time(clock.Scrape(from)), clock.Time(clock.Scrape(to)-1))
}

// scrapes returns one host's writes of one minute, each with one sample of a series.
func scrapes(host int, from int64) (writes [][]series.Series) {
	clock := fleet.DefaultModel().Clock(host)
	first := clock.Scrape(from)
	writes = make([][]series.Series, clock.Scrape(from+minute)-first)
	for _, s := range samplesOf(host, from, from+minute) {
		for i, sample := range s.Samples {
			write := &writes[clock.Scrape(sample.T)-first]
			*write = append(*write, series.Series{Labels: s.Labels, Samples: s.Samples[i : i+1]})
		}
	}
	return writes
}

// forEachHost runs work for the benchmark's hosts, on all cores.
func forEachHost(hosts int, work func(host int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for host := range hosts {
		group.Go(func() error {
			work(host)
			return nil
		})
	}
	_ = group.Wait()
}

func newFolder(t testing.TB) bucket.Bucket {
	folder := must(bucket.OpenFolder(t.TempDir()))
	t.Cleanup(func() { _ = folder.Close() })
	return folder
}

// filled is a log on a folder with a full tail, whose last minute is not rolled up.
type filled struct {
	*Log
	folder bucket.Bucket
	end    int64
	// appending is in nanoseconds, summed over all cores.
	appending atomic.Int64
	rolling   time.Duration
	// continuedBytes is the size of the continuations.
	continuedBytes atomic.Int64
}

func fill(b *testing.B, also func([]series.Series)) *filled {
	f := &filled{folder: newFolder(b), end: now() / minute * minute}
	f.Log = openOn(b, f.folder)
	senders := make([]*Sender, *benchHosts)
	for host := range senders {
		senders[host] = NewSender(1 << 20)
	}
	for from := f.end - *benchMinutes*minute; from < f.end; from += minute {
		began := time.Now()
		require.NoError(b, f.RollUp(b.Context()))
		require.NoError(b, f.mergeDueSegments(b.Context()))
		f.rolling += time.Since(began)
		forEachHost(*benchHosts, func(host int) {
			for _, scrape := range scrapes(host, from) {
				sending, write := begin(senders[host], scrape)
				began := time.Now()
				pending := must(f.Append(b.Context(), write))
				f.appending.Add(int64(time.Since(began)))
				must(pending.Wait(b.Context()))
				sending.End(pending.Outcomes[0], pending.Refs)
				f.continuedBytes.Add(int64(len(sending.Continuation.Runs)))
				also(scrape)
			}
		})
		require.NoError(b, f.drain(b.Context()))
	}
	require.Zero(b, f.Stats().Blocks)
	return f
}

func heapBytes() float64 {
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkPeriod takes one period's samples through each step: ingest, a start after a kill, and a cut.
// Run it with -benchtime 1x.
func BenchmarkPeriod(b *testing.B) {
	for range b.N {
		f := fill(b, func([]series.Series) {})
		stats := f.Stats()
		samples := float64(stats.Appended)
		b.ReportMetric(samples, "samples")
		b.ReportMetric(float64(stats.Series), "series")
		b.ReportMetric(float64(f.appending.Load())/samples, "append-ns/sample")
		b.ReportMetric(float64(f.continuedBytes.Load())/samples, "sent-B/sample")
		b.ReportMetric(float64(f.rolling)/samples, "roll-up-ns/sample")
		b.ReportMetric(heapBytes()/(1<<20), "heap-MiB")
		b.ReportMetric(float64(stats.MemoryBytes)/(1<<20), "counted-MiB")
		b.ReportMetric(heapBytes()/float64(stats.Series), "heap-B/series")

		f.Close()
		began := time.Now()
		next := openOn(b, f.folder)
		b.ReportMetric(time.Since(began).Seconds(), "start-s")

		// A source's first write after a start builds its appender. This one is refused, and so adds no sample.
		began = time.Now()
		forEachHost(*benchHosts, func(host int) {
			must(next.Append(b.Context(), Write{Series: []series.Series{floats(`up{host="`+fleet.HostName(host)+`"}`, 1, 0)}}))
		})
		b.ReportMetric(time.Since(began).Seconds(), "first-writes-s")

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

// BenchmarkWriters has 200 writers that each wait for their reply, on a bucket whose requests take 40 ms.
func BenchmarkWriters(b *testing.B) {
	const writers = 200
	for _, sources := range []int{1, writers} {
		b.Run(fmt.Sprint("sources=", sources), func(b *testing.B) {
			log := openWith(b, buckettest.NewFaulty(buckettest.NewMemory(), buckettest.Latency(40*time.Millisecond)), Config{})
			start := now()
			b.ResetTimer()
			var group sync.WaitGroup
			for writer := range writers {
				group.Go(func() {
					var all []series.Series
					for i := range 500 {
						all = append(all, floats(fmt.Sprintf(`cpu{host="%d",writer="%d",id="%d"}`, writer%sources, writer, i), 1, start))
					}
					for range b.N {
						must(log.Write(b.Context(), Write{Writer: agent(fmt.Sprint(writer)), Series: all}))
						for _, s := range all {
							s.Samples[0].T++
						}
					}
				})
			}
			group.Wait()
			require.EqualValues(b, writers*500*b.N, log.Stats().Appended)
			b.ReportMetric(float64(writers*b.N)/b.Elapsed().Seconds(), "writes/s")
		})
	}
}

// BenchmarkBacklog writes a day of two hosts, five minutes at a time, and cuts it. Run it with -benchtime 1x.
func BenchmarkBacklog(b *testing.B) {
	const hosts = 2
	end := now() / minute * minute
	var writes [hosts][][]series.Series
	samples := int64(0)
	for host := range writes {
		for from := end - 24*hour; from < end; from += 5 * minute {
			write := samplesOf(host, from, from+5*minute)
			writes[host] = append(writes[host], write)
			for _, s := range write {
				samples += int64(len(s.Samples))
			}
		}
	}
	load := func(b *testing.B, log *Log, from int) {
		forEachHost(hosts, func(host int) {
			for _, write := range writes[host][from:] {
				assert.Empty(b, must(log.Write(b.Context(), Write{Series: write})).Refusals)
			}
		})
		require.NoError(b, log.Cut(b.Context()))
	}
	day := len(writes[0])
	for _, c := range []struct {
		name string
		// stored is how many of the newest writes are in blocks already.
		stored int
	}{{"new", 0}, {"behind_newer_samples", 1}, {"repeated", day}} {
		b.Run(c.name, func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				log := openWith(b, newFolder(b), Config{})
				load(b, log, day-c.stored)
				b.StartTimer()
				load(b, log, 0)
				require.Equal(b, samples, log.Stats().Appended)
				b.ReportMetric(float64(log.Stats().BlockReads)/hosts, "block-reads/host")
			}
			b.ReportMetric(float64(b.Elapsed())/float64(samples)/float64(b.N), "ns/sample")
		})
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
		sorted         bool
	}{
		{name: "host_minute", selector: host, back: minute},
		{name: "host_all", selector: host, back: hour},
		{name: "small_metric", selector: `node_load1`, back: 5 * minute},
		{name: "large_metric_minute", selector: `http_requests_total`, back: minute},
		{name: "large_metric_minute_sorted", selector: `http_requests_total`, back: minute, sorted: true},
		{name: "large_metric_all", selector: `http_requests_total`, back: hour},
		{name: "service", selector: `http_requests_total{service="` + fleet.ServiceName(0) + `"}`, back: 5 * minute},
		{name: "series_100", selector: `{__name__=~".+"}`, back: hour, hints: storage.SelectHints{Func: "series", Limit: 100}},
		{name: "series_100_sorted", selector: `{__name__=~".+"}`, back: hour, hints: storage.SelectHints{Func: "series", Limit: 100}, sorted: true},
		{name: "values_100", selector: `{}`, back: hour, label: "host", hints: storage.SelectHints{Limit: 100}},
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
						found = countSamples(querier.Select(b.Context(), c.sorted, &c.hints, slices.Clone(matchers)...), c.hints.Limit)
					} else {
						values, _, _ := querier.LabelValues(b.Context(), c.label, &storage.LabelHints{Limit: c.hints.Limit}, matchers...)
						found = len(values)
					}
					_ = querier.Close()
				}
				require.Positive(b, found)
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
