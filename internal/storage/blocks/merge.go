package blocks

import (
	"context"
	"errors"
	"fmt"
	"math"
)

// Merge writes the samples of several blocks anew, as a Querier reads them. It leaves those as they are. All the blocks
// that it returns but the last are Full. It holds what a Write and a read do, and needs scratch space only for the index.
func (s Store) Merge(ctx context.Context, metas []Meta) ([]Meta, error) {
	merged, err := s.merge(ctx, metas)
	if err != nil {
		return nil, fmt.Errorf("merge %d blocks: %w", len(metas), err)
	}
	return merged, nil
}

func (s Store) merge(ctx context.Context, metas []Meta) (merged []Meta, _ error) {
	if len(metas) == 0 {
		return nil, errors.New("there are no samples")
	}
	q := s.newQuerier(metas, math.MinInt64, math.MaxInt64)
	defer q.Close()
	for _, r := range q.readers {
		r.once = true
	}

	unread := int64(0)
	for _, meta := range metas {
		unread += meta.Samples
	}
	all := q.newSelection(ctx, nil, nil)
	for all.Next() {
		meta, read, err := s.fillBlock(ctx, all)
		if err != nil {
			return nil, err
		}
		merged = append(merged, meta)
		unread -= read
	}
	err := all.Err()
	if err != nil {
		return nil, err
	}
	// The caller is about to delete the only other copy.
	if unread != 0 {
		return nil, fmt.Errorf("%w: the blocks should have %d samples more than were read", ErrDamaged, unread)
	}
	return merged, nil
}

// fillBlock copies a selection's series from the current one on, until they end or the block is full.
func (s Store) fillBlock(ctx context.Context, all *selection) (_ Meta, read int64, _ error) {
	w, err := newWriter(ctx, s)
	if err != nil {
		return Meta{}, 0, err
	}
	defer w.close()
	for more := true; more; more = !w.isFull() && all.Next() {
		copied, err := w.copySeries(ctx, all.current)
		if err != nil {
			return Meta{}, 0, err
		}
		read += copied
	}
	err = all.Err()
	if err != nil {
		return Meta{}, 0, err
	}
	meta, err := w.finish(ctx)
	return meta, read, err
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
