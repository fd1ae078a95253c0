package raw

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

func TestAStoreDoesNotReplayWhatItsLoweredCeilingCannotHold(t *testing.T) {
	dir := t.TempDir()
	under := func(ceiling int64) *store {
		s, err := openStore(dir, defaultRetention, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		s.account = memory.New(ceiling)
		return s
	}
	s := under(1 << 30)
	require.True(t, s.account.Keep(400<<20))
	require.NoError(t, s.noteFootprint())
	require.NoError(t, s.lock.Release())

	require.ErrorContains(t, under(512<<20).run(t.Context(), func() { t.Fatal("it started") }), "--max-memory of 801MiB")

	s = under(801 << 20)
	require.NoError(t, s.checkCeiling())
	require.NoError(t, s.lock.Release())
}

func TestAMergeWaitsForItsMemory(t *testing.T) {
	s, now := open(t, t.TempDir()), time.Now().UnixMilli()
	series := make([]rawclient.Series, 5000)
	for round := range int64(2) { // Each leaves a block, and the two overlap.
		for i := range series {
			series[i] = storetest.Series(fmt.Sprint("m", i), "h", rawclient.Sample{T: now/7_200_000*7_200_000 - 9e7 + round}, rawclient.Sample{T: now + round})
		}
		_, err := s.write(t.Context(), series, nil)
		require.NoError(t, err)
		require.NoError(t, s.db.moveLate(t.Context()))
	}
	for _, c := range []struct {
		ceiling int64
		blocks  int
	}{{1 << 20, 2}, {1 << 30, 1}} {
		account := memory.New(c.ceiling)
		done := s.db.chargeMerges(account)
		require.NoError(t, s.db.compact(t.Context(), false))
		require.Len(t, s.db.Blocks(), c.blocks)
		require.Zero(t, account.Usage().Held)
		done()
	}
}
