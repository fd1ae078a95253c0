package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

func TestOnlyTheAdminImportsAndAPausedOwnerDoesNotStopIt(t *testing.T) {
	inWorld(t, 2, []string{"a", "b"}, func(t *testing.T, w *world) {
		old := point(w.hostIn(1), 5, 1)
		var batch samplelog.Batch
		batch.Add(old)
		_, err := w.agent("agent").Import(t.Context(), 1, batch.Encode())
		require.True(t, wire.Is(err, wire.Denied), err)
		_, err = w.admin().Import(t.Context(), 0, batch.Encode())
		require.True(t, wire.Is(err, wire.Invalid), err)

		resume := w.pause(w.status(1).Owner.ID)
		result, err := w.admin().Import(t.Context(), 1, batch.Encode())
		resume()
		require.NoError(t, err)
		require.Equal(t, samplelog.ImportResult{Added: 1}, result)
		stored, err := read(t.Context(), w.admin(), everything)
		require.NoError(t, err)
		require.Equal(t, map[string][]series.Sample{w.hostIn(1): old.Samples}, stored)
	})
}
