package blocks

import (
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
)

// storedSeries is a series that a selection has found in one block or more.
type storedSeries struct {
	selection *selection
	labels    labels.Labels
	parts     []part
}

// part is the place of a series in one block.
type part struct {
	batch *batch
	entry int
}

func (s *storedSeries) Labels() labels.Labels { return s.labels }

// chunks returns the chunks in order, with no overlap. They may reach beyond the selection's span.
// It uses the room of buffer.
func (s *storedSeries) chunks(buffer []chunks.Meta) ([]chunks.Meta, error) {
	if s.selection.hints.Func == "series" {
		return nil, nil
	}
	all, err := s.appendParts(buffer[:0])
	if err == nil {
		all, err = disentangle(all)
	}
	if err != nil {
		s.selection.fail(err)
	}
	return all, err
}

// appendParts appends the chunks that each block has.
func (s *storedSeries) appendParts(dst []chunks.Meta) (_ []chunks.Meta, err error) {
	for _, p := range s.parts {
		dst, err = p.batch.loader.appendChunks(dst, p.batch, p.entry)
		if err != nil {
			return nil, err
		}
	}
	return dst, nil
}

type chunkSeries struct{ *storedSeries }

func (s chunkSeries) Iterator(chunks.Iterator) chunks.Iterator {
	all, err := s.chunks(nil)
	if hints := &s.selection.hints; err == nil && !hints.DisableTrimming {
		all, err = trim(all, hints.Start, hints.End)
	}
	return newChunkIterator(all, err)
}

func newChunkIterator(all []chunks.Meta, err error) chunks.Iterator {
	if err != nil {
		return failedChunks{err}
	}
	return storage.NewListChunkSeriesIterator(all...)
}

type failedChunks struct{ err error }

func (failedChunks) Next() bool      { return false }
func (failedChunks) At() chunks.Meta { return chunks.Meta{} }
func (f failedChunks) Err() error    { return f.err }

type sampleSeries struct{ *storedSeries }

func (s sampleSeries) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	it, ok := reuse.(*sampleIterator)
	if !ok {
		it = &sampleIterator{}
	}
	all, err := s.chunks(it.chunks)
	*it = sampleIterator{chunks: all, inner: it.inner, mint: s.selection.hints.Start, maxt: s.selection.hints.End, err: err}
	return it
}

// sampleIterator iterates over the samples that chunks have from mint to maxt.
type sampleIterator struct {
	chunks     []chunks.Meta
	mint, maxt int64
	// next is the first chunk that has not been opened. inner reads the one before it.
	next  int
	inner chunkenc.Iterator
	// clipped says that inner has samples after maxt.
	clipped bool
	// kind is that of the current sample, or ValNone before the first and after the last.
	kind chunkenc.ValueType
	err  error
}

func (it *sampleIterator) Next() chunkenc.ValueType {
	if it.kind == chunkenc.ValNone {
		return it.open(it.mint)
	}
	it.kind = it.inner.Next()
	if it.kind != chunkenc.ValNone && !it.clipped {
		return it.kind
	}
	return it.moved(it.mint)
}

// millis keeps go vet from taking Seek for that of a faulty io.Seeker.
type millis = int64

func (it *sampleIterator) Seek(t millis) chunkenc.ValueType {
	t = max(t, it.mint)
	if it.kind == chunkenc.ValNone || t > it.chunks[it.next-1].MaxTime {
		return it.open(t)
	}
	it.kind = it.inner.Seek(t)
	return it.moved(t)
}

// open moves to the first sample at or after t in the chunks that have not been opened.
func (it *sampleIterator) open(t int64) chunkenc.ValueType {
	for it.next < len(it.chunks) && it.chunks[it.next].MaxTime < t {
		it.next++
	}
	if it.next == len(it.chunks) || it.err != nil {
		return it.end()
	}
	chunk := it.chunks[it.next]
	it.next++
	it.inner = chunk.Chunk.Iterator(it.inner)
	it.clipped = chunk.MaxTime > it.maxt
	it.kind = it.inner.Seek(t)
	return it.moved(t)
}

// moved finishes a move of inner, which may have left its chunk or the span.
func (it *sampleIterator) moved(t int64) chunkenc.ValueType {
	if it.kind == chunkenc.ValNone {
		it.err = it.inner.Err()
		return it.open(t)
	}
	if it.clipped && it.inner.AtT() > it.maxt {
		return it.end()
	}
	return it.kind
}

func (it *sampleIterator) end() chunkenc.ValueType {
	it.next = len(it.chunks)
	it.kind = chunkenc.ValNone
	return it.kind
}

func (it *sampleIterator) At() (int64, float64) { return it.inner.At() }
func (it *sampleIterator) AtT() int64           { return it.inner.AtT() }
func (it *sampleIterator) AtST() int64          { return 0 }
func (it *sampleIterator) Err() error           { return it.err }

func (it *sampleIterator) AtHistogram(into *histogram.Histogram) (int64, *histogram.Histogram) {
	return it.inner.AtHistogram(into)
}

func (it *sampleIterator) AtFloatHistogram(into *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	return it.inner.AtFloatHistogram(into)
}
