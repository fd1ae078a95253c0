package blockimport

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/common/promslog"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

const day = blocks.Day

func floats(name string, timesAndValues ...int64) series.Series {
	parsed, err := parser.NewParser(parser.Options{}).ParseMetric(name)
	if err != nil {
		panic(err)
	}
	one := series.Series{Labels: parsed}
	for pair := range slices.Chunk(timesAndValues, 2) {
		one.Samples = append(one.Samples, series.Sample{T: pair[0], F: float64(pair[1])})
	}
	return one
}

// makeBlock has Prometheus write a block below dir. thanos, unless empty, becomes that section of its meta.json.
func makeBlock(t testing.TB, dir, thanos string, all ...series.Series) string {
	t.Helper()
	require.NoError(t, os.MkdirAll(dir, 0o700))
	writer, err := tsdb.NewBlockWriter(promslog.NewNopLogger(), dir, math.MaxInt64/4)
	require.NoError(t, err)
	defer writer.Close()
	appender := writer.Appender(t.Context())
	for _, one := range all {
		for _, s := range one.Samples {
			if s.H == nil {
				_, err = appender.Append(0, one.Labels, s.T, s.F)
			} else {
				_, err = appender.AppendHistogram(0, one.Labels, s.T, nil, s.H.Copy())
			}
			require.NoError(t, err)
		}
	}
	require.NoError(t, appender.Commit())
	id, err := writer.Flush(t.Context())
	require.NoError(t, err)
	block := filepath.Join(dir, id.String())
	if thanos != "" {
		setSection(t, block, "thanos", thanos)
	}
	return block
}

func setSection(t testing.TB, block, name, content string) {
	text, err := os.ReadFile(filepath.Join(block, "meta.json"))
	require.NoError(t, err)
	var meta map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(text, &meta))
	meta[name] = json.RawMessage(content)
	text, err = json.Marshal(meta)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(block, "meta.json"), text, 0o600))
}

// newStore returns a store of three logs, and a function that lists its samples.
func newStore(t *testing.T) (Store, func() []string) {
	b := buckettest.NewMemory()
	var logs []*samplelog.Log
	for number := range 3 {
		logs = append(logs, takeLog(t, b, 3, number))
		t.Cleanup(logs[number].Close)
	}
	take := func(ctx context.Context, log int, batch []byte) (Counts, error) {
		return logs[log].ImportBatch(ctx, batch)
	}
	store := Store{Logs: 3, SourceLabels: plan.DefaultSourceLabels(), Samples: samplesOf(t.Context(), logs), Import: take}
	return store, func() []string { return shownBy(t, logs...) }
}

func linesOf(all ...series.Series) (lines []string) {
	for _, one := range all {
		for _, s := range one.Samples {
			line := fmt.Sprintf("%s %d %v %x", one.Labels, s.T, s.F, math.Float64bits(s.F))
			if s.H != nil {
				line += fmt.Sprint(s.H.CounterResetHint == histogram.GaugeType, s.H.Count, s.H.PositiveSpans, s.H.PositiveBuckets)
			}
			lines = append(lines, line)
		}
	}
	slices.Sort(lines)
	return lines
}

func prepare(t *testing.T, options Options, paths ...string) *Plan {
	t.Helper()
	p, err := Prepare(t.Context(), paths, options)
	require.NoError(t, err)
	t.Cleanup(p.Close)
	return p
}

func importAll(t *testing.T, options Options, paths ...string) ([]string, *Plan, Result) {
	t.Helper()
	p := prepare(t, options, paths...)
	store, shown := newStore(t)
	result, err := p.Run(t.Context(), store, nil)
	require.NoError(t, err)
	return shown(), p, result
}

func TestExternalLabelsKeepServersApart(t *testing.T) {
	dir := t.TempDir()
	makeBlock(t, dir, `{"labels": {"host": "web-1"}}`, floats(`load{instance="localhost"}`, 1, 1))
	// The label reverses the order of the first two series.
	makeBlock(t, dir, `{"labels": {"host": "web-2", "gone": "x"}}`, floats(`load`, 1, 2), floats(`load{a="b"}`, 1, 3), floats(`load{host="own"}`, 1, 4))
	got, _, _ := importAll(t, Options{Labels: map[string]string{"zone": "z", "gone": ""}, Clash: KeepOwn}, dir, dir)
	assert.Equal(t, linesOf(
		floats(`load{host="web-1",instance="localhost",zone="z"}`, 1, 1),
		floats(`load{host="web-2",zone="z"}`, 1, 2),
		floats(`load{a="b",host="web-2",zone="z"}`, 1, 3),
		floats(`load{host="own",zone="z"}`, 1, 4),
	), got)

	for _, name := range []string{"", "__name__", "__terrace_replica"} {
		_, err := Prepare(t.Context(), []string{dir}, Options{Labels: map[string]string{name: "x"}})
		assert.ErrorContains(t, err, "cannot be an external label")
	}
}

