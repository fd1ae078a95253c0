package samples

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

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
