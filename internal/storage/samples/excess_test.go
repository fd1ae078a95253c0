package samples_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

func TestExcessCountsWhatIsInTheHeadAndOnDisk(t *testing.T) {
	store, err := samples.Open(t.TempDir(), plan.DefaultSourceLabels(), nil)
	require.NoError(t, err)
	defer store.Close()
	const start = rawclient.BlockSpan
	var held []rawclient.Sample
	for i := range int64(rawclient.MostInBlock - 1) {
		held = append(held, rawclient.Sample{T: start + 100*i})
	}
	require.NoError(t, store.Add([]rawclient.Series{storetest.Series("dense", "h", held...)}))
	sent := []rawclient.Sample{{T: start - 1}, {T: start}, {T: start + 1}, {T: start + 2}, {T: start + 100}, {T: start + 101}, {T: start + 102}}
	for range 2 {
		excess, err := store.Excess([]rawclient.Series{storetest.Series("sparse", "h", sent...), storetest.Series("dense", "h", sent...)}, start+102, rawclient.MostInBlock)
		require.NoError(t, err)
		require.Equal(t, map[int][]int64{1: {start + 2, start + 101}}, excess)
		require.NoError(t, store.Sync(nil))
	}
}
