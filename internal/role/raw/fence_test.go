package raw

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

func (r running) attempt(t *testing.T, sender string, position int64, series ...rawclient.Series) ([]rawclient.Refusal, error) {
	reply, err := r.WriteEncoded(t.Context(), series, rawclient.Encode(series), nil, rawclient.Attempt{Sender: sender, Position: plan.Position(position)})
	return reply.Refusals, err
}

func TestAnAttemptOlderThanItsSendersMarkerIsRefused(t *testing.T) {
	dir, now := t.TempDir(), time.Now().UnixMilli()
	s := start(t, dir)
	_, err := s.Write(t.Context(), nil, &rawclient.Marker{Writer: "a", Position: plan.Position(now)})
	require.NoError(t, err)
	for range 2 {
		_, err = s.attempt(t, "a", now-1, storetest.Series("delayed", "h", rawclient.Sample{T: now}))
		require.ErrorIs(t, err, rawclient.ErrNothingStored)
		require.ErrorContains(t, err, "409")
		_, err = s.attempt(t, "a", now, storetest.Series("current", "h", rawclient.Sample{T: now}))
		require.NoError(t, err)
		_, err = s.attempt(t, "b", now-1, storetest.Series("others", "h", rawclient.Sample{T: now}))
		require.NoError(t, err)
		require.NotContains(t, storetest.Read(t, s, "h"), "delayed")
		s.stop()
		s = start(t, dir)
	}
}

func TestASampleThatOnlyTheStoresClockObjectsToIsRefusedForNow(t *testing.T) {
	now := time.Now().UnixMilli()
	refusals, err := start(t, t.TempDir()).attempt(t, "a", now, storetest.Series("m", "h", rawclient.Sample{T: now + 15*minute}))
	require.NoError(t, err)
	require.Len(t, refusals, 1)
	require.True(t, refusals[0].ForNow)
}

// An agent forwards the metadata of version 2.0 as series of its own.
func TestAForwardedWriteMayPassTheLimitsOfASender(t *testing.T) {
	s, now := start(t, t.TempDir()), time.Now().UnixMilli()
	series := make([]rawclient.Series, 500_001)
	for i := range series {
		series[i] = rawclient.Series{Labels: labels.FromStrings("__name__", "m", "host", "h"), Samples: []rawclient.Sample{{T: now}}}
	}
	refusals, err := s.attempt(t, "a", now, series...)
	require.NoError(t, err)
	require.Empty(t, refusals)
}
