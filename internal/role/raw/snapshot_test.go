package raw

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/storage/headlog"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

// countSamples reads the rest of a set, and returns how many of its series have each number of samples.
func countSamples(t *testing.T, set storage.SeriesSet) map[int]int {
	seriesByLength := map[int]int{}
	for set.Next() {
		n := 0
		for it := set.At().Iterator(nil); it.Next() != chunkenc.ValNone; {
			n++
		}
		seriesByLength[n]++
	}
	require.NoError(t, set.Err())
	return seriesByLength
}

var hostH = labels.MustNewMatcher(labels.MatchEqual, "host", "h")

// scrape has floats and histograms. The time of bucket b's sample is at(b).
func scrape(buckets int, at func(b int) int64) []rawclient.Series {
	series := make([]rawclient.Series, buckets)
	for b := range series {
		sample := rawclient.Sample{T: at(b), F: 1}
		if b%100 == 0 {
			sample = rawclient.Sample{T: sample.T, H: storetest.Histogram(1)}
		}
		series[b] = storetest.Series(fmt.Sprint("bucket", b), "h", sample)
	}
	return series
}

func TestARemoteReadSeesAllOfALateWriteOrNone(t *testing.T) {
	const buckets, scrapes = 500, 150
	for name, step := range map[string]func(b int) int64{
		"all late":  func(int) int64 { return -1000 },
		"half late": func(b int) int64 { return int64(b%2*2000 - 1000) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store, first := start(t, t.TempDir()), time.Now().Add(-10*time.Minute).UnixMilli()
			var writer errgroup.Group
			var ended atomic.Bool
			writer.Go(func() (err error) {
				defer ended.Store(true)
				for i := int64(0); i < scrapes && err == nil; i++ {
					_, err = store.Write(t.Context(), scrape(buckets, func(b int) int64 { return first + i*step(b) }), nil)
				}
				return err
			})
			defer func() { require.NoError(t, writer.Wait()) }()
			var seen map[int]int
			for last := false; !last; {
				last = ended.Load()
				q, err := store.Querier(0, rawclient.EndOfTime)
				require.NoError(t, err)
				seen = countSamples(t, q.Select(t.Context(), true, nil, hostH))
				require.NoError(t, q.Close())
				if len(seen) > 0 {
					require.Equal(t, []int{buckets}, slices.Collect(maps.Values(seen)), "%v", seen)
				}
			}
			require.Equal(t, map[int]int{scrapes: buckets}, seen)
		})
	}
}

func TestAReadHidesTheLateWritesThatFollowItsStart(t *testing.T) {
	s, now := open(t, t.TempDir()), time.Now().UnixMilli()
	write := func(at func(b int) int64) {
		refusals, err := s.write(t.Context(), scrape(200, at), nil)
		require.NoError(t, err)
		require.Empty(t, refusals)
	}
	for _, age := range []int64{0, 9000, 1000} {
		write(func(int) int64 { return now - age })
	}
	q, err := s.Querier(0, now)
	require.NoError(t, err)
	defer q.Close()
	set := q.Select(t.Context(), false, nil, hostH)
	require.True(t, set.Next())

	write(func(int) int64 { return now - 5000 })
	// Samples that a write only repeats were there before it, whether they are the newest or late.
	write(func(b int) int64 { return now - []int64{0, 1000, 7000}[b%3] })
	require.Equal(t, map[int]int{3: 199}, countSamples(t, set))
	require.Len(t, storetest.Read(t, s, "h")["bucket2"], 5)
}

func TestAReadThatCannotHideMoreFails(t *testing.T) {
	s, now := open(t, t.TempDir()), time.Now().UnixMilli()
	_, err := s.write(t.Context(), scrape(10, func(int) int64 { return now }), nil)
	require.NoError(t, err)
	q, err := s.db.Querier(0, now)
	require.NoError(t, err)
	q.(isolatedQuerier).snapshot.room = 100
	_, err = s.write(t.Context(), scrape(10, func(int) int64 { return now - 1 }), nil)
	require.NoError(t, err)
	set := q.Select(t.Context(), false, nil, hostH)
	require.False(t, set.Next())
	require.ErrorIs(t, set.Err(), errOvertaken)
	require.NoError(t, q.Close())
	require.Empty(t, s.db.snapshots.reads)
	require.Empty(t, s.db.snapshots.writes)
}

func TestAWriteOfSeveralTransactionsShowsWhole(t *testing.T) {
	const series, each = 100, 13_000
	s, now := open(t, t.TempDir()), time.Now().UnixMilli()
	var writer errgroup.Group
	var ended atomic.Bool
	writer.Go(func() error {
		defer ended.Store(true)
		_, err := s.write(t.Context(), many("m", series, every(1, now-each+1, now)...), nil)
		return err
	})
	for last := false; !last; {
		last = ended.Load()
		q, err := s.Querier(0, now)
		require.NoError(t, err)
		seen := countSamples(t, q.Select(t.Context(), false, nil, hostH))
		require.NoError(t, q.Close())
		if delete(seen, 0); len(seen) > 0 || last {
			require.Equal(t, map[int]int{each: series}, seen)
		}
	}
	require.NoError(t, writer.Wait())
	segments, err := headlog.All(filepath.Join(s.db.Dir(), "wal"))
	require.NoError(t, err)
	_, err = headlog.Read(segments[0], func(rec []byte, _ bool) error {
		require.Less(t, len(rec), 2*transactionBytes)
		return nil
	})
	require.NoError(t, err)
}

func TestOneLateSeriesInEachWriteOvertakesNoRead(t *testing.T) {
	s, now := open(t, t.TempDir()), time.Now().UnixMilli()
	s.take(t, scrape(1000, func(int) int64 { return now })...)
	q, err := s.db.Querier(0, rawclient.EndOfTime)
	require.NoError(t, err)
	defer q.Close()
	q.(isolatedQuerier).snapshot.room = 10_000
	for i := range int64(10) {
		s.take(t, scrape(1000, func(b int) int64 { return now + (i+1)*int64(min(b, 1)*2-1) })...)
	}
	require.Equal(t, map[int]int{1: 1000}, countSamples(t, q.Select(t.Context(), false, nil, hostH)))
}
