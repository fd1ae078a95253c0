package raw

import (
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestAWideReadIsTheSameInAnyOrder(t *testing.T) {
	store, now := start(t, t.TempDir()), time.Now().UnixMilli()
	written := make([]rawclient.Series, 5121) // enough for the server to find series on a second core
	for i := range written {
		written[i] = rawclient.Series{Labels: labels.FromStrings("__name__", "wide", "n", strconv.Itoa(i)), Samples: []rawclient.Sample{{T: now, F: float64(i)}}}
	}
	refused, err := store.Write(t.Context(), written, nil)
	require.NoError(t, err)
	require.Empty(t, refused)

	q, err := store.Querier(now, now)
	require.NoError(t, err)
	defer q.Close()
	for _, sorted := range []bool{false, true} {
		set, seen := q.Select(t.Context(), sorted, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", "wide")), map[float64]bool{}
		for set.Next() {
			it := set.At().Iterator(nil)
			require.Equal(t, chunkenc.ValFloat, it.Next())
			_, n := it.At()
			require.Equal(t, written[int(n)].Labels, set.At().Labels())
			require.False(t, seen[n])
			seen[n] = true
		}
		require.NoError(t, set.Err())
		require.Len(t, seen, len(written))
	}
}