func TestSendersThatNothingTellsApartAreRefused(t *testing.T) {
	servers, tenants := t.TempDir(), t.TempDir()
	for i := range int64(2) {
		makeBlock(t, filepath.Join(servers, fmt.Sprint(i)), "", floats(`up`, i, 1, 10+i, 1))
		makeBlock(t, tenants, fmt.Sprintf(`{"labels": {"__org_id__": "%d"}}`, i), floats(`up`, i, 1, 10+i, 1))
	}
	for _, dir := range []string{servers, tenants} {
		_, err := Prepare(t.Context(), []string{dir}, Options{})
		assert.ErrorContains(t, err, "--label")
		got, _, _ := importAll(t, Options{Merge: true}, dir)
		assert.Equal(t, linesOf(floats(`up`, 0, 1, 1, 1, 10, 1, 11, 1)), got)
	}
}

func TestReplicatedCopiesAreMergedByMajority(t *testing.T) {
	dir := t.TempDir()
	makeBlock(t, dir, `{"labels": {"__org_id__": "t", "__ingester_id__": "a"}}`, floats(`m`, 1, 1, 3, 99, 5, 5))
	makeBlock(t, dir, `{"labels": {"__org_id__": "t", "__compactor_shard_id__": "1_of_2"}}`, floats(`m`, 2, 2, 3, 3, 5, 99))
	makeBlock(t, dir, `{"labels": {"__org_id__": "t", "receive_replica": "2"}}`, floats(`m`, 2, 2, 3, 3, 4, 4))
	got, _, result := importAll(t, Options{}, dir)
	assert.Equal(t, linesOf(floats(`m`, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5)), got)
	assert.Contains(t, result.String(), "The copies of 2 samples differ")
}

func TestReplicasGetTheirBeats(t *testing.T) {
	dir := t.TempDir()
	ended := floats(`m{host="h"}`, 10, 1, 40, 0)
	ended.Samples[1].F = math.Float64frombits(value.StaleNaN)
	makeBlock(t, dir, `{"labels": {"replica": "a"}}`, ended, floats(`ALERTS{host="h"}`, 10, 1, 20, 1))
	makeBlock(t, dir, `{"labels": {"replica": "b"}}`, floats(`m{host="h"}`, 15, 2))
	got, _, _ := importAll(t, Options{ReplicaLabels: []string{"replica"}}, dir)
	ended.Labels = floats(`m{host="h",__terrace_replica="/a"}`).Labels
	assert.Equal(t, linesOf(
		ended,
		floats(`ALERTS{host="h",__terrace_replica="/a"}`, 10, 1, 20, 1),
		floats(`m{host="h",__terrace_replica="/b"}`, 15, 2),
		floats(`__terrace_beat_v1{host="h",__terrace_replica="/a"}`, 10, 1, 20, 1),
		floats(`__terrace_beat_v1{host="h",__terrace_replica="/b"}`, 15, 1),
	), got)

	_, err := Prepare(t.Context(), []string{dir}, Options{})
	assert.ErrorContains(t, err, `"replica" seems to tell replicas apart`)
	got, _, _ = importAll(t, Options{ReplicaLabels: []string{"__replica__"}}, dir)
	assert.Contains(t, got, linesOf(floats(`m{host="h",replica="b"}`, 15, 2))[0])
}

func TestAnyPagesAndBatchesGiveTheSameStore(t *testing.T) {
	dir := t.TempDir()
	for number := range int64(4) {
		var all []series.Series
		for i := range int64(12) {
			all = append(all, floats(fmt.Sprintf(`m%d{host="%d"}`, i, i%5), i, 1, 100+number, 2, day+i%2, 3))
		}
		makeBlock(t, dir, fmt.Sprintf(`{"labels": {"__replica__": "%d"}}`, number%2), all...)
	}
	want, _, counted := importAll(t, Options{}, dir)
	require.Equal(t, Counts{Added: 2 * 12 * 4}, counted.Counts)
	for _, sizes := range [][2]int{{1, 1 << 20}, {2000, 300}, {4000, 1 << 20}, {1 << 20, 1}} {
		lower(t, &listingBytes, sizes[0])
		lower(t, &batchBytes, sizes[1])
		got, _, result := importAll(t, Options{}, dir)
		assert.Equal(t, want, got)
		assert.Equal(t, counted, result)
	}
}

