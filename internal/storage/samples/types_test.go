package samples_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

func TestTypesAreFoundInTheHeadAndOnDisk(t *testing.T) {
	const hour = 3_600_000
	dir := t.TempDir()
	open := func() *samples.Store {
		store, err := samples.Open(dir, plan.DefaultSourceLabels(), nil)
		require.NoError(t, err)
		return store
	}
	float := func(t int64) series.Sample { return series.Sample{T: t, F: math.NaN()} }
	histogram := func(t int64) series.Sample { return series.Sample{T: t, H: storetest.Histogram(1)} }
	batch := []series.Series{
		storetest.Series("changed", "h", series.Sample{T: 5, F: storetest.Stale}),
		storetest.Series("floats", "h", float(5)),
		storetest.Series("floats", "other", histogram(5)),
		storetest.Series("histograms", "h", histogram(4*hour)),
		storetest.Series("histograms", "h", float(4*hour)),
	}
	none := samples.NoTypes()
	want := map[int]samples.Types{
		0: {Histograms: pane.Span{From: 10, To: hour + 10}, Floats: pane.Span{From: hour + 20, To: 3 * hour}},
		2: none,
		4: {Histograms: pane.Span{From: 3 * hour, To: 3 * hour}, Floats: none.Floats},
	}
	store := open()
	_, err := store.Types(batch) // what is added after this must count too
	require.NoError(t, err)
	require.NoError(t, store.Add([]series.Series{
		storetest.Series("changed", "h", histogram(10), histogram(hour+10), float(hour+20), float(3*hour)),
		storetest.Series("floats", "h", float(3*hour)),
		storetest.Series("histograms", "h", histogram(3*hour)),
	}))
	for range 2 {
		found, err := store.Types(batch)
		require.NoError(t, err)
		delete(found, 3) // it may be left out
		require.Equal(t, want, found)
		require.NoError(t, store.Sync(nil))
		require.NoError(t, store.Close())
		store = open()
	}
	require.NoError(t, store.Close())
}
