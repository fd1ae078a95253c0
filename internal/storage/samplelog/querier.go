package samplelog

import (
	"context"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

var _ storage.SampleAndChunkQueryable = (*Snapshot)(nil)

// Querier reads the series as they are stored, from mint to maxt inclusive. Hints can only narrow that.
// Its calls charge memory.HoldOf their context until Close, and series must be iterated before then.
func (s *Snapshot) Querier(mint, maxt int64) (storage.Querier, error) {
	q := s.newQuerier(mint, maxt)
	err := s.checkDescribed(q.span)
	if err != nil {
		return nil, err
	}
	stored := s.log.blockStore().Querier(s.state.Blocks, q.span.From, q.span.To)
	q.stored = stored
	return sampleQuerier{q, stored}, nil
}

// ChunkQuerier is Querier for chunks. Those of blocks are passed on as they are, unless the tail overlaps them.
func (s *Snapshot) ChunkQuerier(mint, maxt int64) (storage.ChunkQuerier, error) {
	q := s.newQuerier(mint, maxt)
	err := s.checkDescribed(q.span)
	if err != nil {
		return nil, err
	}
	stored := s.log.blockStore().ChunkQuerier(s.state.Blocks, q.span.From, q.span.To)
	q.stored = stored
	return chunkQuerier{q, stored}, nil
}

// querier is what the two kinds of querier share.
type querier struct {
	snapshot *Snapshot
	span     pane.Span
	stored   storage.LabelQuerier

	mu         sync.Mutex
	selections []*selection
}

func (s *Snapshot) newQuerier(mint, maxt int64) *querier {
	return &querier{snapshot: s, span: pane.Span{From: max(mint, s.state.Forgotten), To: maxt}}
}

func (q *querier) forBlocks(hints *storage.SelectHints) *storage.SelectHints {
	if hints == nil || !q.snapshot.trims {
		return hints
	}
	trimming := *hints
	trimming.DisableTrimming = false
	return &trimming
}

func (q *querier) Close() error {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, s := range q.selections {
		s.release()
	}
	q.selections = nil
	return q.stored.Close()
}

type sampleQuerier struct {
	*querier
	blocks storage.Querier
}

func (q sampleQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	s, err := q.selectTail(ctx, sorted, hints, matchers)
	if err != nil {
		return storage.ErrSeriesSet(err)
	}
	var sets []storage.SeriesSet
	for _, selector := range s.selectors {
		sets = append(sets, q.blocks.Select(ctx, true, q.forBlocks(hints), selector...))
	}
	if len(s.parts) > 0 || len(sets) == 0 {
		sets = append(sets, sampleSet{newTailSet(s)})
	}
	return &finalSet[storage.Series]{set: storage.NewMergeSeriesSet(sets, 0, joinSeries), selection: s}
}

type chunkQuerier struct {
	*querier
	blocks storage.ChunkQuerier
}

func (q chunkQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.ChunkSeriesSet {
	s, err := q.selectTail(ctx, sorted, hints, matchers)
	if err != nil {
		return storage.ErrChunkSeriesSet(err)
	}
	var sets []storage.ChunkSeriesSet
	for _, selector := range s.selectors {
		sets = append(sets, q.blocks.Select(ctx, true, q.forBlocks(hints), selector...))
	}
	if len(s.parts) > 0 || len(sets) == 0 {
		sets = append(sets, chunkSet{newTailSet(s)})
	}
	return &finalSet[storage.ChunkSeries]{set: storage.NewMergeChunkSeriesSet(sets, 0, blocks.MergeChunkSeries), selection: s}
}

// set is a storage.SeriesSet or a storage.ChunkSeriesSet.
type set[S any] interface {
	Next() bool
	At() S
	Err() error
	Warnings() annotations.Annotations
}

// finalSet applies a selection's limit and warnings to a merged set.
type finalSet[S any] struct {
	set[S]
	selection *selection
	returned  int
}

func (f *finalSet[S]) Next() bool {
	if f.selection.limit > 0 && f.returned == f.selection.limit {
		return false
	}
	f.returned++
	// A merged set goes on without a part that has failed, and its series would then lack samples.
	return f.set.Next() && f.Err() == nil
}

func (f *finalSet[S]) Warnings() annotations.Annotations { return f.selection.warnings }

// warnings returns a warning for each gap that a span reaches.
func (q *querier) warnings(span pane.Span) annotations.Annotations {
	return header.GapWarnings(q.snapshot.head.Gaps, span.From, span.To)
}

// blockSelectors returns the selectors to send to blocks, or none if no block has any of a span.
func (q *querier) blockSelectors(span pane.Span, matchers []*labels.Matcher) [][]*labels.Matcher {
	s := q.snapshot
	if span.Empty() || !s.HasBlocks(span) {
		return nil
	}
	// A selector of one host goes to every log, and all but one can tell at once that they lack it.
	names, pinned := pinnedSources(s.log.sourceLabels, matchers)
	if pinned && !slices.ContainsFunc(names, func(name plan.Source) bool { return s.source(name) != nil }) {
		return nil
	}
	if !s.confined {
		return [][]*labels.Matcher{matchers}
	}
	selectors := sourceMatchers(s.log.sourceLabels, s.only...)
	for i := range selectors {
		selectors[i] = slices.Concat(selectors[i], matchers)
	}
	return selectors
}