func TestDeletedAndUnfinishedDataIsSkippedAndNamed(t *testing.T) {
	root := t.TempDir()
	dir := filepath.Join(root, "tenant")
	opened, err := tsdb.OpenBlock(nil, makeBlock(t, dir, "", floats(`a`, 0, 1, 5, 1, 9, 1), floats(`b`, 5, 1)), nil, nil)
	require.NoError(t, err)
	require.NoError(t, opened.Delete(t.Context(), 5, 8, labels.MustNewMatcher(labels.MatchEqual, "__name__", "a")))
	require.NoError(t, opened.Close())

	want := map[string]Reason{}
	unwanted := func(dir, thanos string, reason Reason) string {
		block := makeBlock(t, dir, thanos, floats(`unwanted`, 0, 1, day-1, 1))
		want[block] = reason
		return block
	}
	unwanted(dir, `{"downsample": {"resolution": 300000}}`, Downsampled)
	write(t, "{}", unwanted(dir, "", Deleted), "deletion-mark.json")
	write(t, "{}", dir, "markers", filepath.Base(unwanted(dir, "", Deleted))+"-deletion-mark.json")
	setSection(t, unwanted(dir, "", Deleted), "compaction", `{"deletable": true}`)
	unwanted(filepath.Join(root, "left"), "", Deleted)
	write(t, "{}", root, "left", "markers", "tenant-deletion-mark.json")
	unwanted(filepath.Join(root, "gone"), "", Deleted)
	write(t, "{}", root, "__markers__", "gone", "tenant-deletion-mark.json")
	require.NoError(t, os.Remove(filepath.Join(unwanted(dir, "", Unfinished), "meta.json")))
	for suffix, reason := range map[string]Reason{".tmp-for-creation": Unfinished, ".tmp-for-deletion": Deleted} {
		block := makeBlock(t, dir, "", floats(`unwanted`, 0, 1))
		require.NoError(t, os.Rename(block, block+suffix))
		want[block+suffix] = reason
	}

	got, p, _ := importAll(t, Options{}, root)
	assert.Equal(t, linesOf(floats(`a`, 0, 1, 9, 1), floats(`b`, 5, 1)), got)
	skipped := map[string]Reason{}
	for _, s := range p.Skipped {
		skipped[s.Dir] = s.Reason
	}
	assert.Equal(t, want, skipped)
	assert.Contains(t, p.String(), "no raw samples. No other block has its time from 1970-01-01T00:00:00Z until 1970-01-02T00:00:00Z.")
}

func TestAnIncompleteBlockStopsTheImportBeforeItBegins(t *testing.T) {
	for cause, harm := range map[string]func(block string) error{
		"000001 is missing": func(block string) error { return os.Rename(block+"/chunks/000001", block+"/chunks/000002") },
		"is missing":        func(block string) error { return os.Remove(block + "/chunks/000001") },
		"index":             func(block string) error { return os.Remove(block + "/index") },
		"checksum":          func(block string) error { return os.Truncate(block+"/index", 100) },
		"meta.json":         func(block string) error { return os.Truncate(block+"/meta.json", 10) },
		"unknown version":   func(block string) error { setSection(t, block, "thanos", `{"version": 2}`); return nil },
		"terrace backup":    func(block string) error { write(t, "{}", block, "checksums"); return nil },
		"should have 9999": func(block string) error {
			setSection(t, block, "thanos", `{"files": [{"rel_path": "chunks/000001", "size_bytes": 9999}, {"rel_path": "meta.json"}]}`)
			return nil
		},
	} {
		block := makeBlock(t, t.TempDir(), "", floats(`m`, 1, 1))
		require.NoError(t, harm(block))
		_, err := Prepare(t.Context(), []string{block}, Options{})
		assert.ErrorContains(t, err, cause)
		assert.ErrorContains(t, err, block)
	}
}

func TestWhatAWriteWouldRefuseIsLeftOutAndCounted(t *testing.T) {
	gauge := func(at int64, bucket int32) series.Sample {
		return series.Sample{T: at, H: &histogram.FloatHistogram{
			CounterResetHint: histogram.GaugeType, Count: 1, PositiveSpans: []histogram.Span{{Offset: bucket, Length: 1}}, PositiveBuckets: []float64{1},
		}}
	}
	// The TSDB pads each with the buckets of the others.
	histograms := floats(`h`)
	histograms.Samples = []series.Sample{gauge(1, 3), gauge(2, 7), gauge(3, 1<<20)}
	block := makeBlock(t, t.TempDir(), "", histograms, floats(`m`, 1, 1, time.Now().Add(time.Hour).UnixMilli(), 1),
		floats(`__terrace_marker`, 1, 1), floats(`m{__terrace_replica="/a"}`, 1, 1), floats(`{a="b"}`, 1, 1))
	got, _, result := importAll(t, Options{}, block)
	histograms.Samples = histograms.Samples[:2]
	assert.Equal(t, linesOf(histograms, floats(`m`, 1, 1)), got)
	for _, line := range []string{"2 samples: names that start with __terrace", "1 sample: the time", "1 sample: the native", "1 sample: the series has no"} {
		assert.Contains(t, result.String(), line)
	}
}

