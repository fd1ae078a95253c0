package samplelog

import (
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

// sampleIterator decodes a series of the tail when it is first moved.
type sampleIterator struct {
	series.Iterator
	buffers
	of      tailSeries
	decoded bool
}

func (s sampleSeries) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	it, ok := reuse.(*sampleIterator)
	if !ok {
		it = &sampleIterator{}
	}
	it.of, it.decoded = s.tailSeries, false
	return it
}

func (it *sampleIterator) decode() {
	if !it.decoded {
		it.decoded = true
		err := it.of.decode(&it.buffers)
		it.Reset(it.samples, err)
	}
}

func (it *sampleIterator) Next() chunkenc.ValueType {
	it.decode()
	return it.Iterator.Next()
}

// millis keeps go vet from taking Seek for that of a faulty io.Seeker.
type millis = int64

func (it *sampleIterator) Seek(t millis) chunkenc.ValueType {
	it.decode()
	return it.Iterator.Seek(t)
}

func (it *sampleIterator) Err() error {
	it.decode()
	return it.Iterator.Err()
}

// AtFloatHistogram hands over the decoded histogram, the first time that a new one is wanted.
func (it *sampleIterator) AtFloatHistogram(into *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	at, _ := series.Find(it.samples, it.AtT())
	sample := &it.samples[at]
	if sample.H == handedOver {
		sample.H, _ = segment.DecodeHistogram(it.cells[at].Histogram) // It has been decoded before.
	}
	if into != nil {
		return it.Iterator.AtFloatHistogram(into)
	}
	into, sample.H = sample.H, handedOver
	return sample.T, into
}

// handedOver stands for a histogram that its reader may have changed.
var handedOver = new(histogram.FloatHistogram)

// AppendFloats implements series.FloatReader.
func (it *sampleIterator) AppendFloats(out series.Floats, from, to int64, most int) (series.Floats, bool) {
	span := it.of.selection.span.Intersect(pane.Span{From: from, To: to})
	for _, m := range it.of.matches {
		if m.part == nil {
			continue
		}
		for _, s := range m.part.segments {
			if !s.Overlaps(span) {
				continue
			}
			taken := segment.AppendFloats(&out, s.Find(m.ref), s.Times, span, most)
			if !taken {
				return out, false
			}
		}
	}
	return out, true
}

// joinedSeries is a series that both blocks and the tail have.
type joinedSeries struct {
	storage.Series
	other storage.Series
}

// joinSeries is storage.ChainedSeriesMerge, with iterators that are a series.FloatReader.
func joinSeries(parts ...storage.Series) storage.Series {
	if len(parts) != 2 {
		return storage.ChainedSeriesMerge(parts...)
	}
	return joinedSeries{parts[0], parts[1]}
}

type joinedIterator struct {
	chunkenc.Iterator
	parts [2]chunkenc.Iterator
}

func (s joinedSeries) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	it, ok := reuse.(*joinedIterator)
	if !ok {
		it = &joinedIterator{}
	}
	older, newer := s.Series, s.other
	if _, isTail := older.(sampleSeries); isTail {
		older, newer = newer, older
	}
	it.parts = [2]chunkenc.Iterator{older.Iterator(it.parts[0]), newer.Iterator(it.parts[1])}
	it.Iterator = storage.ChainSampleIteratorFromIterators(it.Iterator, it.parts[:])
	return it
}

// AppendFloats implements series.FloatReader.
func (it *joinedIterator) AppendFloats(out series.Floats, from, to int64, most int) (series.Floats, bool) {
	for _, part := range it.parts {
		reader, ok := part.(series.FloatReader)
		if ok {
			out, ok = reader.AppendFloats(out, from, to, most)
		}
		if !ok {
			return out, false
		}
	}
	return out, true
}
