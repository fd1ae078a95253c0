package segment

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// AppendFloats is DecodeCells for a series.FloatReader. It has a short way for cells that keep to one scale.
func AppendFloats(out *series.Floats, data []byte, times []int64, span pane.Span, most int) bool {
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
			c, skip, cellSize := ReadCell(data[at:], value, len(times)-place)
			if cellSize == 0 || c.Histogram != nil {
				return false
			}
			value, place, size = c.Float, place+skip, cellSize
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
