package agent_test

import (
	"context"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/role/agent"
	"github.com/pellucid-freight/terrace/internal/role/agent/disk"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

// BenchmarkWrite times requests through a real disk, to a raw node on a bucket in memory.
func BenchmarkWrite(b *testing.B) {
	for _, load := range []struct {
		name                     string
		senders, series, samples int
	}{{"scrape", 1, 1500, 1}, {"shards", 30, 50, 1}, {"history", 1, 1500, 240}} {
		b.Run(load.name, func(b *testing.B) {
			client := storetest.Start(b, store.Config{}).Client(wire.Agent, "a")
			a := agent.New(agent.Options{ID: "a", URL: "http://a", Disk: disk.Folder{Path: b.TempDir()}, Store: client, Log: slog.New(slog.DiscardHandler)})
			ctx, cancel := context.WithCancel(b.Context())
			var running sync.WaitGroup
			defer running.Wait()
			defer cancel()
			running.Go(func() { assert.NoError(b, a.Run(ctx)) })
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
						batch := make([]series.Series, load.series)
						for i := range batch {
							batch[i] = series.Series{Labels: names[i], Samples: make([]series.Sample, load.samples)}
							for j := range load.samples {
								batch[i].Samples[j] = series.Sample{T: start + int64(step+j)*scrape.Milliseconds(), F: float64((step + j) * (i % 37))}
							}
						}
						_, err := a.Write(b.Context(), batch)
						assert.NoError(b, err)
					}
				})
			}
			senders.Wait()
			b.StopTimer()
			b.ReportMetric(float64(b.N*load.series*load.samples)/b.Elapsed().Seconds(), "samples/s")
		})
	}
}
