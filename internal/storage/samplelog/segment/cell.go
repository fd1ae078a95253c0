package segment

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// ErrMalformed means that some bytes are not in the format.
var ErrMalformed = errors.New("malformed")

// Cell is a sample whose histogram, if it has one, is still encoded. A roll-up moves those without decoding them.
type Cell struct {
	Time      int64
	Float     float64
	Histogram []byte
}

// Sample decodes any histogram.
func (c Cell) Sample() (series.Sample, error) {
	if c.Histogram == nil {
		return series.Sample{T: c.Time, F: c.Float}, nil
	}
	h, err := DecodeHistogram(c.Histogram)
	return series.Sample{T: c.Time, H: h}, err
}

// SortCells sorts by time, and is quick for cells that are in order.
func SortCells(cells []Cell) {
	for i := 1; i < len(cells); i++ {
		if cells[i].Time < cells[i-1].Time {
			slices.SortFunc(cells, func(a, b Cell) int { return cmp.Compare(a.Time, b.Time) })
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

// AppendCell encodes c, which follows a cell whose float was previous.
func AppendCell(out []byte, c Cell, previous float64, skip int) []byte {
	// This shortcut gives the same bytes as the rest, for a change from one whole number to another.
	n, before := int64(c.Float), int64(previous)
	if skip < longSkip && c.Histogram == nil && n > 0 && n != before && uint64(n|before) < 1<<53 && float64(n) == c.Float && float64(before) == previous {
		return binary.AppendVarint(append(out, byte(skip)<<codeWidth|codeDecimal), n-before)
	}
	first := len(out)
	out = append(out, byte(min(skip, longSkip))<<codeWidth)
	if skip >= longSkip {
		out = binary.AppendUvarint(out, uint64(skip-longSkip))
	}
	bits := math.Float64bits(c.Float)
	switch {
	case c.Histogram != nil:
		out[first] |= codeHistogram
		return varint.AppendBytes(out, c.Histogram)
	case bits == math.Float64bits(previous):
		out[first] |= codeUnchanged
		return out
	case bits == value.StaleNaN:
		out[first] |= codeStale
		return out
	}
	for i, scale := range decimalScales {
		n := units(c.Float, scale)
		if math.Float64bits(float64(n)/scale) == bits {
			out[first] |= byte(codeDecimal + i)
			return binary.AppendVarint(out, n-units(previous, scale))
		}
	}
	out[first] |= codeBits
	return binary.LittleEndian.AppendUint64(out, bits)
}

// FirstSkip returns the place, among its segment's times, of the first of some encoded cells.
func FirstSkip(data []byte) uint64 {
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

// DecodeCells appends the cells of one series that lie from one time to another.
func DecodeCells(out []Cell, data []byte, times []int64, from, to int64) ([]Cell, error) {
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
func (cr *cellReader) read(out []Cell, from, to int64) ([]Cell, error) {
	// The loop keeps its place in numbers, since each store of a slice would cost a write barrier.
	data, times, previous := cr.data, cr.times, cr.previous
	at, next, passed := 0, 0, 0
	for at < len(data) {
		var c Cell
		var size int
		skip := int(data[at] >> codeWidth)
		c.Float, size = readCommon(data[at:], previous)
		if size == 0 {
			c, skip, size = ReadCell(data[at:], previous, len(times)-next)
		}
		if size == 0 || next+skip >= len(times) {
			return out, ErrMalformed
		}
		c.Time = times[next+skip]
		if c.Time > to {
			passed = skip
			break
		}
		at, next, previous = at+size, next+skip+1, c.Float
		if c.Time >= from {
			out = append(out, c)
		}
	}
	*cr = cellReader{data: data[at:], times: times[next:], previous: previous, passed: passed}
	return out, nil
}

// readCommon is a shortcut for ReadCell: a short skip, and no change or a small whole one. For any other cell its size is 0.
func readCommon(data []byte, previous float64) (_ float64, size int) {
	code := data[0] & (1<<codeWidth - 1)
	switch {
	case data[0]>>codeWidth == longSkip:
		return 0, 0
	case code == codeUnchanged:
		return previous, 1
	case code != codeDecimal || len(data) < 2:
		return 0, 0
	case data[1] < 0x80:
		return float64(units(previous, 1) + varint.Unzigzag(uint64(data[1]))), 2
	case len(data) > 2 && data[2] < 0x80:
		return float64(units(previous, 1) + varint.Unzigzag(uint64(data[1]&0x7f)|uint64(data[2])<<7)), 3
	}
	return 0, 0
}

// ReadCell reads the first cell of some, but for its time. Its size is 0 if it is malformed.
func ReadCell(data []byte, previous float64, timesLeft int) (_ Cell, skip, size int) {
	r := varint.Reader{Rest: data[1:]}
	skip = int(data[0] >> codeWidth)
	if skip == longSkip {
		skip += r.UpTo(timesLeft)
	}
	c := ReadValue(&r, data[0], previous)
	if r.Bad {
		return Cell{}, 0, 0
	}
	return c, skip, len(data) - len(r.Rest)
}

// ReadValue reads the rest of a cell that begins with a byte. It leaves the time 0.
func ReadValue(r *varint.Reader, first byte, previous float64) Cell {
	var c Cell
	code := first & (1<<codeWidth - 1)
	switch code {
	case codeUnchanged:
		c.Float = previous
	case codeStale:
		c.Float = math.Float64frombits(value.StaleNaN)
	case codeBits:
		c.Float = r.Float()
	case codeHistogram:
		c.Histogram = r.Bytes()
	default:
		scale := decimalScales[code-codeDecimal]
		c.Float = float64(units(previous, scale)+r.Int()) / scale
	}
	return c
}

// BatchCells is the most cells that one segment adds to a batch.
const BatchCells = 4096

// CellMerger reads one series from several segments, in order. A cell takes ten times as much decoded, so it does that
// in batches: a cut or a roll-up must never fail for the size of one series.
type CellMerger struct {
	readers []cellReader
	cells   []Cell
}

// Add includes the cells that a segment has of a series.
func (m *CellMerger) Add(s *Segment, ref Ref) {
	if data := s.Find(ref); data != nil {
		m.readers = append(m.readers, cellReader{data: data, times: s.Times})
	}
}

// Done reports whether no cell is left.
func (m *CellMerger) Done() bool { return len(m.readers) == 0 }

// Next returns the next batch within a span, which may be empty. It is valid until the next call.
func (m *CellMerger) Next(span pane.Span) (_ []Cell, err error) {
	end := span.To
	for _, r := range m.readers {
		if len(r.times) > r.passed+BatchCells {
			end = min(end, r.times[r.passed+BatchCells-1])
		}
	}
	m.cells = m.cells[:0]
	rising := true
	for i := range m.readers {
		first := len(m.cells)
		m.cells, err = m.readers[i].read(m.cells, span.From, end)
		if err != nil {
			return nil, err
		}
		rising = rising && (first == 0 || first == len(m.cells) || m.cells[first-1].Time < m.cells[first].Time)
	}
	if end == span.To {
		m.readers = m.readers[:0]
	}
	m.readers = slices.DeleteFunc(m.readers, func(r cellReader) bool { return len(r.data) == 0 })
	if rising {
		return m.cells, nil
	}
	SortCells(m.cells)
	return slices.CompactFunc(m.cells, func(a, b Cell) bool { return a.Time == b.Time }), nil
}
