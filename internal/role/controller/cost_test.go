package controller

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/peers/cortextest"
)

// BenchmarkChecksOnCortex reports the processor time that each check of the raw store takes of a ring of three.
// Every series has both source labels, which is the dearest case for a sweep.
//
//	TERRACE_TEST_CORTEX=1 go test ./internal/role/controller -run - -bench ChecksOnCortex -benchtime 30x
func BenchmarkChecksOnCortex(b *testing.B) {
	const seriesOfHost, auditedSamples = 1500, 80
	ring, sourceLabels, now := cortextest.Start(b), plan.DefaultSourceLabels(), time.Now().UnixMilli()
	store, err := rawclient.Dial(ring.Direct)
	require.NoError(b, err)
	store.Bind(func(context.Context, bool) (string, error) { return "id", nil })
	require.NoError(b, store.Stamp(b.Context(), "id", plan.Position(now)))
	load := func(host, samples int) error {
		series := make([]rawclient.Series, seriesOfHost)
		for i := range series {
			series[i].Labels = labels.FromStrings("__name__", fmt.Sprint("m", i%100), "host", fmt.Sprint("h", host), "instance", fmt.Sprint("h", host, ":", 9100+i%3), "n", fmt.Sprint(i))
			for age := samples - 1; age >= 0; age-- {
				series[i].Samples = append(series[i].Samples, rawclient.Sample{T: now - int64(age)*15_000, F: float64(i * age)})
			}
		}
		_, err := store.Write(b.Context(), series, nil)
		return err
	}
	require.NoError(b, load(0, auditedSamples))
	loaded := 1
	for _, hosts := range []int{200, 600} {
		var loading errgroup.Group
		loading.SetLimit(4)
		for ; loaded < hosts; loaded++ {
			host := loaded
			loading.Go(func() error { return load(host, 1) })
		}
		require.NoError(b, loading.Wait())
		measure := func(name string, check func(*testing.B)) {
			b.Run(fmt.Sprintf("hosts=%d/%s", hosts, name), func(b *testing.B) {
				before := processorTime(b, ring)
				for b.Loop() {
					check(b)
				}
				b.ReportMetric((processorTime(b, ring)-before)*1000/float64(b.N), "store-cpu-ms/op")
			})
		}
		measure("idle_for_100ms", func(*testing.B) { time.Sleep(100 * time.Millisecond) })
		measure("stamp", func(b *testing.B) { require.NoError(b, store.Stamped(b.Context(), "id")) })
		measure("sweep", func(b *testing.B) {
			span := onward(now - recentSpan.Milliseconds())
			querier, err := store.Querier(span.From, span.To)
			require.NoError(b, err)
			defer querier.Close()
			sources, err := evaluate.Sources(b.Context(), querier, sourceLabels)
			require.NoError(b, err)
			require.Len(b, sources, hosts+1)
			present, err := evaluate.Present(b.Context(), store, sourceLabels, []plan.Source{plan.Unlabelled}, span)
			require.NoError(b, err)
			require.False(b, present)
		})
		measure("audit", func(b *testing.B) {
			for _, end := range []int64{now, now - auditSpan} {
				count, err := evaluate.Count(b.Context(), store, sourceLabels, []plan.Source{"host=h0"}, pane.Span{From: end - auditSpan + 1, To: end}, math.MaxInt)
				require.NoError(b, err)
				require.Equal(b, auditSamples, count)
			}
		})
	}
}

// processorTime returns the seconds that a ring's replicas have used in all.
func processorTime(b *testing.B, ring *cortextest.Cluster) (seconds float64) {
	for base := range strings.SplitSeq(ring.Direct.URL, ",") {
		request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, strings.TrimSuffix(base, "/prometheus")+"/metrics", nil)
		require.NoError(b, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(b, err)
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(response.Body)
		require.NoError(b, err)
		require.NoError(b, response.Body.Close())
		seconds += families["process_cpu_seconds_total"].GetMetric()[0].GetCounter().GetValue()
	}
	return seconds
}
