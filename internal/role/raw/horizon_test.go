package raw

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheStoreRemembersWhatAShorterRetentionDeleted(t *testing.T) {
	const day = 24 * time.Hour
	dir, began := t.TempDir(), time.Now()
	start := func(after, retention time.Duration) int64 {
		h := nextHorizon(dir, retention, began.Add(after))
		require.NoError(t, horizonFile(dir).Save(h))
		return h.Deleted
	}
	require.Zero(t, start(0, 30*day))
	require.Zero(t, start(day, 35*day), "it had nothing so old")
	require.Zero(t, start(11*day, 3*day), "the controller goes by the present retention")
	require.Equal(t, began.Add(8*day).UnixMilli(), start(11*day, 35*day))
	require.Equal(t, began.Add(8*day).UnixMilli(), start(12*day, 35*day))
}

func TestANewStoreMayHaveBeenSentSamplesAsOldAsItsRetention(t *testing.T) {
	dir, began := t.TempDir(), time.Now()
	require.NoError(t, horizonFile(dir).Save(nextHorizon(dir, 72*time.Hour, began)))
	require.Equal(t, began.Add(-62*time.Hour).UnixMilli(), nextHorizon(dir, defaultRetention, began.Add(10*time.Hour)).Deleted)
}
