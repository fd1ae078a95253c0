package agent_test

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// distant is a raw store whose writes take 2 ms.
type distant struct{ forgetful }

func (d distant) Write(ctx context.Context, series []rawclient.Series, marker *rawclient.Marker) ([]rawclient.Refusal, error) {
	time.Sleep(2 * time.Millisecond)
	return d.forgetful.Write(ctx, series, marker)
}

// BenchmarkWrite times requests through a real log and sample store.
func BenchmarkWrite(b *testing.B) {
	for _, load := range []struct {
		name                     string
		senders, series, samples int
	}{{"scrape", 1, 1500, 1}, {"shards", 30, 50, 1}, {"history", 1, 1500, 240}} {
		b.Run(load.name, func(b *testing.B) {
			a, _ := runOnDisk(b, b.TempDir(), distant{forgetful{rawclient.NewMemory()}}, grantAll())
			start := ago(49 * time.Hour)
			var requests atomic.Int64
			var senders sync.WaitGroup
			b.ResetTimer()
			for sender := range load.senders {
				senders.Go(func() {
					names := make([]labels.Labels, load.series)
					for i := range names {
						names[i] = labels.FromStrings("__name__", "requests_total", "host", "one", "route", strconv.Itoa(sender*load.series+i))
					}
					for step := 0; requests.Add(1) <= int64(b.N); step += load.samples {
						batch := make([]rawclient.Series, load.series)
						for i := range batch {
							batch[i] = rawclient.Series{Labels: names[i], Samples: make([]rawclient.Sample, load.samples)}
							for j := range load.samples {
								batch[i].Samples[j] = rawclient.Sample{T: start + int64(step+j)*scrape.Milliseconds(), F: float64((step + j) * (i % 37))}
							}
						}
						_, err := a.Write(b.Context(), batch)
						assert.NoError(b, err)
					}
				})
			}
			senders.Wait()
			b.ReportMetric(float64(b.N*load.series*load.samples)/b.Elapsed().Seconds(), "samples/s")
		})
	}
}
