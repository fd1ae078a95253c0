package cluster

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/peers/cortextest"
	"github.com/pellucid-freight/terrace/test/xfail"
)

func floatHistogramSeries(zero float64, buckets []float64) prompb.TimeSeries {
	count := zero
	for _, n := range buckets {
		count += n
	}
	return prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "h"}, {Name: "host", Value: "a"}}, Histograms: []prompb.Histogram{{
		Count: &prompb.Histogram_CountFloat{CountFloat: count}, ZeroCount: &prompb.Histogram_ZeroCountFloat{ZeroCountFloat: zero}, ZeroThreshold: 0.25,
		Schema: 8, Timestamp: pastMinute().UnixMilli(), PositiveSpans: []prompb.BucketSpan{{Offset: 1, Length: uint32(len(buckets))}}, PositiveCounts: buckets,
	}}}
}

func TestAHistogramThatAHalfUpgradedRingRefusesNeverShows(t *testing.T) {
	xfail.OnRequest(t, "the one replica that takes a large native histogram keeps it, though the write fails and its retry is refused")
	const limit = "-validation.max-native-histogram-size-bytes="
	ring := cortextest.Start(t, limit+"16384")
	ring.AddFlags(limit + "2097152")
	ring.Kill(0)
	ring.Restart(0)
	pushes, large := strings.Split(ring.Direct.WriteURL, ","), floatHistogramSeries(0, slices.Repeat([]float64{0.5}, 3000))
	for i, want := range []int{http.StatusInternalServerError, http.StatusBadRequest} {
		status, text := postOnce(t, pushes[i], large)
		require.Equal(t, want, status, text)
	}
	for range 20 {
		body, err := Get(strings.Split(ring.Direct.URL, ",")[0] + "/api/v1/query?query=count(h)")
		require.NoError(t, err)
		require.Contains(t, string(body), `"result":[]`)
	}
}

func TestEmptyBucketsThatAreWrittenStraightToCortexCount(t *testing.T) {
	xfail.OnRequest(t, "a read cannot tell a direct sender's empty buckets from Cortex's padding")
	store, at := cortextest.Start(t).Direct, pastMinute()
	c := Start(t, rig.Config{Args: []string{"--raw-url", store.URL, "--raw-write-url", store.WriteURL}})
	series := floatHistogramSeries(8, []float64{0, 0})
	series.Histograms[0].Timestamp = at.UnixMilli()
	status, text := postOnce(t, strings.Split(store.WriteURL, ",")[0], series)
	require.Equal(t, http.StatusOK, status, text)
	require.InDelta(t, 1, c.Value("histogram_fraction(0, 1, h)", at, "store"), 0)
}
