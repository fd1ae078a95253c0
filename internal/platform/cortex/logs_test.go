package cortex

import (
	"bytes"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/prometheus/prometheus/util/compression"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/headlog"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestATornLateHistogramIsTakenFromTheMainLog(t *testing.T) {
	for _, fractional := range []bool{false, true} {
		dir := filepath.Join(replica(t, "b"), "a", "tsdb", "tenant")
		run(t, dir, map[string][]time.Duration{"up": {now}})
		open := func() *tsdb.DB {
			options := tsdb.DefaultOptions()
			options.OutOfOrderTimeWindow = (56 * time.Hour).Milliseconds()
			db, err := tsdb.Open(dir, nil, nil, options, nil)
			require.NoError(t, err)
			db.DisableCompactions()
			return db
		}
		gauge := &histogram.Histogram{
			CounterResetHint: histogram.GaugeType, Count: 300, ZeroCount: 200, ZeroThreshold: 0.001, Sum: 1,
			PositiveSpans: []histogram.Span{{Offset: 5, Length: 2}}, PositiveBuckets: []int64{30, 40},
		}
		db := open()
		appender := db.Appender(t.Context())
		for i := range int64(2) {
			whole, floats := gauge.Copy(), (*histogram.FloatHistogram)(nil)
			if fractional {
				whole, floats = nil, gauge.ToFloat(nil)
			}
			_, err := appender.AppendHistogram(0, labels.FromStrings(model.MetricNameLabel, "g"), (now-5*time.Hour).Milliseconds()+i, whole, floats)
			require.NoError(t, err)
		}
		require.NoError(t, appender.Commit())
		require.NoError(t, db.Close())

		late, err := headlog.All(filepath.Join(dir, wlog.WblDirName))
		require.NoError(t, err)
		padded, tears := []histogram.Span{{Length: 7}}, 0
		require.NoError(t, headlog.Replace(quiet, late[0], t.TempDir(), func(keep func([]byte) error) error {
			var decoder record.Decoder
			_, err := headlog.Read(late[0], func(rec []byte, _ bool) error {
				if samples, err := decoder.FloatHistogramSamples(rec, nil); err == nil {
					samples[1].FH.PositiveSpans, tears = padded, tears+1
					rec, _ = new(record.Encoder).FloatHistogramSamples(samples, nil)
				} else if samples, err := decoder.HistogramSamples(rec, nil); err == nil {
					samples[1].H.PositiveSpans, tears = padded, tears+1
					rec, _ = new(record.Encoder).HistogramSamples(samples, nil)
				}
				return keep(rec)
			})
			return err
		}))
		require.Equal(t, 1, tears)

		require.NoError(t, prepare(t))
		db = open()
		querier, err := db.Querier(math.MinInt64, math.MaxInt64)
		require.NoError(t, err)
		set := querier.Select(t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "g"))
		require.True(t, set.Next())
		samples := set.At().Iterator(nil)
		for range 2 {
			require.NotEqual(t, chunkenc.ValNone, samples.Next())
			_, got := samples.AtFloatHistogram(nil)
			require.True(t, gauge.ToFloat(nil).Equals(got.Compact(0)), "%v", got)
		}
		require.NoError(t, querier.Close())
		require.NoError(t, db.Close())
	}
}

// A full disk leaves half a record, and Cortex goes on acknowledging writes behind it.
func TestWhatFollowsDamageInALogIsKept(t *testing.T) {
	dir := filepath.Join(replica(t, "b"), "a", "tsdb", "tenant")
	run(t, dir, map[string][]time.Duration{"up": {now}})
	run(t, dir, map[string][]time.Duration{"torn": {now}})
	run(t, dir, map[string][]time.Duration{"later": {now, now + time.Second}})
	require.NoError(t, os.Truncate(filepath.Join(dir, "wal", "00000001"), 10))
	require.NoError(t, prepare(t))
	require.Equal(t, map[string]int{"up": 1, "later": 2}, run(t, dir, nil))
}

func TestALogIsWholeUpToItsLastPulseBeforeAnyDamage(t *testing.T) {
	const first = 1_700_000_000_000
	flip := func(text string) func([]byte) []byte {
		return func(data []byte) []byte { data[bytes.Index(data, []byte(text))] ^= 1; return data }
	}
	for name, c := range map[string]struct {
		harm func([]byte) []byte
		from int64
	}{
		"a sender's clock is ahead":  {func(data []byte) []byte { return data }, first + 2000},
		"an earlier segment is cut":  {func(data []byte) []byte { return data[:bytes.Index(data, []byte("victim"))] }, first},
		"a bit has flipped":          {flip("victim"), first},
		"no pulse precedes the flip": {flip(rawclient.PulseWriter), 1000},
	} {
		dir := filepath.Join(replica(t, "b"), "a", "tsdb", "tenant", "wal")
		log, err := wlog.New(quiet, nil, dir, compression.None)
		require.NoError(t, err)
		var encoder record.Encoder
		series := func(ref chunks.HeadSeriesRef, series labels.Labels) []byte {
			return encoder.Series([]record.RefSeries{{Ref: ref, Labels: series}}, nil)
		}
		sample := func(ref chunks.HeadSeriesRef, at int64) []byte {
			return encoder.Samples([]record.RefSample{{Ref: ref, T: at}}, nil)
		}
		require.NoError(t, log.Log(series(1, rawclient.Marker{Writer: rawclient.PulseWriter}.Series().Labels), sample(1, first),
			series(2, labels.FromStrings("host", "victim")), sample(1, first+1000)))
		_, err = log.NextSegmentSync()
		require.NoError(t, errors.Join(err, log.Log(sample(1, first+2000), sample(2, first+600_000)), log.Close()))
		data, err := os.ReadFile(filepath.Join(dir, "00000000"))
		require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(dir, "00000000"), c.harm(data), 0o600)))

		s, err := readSettings(shipped, os.Environ())
		require.NoError(t, err)
		past, err := s.prepare(t.Context(), 0, 0, io.Discard)
		require.NoError(t, err)
		require.Equal(t, c.from, past.From, name)
	}
}
