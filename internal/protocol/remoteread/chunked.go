package remoteread

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
)

// Chunked lets a Server stream from a store that has only samples, by encoding them.
func Chunked(store storage.Queryable) storage.SampleAndChunkQueryable { return chunkedStore{store} }

type chunkedStore struct{ storage.Queryable }

func (c chunkedStore) ChunkQuerier(from, to int64) (storage.ChunkQuerier, error) {
	q, err := c.Querier(from, to)
	return chunkedQuerier{q}, err
}

type chunkedQuerier struct{ storage.Querier }

func (q chunkedQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.ChunkSeriesSet {
	return storage.NewSeriesSetToChunkSet(q.Querier.Select(ctx, sorted, hints, matchers...))
}
