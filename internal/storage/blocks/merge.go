package blocks

import (
	"context"
	"errors"
	"fmt"
	"math"
)

// Merge writes one block with the samples of several, as a Querier reads them. It leaves those as they are.
// It holds what a Write and a read do, and needs scratch space only for the index.
func (s Store) Merge(ctx context.Context, metas []Meta) (Meta, error) {
	merged, err := s.merge(ctx, metas)
	if err != nil {
		return Meta{}, fmt.Errorf("merge %d blocks: %w", len(metas), err)
	}
	return merged, nil
}

func (s Store) merge(ctx context.Context, metas []Meta) (Meta, error) {
	if len(metas) == 0 {
		return Meta{}, errors.New("there are no samples")
	}
	q := s.newQuerier(metas, math.MinInt64, math.MaxInt64)
	defer q.Close()
	for _, r := range q.readers {
		r.once = true
	}
	w, err := newWriter(ctx, s)
	if err != nil {
		return Meta{}, err
	}
	defer w.close()

	unread := int64(0)
	for _, meta := range metas {
		unread += meta.Samples
	}
	all := q.newSelection(ctx, nil, nil)
	for all.Next() {
		read, err := w.copySeries(ctx, all.current)
		if err != nil {
			return Meta{}, err
		}
		unread -= read
	}
	err = all.Err()
	if err != nil {
		return Meta{}, err
	}
	// The caller is about to delete the only other copy.
	if unread != 0 {
		return Meta{}, fmt.Errorf("%w: the blocks should have %d samples more than were read", ErrDamaged, unread)
	}
	return w.finish(ctx)
}

// copySeries adds a series, and returns how many samples its parts have, with those that repeat.
func (w *writer) copySeries(ctx context.Context, s *storedSeries) (read int64, err error) {
	all, err := s.appendParts(nil)
	if err != nil {
		return 0, err
	}
	for _, chunk := range all {
		read += int64(chunk.Chunk.NumSamples())
	}
	all, err = disentangle(all)
	if err != nil {
		return 0, err
	}
	all, err = joinSmall(all)
	if err != nil {
		return 0, err
	}
	err = w.add(ctx, s.labels, all)
	if err != nil {
		return 0, err
	}
	if len(w.segment) < segmentBytes {
		return read, nil
	}
	return read, w.uploadSegment(ctx)
}
