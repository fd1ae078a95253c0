package samplelog

import (
	"context"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
)

// selection is what one Select finds in the tail, and what it must ask of blocks.
type selection struct {
	span      pane.Span
	limit     int
	warnings  annotations.Annotations
	selectors [][]*labels.Matcher
	// found is sorted by labels if it has a series twice, or if the order matters.
	found []match

	// mu guards the memory of found and of the largest series that has been decoded.
	mu               sync.Mutex
	listed, decoding memory.Share
}

// match is a series in one part of the tail.
type match struct {
	labels labels.Labels
	part   *part
	ref    seriesRef
}

// matchBytes is what a match takes in a list that is growing.
const matchBytes = 64

func (q *querier) selectTail(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers []*labels.Matcher) (*selection, error) {
	s := &selection{span: q.span}
	s.listed.Hold = memory.HoldOf(ctx)
	s.decoding.Hold = memory.HoldOf(ctx)
	if hints != nil {
		s.span = s.span.Intersect(pane.Span{From: hints.Start, To: hints.End})
		s.limit = hints.Limit
	}
	s.warnings = q.warnings(s.span)
	s.selectors = q.blockSelectors(s.span, matchers)
	q.mu.Lock()
	q.selections = append(q.selections, s)
	q.mu.Unlock()

	// If any few series will do, and none of their samples are read, the rest need not be found.
	anyFew := s.limit > 0 && !sorted && hints.Func == "series"
	sorted = sorted || len(s.selectors) > 0
	var probe prober
	for src := range q.snapshot.candidates(matchers...) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		sorted = sorted || len(src.parts) > 1
		for i := range src.parts {
			if err := s.search(&src.parts[i], matchers, &probe); err != nil {
				return nil, err
			}
		}
		// A series is in two parts at most.
		if anyFew && len(s.found)/2 >= s.limit {
			break
		}
	}
	if sorted {
		slices.SortFunc(s.found, func(a, b match) int { return labels.Compare(a.labels, b.labels) })
	}
	return s, nil
}

func (s *selection) search(p *part, matchers []*labels.Matcher, probe *prober) error {
	if !p.overlaps(s.span) {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for ref := range p.index.matching(p.dictionary, matchers) {
		if !probe.has(p, ref, s.span) {
			continue
		}
		const batch = 256
		if len(s.found)%batch == 0 {
			if err := s.listed.Grow(batch * matchBytes); err != nil {
				return err
			}
		}
		s.found = append(s.found, match{labels: p.dictionary[ref].labels, part: p, ref: ref})
	}
	return nil
}

func (s *selection) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listed.Release()
	s.decoding.Release()
}

// prober tells whether a series has a sample within a span. Its zero value is ready.
type prober struct{ cells []cell }

// has reports true for cells that cannot be decoded, so that the read of them fails.
func (r *prober) has(p *part, ref seriesRef, span pane.Span) bool {
	for _, s := range slices.Backward(p.segments) {
		if !s.overlaps(span) {
			continue
		}
		data := s.find(ref)
		if data == nil {
			continue
		}
		if s.span().Intersect(span) == s.span() {
			return true
		}
		var err error
		r.cells, err = decodeCells(r.cells[:0], data, s.times, span.From, span.To)
		if err != nil || len(r.cells) > 0 {
			return true
		}
	}
	return false
}

// tailSet steps through the series of a selection.
type tailSet struct {
	selection     *selection
	current, rest []match
}

func (t *tailSet) Next() bool {
	if len(t.rest) == 0 {
		return false
	}
	count := 1
	for count < len(t.rest) && labels.Equal(t.rest[0].labels, t.rest[count].labels) {
		count++
	}
	t.current, t.rest = t.rest[:count], t.rest[count:]
	return true
}

func (*tailSet) Err() error                        { return nil }
func (*tailSet) Warnings() annotations.Annotations { return nil }

type sampleSet struct{ *tailSet }

func (s sampleSet) At() storage.Series { return sampleSeries{tailSeries{s.selection, s.current}} }

type chunkSet struct{ *tailSet }

func (s chunkSet) At() storage.ChunkSeries { return chunkSeries{tailSeries{s.selection, s.current}} }

// tailSeries is one series of the tail. Its samples are decoded when they are iterated.
type tailSeries struct {
	selection *selection
	matches   []match
}

func (t tailSeries) Labels() labels.Labels { return t.matches[0].labels }

// buffers is the memory that an iterator passes on to the next.
type buffers struct {
	cells   []cell
	samples []series.Sample
}

// smallSeriesBytes is the size below which a decoded series is not worth charging for.
const smallSeriesBytes = 64 << 10

// decode puts the series' samples in b.
func (t tailSeries) decode(b *buffers) (err error) {
	b.cells, b.samples = b.cells[:0], b.samples[:0]
	for _, m := range t.matches {
		b.cells, err = appendCells(b.cells, m.part.segments, m.ref, t.selection.span)
		if err != nil {
			return err
		}
	}
	sortCells(b.cells)
	bytes := 64 * len(b.cells)
	for i := range b.cells {
		bytes += 16 * len(b.cells[i].histogram)
	}
	if bytes > smallSeriesBytes {
		t.selection.mu.Lock()
		err = t.selection.decoding.Cover(int64(bytes))
		t.selection.mu.Unlock()
		if err != nil {
			return err
		}
	}
	for _, c := range b.cells {
		sample, err := c.sample()
		if err != nil {
			b.samples = nil
			return err
		}
		b.samples = append(b.samples, sample)
	}
	return nil
}

type sampleSeries struct{ tailSeries }

type sampleIterator struct {
	series.Iterator
	buffers
}

func (s sampleSeries) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	it, ok := reuse.(*sampleIterator)
	if !ok {
		it = &sampleIterator{}
	}
	err := s.decode(&it.buffers)
	it.Reset(it.samples, err)
	return it
}

type chunkSeries struct{ tailSeries }

type chunkIterator struct {
	chunks.Iterator
	buffers
	err error
}

func (it *chunkIterator) Err() error { return it.err }

func (s chunkSeries) Iterator(reuse chunks.Iterator) chunks.Iterator {
	it, ok := reuse.(*chunkIterator)
	if !ok {
		it = &chunkIterator{}
	}
	var encoded []chunks.Meta
	it.err = s.decode(&it.buffers)
	if it.err == nil {
		encoded, it.err = blocks.Encode(it.samples)
	}
	it.Iterator = storage.NewListChunkSeriesIterator(encoded...)
	return it
}
