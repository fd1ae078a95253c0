package samples

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

func TestASegmentThatFailedToSyncIsNeverCalledDurable(t *testing.T) {
	dir := t.TempDir()
	s, err := Open(dir, plan.DefaultSourceLabels(), nil)
	require.NoError(t, err)
	require.NoError(t, s.Sync([]byte("before")))
	require.NoError(t, s.Add([]series.Series{{Labels: labels.FromStrings("__name__", "x", "host", "a"), Samples: []series.Sample{{T: 1000, F: 1}}}}))
	segments, _, err := s.flushed()
	require.NoError(t, err)
	defer release(segments)

	// The first sync fails, and a second would succeed.
	good := segments[0].file
	segments[0].file, err = os.Open(good.Name())
	require.NoError(t, err)
	require.NoError(t, segments[0].file.Close())
	require.Error(t, s.Sync([]byte("after")))
	segments[0].file = good
	require.ErrorIs(t, s.Sync([]byte("after")), ErrUnsaved)
	require.NoError(t, s.Close())

	s, err = Open(dir, plan.DefaultSourceLabels(), nil)
	require.NoError(t, err)
	defer s.Close()
	require.Equal(t, "before", string(s.Note()))
}

func FuzzSegmentIndex(f *testing.F) {
	f.Add([]byte{1, 'a', 10, 20, 30})
	f.Fuzz(func(t *testing.T, index []byte) {
		s := &segment{file: os.Stdin, damage: new(atomic.Pointer[error])}
		if err := s.setIndex(index); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
		require.LessOrEqual(t, len(s.pages), len(index))
	})
}

// FuzzPageEntries gives the page a right checksum, which would otherwise keep any input from the decoder.
func FuzzPageEntries(f *testing.F) {
	first := appendEntry([]byte{0, 2, 'a', 'b'}, extent{Size: 3}, &digest{count: 1})
	f.Add(first)
	f.Add(appendEntry(append(first, 1, 1, 'c'), extent{Size: 5}, &digest{count: 2}))
	f.Add([]byte{9, 0})
	file, err := os.Create(filepath.Join(f.TempDir(), "segment"))
	require.NoError(f, err)
	defer file.Close()
	f.Fuzz(func(t *testing.T, entries []byte) {
		_, err := file.WriteAt(entries, 0)
		require.NoError(t, err)
		s := &segment{file: file, damage: new(atomic.Pointer[error]), pages: []page{{extent: extent{Size: len(entries), Sum: durable.Checksum(entries)}}}}
		var c cursor
		read := 0
		for err = c.seek(s, nil); err == nil && c.valid; err = c.next() {
			c.describe(new(piece))
			read += entrySize
			require.LessOrEqual(t, read, len(entries))
			require.LessOrEqual(t, len(c.key), len(entries))
		}
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}
