package blockimport

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/tombstones"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/prometheus/prometheus/util/compression"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
)

func gaugeOf(count float64) *histogram.FloatHistogram {
	return &histogram.FloatHistogram{
		CounterResetHint: histogram.GaugeType, Count: count, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{count},
	}
}

// exercise gives a TSDB eight hours of samples, of which some are late or refused, and deletes some.
func exercise(t *testing.T, db *tsdb.DB, random *rand.Rand, deletes bool) {
	const minute = 60_000
	for step := range int64(480) {
		app := db.Appender(t.Context())
		for i := range int64(6) {
			number := random.IntN(8)
			name := labels.FromStrings("__name__", "m", "host", fmt.Sprint(number))
			// No two samples have one time, since the TSDB would show either.
			at := (100+step)*minute + 6*step + i
			if random.IntN(4) == 0 {
				at -= random.Int64N(50) * minute
			}
			// The TSDB may refuse these, now or when they are committed.
			if number < 2 {
				_, _ = app.AppendHistogram(0, name, at, nil, gaugeOf(float64(step+1)))
			} else {
				_, _ = app.Append(0, name, at, random.Float64())
				_, _ = app.Append(0, name, at-minute/2, random.Float64())
			}
		}
		require.NoError(t, app.Commit())
		if step%100 == 99 {
			require.NoError(t, db.Compact(t.Context()))
		}
	}
	for number := 0; deletes && number < 8; number += 2 {
		from := (200 + random.Int64N(200)) * minute
		require.NoError(t, db.Delete(t.Context(), from, from+150*minute, labels.MustNewMatcher(labels.MatchEqual, "host", fmt.Sprint(number))))
	}
}

func TestAServersFolderGivesWhatTheServerShowed(t *testing.T) {
	for seed := range uint64(6) {
		dir := t.TempDir()
		options := tsdb.DefaultOptions()
		options.StripeSize, options.MaxBlockChunkSegmentSize, options.WALSegmentSize = 16, 1<<20, 32<<10
		options.WALCompression = compression.Types()[seed%3]
		takesLate := seed%2 == 0
		if takesLate {
			options.OutOfOrderTimeWindow = 30 * 60_000
		}
		db, err := tsdb.Open(dir, nil, nil, options, nil)
		require.NoError(t, err)
		db.DisableCompactions()
		exercise(t, db, rand.New(rand.NewPCG(seed, 0)), !takesLate)
		makeBlock(t, filepath.Join(dir, "snapshots", "old"), "", floats(`unwanted`, 1, 1))

		q, err := db.Querier(0, math.MaxInt64)
		require.NoError(t, err)
		var want []series.Series
		for set := q.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")); set.Next(); {
			samples, err := blocks.AppendSamples(nil, set.At().Iterator(nil))
			require.NoError(t, err)
			want = append(want, series.Series{Labels: set.At().Labels(), Samples: samples})
		}
		require.Len(t, want, 8)
		require.NoError(t, q.Close())

		_, err = Prepare(t.Context(), []string{dir}, Options{})
		require.ErrorContains(t, err, "a server is running")
		require.NoError(t, db.Close())
		scratch := t.TempDir()
		got, p, result := importAll(t, Options{Scratch: scratch}, dir)
		require.Equal(t, linesOf(want...), got, "seed %d", seed)
		assert.Equal(t, Result{Counts: Counts{Added: int64(len(got))}}, result)
		p.Close()
		assert.NoError(t, os.Remove(scratch), "scratch files are left")
	}
}

// writeLog adds a segment with some records to the log in a folder, and returns its path.
func writeLog(t testing.TB, dir string, records ...[]byte) string {
	log, err := wlog.New(nil, nil, dir, compression.None)
	require.NoError(t, err)
	require.NoError(t, log.Log(records...))
	require.NoError(t, log.Close())
	_, last, err := wlog.Segments(dir)
	require.NoError(t, err)
	return wlog.SegmentName(dir, last)
}

var naming = new(record.Encoder).Series([]record.RefSeries{{Ref: 1, Labels: floats(`m`).Labels}}, nil)