func lower(t *testing.T, limit *int, to int) {
	before := *limit
	*limit = to
	t.Cleanup(func() { *limit = before })
}

func TestWhatRetentionWouldDeleteNeedsADecision(t *testing.T) {
	block := makeBlock(t, t.TempDir(), "", floats(`m`, time.Now().Add(-48*time.Hour).UnixMilli(), 1))
	run := func(retention time.Duration, from time.Time) error {
		p, err := Prepare(t.Context(), []string{block}, Options{From: from})
		require.NoError(t, err)
		store, _ := newStore(t)
		store.Retention = retention
		_, err = p.Run(t.Context(), store, nil)
		return err
	}
	assert.ErrorContains(t, run(24*time.Hour, time.Time{}), "keeps only 1d")
	assert.NoError(t, run(24*time.Hour, time.UnixMilli(0)))
	assert.NoError(t, run(72*time.Hour, time.Time{}))
}

func TestLongBlocksGoInDayByDay(t *testing.T) {
	lower(t, &batchBytes, 1)
	lower(t, &listingBytes, 3000)
	var all []series.Series
	for host := range 20 {
		all = append(all, floats(fmt.Sprintf(`m{host="%d"}`, host), -1, 1, 0, 2, day-1, 3, day, 4, 3*day, 5))
	}
	dir := t.TempDir()
	makeBlock(t, dir, "", all...)
	all = append(all, floats(`later`, 900*day, 1))
	makeBlock(t, dir, "", all[20])

	p, err := Prepare(t.Context(), []string{dir}, Options{})
	require.NoError(t, err)
	store, shown := newStore(t)
	var calls atomic.Int64
	counting := store
	counting.Import = func(ctx context.Context, log int, batch []byte) (Counts, error) {
		call := calls.Add(1)
		if call > 81+20+20 {
			return Counts{}, errors.New("the store is away")
		}
		return store.Import(ctx, log, batch)
	}
	var done []float64
	result, err := p.Run(t.Context(), counting, func(progress Progress) { done = append(done, math.Round(1e6*progress.Done)) })
	require.NoError(t, err)
	assert.Equal(t, linesOf(all...), shown())
	assert.EqualValues(t, 101, result.Added)
	assert.EqualValues(t, 81, calls.Load())
	assert.IsNonDecreasing(t, done)
	assert.Equal(t, 1e6, done[len(done)-1])

	got, _, _ := importAll(t, Options{From: time.UnixMilli(1), Until: time.UnixMilli(day)}, dir)
	assert.Len(t, got, 20)
	assert.Contains(t, got[0], fmt.Sprint(day-1))

	_, err = p.Run(t.Context(), counting, nil)
	assert.ErrorContains(t, err, "the store is away\nAll before 1970-01-02T00:00:00Z is imported")
}

func FuzzADamagedBlockIsImportedRightlyOrNotAtAll(f *testing.F) {
	all := []series.Series{floats(`a{host="1"}`, 1, 1, 2, 2), floats(`b{host="2"}`, 3, 3, day, 4)}
	sound := makeBlock(f, f.TempDir(), "", all...)
	files := strings.Fields("index chunks/000001 tombstones")
	for offset := range uint16(60) {
		f.Add(uint8(offset), 5*offset, []byte{0xff})
	}
	f.Fuzz(func(t *testing.T, file uint8, offset uint16, patch []byte) {
		block := filepath.Join(t.TempDir(), filepath.Base(sound))
		require.NoError(t, os.CopyFS(block, os.DirFS(sound)))
		path := filepath.Join(block, files[int(file)%len(files)])
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		copy(data[int(offset)%len(data):], patch)
		require.NoError(t, os.WriteFile(path, data, 0o600))

		store, shown := newStore(t)
		p, err := Prepare(t.Context(), []string{block}, Options{})
		if err == nil {
			_, err = p.Run(t.Context(), store, nil)
		}
		if err == nil {
			require.Equal(t, linesOf(all...), shown())
			return
		}
		require.ErrorContains(t, err, block)
		require.Subset(t, linesOf(all...), shown())
	})
}
