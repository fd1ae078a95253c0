package raw

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

// doubt returns a function that wipes the files that now match a pattern, as if the disk had never got their pages.
// A file that has since been replaced by a copy is unharmed.
func doubt(t *testing.T, pattern string) (wipe func()) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	var files []*os.File
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		files = append(files, file)
	}
	return func() {
		for _, file := range files {
			require.NoError(t, file.Truncate(0))
			require.NoError(t, file.Close())
		}
	}
}

func TestWhatAStartReadsFromItsLogIsWrittenAgain(t *testing.T) {
	dir, model := t.TempDir(), rawclient.NewMemory()
	s := open(t, dir)
	s.writeRandom(t, rand.New(rand.NewPCG(1, 1)), model, time.Now().UnixMilli(), 10)
	s.stop()
	wipe := doubt(t, filepath.Join(dir, "tsdb", "wal", "0*"))
	open(t, dir).stop()
	wipe()
	storetest.RequireSame(t, storetest.Read(t, model, "h"), storetest.Read(t, open(t, dir), "h"))
}

// writeHourly gives a series a sample each hour up to now, and compacts after each.
func writeHourly(t *testing.T, s opened, hours int) (samples []rawclient.Sample) {
	for age := hours; age >= 0; age-- {
		samples = append(samples, rawclient.Sample{T: time.Now().Add(-time.Duration(age) * time.Hour).UnixMilli(), F: 1})
		refusals, err := s.write(t.Context(), []rawclient.Series{storetest.Series("a", "h", samples[len(samples)-1])}, nil)
		require.NoError(t, err)
		require.Empty(t, refusals)
		require.NoError(t, s.db.compact(t.Context(), false))
	}
	return samples
}

func TestACheckpointIsWrittenAgain(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	want := map[string][]rawclient.Sample{"a": writeHourly(t, s, 14)}
	s.stop()
	checkpoint, _, err := wlog.LastCheckpoint(filepath.Join(dir, "tsdb", "wal"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(checkpoint, syncedName)), "a compaction secures its checkpoint")

	// So does a start, for one that an older version made.
	wipe := doubt(t, filepath.Join(checkpoint, "0*"))
	open(t, dir).stop()
	wipe()
	storetest.RequireSame(t, want, storetest.Read(t, open(t, dir), "h"))
}

func TestACheckpointThatNeverReachedTheDiskIsUndone(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	want := map[string][]rawclient.Sample{"a": writeHourly(t, s, 14)}
	// The process ends between the TSDB's checkpoint and its own rewriting of it.
	wal, checkpoint := filepath.Join(dir, "tsdb", "wal"), ""
	for secured := true; secured; {
		from := s.db.Head().MinTime()
		require.NoError(t, s.db.CompactHead(tsdb.NewRangeHead(s.db.Head(), from, from+1)))
		var err error
		checkpoint, _, err = wlog.LastCheckpoint(wal)
		require.NoError(t, err)
		_, err = os.Stat(filepath.Join(checkpoint, syncedName))
		secured = err == nil
	}
	s.stop()
	doubt(t, filepath.Join(checkpoint, "0*"))()
	storetest.RequireSame(t, want, storetest.Read(t, open(t, dir), "h"))
	require.NoDirExists(t, filepath.Join(dir, "tsdb", "held"))
}

func TestALowerRetentionFreesAFullDisk(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	samples := writeHourly(t, s, 14)
	s.stop()
	blocks := func() int {
		found, _ := filepath.Glob(filepath.Join(dir, "tsdb", "*", "meta.json"))
		return len(found)
	}
	before := blocks()
	s = open(t, dir, func(s *store) {
		s.retention = 2 * time.Hour
		s.space = func() (uint64, uint64, error) { return uint64(before-blocks()) << 30, 1 << 40, nil }
	})
	require.NoError(t, s.ready())
	kept := storetest.Read(t, s, "h")["a"]
	require.Less(t, len(kept), len(samples))
	require.Subset(t, kept, samples[len(samples)-3:])
}

// The two tests below pin what the store needs of the TSDB, and so fail on a version that tells of failures otherwise.

func TestAFailedWriteOfTheLateLogIsNoticed(t *testing.T) {
	dir, options := t.TempDir(), tsdbOptions(defaultRetention, 0)
	options.WALSegmentSize = 32 << 10
	var failed atomic.Bool
	db, err := tsdb.Open(dir, slog.New(tsdbLog{Handler: slog.DiscardHandler, fail: func(error) { failed.Store(true) }}), nil, options, nil)
	require.NoError(t, err)
	defer db.Close()
	add := func(from, to int64) {
		app := db.Appender(t.Context())
		for at := from; at <= to; at++ {
			_, err := app.Append(0, labels.FromStrings("a", "b"), at, rand.Float64())
			require.NoError(t, err)
		}
		require.NoError(t, app.Commit())
	}
	add(1e6, 1e6)
	add(1, 10)
	require.False(t, failed.Load())
	require.NoError(t, os.RemoveAll(filepath.Join(dir, "wbl"))) // The next segment cannot be made.
	add(11, 10_000)
	require.True(t, failed.Load())
}

func TestADamagedLogIsNoticed(t *testing.T) {
	dir := t.TempDir()
	damaged := func() bool {
		metrics := prometheus.NewRegistry()
		db, err := tsdb.Open(dir, nil, metrics, tsdbOptions(defaultRetention, 0), nil)
		require.NoError(t, err)
		defer db.Close()
		met, err := metDamage(metrics)
		require.NoError(t, err)
		return met
	}
	require.False(t, damaged())
	require.NoError(t, os.WriteFile(wlog.SegmentName(filepath.Join(dir, "wal"), 0), []byte("\x01\x00\x04 not a record"), 0o644))
	require.True(t, damaged())
}
