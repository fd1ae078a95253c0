package samplelog

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// cell is a sample whose histogram, if it has one, is still encoded. A roll-up moves those without decoding them.
type cell struct {
	time      int64
	float     float64
	histogram []byte
}

func (c cell) sample() (series.Sample, error) {
	if c.histogram == nil {
		return series.Sample{T: c.time, F: c.float}, nil
	}
	h, err := decodeHistogram(c.histogram)
	return series.Sample{T: c.time, H: h}, err
}

func sortCells(cells []cell) {
	for i := 1; i < len(cells); i++ {
		if cells[i].time < cells[i-1].time {
			slices.SortFunc(cells, func(a, b cell) int { return cmp.Compare(a.time, b.time) })
			return
		}
	}
}

// A cell starts with one byte. Its low three bits say how the value is coded. The rest say how many of the
// segment's times lie between this cell and the one before.
const (
	codeUnchanged = iota
	codeStale
	codeBits
	codeHistogram
	// codeDecimal and the three codes after it are for a change in units of 1/decimalScales[i].
	codeDecimal

	codeWidth = 3
	// longSkip says that the rest of the skip follows as a varint.
	longSkip = 31
)

var decimalScales = [...]float64{1, 100, 1000, 1e6}

// units returns f in units of 1/scale, or 0 if a float64 cannot count that many.
func units(f, scale float64) int64 {
	scaled := math.RoundToEven(f * scale)
	if math.Abs(scaled) < 1<<53 {
		return int64(scaled)
	}
	return 0
}

// appendCell encodes c, which follows a cell whose float was previous.
func appendCell(out []byte, c cell, previous float64, skip int) []byte {
	first := len(out)
	out = append(out, byte(min(skip, longSkip))<<codeWidth)
	if skip >= longSkip {
		out = binary.AppendUvarint(out, uint64(skip-longSkip))
	}
	bits := math.Float64bits(c.float)
	switch {
	case c.histogram != nil:
		out[first] |= codeHistogram
		return appendBytes(out, c.histogram)
	case bits == math.Float64bits(previous):
		out[first] |= codeUnchanged
		return out
	case bits == value.StaleNaN:
		out[first] |= codeStale
		return out
	}
	for i, scale := range decimalScales {
		n := units(c.float, scale)
		if math.Float64bits(float64(n)/scale) == bits {
			out[first] |= byte(codeDecimal + i)
			return binary.AppendVarint(out, n-units(previous, scale))
		}
	}
	out[first] |= codeBits
	return binary.LittleEndian.AppendUint64(out, bits)
}

// firstSkip returns the place, among its segment's times, of the first of some encoded cells.
func firstSkip(data []byte) uint64 {
	if len(data) == 0 {
		return 0
	}
	skip := uint64(data[0] >> codeWidth)
	if skip < longSkip {
		return skip
	}
	more, _ := binary.Uvarint(data[1:]) // Damage shows when the cells are read.
	return skip + more
}

// decodeCells appends the cells of one series that lie from one time to another.
func decodeCells(out []cell, data []byte, times []int64, from, to int64) ([]cell, error) {
	reader := cellReader{data: data, times: times}
	return reader.read(out, from, to)
}

// cellReader has the cells of one series in one segment that have not been read, and the times that they can have.
type cellReader struct {
	data     []byte
	times    []int64
	previous float64
	// The next cell is known to have none of the first passed times.
	passed int
}

// read moves past the cells up to one time, and appends those of them from another on.
func (cr *cellReader) read(out []cell, from, to int64) ([]cell, error) {
	r := varint.Reader{Rest: cr.data}
	for len(r.Rest) > 0 {
		times, previous := cr.times, cr.previous
		first := r.Rest[0]
		r.Rest = r.Rest[1:]
		skip := int(first >> codeWidth)
		if skip == longSkip {
			skip += r.UpTo(len(times))
		}

		c := readValue(&r, first, previous)
		if r.Bad || skip >= len(times) {
			return out, errMalformed
		}
		c.time = times[skip]
		if c.time > to {
			cr.passed = skip
			break
		}
		*cr = cellReader{data: r.Rest, times: times[skip+1:], previous: c.float}
		if c.time >= from {
			out = append(out, c)
		}
	}
	return out, nil
}

// readValue reads the rest of a cell that begins with a byte. It leaves the time 0.
func readValue(r *varint.Reader, first byte, previous float64) cell {
	var c cell
	code := first & (1<<codeWidth - 1)
	switch code {
	case codeUnchanged:
		c.float = previous
	case codeStale:
		c.float = math.Float64frombits(value.StaleNaN)
	case codeBits:
		c.float = r.Float()
	case codeHistogram:
		c.histogram = r.Bytes()
	default:
		scale := decimalScales[code-codeDecimal]
		c.float = float64(units(previous, scale)+r.Int()) / scale
	}
	return c
}

// batchCells is the most cells that one segment adds to a batch.
const batchCells = 4096

// cellMerger reads one series from several segments, in order. A cell takes ten times as much decoded, so it does that
// in batches: a cut or a roll-up must never fail for the size of one series.
type cellMerger struct {
	readers []cellReader
	cells   []cell
}

func (m *cellMerger) add(s *segment, ref seriesRef) {
	if data := s.find(ref); data != nil {
		m.readers = append(m.readers, cellReader{data: data, times: s.times})
	}
}

func (m *cellMerger) done() bool { return len(m.readers) == 0 }

// next returns the next batch within a span, which may be empty. It is valid until the next call.
func (m *cellMerger) next(span pane.Span) (_ []cell, err error) {
	end := span.To
	for _, r := range m.readers {
		if len(r.times) > r.passed+batchCells {
			end = min(end, r.times[r.passed+batchCells-1])
		}
	}
	m.cells = m.cells[:0]
	for i := range m.readers {
		m.cells, err = m.readers[i].read(m.cells, span.From, end)
		if err != nil {
			return nil, err
		}
	}
	m.readers = slices.DeleteFunc(m.readers, func(r cellReader) bool { return len(r.data) == 0 || end == span.To })
	sortCells(m.cells)
	return slices.CompactFunc(m.cells, func(a, b cell) bool { return a.time == b.time }), nil
}
