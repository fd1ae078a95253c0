package raw

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

func TestAStartDoesNotTakeLoadedSeriesForLiveOnes(t *testing.T) {
	dir, now := t.TempDir(), time.Now().UnixMilli()
	s := open(t, dir, ceiling(40))
	s.take(t, storetest.Series("live", "h", rawclient.Sample{T: now}))
	for round := range 4 {
		require.NoError(t, s.db.moveLate(t.Context()))
		s.take(t, many(fmt.Sprint("loaded", round%3, "_"), 1500, rawclient.Sample{T: now - 90*minute + int64(round)})...)
	}
	s.take(t, storetest.Series("loaded1_0", "h", rawclient.Sample{T: now}))
	want := storetest.Read(t, s, "h")
	s.stop()

	// A bare TSDB shows what the replay alone leaves.
	bare := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(bare, os.DirFS(filepath.Join(dir, "tsdb"))))
	db, err := tsdb.Open(bare, nil, nil, tsdbOptions(defaultRetention, 0), nil)
	require.NoError(t, err)
	require.EqualValues(t, 1502, db.Head().NumSeries())
	require.NoError(t, db.Close())

	for range 2 {
		s = open(t, dir, ceiling(40))
		require.EqualValues(t, 2, s.db.Head().NumSeries())
		storetest.RequireSame(t, want, storetest.Read(t, s, "h"))
		s.stop()
	}
	require.Greater(t, open(t, dir, ceiling(40)).fill(t, rawclient.Sample{T: now}), 1900)
}

// A reader keeps the move from ending, so the writes fall between its walk and its end.
func TestSeriesThatGetLateSamplesDuringAMoveDoNotCountAsLive(t *testing.T) {
	s, now := open(t, t.TempDir(), ceiling(40)), time.Now().UnixMilli()
	s.take(t, storetest.Series("live", "h", rawclient.Sample{T: now}))
	s.take(t, many("backlog", 1000, rawclient.Sample{T: now - 5*hour})...)
	q, err := s.Querier(0, now)
	require.NoError(t, err)
	_, _, walked := s.db.lateSamples.state()
	moved := make(chan error)
	go func() { moved <- s.db.moveLate(t.Context()) }()
	<-walked
	s.take(t, many("backlog", 1000, rawclient.Sample{T: now - 4*hour})...)
	s.take(t, storetest.Series("backlog0", "h", rawclient.Sample{T: now}))
	require.NoError(t, q.Close())
	require.NoError(t, <-moved)

	size := func(name string) int64 { return sizeOfSeries(labels.FromStrings("__name__", name, "host", "h")) }
	require.Equal(t, size("live")+size("backlog0"), s.db.census.made.Load()-s.db.census.passing.Load())
}
