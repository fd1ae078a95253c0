package replay

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"runtime"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/tombstones"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/prometheus/prometheus/util/compression"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

func name(ref chunks.HeadSeriesRef, metric string) []byte {
	return new(record.Encoder).Series([]record.RefSeries{{Ref: ref, Labels: labels.FromStrings("__name__", metric)}}, nil)
}

func sample(ref chunks.HeadSeriesRef, at int64) []byte {
	return new(record.Encoder).Samples([]record.RefSample{{Ref: ref, T: at}}, nil)
}

func deletion(interval tombstones.Interval) []byte {
	return new(record.Encoder).Tombstones([]tombstones.Stone{{Ref: 1, Intervals: tombstones.Intervals{interval}}}, nil)
}

// replay returns the times of each metric in a log of some records.
func replay(t *testing.T, records ...[]byte) (map[string][]int64, Result, error) {
	dir, scratch := t.TempDir(), t.TempDir()
	log, err := wlog.New(nil, nil, dir+"/wal", compression.None)
	require.NoError(t, err)
	require.NoError(t, log.Log(records...))
	require.NoError(t, log.Close())
	result, err := Head{Dir: dir, InOrder: []string{dir + "/wal/00000000"}}.ToBlocks(t.Context(), scratch)
	if err != nil {
		return nil, result, err
	}
	folder, err := bucket.VisitFolder(scratch)
	require.NoError(t, err)
	defer folder.Close()
	q := blocks.Store{Bucket: folder, Cache: blocks.NewCache(1<<20, nil)}.Querier(result.Blocks, math.MinInt64, math.MaxInt64)
	defer q.Close()
	times := map[string][]int64{}
	set := q.Select(t.Context(), true, nil)
	for set.Next() {
		samples, err := blocks.AppendSamples(nil, set.At().Iterator(nil))
		require.NoError(t, err)
		times[set.At().Labels().Get("__name__")] = series.Times(samples)
	}
	return times, result, set.Err()
}

func TestASeriesIsFollowedThroughItsReferences(t *testing.T) {
	for story, c := range map[string]struct {
		records [][]byte
		want    map[string][]int64
		unnamed int64
	}{
		"two references, and a deletion by the first": {
			records: [][]byte{name(1, "a"), sample(1, 1), name(2, "a"), sample(2, 2), sample(2, 3), deletion(tombstones.Interval{Mint: 2, Maxt: 2})},
			want:    map[string][]int64{"a": {1, 3}},
		},
		"ended, and made again": {
			records: [][]byte{name(1, "a"), sample(1, 5), deletion(allTime), name(2, "a"), sample(2, 4)},
			want:    map[string][]int64{"a": {4}},
		},
		"a reference is used again": {
			records: [][]byte{sample(1, 1), name(1, "a"), sample(1, 2), name(1, "b"), sample(1, 3)},
			want:    map[string][]int64{"a": {2}, "b": {3}},
			unnamed: 1,
		},
	} {
		got, result, err := replay(t, c.records...)
		require.NoError(t, err)
		assert.Equal(t, c.want, got, story)
		assert.Equal(t, c.unnamed, result.Unnamed, story)
	}
}

func TestALongLogIsHeldInParts(t *testing.T) {
	defer func(before int64) { logBytesPerFile = before }(logBytesPerFile)
	logBytesPerFile = 8 << 10
	var records [][]byte
	want := map[string][]int64{}
	for at := range int64(100) {
		ref := chunks.HeadSeriesRef(at % 20)
		records = append(records, name(ref, fmt.Sprint(ref)), sample(ref, at))
		want[fmt.Sprint(ref)] = append(want[fmt.Sprint(ref)], at)
	}
	got, result, err := replay(t, records...)
	require.NoError(t, err)
	assert.Equal(t, want, got)
	assert.Len(t, result.Blocks, 5)
}

func histograms(withStartTimes bool) []byte {
	h := tsdbutil.GenerateTestHistogram(1)
	rec, _ := (&record.Encoder{EnableSTStorage: withStartTimes}).HistogramSamples([]record.RefHistogramSample{
		{Ref: 1, ST: 1, T: 11, H: h}, {Ref: 1, ST: 1, T: 12, H: h}, {Ref: 1, ST: 2, T: 13, H: h}, {Ref: 1, T: 14, H: h},
	}, nil)
	return rec
}

func TestBothVersionsOfRecordsAreRead(t *testing.T) {
	for _, withStartTimes := range []bool{false, true} {
		got, result, err := replay(t, name(1, "a"), histograms(withStartTimes))
		require.NoError(t, err)
		assert.Equal(t, map[string][]int64{"a": {11, 12, 13, 14}}, got)
		assert.Empty(t, result.Damaged)
	}
}

// A record with a good checksum may still be nonsense.
func FuzzAnyRecordIsReadInLittleMemory(f *testing.F) {
	manyLabels := binary.AppendUvarint(name(2, "b")[:9], 1<<24)
	for _, rec := range [][]byte{name(2, "b"), manyLabels, sample(1, 1), deletion(allTime), histograms(false), histograms(true)} {
		f.Add(rec)
	}
	dir := f.TempDir()
	f.Fuzz(func(t *testing.T, rec []byte) {
		const wholeRecord = 1
		header := binary.BigEndian.AppendUint16([]byte{wholeRecord}, uint16(len(rec)))
		header = binary.BigEndian.AppendUint32(header, durable.Checksum(rec))
		require.NoError(t, os.WriteFile(dir+"/segment", append(header, rec...), 0o600))
		defer os.Remove(dir + "/segment")
		spill, err := newSpill(dir)
		require.NoError(t, err)
		defer spill.close()
		r := newReplayer(Head{Dir: dir}, spill)
		require.NoError(t, r.nameSeries(name(1, "a")))

		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.NoError(t, r.readLog(t.Context(), []string{dir + "/segment"}, r.addInOrder))
		_, err = spill.load(spill.files[0])
		require.NoError(t, err)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(16<<20))
	})
}
