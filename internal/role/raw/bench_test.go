package raw

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const benchHosts, benchSeries, scrapeInterval = 8, 1500, 15_000

// generate has each host, at once, produce its series from a time on, some scrapes at a time.
func generate(from int64, requests, scrapes int, use func(host int, series []rawclient.Series)) {
	var hosts sync.WaitGroup
	for h := range benchHosts {
		hosts.Go(func() {
			random := rand.New(rand.NewPCG(uint64(h), 0))
			series := make([]rawclient.Series, benchSeries)
			for i := range series {
				series[i].Samples = make([]rawclient.Sample, scrapes)
				series[i].Labels = labels.FromStrings(model.MetricNameLabel, fmt.Sprint("latency_", i%5, "_bucket"),
					"host", fmt.Sprint("host-", h), "le", fmt.Sprint(i/5%10), "route", fmt.Sprint("/api/route/", i/50), "service", "checkout")
			}
			for r := range requests {
				for _, s := range series {
					value := s.Samples[scrapes-1].F
					for j := range s.Samples {
						value += float64(random.IntN(100))
						s.Samples[j] = rawclient.Sample{T: from + int64(r*scrapes+j)*scrapeInterval, F: value}
					}
				}
				use(h, series)
			}
		})
	}
	hosts.Wait()
}

// load writes as agents do, with markers.
func load(b *testing.B, store rawclient.Store, from int64, requests, scrapes int) {
	var positions [benchHosts]int64
	generate(from, requests, scrapes, func(h int, series []rawclient.Series) {
		positions[h] = max(positions[h]+1, time.Now().UnixMilli())
		marker := rawclient.Marker{Writer: fmt.Sprint(h), Position: plan.Position(positions[h]), Changed: rawclient.Hull(series)}
		refusals, err := store.Write(b.Context(), series, &marker)
		assert.NoError(b, err)
		assert.Empty(b, refusals)
	})
}

// BenchmarkWrite includes the client's time. "history" is all out of order, because markers keep the head at the present.
func BenchmarkWrite(b *testing.B) {
	for _, c := range []struct {
		name              string
		requests, scrapes int
	}{{"live", 200, 1}, {"history", 100, 60}} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				s := start(b, b.TempDir())
				begin := time.Now()
				load(b, s, begin.UnixMilli()-int64(c.requests*c.scrapes)*scrapeInterval, c.requests, c.scrapes)
				b.ReportMetric(float64(benchHosts*benchSeries*c.requests*c.scrapes)/time.Since(begin).Seconds(), "samples/s")
				s.stop()
			}
		})
	}
}
