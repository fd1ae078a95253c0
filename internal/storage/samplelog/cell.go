package samplelog

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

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

// decodeCells appends the cells of one series that lie from one time to another.
func decodeCells(out []cell, data []byte, times []int64, from, to int64) ([]cell, error) {
	r := varint.Reader{Rest: data}
	previous := 0.0
	for at := 0; len(r.Rest) > 0; at++ {
		first := r.Rest[0]
		r.Rest = r.Rest[1:]
		skip := int(first >> codeWidth)
		if skip == longSkip {
			skip += r.UpTo(len(times))
		}
		at += skip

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
		if r.Bad || at >= len(times) {
			return out, errMalformed
		}
		c.time = times[at]
		previous = c.float
		if c.time > to {
			break
		}
		if c.time >= from {
			out = append(out, c)
		}
	}
	return out, nil
}
