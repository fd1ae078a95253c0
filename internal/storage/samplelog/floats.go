package samplelog

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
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
		sample.H, _ = decodeHistogram(it.cells[at].histogram) // It has been decoded before.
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
			if !s.overlaps(span) {
				continue
			}
			taken := appendFloats(&out, s.find(m.ref), s.times, span, most)
			if !taken {
				return out, false
			}
		}
	}
	return out, true
}

// appendFloats is decodeCells for a series.FloatReader. It has a short way for cells that keep to one scale.
func appendFloats(out *series.Floats, data []byte, times []int64, span pane.Span, most int) bool {
	before, room := len(out.T), min(len(data), len(times))
	if before+room > most {
		return false
	}
	t, v := slices.Grow(out.T, room)[:before+room], slices.Grow(out.V, room)[:before+room]
	// value is scaled units of the last decimal code, unless that is exactUnits or more.
	value, code, scale, scaled := 0.0, byte(codeDecimal), 1.0, int64(0)
	count, place := before, 0
	for at := 0; at < len(data); {
		size := 1
		switch first := data[at]; {
		case first == codeUnchanged:
		case first == code && at+1 < len(data) && uint64(scaled+exactUnits) < 2*exactUnits:
			change, width := uint64(data[at+1]), 1
			if change >= 0x80 {
				change, width = binary.Uvarint(data[at+1:])
			}
			if width <= 0 {
				return false
			}
			size += width
			scaled += varint.Unzigzag(change)
			value = float64(scaled) / scale
		default:
			c, skip, cellSize := readCell(data[at:], value, len(times)-place)
			if cellSize == 0 || c.histogram != nil {
				return false
			}
			value, place, size = c.float, place+skip, cellSize
			if next := data[at] & (1<<codeWidth - 1); next >= codeDecimal {
				code, scale = next, decimalScales[next-codeDecimal]
			}
			scaled = units(value, scale)
			if math.Float64bits(float64(scaled)/scale) != math.Float64bits(value) {
				scaled = exactUnits
			}
		}
		at += size
		if place >= len(times) {
			return false
		}
		time := times[place]
		place++
		if time > span.To {
			break
		}
		if time >= span.From {
			t[count], v[count] = time, value
			count++
		}
	}
	out.T, out.V = t[:count], v[:count]
	return before == 0 || count == before || t[before-1] < t[before]
}

// exactUnits is a magnitude below which a count of units survives a division by its scale, and the way back.
const exactUnits = 1 << 50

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