func sampleAt(at int64) []byte {
	return new(record.Encoder).Samples([]record.RefSample{{Ref: 1, T: at, V: 1}}, nil)
}

func linesAt(times ...int64) []string {
	one := floats(`m`)
	for _, at := range times {
		one.Samples = append(one.Samples, series.Sample{T: at, F: 1})
	}
	return linesOf(one)
}

// endOf returns where some records end in a segment.
func endOf(records ...[]byte) int64 { return int64(7*len(records) + len(slices.Concat(records...))) }

func write(t testing.TB, content string, elements ...string) {
	path := filepath.Join(elements...)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
}

// newEmbedded returns the TSDB's folder of an embedded store whose log has two segments, with the samples from 1 to 4.
func newEmbedded(t testing.TB) string {
	dir := t.TempDir()
	write(t, "terrace-raw 1\n", dir, "raw.format")
	writeLog(t, dir+"/tsdb/wal", naming, sampleAt(1), sampleAt(2))
	writeLog(t, dir+"/tsdb/wal", sampleAt(3), sampleAt(4))
	return dir + "/tsdb"
}

func noteSynced(t testing.TB, dir string) {
	var lines string
	for index := range 2 {
		data, err := os.ReadFile(wlog.SegmentName(dir+"/wal", index))
		require.NoError(t, err)
		lines += fmt.Sprintf("%08d %013d %08x\n", index, len(data), durable.Checksum(data))
	}
	write(t, lines, dir, "wal.synced")
}

func TestALogThatHasLostRecordsIsImportedOnlyOnRequest(t *testing.T) {
	for name, c := range map[string]struct {
		harm func(dir string) error
		left []int64
	}{
		"a changed byte": {left: []int64{1, 2, 4}, harm: func(dir string) error {
			data, err := os.ReadFile(dir + "/wal/00000001")
			data[10]++
			write(t, string(data), dir, "wal/00000001")
			return err
		}},
		"an older segment is short": {left: []int64{1, 3, 4}, harm: func(dir string) error {
			return os.Truncate(dir+"/wal/00000000", endOf(naming, sampleAt(1))+10)
		}},
		"the first segment is gone": {harm: func(dir string) error { return os.Remove(dir + "/wal/00000000") }},
		"synced records are gone": {left: []int64{1, 2, 3}, harm: func(dir string) error {
			noteSynced(t, dir)
			return os.Truncate(dir+"/wal/00000001", endOf(sampleAt(3)))
		}},
		"a synced segment is gone": {left: []int64{1, 2}, harm: func(dir string) error {
			noteSynced(t, dir)
			return os.Remove(dir + "/wal/00000001")
		}},
		"the store has noted damage": {left: []int64{1, 2, 3, 4}, harm: func(dir string) error { return os.WriteFile(dir+"/damaged", nil, 0o600) }},
	} {
		dir := newEmbedded(t)
		require.NoError(t, c.harm(dir))
		_, err := Prepare(t.Context(), []string{dir}, Options{})
		assert.ErrorIs(t, err, ErrDamagedLog, name)
		assert.ErrorContains(t, err, dir+"/wal", name)
		got, p, _ := importAll(t, Options{Salvage: true}, dir)
		assert.Equal(t, linesAt(c.left...), got, name)
		assert.Contains(t, p.String(), "has lost records", name)
	}
}

