package columns

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/summary"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// saved returns a closed store's directory with three hours of s.
func saved(t *testing.T, s *plan.Summary) (dir string, tilePath func(hours int64) string) {
	t.Helper()
	dir = t.TempDir()
	st := open(t, dir)
	require.NoError(t, put(st, s, blockOf(t, s, minutes(1, 180), 0, 3, constant(1))))
	require.NoError(t, st.Close())
	return dir, func(hours int64) string { return filepath.Join(st.dirOf(s), tileName(epoch+hours*hour)) }
}

func TestReopenedStoreReadsTheSame(t *testing.T) {
	for _, kind := range []plan.Kind{plan.Sum, plan.TopK, plan.Series, plan.Quantile, plan.Pooled, plan.Increase} {
		s, dir := newSummary(kind, by("g", "le")), t.TempDir()
		st := open(t, dir)
		fill(t, st, s, 20, 3)
		require.NoError(t, st.Flush())
		again := open(t, dir)
		require.Equal(t, pane.Spans{spanOf(1, 180)}, again.Load(s))
		r := whole(s)
		r.Window, r.Quantile = 2*hour, 0.9
		want, err := st.Read(r, minutes(120, 180))
		require.NoError(t, err)
		got, err := again.Read(r, minutes(120, 180))
		require.NoError(t, err)
		for step := range want.Times {
			require.Len(t, valuesAt(got, step), 20)
			require.Equal(t, valuesAt(want, step), valuesAt(got, step), kind)
		}
	}
}

func TestBadFilesAreNotHeld(t *testing.T) {
	s := newSummary(plan.Sum, by("g"))
	for name, damage := range map[string]func(data, neighbour []byte) []byte{
		"empty":     func(_, _ []byte) []byte { return nil },
		"truncated": func(data, _ []byte) []byte { return data[:len(data)/2] },
		"bit flip":  func(data, _ []byte) []byte { data[len(data)-9] ^= 1; return data },
		"misplaced": func(_, neighbour []byte) []byte { return neighbour },
	} {
		t.Run(name, func(t *testing.T) {
			dir, path := saved(t, s)
			data, err := os.ReadFile(path(2))
			require.NoError(t, err)
			neighbour, err := os.ReadFile(path(1))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path(2), damage(data, neighbour), 0o600))
			st := open(t, dir)
			require.Equal(t, pane.Spans{spanOf(1, 60), spanOf(121, 180)}, st.Load(s))
			require.NoError(t, st.Flush())
			require.NoFileExists(t, path(2))
		})
	}
}

func TestFilesOfAnotherSummaryAreNotHeld(t *testing.T) {
	s := newSummary(plan.Sum, by("g"))
	dir, _ := saved(t, s)
	s.Input = "y"
	require.Empty(t, open(t, dir).Load(s))
}

func TestFlushWritesOnlyWhatChanged(t *testing.T) {
	s := newSummary(plan.Sum, by("g"))
	dir, path := saved(t, s)
	untouched, err := os.Stat(path(2))
	require.NoError(t, err)

	st := open(t, dir)
	require.NoError(t, put(st, s, blockOf(t, s, minutes(180, 180), 0, 1, constant(2))))
	st.Trim(s, epoch+61*minute)
	require.NoError(t, st.Flush())
	now, err := os.Stat(path(2))
	require.NoError(t, err)
	require.True(t, os.SameFile(untouched, now))

	st = open(t, dir)
	require.Equal(t, pane.Spans{spanOf(61, 180)}, st.Load(s))
	tb, err := st.Read(plan.Read{Summary: s}, minutes(179, 180))
	require.NoError(t, err)
	require.Equal(t, [][]float64{{3}, {2}}, tb.Values)
}

func TestFailedFlushIsTriedAgain(t *testing.T) {
	s := newSummary(plan.Sum, by("g"))
	dir, path := saved(t, s)
	st := open(t, dir)
	require.NoError(t, put(st, s, blockOf(t, s, minutes(181, 181), 0, 1, constant(2))))
	require.NoError(t, os.Mkdir(path(4), 0o700))
	require.Error(t, st.Flush())
	require.NoError(t, os.Remove(path(4)))
	require.NoError(t, st.Flush())
	require.Equal(t, pane.Spans{spanOf(1, 181)}, open(t, dir).Load(s))
}

func TestDropRemovesGenerationsNeverLoaded(t *testing.T) {
	s := newSummary(plan.Sum, by("g"))
	dir, path := saved(t, s)
	open(t, dir).Drop(func(generation uint64) bool { return generation == 1 })
	require.FileExists(t, path(1))
	open(t, dir).Drop(func(generation uint64) bool { return generation == 2 })
	require.NoFileExists(t, path(1))
}

func TestFilesOfTheFirstReleaseAreNotHeld(t *testing.T) {
	s := newSummary(plan.Sum, by("g"))
	dir, path := saved(t, s)
	block, err := blockOf(t, s, minutes(61, 120), 0, 0, constant(1)).MarshalBinary()
	require.NoError(t, err)
	require.NoError(t, new(summary.Block).UnmarshalBinary(append([]byte{1}, block[1:]...)), "with no groups, the versions differ in nothing else")
	data := append(append(header(s), 1), block[1:]...)
	require.NoError(t, os.WriteFile(path(2), binary.LittleEndian.AppendUint32(data, durable.Checksum(data)), 0o600))
	require.Equal(t, pane.Spans{spanOf(1, 60), spanOf(121, 180)}, open(t, dir).Load(s))
}

// Each round of an engine calls Drop, so one that waited for all of a large plan's files would stop the rounds.
func TestADropDoesNotWaitForAnotherGenerationsFlush(t *testing.T) {
	st, kept, retired := open(t, t.TempDir()), newSummary(plan.Sum, by("g")), newSummary(plan.Sum, by("g"))
	retired.Key.Generation++
	for _, s := range []*plan.Summary{kept, retired} {
		require.NoError(t, put(st, s, blockOf(t, s, minutes(1, 180), 0, 1, constant(1))))
	}
	stuck, flushed, dropped := st.shelf(kept.Key), make(chan error), make(chan struct{})
	stuck.mu.Lock()
	go func() { flushed <- st.Flush() }()
	require.Eventually(t, func() bool { _, err := os.Stat(st.dirOf(retired)); return err == nil }, time.Minute, time.Millisecond)
	go func() {
		defer close(dropped)
		st.Drop(func(generation uint64) bool { return generation == kept.Key.Generation })
	}()
	select {
	case <-dropped:
	case <-time.After(30 * time.Second):
		t.Error("Drop waits for the flush")
	}
	stuck.mu.Unlock()
	require.NoError(t, <-flushed)
	<-dropped
	require.NoDirExists(t, st.dirOf(retired))
	require.Equal(t, pane.Spans{spanOf(1, 180)}, open(t, st.dir).Load(kept))
}
