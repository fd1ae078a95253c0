package raw

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/rawstore"
)

func openTestDatabase(t *testing.T) *database {
	db, err := openDatabase(t.Context(), t.TempDir(), 360*time.Hour, slog.New(slog.DiscardHandler), prometheus.NewHistogram(prometheus.HistogramOpts{}))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.close()) })
	return db
}

// add writes n samples of a series, step apart.
func add(t *testing.T, db *database, name string, from, step int64, n int) {
	series := rawstore.Series{Labels: labels.FromStrings("__name__", "x", "host", name)}
	for i := range int64(n) {
		series.Samples = append(series.Samples, rawstore.Sample{T: from + i*step, F: 1})
	}
	w := write{db: db, series: []rawstore.Series{series}, horizon: rawstore.EndOfTime}
	assert.NoError(t, w.apply(t.Context()))
	assert.Empty(t, w.refusals)
}

func countSamples(t *testing.T, db *database) (n int64) {
	q, err := db.Querier(0, rawstore.EndOfTime)
	require.NoError(t, err)
	defer q.Close()
	set := q.Select(t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", "x"))
	for set.Next() {
		for it := set.At().Iterator(nil); it.Next() != chunkenc.ValNone; {
			n++
		}
	}
	require.NoError(t, set.Err())
	return n
}

func TestSeriesThatBeginWhileLateSamplesMoveToBlocksAreKept(t *testing.T) {
	db, now := openTestDatabase(t), time.Now().UnixMilli()
	past := now - 10*time.Hour.Milliseconds()
	add(t, db, "newest", now, 1, 1)
	var written atomic.Int64
	written.Add(1)
	for i := range 20_000 { // so that the walk over the series takes a while
		add(t, db, fmt.Sprint("old", i), past, 1, 1)
		written.Add(1)
	}

	var moved atomic.Bool
	var writers sync.WaitGroup
	for w := range 4 {
		writers.Go(func() {
			for i := 0; !moved.Load() && i < 2000; i++ {
				add(t, db, fmt.Sprint("new", w, "-", i), past, 1, lateChunk+1)
				written.Add(lateChunk + 1)
			}
		})
	}
	require.NoError(t, db.moveLate(t.Context()))
	moved.Store(true)
	writers.Wait()
	require.Equal(t, written.Load(), countSamples(t, db))
}

func TestOldHoursLeaveTheHead(t *testing.T) {
	db := openTestDatabase(t)
	from := time.Now().Add(-8 * time.Hour).UnixMilli()
	add(t, db, "a", from, time.Minute.Milliseconds(), 8*60)
	add(t, db, "b", from, time.Minute.Milliseconds(), 10)
	require.NoError(t, db.compact(t.Context(), false))
	require.LessOrEqual(t, db.Head().MaxTime()-db.Head().MinTime(), 3*time.Hour.Milliseconds())
	require.Zero(t, db.late.Load())
	require.EqualValues(t, 8*60+10, countSamples(t, db))
}
