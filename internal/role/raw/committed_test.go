package raw

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

func TestAReadSeesAllOfAScrapeOrNone(t *testing.T) {
	store, first := start(t, t.TempDir()), time.Now().Add(-10*time.Minute).UnixMilli()
	const buckets, scrapes = 500, 150
	var writer errgroup.Group
	writer.Go(func() error {
		for i := range int64(scrapes) {
			var scrape []rawclient.Series
			for b := range buckets {
				sample := rawclient.Sample{T: first + 1000*i, F: float64(i)}
				if b%100 == 0 {
					sample = rawclient.Sample{T: sample.T, H: storetest.Histogram(1)}
				}
				scrape = append(scrape, storetest.Series(fmt.Sprint("bucket", b), "h", sample))
			}
			if _, err := store.Write(t.Context(), scrape, nil); err != nil {
				return err
			}
		}
		return nil
	})
	defer func() { require.NoError(t, writer.Wait()) }()

	for seen, deadline := 0, time.Now().Add(time.Minute); seen < scrapes; {
		require.True(t, time.Now().Before(deadline), "the writes did not end")
		q, err := store.Querier(first, rawclient.EndOfTime)
		require.NoError(t, err)
		seriesByLength := map[int]int{}
		set := q.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchEqual, "host", "h"))
		for set.Next() {
			seen = 0
			for it := set.At().Iterator(nil); it.Next() != chunkenc.ValNone; {
				seen++
			}
			seriesByLength[seen]++
		}
		require.NoError(t, set.Err())
		require.NoError(t, q.Close())
		if len(seriesByLength) > 0 {
			require.Equal(t, map[int]int{seen: buckets}, seriesByLength)
		}
	}
}

func TestTheSelectorsOfAQueryShareOneSnapshot(t *testing.T) {
	store, first := start(t, t.TempDir()), time.Now().Add(-10*time.Minute).UnixMilli()
	const scrapes = 300
	var writer errgroup.Group
	writer.Go(func() error {
		for i := range int64(scrapes) {
			sample := rawclient.Sample{T: first + 100*i, F: float64(i + 1)}
			if _, err := store.Write(t.Context(), []rawclient.Series{storetest.Series("started", "h", sample), storetest.Series("finished", "h", sample)}, nil); err != nil {
				return err
			}
		}
		return nil
	})
	defer func() { require.NoError(t, writer.Wait()) }()

	engine := promql.NewEngine(promql.EngineOpts{MaxSamples: 1e6, Timeout: time.Minute})
	for seen, deadline := 0.0, time.Now().Add(time.Minute); seen < scrapes; {
		require.True(t, time.Now().Before(deadline), "the writes did not end")
		// This is the last scrape seen if the two agree, and -1 if they do not.
		q, err := engine.NewInstantQuery(t.Context(), store, nil, `(finished == started) or (0 * (finished != started) - 1)`, time.UnixMilli(first+100*scrapes))
		require.NoError(t, err)
		result, err := q.Exec(t.Context()).Vector()
		require.NoError(t, err)
		for _, sample := range result {
			seen = sample.F
			require.Positive(t, seen)
		}
		q.Close()
	}
}

// A stand-in for an agent with very long source names has more selectors than one request may hold.
func TestSelectorsPastTheLimitOfOneRequestAreAllRead(t *testing.T) {
	store, now := start(t, t.TempDir()), time.Now().UnixMilli()
	_, err := store.Write(t.Context(), []rawclient.Series{storetest.Series("up", "h", rawclient.Sample{T: now, F: 1})}, nil)
	require.NoError(t, err)
	querier, err := store.Querier(now, now)
	require.NoError(t, err)
	defer func() { require.NoError(t, querier.Close()) }()
	var sets []storage.SeriesSet
	for range 20 {
		sets = append(sets, querier.Select(t.Context(), false, nil,
			labels.MustNewMatcher(labels.MatchEqual, "__name__", "up"), labels.MustNewMatcher(labels.MatchNotEqual, "host", strings.Repeat("x", 1<<20))))
	}
	for _, set := range sets {
		require.True(t, set.Next(), "%v", set.Err())
		require.False(t, set.Next())
	}
}
