package samplelog

import (
	"container/heap"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

// tailSet steps through the series of a selection. It holds the labels of one series for each part.
type tailSet struct {
	current tailSeries
	// cursors is a heap, if the selection is sorted.
	cursors cursors
	builder labels.ScratchBuilder
}

// cursor is the series that are left of a part, and the labels of the first.
type cursor struct {
	partSeries
	labels labels.Labels
}

type cursors []*cursor

func (c cursors) Len() int           { return len(c) }
func (c cursors) Less(i, j int) bool { return labels.Compare(c[i].labels, c[j].labels) < 0 }
func (c cursors) Swap(i, j int)      { c[i], c[j] = c[j], c[i] }
func (c *cursors) Push(one any)      { *c = append(*c, one.(*cursor)) }

func (c *cursors) Pop() any {
	last := (*c)[len(*c)-1]
	*c = (*c)[:len(*c)-1]
	return last
}

func newTailSet(s *selection) *tailSet {
	t := &tailSet{current: tailSeries{selection: s}}
	for _, p := range s.parts {
		t.cursors.Push(&cursor{p, p.part.dictionary.Labels(p.refs[0], &t.builder)})
	}
	if s.sorted {
		heap.Init(&t.cursors)
	}
	return t
}

func (t *tailSet) Next() bool {
	if len(t.cursors) == 0 {
		return false
	}
	t.current.labels = t.cursors[0].labels
	t.current.matches = [2]match{t.take()}
	if len(t.cursors) > 0 && labels.Equal(t.cursors[0].labels, t.current.labels) {
		m := &t.current.matches
		m[1] = t.take()
		if m[1].part.period < m[0].part.period {
			m[0], m[1] = m[1], m[0]
		}
	}
	return true
}

// take moves the first cursor on.
func (t *tailSet) take() match {
	c := t.cursors[0]
	taken := match{c.part, c.refs[0]}
	c.refs = c.refs[1:]
	switch {
	case len(c.refs) > 0:
		c.labels = c.part.dictionary.Labels(c.refs[0], &t.builder)
	case t.current.selection.sorted:
		t.cursors.Swap(0, len(t.cursors)-1)
		t.cursors.Pop()
	default:
		t.cursors = t.cursors[1:]
	}
	if t.current.selection.sorted && len(t.cursors) > 0 {
		heap.Fix(&t.cursors, 0)
	}
	return taken
}

func (*tailSet) Err() error                        { return nil }
func (*tailSet) Warnings() annotations.Annotations { return nil }

type sampleSet struct{ *tailSet }

func (s sampleSet) At() storage.Series { return sampleSeries{s.current} }

type chunkSet struct{ *tailSet }

func (s chunkSet) At() storage.ChunkSeries { return chunkSeries{s.current} }

// tailSeries is one series of the tail. Its samples are decoded when they are iterated.
type tailSeries struct {
	selection *selection
	labels    labels.Labels
	// The tail has two periods at most. The second match has no part if the series is in only one.
	matches [2]match
}

// match is a series in one part of the tail.
type match struct {
	part *part
	ref  segment.Ref
}

func (t tailSeries) Labels() labels.Labels { return t.labels }

// buffers is the memory that an iterator passes on to the next.
type buffers struct {
	cells   []segment.Cell
	samples []series.Sample
}

// smallSeriesBytes is the size below which a decoded series is not worth charging for.
const smallSeriesBytes = 64 << 10

// decode puts the series' samples in b.
func (t tailSeries) decode(b *buffers) (err error) {
	b.cells, b.samples = b.cells[:0], b.samples[:0]
	for _, m := range t.matches {
		if m.part == nil {
			continue
		}
		b.cells, err = segment.AppendCells(b.cells, m.part.segments, m.ref, t.selection.span)
		if err != nil {
			return err
		}
	}
	segment.SortCells(b.cells)
	bytes := 64 * len(b.cells)
	for i := range b.cells {
		bytes += 16 * len(b.cells[i].Histogram)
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
		sample, err := c.Sample()
		if err != nil {
			b.samples = nil
			return err
		}
		b.samples = append(b.samples, sample)
	}
	return nil
}

type sampleSeries struct{ tailSeries }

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
