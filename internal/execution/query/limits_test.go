package query

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestASmallBudgetLowersOnlyTheDefaults(t *testing.T) {
	usual, roomy := Limits{}.withDefaults(), Limits{}.Within(12<<30)
	require.Equal(t, Limits{Points: usual.Points, RawSeries: usual.RawSeries, RawSamples: usual.RawSamples, RawConcurrency: min(usual.RawConcurrency, 16)}, roomy)
	small := Limits{RawSamples: 7}.Within(512 << 20)
	require.Equal(t, Limits{Points: 8 << 20, RawSeries: 512 << 10, RawSamples: 7, RawConcurrency: min(usual.RawConcurrency, 4)}, small)
}

func TestALargeAnswerKeepsItsTurnUntilItIsClosed(t *testing.T) {
	store := rawclient.NewMemory()
	_, err := store.Write(t.Context(), []rawclient.Series{{Labels: labels.FromStrings("__name__", "up"), Samples: []rawclient.Sample{{T: now}}}}, nil)
	require.NoError(t, err)
	e := New(nil, store, Limits{Points: 6400}, nil)
	for steps, turns := range map[int64]int{100: 0, 101: 1} {
		answer, err := e.Query(t.Context(), Request{Query: "up", Start: now, End: now + steps - 1, Step: 1, MaxLag: time.Minute})
		require.NoError(t, err)
		require.Len(t, e.rawGate.slots, turns)
		answer.Close()
		answer.Close()
		require.Empty(t, e.rawGate.slots)
	}
}
