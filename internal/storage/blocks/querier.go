package blocks

import (
	"container/heap"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
	"golang.org/x/sync/semaphore"
)

// A selection reads about selectionBytes of chunks at a time, which its blocks share.
const (
	selectionBytes = 16 << 20
	minBatchBytes  = 128 << 10
)

// maxBatchBytes is the largest share of one block. Tests lower it.
var maxBatchBytes = 8 << 20

// Querier reads the samples of some blocks from mint to maxt, inclusive. The blocks may overlap. If two have
// different values at one time, that of the first is read.
//
// Series always come in order. Their chunks are read when their Iterator is called, which must be before Close,
// and is fastest in that same order. A failure shows in the iterator's Err, and then in the set's too.
// No matchers select every series.
func (s Store) Querier(metas []Meta, mint, maxt int64) storage.Querier {
	return sampleQuerier{s.newQuerier(metas, mint, maxt)}
}

// ChunkQuerier is Querier for chunks. Those of a series are in order, and do not overlap. Nobody may change them.
func (s Store) ChunkQuerier(metas []Meta, mint, maxt int64) storage.ChunkQuerier {
	return chunkQuerier{s.newQuerier(metas, mint, maxt)}
}

type sampleQuerier struct{ *querier }

func (q sampleQuerier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return sampleSet{q.newSelection(ctx, hints, matchers)}
}

type sampleSet struct{ *selection }

func (s sampleSet) At() storage.Series { return sampleSeries{s.current} }

type chunkQuerier struct{ *querier }

func (q chunkQuerier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.ChunkSeriesSet {
	return chunkSet{q.newSelection(ctx, hints, matchers)}
}

type chunkSet struct{ *selection }

func (s chunkSet) At() storage.ChunkSeries { return chunkSeries{s.current} }

type querier struct {
	readers    []*reader
	mint, maxt int64
	// headers bounds the Meta.HeaderBytes of the blocks that it opens at once, to headerRoom.
	headers    *semaphore.Weighted
	headerRoom int64
	// isWide says that those of all its blocks take more.
	isWide bool

	mu         sync.Mutex
	selections []*selection
	working    sync.WaitGroup
}

func (s Store) newQuerier(metas []Meta, mint, maxt int64) *querier {
	room := s.Cache.MaxHeaderBytes()
	q := &querier{mint: mint, maxt: maxt, headers: semaphore.NewWeighted(room), headerRoom: room}
	for _, meta := range metas {
		if meta.Overlaps(mint, maxt) {
			q.readers = append(q.readers, &reader{store: s, meta: meta})
			room -= meta.HeaderBytes
		}
	}
	q.isWide = room < 0
	return q
}

// awaitRoom waits until so many bytes of headers may be held, until leave is called.
func (q *querier) awaitRoom(ctx context.Context, bytes int64) (leave func(), _ error) {
	bytes = min(max(bytes, 0), q.headerRoom)
	err := q.headers.Acquire(ctx, bytes)
	return func() { q.headers.Release(bytes) }, err
}

// background runs work that ends with the context of a selection.
func (q *querier) background(work func()) { q.working.Go(work) }

// Close ends all reads, and gives their memory back.
func (q *querier) Close() error {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, s := range q.selections {
		s.cancel()
	}
	q.working.Wait()
	for _, s := range q.selections {
		for _, c := range s.cursors {
			c.close()
		}
	}
	q.selections = nil
	return nil
}

// selection is the series of one Select, merged from a cursor in each block.
type selection struct {
	querier  *querier
	ctx      context.Context
	cancel   context.CancelFunc
	matchers []*labels.Matcher
	// The span of hints lies within the querier's.
	hints      storage.SelectHints
	batchBytes int

	cursors []*cursor
	// queue has the cursors that are at a series after the current one, and taken those that must advance first.
	queue    cursorQueue
	taken    []int
	current  *storedSeries
	returned int
	failure  atomic.Pointer[error]
}

func (q *querier) newSelection(ctx context.Context, hints *storage.SelectHints, matchers []*labels.Matcher) *selection {
	s := &selection{querier: q, matchers: slices.Clone(matchers), hints: storage.SelectHints{Start: q.mint, End: q.maxt}}
	s.ctx, s.cancel = context.WithCancel(ctx)
	if hints != nil {
		s.hints = *hints
		s.hints.Start = max(hints.Start, q.mint)
		s.hints.End = min(hints.End, q.maxt)
	}
	for _, r := range q.readers {
		if r.meta.Overlaps(s.hints.Start, s.hints.End) {
			s.taken = append(s.taken, len(s.cursors))
			s.cursors = append(s.cursors, newCursor(s, r))
		}
	}
	s.queue.cursors = s.cursors
	s.batchBytes = min(max(selectionBytes/max(len(s.cursors), 1), minBatchBytes), maxBatchBytes)

	q.mu.Lock()
	defer q.mu.Unlock()
	q.selections = append(q.selections, s)
	if len(s.cursors) > 1 {
		for _, c := range s.cursors {
			first := c.ahead
			q.background(func() { _, _ = first() })
		}
	}
	return s
}

func (s *selection) Next() bool {
	if s.Err() != nil || s.hints.Limit > 0 && s.returned == s.hints.Limit {
		return false
	}
	for _, i := range s.taken {
		err := s.cursors[i].advance()
		if err != nil {
			s.fail(err)
			return false
		}
		if s.cursors[i].batch != nil {
			heap.Push(&s.queue, i)
		}
	}
	s.taken = s.taken[:0]
	if s.queue.Len() == 0 {
		return false
	}
	name := s.queue.first()
	for s.queue.Len() > 0 && labels.Equal(s.queue.first(), name) {
		s.taken = append(s.taken, heap.Pop(&s.queue).(int))
	}
	s.current = &storedSeries{selection: s, labels: name, parts: make([]part, len(s.taken))}
	for i, taken := range s.taken {
		s.current.parts[i] = part{s.cursors[taken].batch, s.cursors[taken].at}
	}
	s.returned++
	return true
}

func (s *selection) fail(err error) { s.failure.CompareAndSwap(nil, &err) }

func (s *selection) Err() error {
	err := s.failure.Load()
	if err != nil {
		return *err
	}
	return nil
}

func (*selection) Warnings() annotations.Annotations { return nil }

// cursorQueue is a heap of the numbers of cursors, by their series and then by the order of their blocks.
type cursorQueue struct {
	cursors []*cursor
	numbers []int
}

func (q *cursorQueue) first() labels.Labels { return q.cursors[q.numbers[0]].labels() }

func (q *cursorQueue) Len() int      { return len(q.numbers) }
func (q *cursorQueue) Swap(i, j int) { q.numbers[i], q.numbers[j] = q.numbers[j], q.numbers[i] }
func (q *cursorQueue) Push(x any)    { q.numbers = append(q.numbers, x.(int)) }

func (q *cursorQueue) Less(i, j int) bool {
	a, b := q.numbers[i], q.numbers[j]
	order := labels.Compare(q.cursors[a].labels(), q.cursors[b].labels())
	return order < 0 || order == 0 && a < b
}

func (q *cursorQueue) Pop() any {
	last := q.numbers[len(q.numbers)-1]
	q.numbers = q.numbers[:len(q.numbers)-1]
	return last
}