func TestWhatACrashLeavesOfAnEmbeddedStoreIsWhole(t *testing.T) {
	for name, c := range map[string]struct {
		crash func(dir string)
		want  []string
	}{
		"in a record": {want: linesAt(1, 2, 3), crash: func(dir string) {
			require.NoError(t, os.Truncate(dir+"/wal/00000001", endOf(sampleAt(3))+10))
		}},
		"in a checkpoint": {want: linesAt(1, 2, 3, 4), crash: func(dir string) {
			require.NoError(t, os.CopyFS(dir+"/held", os.DirFS(dir+"/wal")))
			require.NoError(t, os.Remove(dir+"/wal/00000000"))
			write(t, "", dir, "wal/checkpoint.00000000/00000000")
		}},
		"in a write of several records": {want: linesAt(1, 2, 3, 4, 5), crash: func(dir string) {
			message, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
				Labels: []prompb.Label{{Name: "__name__", Value: "m"}}, Samples: []prompb.Sample{{Timestamp: 4, Value: 1}, {Timestamp: 5, Value: 1}},
			}}}).Marshal()
			require.NoError(t, err)
			body := snappy.Encode(nil, message)
			file := string(append(binary.BigEndian.AppendUint32(nil, durable.Checksum(body)), body...))
			write(t, file, dir, "redo/whole")
			write(t, file[:10], dir, "redo/torn")
		}},
		"after a late series has left the head": {want: linesAt(0, 1, 2, 3, 4), crash: func(dir string) {
			ended := tombstones.Stone{Ref: 1, Intervals: tombstones.Intervals{{Mint: math.MinInt64, Maxt: math.MaxInt64}}}
			writeLog(t, dir+"/wal", sampleAt(0), new(record.Encoder).Tombstones([]tombstones.Stone{ended}, nil))
		}},
		"after a reader has torn a late histogram": {
			want: append(linesAt(1, 2, 3, 4), linesOf(series.Series{Labels: floats(`m`).Labels, Samples: []series.Sample{{T: 5, H: gaugeOf(1)}}})...),
			crash: func(dir string) {
				h := gaugeOf(1)
				for _, log := range []string{"/wal", "/wbl"} {
					rec, _ := new(record.Encoder).FloatHistogramSamples([]record.RefFloatHistogramSample{{Ref: 1, T: 5, FH: h}}, nil)
					writeLog(t, dir+log, rec)
					h.PositiveSpans[0].Length++
				}
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := newEmbedded(t)
			c.crash(dir)
			got, _, _ := importAll(t, Options{}, dir)
			assert.Equal(t, c.want, got)
		})
	}
}

func TestAnEmbeddedStoresSeriesStayAsItShowedThem(t *testing.T) {
	dir := newEmbedded(t)
	wide := floats(`wide`, 9, 1)
	builder := labels.NewBuilder(wide.Labels)
	for i := range 256 {
		builder.Set(fmt.Sprint("l", i), "v")
	}
	wide.Labels = builder.Labels()
	direct := floats(`n{__replica__="a"}`, 9, 1)
	block := makeBlock(t, dir, `{"labels": {"zone": "z"}}`, wide, direct, floats(`__terrace_marker_v1{__terrace_writer="a"}`, 9, 1))
	write(t, `{"m": [`, dir, "../metadata.json")
	got, p, result := importAll(t, Options{}, dir)
	assert.Equal(t, append(linesAt(1, 2, 3, 4), linesOf(wide, direct)...), got)
	assert.Empty(t, result.Invalid)
	assert.Contains(t, p.String(), "metadata.json: it is damaged")

	require.NoError(t, os.Remove(block+"/meta.json"))
	_, err := Prepare(t.Context(), []string{dir}, Options{})
	assert.ErrorContains(t, err, "meta.json is missing")
	write(t, "terrace-raw 2\n", dir, "../raw.format")
	_, err = Prepare(t.Context(), []string{dir}, Options{})
	assert.ErrorContains(t, err, "terrace-raw 2")
}

func FuzzADamagedLogIsImportedRightlyOrNotAtAll(f *testing.F) {
	for offset := range uint16(20) {
		f.Add(uint8(offset), 5*offset, []byte{9})
	}
	f.Fuzz(func(t *testing.T, file uint8, offset uint16, patch []byte) {
		dir := newEmbedded(t)
		noteSynced(t, dir)
		path := dir + []string{"/wal/00000000", "/wal/00000001", "/wal.synced"}[file%3]
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		copy(data[int(offset)%min(len(data), 128):], patch)
		write(t, string(data), path)

		p, err := Prepare(t.Context(), []string{dir}, Options{Salvage: true})
		if err != nil {
			require.ErrorContains(t, err, dir)
			return
		}
		defer p.Close()
		store, shown := newStore(t)
		_, err = p.Run(t.Context(), store, nil)
		require.NoError(t, err)
		require.Subset(t, linesAt(1, 2, 3, 4), shown())
		require.True(t, len(shown()) == 4 || len(p.Damaged) > 0)
	})
}
