package histograms

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// The oracle reads each sample exactly as it was written. The raw store pads it with the buckets of its neighbours.
func TestEmptyBucketsCountAsTheyWereWritten(t *testing.T) {
	longtest.Skip(t)
	exprs := []string{`max by (layout) (histogram_quantile(0.25, h))`, `max by (layout) (histogram_fraction(0, 1, h))`, `sum by (layout) (changes(h[1m]))`}
	c := cluster.Start(t, rig.Config{Agents: 1, Aggregators: 1, Engines: 1, Queries: []string{cluster.QueryFile(t, exprs...)}})
	start, written := time.Now().UnixMilli()/slot*slot-slot, memstore.New()
	for layout, buckets := range map[string]func(i int) (positive, negative []float64){
		"none":           func(int) ([]float64, []float64) { return nil, nil },
		"empty":          func(int) ([]float64, []float64) { return []float64{0, 0}, nil },
		"empty negative": func(int) ([]float64, []float64) { return []float64{1}, []float64{0} },
		"now and then":   func(i int) ([]float64, []float64) { return make([]float64, i/3%2), nil },
		"used later":     func(i int) ([]float64, []float64) { return []float64{1}, []float64{1}[:i/10] },
	} {
		sent := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "h"}, {Name: "host", Value: "a"}, {Name: "layout", Value: layout}}}
		all := series.Series{Labels: sent.ToLabels(new(labels.ScratchBuilder), nil)}
		for i := range dataSpan / 15_000 {
			h := &histogram.FloatHistogram{ZeroThreshold: 0.25, ZeroCount: 8, Count: 8}
			h.PositiveBuckets, h.NegativeBuckets = buckets(i)
			if len(h.PositiveBuckets) > 0 {
				h.PositiveSpans, h.Count = []histogram.Span{{Offset: 1, Length: uint32(len(h.PositiveBuckets))}}, h.Count+h.PositiveBuckets[0]
			}
			if len(h.NegativeBuckets) > 0 {
				h.NegativeSpans, h.Count = []histogram.Span{{Offset: 1, Length: 1}}, h.Count+h.NegativeBuckets[0]
			}
			at := start + 15_000*int64(i)
			sent.Histograms, all.Samples = append(sent.Histograms, prompb.FromFloatHistogram(at, h)), append(all.Samples, series.Sample{T: at, H: h})
		}
		c.Write(0, sent)
		c.Write(0, sent)
		_, err := written.Write(t.Context(), []series.Series{all})
		require.NoError(t, err)
	}
	c.Wait()
	for _, expr := range exprs {
		want, err := exact(t.Context(), written, expr, start, start+dataSpan)
		require.NoError(t, err)
		for _, source := range []string{"summary", "store"} {
			got, err := ask(c.Query[0], expr, source, start, start+dataSpan)
			require.NoError(t, err)
			assert.NoError(t, got.differs(want), "%s from %s", expr, source)
		}
	}
}
