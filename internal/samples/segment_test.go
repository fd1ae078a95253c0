package samples

import (
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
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
