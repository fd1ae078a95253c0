package raw

import (
	"context"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// The queriers here share database.padding while they move to a series, which is when the TSDB encodes its newest late samples.
// They never hold it while their caller runs, so a slow client stops no write.

// newest is a database as it is now, with the writes that are under way.
type newest struct{ db *database }

func (n newest) Querier(from, to int64) (storage.Querier, error) {
	q, err := n.db.DB.Querier(from, to)
	return paddingQuerier{q, &n.db.padding}, err
}

// ChunkQuerier may show late writes in part.
func (db *database) ChunkQuerier(from, to int64) (storage.ChunkQuerier, error) {
	q, err := db.DB.ChunkQuerier(from, to)
	return paddingChunkQuerier{q, &db.padding}, err
}

type paddingQuerier struct {
	storage.Querier
	padding *sync.RWMutex
}

func (q paddingQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return paddingSet{q.Querier.Select(ctx, sorted, hints, matchers...), q.padding}
}

type paddingSet struct {
	storage.SeriesSet
	padding *sync.RWMutex
}

func (s paddingSet) Next() bool {
	s.padding.RLock()
	defer s.padding.RUnlock()
	return s.SeriesSet.Next()
}

type paddingChunkQuerier struct {
	storage.ChunkQuerier
	padding *sync.RWMutex
}

func (q paddingChunkQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.ChunkSeriesSet {
	return paddingChunkSet{q.ChunkQuerier.Select(ctx, sorted, hints, matchers...), q.padding}
}

type paddingChunkSet struct {
	storage.ChunkSeriesSet
	padding *sync.RWMutex
}

func (s paddingChunkSet) Next() bool {
	s.padding.RLock()
	defer s.padding.RUnlock()
	return s.ChunkSeriesSet.Next()
}

// mayBePadded reports whether a histogram of a run may lack a bucket of the one before it in a chunk. A counter's lacks only
// an empty one, which is written only where its sides matter. They then matter for all that follow in the chunk.
func mayBePadded(run lateRun) bool {
	return slices.ContainsFunc(run.samples, func(s rawclient.Sample) bool {
		return s.H != nil && (s.H.CounterResetHint == histogram.GaugeType || native.SidesMatter(s.H))
	})
}
