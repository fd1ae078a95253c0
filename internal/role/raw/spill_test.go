package raw

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

func TestAStartNeverHoldsMoreSeriesThanItsCeilingAllows(t *testing.T) {
	t.Parallel()
	dir, now, model := t.TempDir(), time.Now().UnixMilli(), rawclient.NewMemory()
	random := rand.New(rand.NewPCG(1, 1))
	s := open(t, dir)
	s.writeRandom(t, random, model, now, 30)
	require.NoError(t, s.db.compact(t.Context(), true))
	s.writeRandom(t, random, model, now, 30)
	s.pulseAt(t, now)
	filler := make([]rawclient.Series, 25_000)
	for i := range filler {
		filler[i] = storetest.Series(fmt.Sprint("filler", i), "other", rawclient.Sample{T: now, F: 1})
	}
	s.take(t, filler...)
	s.stop()

	for range 2 {
		s = open(t, dir, ceiling(48))
		require.Less(t, s.db.census.bytes(s.db.Head()), s.db.shares.series)
		require.NoDirExists(t, filepath.Join(dir, "tsdb", "spill.tmp"))
		require.Equal(t, now, s.lastPulse(t))
		q, err := s.Querier(0, now)
		require.NoError(t, err)
		require.Equal(t, map[int]int{1: len(filler)}, countSamples(t, q.Select(t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "host", "other"))))
		require.NoError(t, q.Close())
		storetest.RequireSame(t, storetest.Read(t, model, "h"), storetest.Read(t, s, "h"))
		refusals, err := s.write(t.Context(), []rawclient.Series{storetest.Series("filler0", "other", rawclient.Sample{T: now, F: 2})}, nil)
		require.NoError(t, err)
		require.Equal(t, rawclient.Conflict, refusals[0].Cause)
		s.writeRandom(t, random, model, now, 30)
		s.stop()
	}
}

func TestAStartCountsTheBucketsOfHistogramsAgainstItsCeiling(t *testing.T) {
	t.Parallel()
	const series = 3000
	dir, now := t.TempDir(), time.Now().UnixMilli()
	wide := &histogram.FloatHistogram{PositiveSpans: []histogram.Span{{Length: 100}}, PositiveBuckets: slices.Repeat([]float64{1}, 100), Count: 100}
	s := open(t, dir)
	s.take(t, many("wide", series, rawclient.Sample{T: now, H: wide})...)
	s.stop()

	s = open(t, dir, ceiling(48))
	require.Less(t, s.db.census.bytes(s.db.Head()), s.db.shares.series)
	q, err := s.Querier(0, now)
	require.NoError(t, err)
	defer q.Close()
	require.Equal(t, map[int]int{1: series}, countSamples(t, q.Select(t.Context(), false, nil, hostH)))
}
