package raw

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/prometheus/prometheus/util/compression"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/storage/headlog"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

// gauge has some of 60 buckets in use, chosen by a seed.
func gauge(seed uint64) *histogram.FloatHistogram {
	random := rand.New(rand.NewPCG(seed, 1))
	h := &histogram.FloatHistogram{CounterResetHint: histogram.GaugeType, PositiveSpans: []histogram.Span{{Length: 60}}, PositiveBuckets: make([]float64, 60)}
	for range 20 {
		h.PositiveBuckets[random.IntN(60)]++
		h.Count++
	}
	return h.Compact(0)
}

// endingGauge has samples on both sides of a time, and then a staleness marker with the gauge hint.
func endingGauge(name string, edge int64) rawclient.Series {
	return storetest.Series(name, "h", rawclient.Sample{T: edge - 1, H: gauge(1)}, rawclient.Sample{T: edge + 1, H: gauge(1)},
		rawclient.Sample{T: edge + 2, H: &histogram.FloatHistogram{CounterResetHint: histogram.GaugeType, Sum: math.Float64frombits(value.StaleNaN)}})
}

func TestAStalenessMarkerLosesItsGaugeHint(t *testing.T) {
	dir, now := t.TempDir(), time.Now().UnixMilli()
	s := start(t, dir)
	_, err := s.Write(t.Context(), []rawclient.Series{endingGauge("g", now)}, nil)
	require.NoError(t, err)
	s.stop()
	segments, err := headlog.All(filepath.Join(dir, "tsdb", "wal"))
	require.NoError(t, err)
	histograms := 0
	_, err = headlog.Read(segments[0], func(rec []byte, _ bool) error {
		mended, _ := headlog.MendHistograms(rec, func(headlog.Key) { histograms++ })
		require.False(t, mended)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, 3, histograms)
}

// The store's write takes what a receiver has not seen, so it leaves the logs as an earlier version did.
func TestAStoreWithAGaugeMarkerInItsLogsStartsAndCompacts(t *testing.T) {
	dir, edge := t.TempDir(), (time.Now().UnixMilli()/(2*hour)-4)*2*hour
	s := open(t, dir)
	s.take(t, storetest.Series("a", "h", rawclient.Sample{T: edge - minute}))
	s.take(t, endingGauge("live", edge+minute))
	s.take(t, endingGauge("late", edge-4*hour))
	s.take(t, storetest.Series("a", "h", rawclient.Sample{T: edge + 2*hour}))
	want := storetest.Read(t, s, "h")
	s.stop()

	s = open(t, dir)
	storetest.RequireSame(t, want, storetest.Read(t, s, "h"))
	s.take(t, storetest.Series("b", "other", rawclient.Sample{T: edge + 6*hour}))
	require.NoError(t, s.db.compact(t.Context(), false))
	require.GreaterOrEqual(t, s.db.Head().MinTime(), edge+2*hour)
	storetest.RequireSame(t, want, storetest.Read(t, s, "h"))
}

func TestAReadDoesNotTearTheRecordOfALateHistogram(t *testing.T) {
	t.Run("gauge", func(t *testing.T) {
		readWhileLogging(t, 0, func(j int64) *histogram.FloatHistogram { return gauge(uint64(j)) })
	})
	t.Run("counter with an empty bucket", func(t *testing.T) {
		readWhileLogging(t, 1, func(j int64) *histogram.FloatHistogram {
			h := &histogram.FloatHistogram{ZeroThreshold: 1, ZeroCount: float64(j + 1), Count: float64(j + 1), PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{0}}
			h.NegativeSpans, h.NegativeBuckets = []histogram.Span{{Offset: 1, Length: 200}}, slices.Repeat([]float64{1}, 200)
			require.NoError(t, native.Admit(h))
			return h
		})
	})
}

// readWhileLogging writes late samples that have so many empty buckets each.
func readWhileLogging(t *testing.T, empty int, sample func(j int64) *histogram.FloatHistogram) {
	dir, now := t.TempDir(), time.Now().UnixMilli()
	s := open(t, dir)
	s.take(t, storetest.Series("live", "other", rawclient.Sample{T: now}))
	var stop atomic.Bool
	var current atomic.Int64
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for !stop.Load() {
				storetest.Read(t, s, fmt.Sprint("h", current.Load()))
			}
		})
	}
	for ; current.Load() < 30; current.Add(1) {
		series := make([]rawclient.Series, 20)
		for i := range series {
			series[i] = storetest.Series(fmt.Sprint("g", i), fmt.Sprint("h", current.Load()))
			for j := range int64(100) {
				series[i].Samples = append(series[i].Samples, rawclient.Sample{T: now - 5*hour + j, H: sample(j)})
			}
		}
		s.take(t, series...)
	}
	stop.Store(true)
	readers.Wait()
	s.stop()

	// A record that was logged before any reader came has no padding.
	segments, err := headlog.All(filepath.Join(dir, "tsdb", "wbl"))
	require.NoError(t, err)
	var decoder record.Decoder
	_, err = headlog.Read(segments[0], func(rec []byte, _ bool) error {
		_, torn := headlog.MendHistograms(rec, nil)
		require.False(t, torn)
		if decoder.Type(rec) == record.FloatHistogramSamples {
			samples, err := decoder.FloatHistogramSamples(rec, nil)
			require.NoError(t, err)
			for _, sample := range samples {
				require.Len(t, slices.DeleteFunc(sample.FH.PositiveBuckets, func(count float64) bool { return count != 0 }), empty)
			}
		}
		return nil
	})
	require.NoError(t, err)
}

func TestATornLateHistogramIsTakenFromTheOtherLog(t *testing.T) {
	for name, tear := range map[string]func(h *histogram.FloatHistogram){
		"padded spans":   func(h *histogram.FloatHistogram) { h.PositiveSpans = []histogram.Span{{Length: 60}} },
		"padded buckets": func(h *histogram.FloatHistogram) { h.PositiveBuckets = append([]float64{0, 0}, h.PositiveBuckets...) },
	} {
		t.Run(name, func(t *testing.T) {
			dir, now := t.TempDir(), time.Now().UnixMilli()
			s := open(t, dir)
			s.take(t, storetest.Series("live", "h", rawclient.Sample{T: now}))
			s.take(t, storetest.Series("g", "h", rawclient.Sample{T: now - 5*hour, H: gauge(1)}, rawclient.Sample{T: now - 5*hour + 1, H: gauge(2)}))
			s.pulseAt(t, now)
			want := storetest.Read(t, s, "h")
			s.stop()

			segments, err := headlog.All(filepath.Join(dir, "tsdb", "wbl"))
			require.NoError(t, err)
			torn, err := wlog.New(nil, nil, t.TempDir(), compression.Snappy)
			require.NoError(t, err)
			var decoder record.Decoder
			_, err = headlog.Read(segments[0], func(rec []byte, _ bool) error {
				if samples, err := decoder.FloatHistogramSamples(rec, nil); err == nil {
					tear(samples[1].FH)
					rec, _ = new(record.Encoder).FloatHistogramSamples(samples, nil)
				}
				return torn.Log(rec)
			})
			require.NoError(t, err)
			require.NoError(t, torn.Close())
			require.NoError(t, os.Rename(wlog.SegmentName(torn.Dir(), 0), segments[0]))
			require.NoError(t, os.Remove(filepath.Dir(segments[0])+syncedSuffix)) // which describes the segment that was replaced

			s = open(t, dir)
			storetest.RequireSame(t, want, storetest.Read(t, s, "h"))
			require.Equal(t, now, s.lastPulse(t), "nothing was lost")
		})
	}
}
