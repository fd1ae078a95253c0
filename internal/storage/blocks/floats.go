package blocks

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// AppendFloats implements series.FloatReader.
func (it *sampleIterator) AppendFloats(out series.Floats, from, to int64, most int) (series.Floats, bool) {
	from, to = max(from, it.mint), min(to, it.maxt)
	for _, meta := range it.chunks {
		if !meta.OverlapsClosedInterval(from, to) {
			continue
		}
		before := len(out.T)
		taken := meta.Chunk.Encoding() == chunkenc.EncXOR && appendXOR(&out, meta.Chunk.Bytes(), from, to)
		if !taken || len(out.T) > most || before > 0 && len(out.T) > before && out.T[before-1] >= out.T[before] {
			return out, false
		}
	}
	return out, it.err == nil
}

// deltaWidths has the bits of a change in the time between samples, by the number of ones before it.
var deltaWidths = [...]uint{0, 14, 17, 20, 64}

// appendXOR appends the samples that one of Prometheus's XOR chunks has from one time to another. It reports false if the chunk is malformed.
// It is quicker than the chunk's own iterator: see BenchmarkChunkOfFloats.
func appendXOR(out *series.Floats, chunk []byte, from, to int64) bool {
	head := varint.Reader{Rest: chunk}
	counted := head.Take(2)
	time := head.Int()
	first := head.Take(8)
	if head.Bad {
		return false
	}
	count, value := int(binary.BigEndian.Uint16(counted)), binary.BigEndian.Uint64(first)
	var delta int64
	if count > 1 {
		delta = int64(head.Uint())
	}
	n := len(out.T)
	t, v := slices.Grow(out.T, count)[:n+count], slices.Grow(out.V, count)[:n+count]
	data, at := head.Rest, uint(0)
	// A change of the value has width bits, above so many zeros.
	width, trailing := uint(64), uint(0)
	for i := 1; i <= count && time <= to; i++ {
		if time >= from {
			t[n], v[n] = time, math.Float64frombits(value)
			n++
		}
		if i == count {
			break
		}
		next := peek(data, at)
		switch {
		case i == 1:
		case next>>63 == 0:
			at++
			next <<= 1
		default:
			ones := uint(min(bits.LeadingZeros64(^next), 4))
			at += min(ones+1, 4)
			size := deltaWidths[ones]
			change := readBits(data, at, size)
			if size < 64 && change > 1<<(size-1) {
				change -= 1 << size
			}
			delta += int64(change)
			at += size
			next = peek(data, at)
		}
		time += delta

		if next>>63 == 0 {
			at++
			continue
		}
		control := uint(2)
		if next>>62 == 3 {
			leading := uint(next >> 57 & 31)
			width = uint(next>>51-1)&63 + 1 // 0 stands for 64
			if leading+width > 64 {
				return false
			}
			control, trailing = 13, 64-leading-width
		}
		change := next << (control & 63) >> ((64 - width) & 63)
		if control+width >= peeked {
			change = readBits(data, at+control, width)
		}
		value ^= change << (trailing & 63)
		at += control + width
	}
	out.T, out.V = t[:n], v[:n]
	return !head.Bad && at <= 8*uint(len(data))
}

// peeked is the fewest bits that peek returns.
const peeked = 57

// peek returns the bits from a place on, at the top of its result. Past the end they are zeros.
func peek(data []byte, at uint) (word uint64) {
	start := at / 8
	if start+8 <= uint(len(data)) {
		return binary.BigEndian.Uint64(data[start:start+8]) << (at % 8)
	}
	for i := start; i < uint(len(data)); i++ {
		word |= uint64(data[i]) << (56 - 8*(i-start))
	}
	return word << (at % 8)
}

// readBits returns 1 to 64 bits.
func readBits(data []byte, at, count uint) uint64 {
	word := peek(data, at)
	if count > peeked {
		word |= peek(data, at+32) >> 32
	}
	return word >> ((64 - count) & 63)
}
