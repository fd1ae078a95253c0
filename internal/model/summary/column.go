package summary

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// A column is coded against a reference, which is mostly the pane before. Each value has a tag of four bits, and all
// the tags come first, so that neither end has a branch that depends on the values.
//
// A tag up to wholeXOR counts the low bytes of the value XOR its reference: neighbours in time share their sign,
// exponent and first digits. A higher one counts the high bytes of the value itself, as suits zero and whole numbers.
const (
	wholeXOR  = 8
	firstHigh = wholeXOR + 1
)

// tagging says how to read the bytes that a tag stands for. Scale moves them to their place.
type tagging struct {
	mask, scale, reference uint64
	length                 int
}

var taggings = func() (all [16]tagging) {
	for tag := range all {
		t := tagging{length: tag, scale: 1, reference: math.MaxUint64}
		if tag >= firstHigh {
			t = tagging{length: tag - firstHigh, scale: 1 << (64 - 8*(tag-firstHigh))}
		}
		t.mask = 1<<(8*t.length) - 1
		all[tag] = t
	}
	return all
}()

func (t *tagging) value(payload uint64, reference float64) float64 {
	return math.Float64frombits(payload&t.mask*t.scale ^ math.Float64bits(reference)&t.reference)
}

// tagOf returns the shorter way to send a value.
func tagOf(v, reference float64) (tag, length int, payload uint64) {
	own := math.Float64bits(v)
	payload = own ^ math.Float64bits(reference)
	length = (bits.Len64(payload) + 7) >> 3
	// Seven high bytes have no tag.
	if high := 8 - bits.TrailingZeros64(own)>>3; high < length && high < 7 {
		return firstHigh + high, high, own >> (-8 * high & 63)
	}
	return length, length, payload
}

// widened returns a reference with n values. As in any column, those past its end are absent.
func widened(reference []float64, n int) []float64 {
	if len(reference) >= n {
		return reference[:n]
	}
	wide := absentColumn(n)
	copy(wide, reference)
	return wide
}

// maxColumnBytes is the room that appendColumn needs.
func maxColumnBytes(values int) int { return binary.MaxVarintLen32 + (values+1)/2 + 8*values }

// appendColumn, like decodeColumn, takes two values at a time: one byte of tags, and at most 16 of payload.
func appendColumn(out []byte, values, reference []float64) []byte {
	n := len(values)
	out, reference = binary.AppendUvarint(slices.Grow(out, maxColumnBytes(n)), uint64(n)), widened(reference, n)
	tags := out[len(out) : len(out)+(n+1)/2]
	out, at := out[:cap(out)], len(out)+len(tags)
	if hasVectors && n >= leastVector {
		return out[:at+encodeColumnByVectors(&values[0], &reference[0], n, &tags[0], &out[at:][:8*n][0])]
	}
	for i := 1; i < n; i += 2 {
		pair := out[at : at+16]
		tag, length, payload := tagOf(values[i-1], reference[i-1])
		binary.LittleEndian.PutUint64(pair, payload)
		second, more, payload := tagOf(values[i], reference[i])
		binary.LittleEndian.PutUint64(pair[length:], payload)
		tags[i>>1], at = byte(tag|second<<4), at+length+more
	}
	if n%2 == 1 {
		tag, length, payload := tagOf(values[n-1], reference[n-1])
		binary.LittleEndian.PutUint64(out[at:], payload)
		tags[n/2], at = byte(tag), at+length
	}
	return out[:at]
}

// wordAt returns the eight bytes of data from an offset on. Those past its end are zero.
func wordAt(data []byte, at int) uint64 {
	if at+8 <= len(data) {
		return binary.LittleEndian.Uint64(data[at:])
	}
	return lastWord(data, at)
}

//go:noinline
func lastWord(data []byte, at int) uint64 {
	var last [8]byte
	copy(last[:], data[min(at, len(data)):])
	return binary.LittleEndian.Uint64(last[:])
}

// columnEnd returns where a column of n values ends, given where its tags begin. That is past the end of data if it is cut short.
func columnEnd(data []byte, tags, n int) int {
	end := tags + (n+1)/2
	for ; n > 16; n, tags = n-16, tags+8 {
		end += payloadBytes(wordAt(data, tags))
	}
	return end + payloadBytes(wordAt(data, tags)&(1<<uint(4*n)-1))
}

// payloadBytes adds up the lengths that sixteen tags stand for.
func payloadBytes(tags uint64) int {
	const eachTag, eachByte = 0x1111111111111111, 0x0101010101010101
	isHigh := tags >> 3 & (tags | tags>>1 | tags>>2) & eachTag
	lengths := tags - firstHigh*isHigh
	return int((lengths&(15*eachByte) + lengths>>4&(15*eachByte)) * eachByte >> 56)
}

// decodeColumns decodes the column of each frame, and pads it to width. It puts them in room, after the reference of the first.
func decodeColumns(room []float64, width int, frames []frame, data []byte) {
	if hasVectors {
		decodeColumnsByVectors(&room[:(len(frames)+1)*width][0], width, &frames[0], len(frames), &data[0])
		return
	}
	for j, f := range frames {
		column := room[(j+1)*width:][:width]
		decodeColumn(column[:f.width], room[j*width:], data[f.tags:])
		if int(f.width) < width {
			fillAbsent(column[f.width:])
		}
	}
}

// decodeColumn fills values from a column whose tags begin data, and whose end has been checked. The reference has at least as many.
func decodeColumn(values, reference []float64, data []byte) {
	if hasVectors && len(values) >= leastVector {
		decodeColumnByVectors(&values[0], &reference[:len(values)][0], len(values), &data[0])
		return
	}
	n := len(values)
	tags, reference := data[:(n+1)/2], reference[:n]
	i, at := 0, len(tags)
	for ; i < n-1 && at+16 <= len(data); i += 2 {
		pair, first, second := data[at:at+16:at+16], &taggings[tags[i>>1]&15], &taggings[tags[i>>1]>>4]
		values[i] = first.value(binary.LittleEndian.Uint64(pair), reference[i])
		values[i+1] = second.value(binary.LittleEndian.Uint64(pair[first.length:]), reference[i+1])
		at += first.length + second.length
	}
	for ; i < n; i++ {
		t := &taggings[tags[i>>1]>>(i&1*4)&15]
		values[i], at = t.value(wordAt(data, at), reference[i]), at+t.length
	}
}

// readColumn reads a column of at most so many values.
func readColumn(r *varint.Reader, most int, reference []float64, room *slab) []float64 {
	n := r.UpTo(most)
	data := r.Rest
	r.Take(columnEnd(data, 0, n))
	if r.Bad || n == 0 {
		return room.take(0)
	}
	values := room.take(n)
	decodeColumn(values, widened(reference, n), data)
	return values
}

// slabValues caps a slab, and so what one pane that is kept can keep of its neighbours.
const slabValues = 1024

// slabCellBytes is the same for cells. It is smaller, since their sizes vary and leave a slab's end unused.
const slabCellBytes = 1024

// slab allocates the columns of a block's panes several at a time. One host's are too short to be worth an allocation each.
type slab struct {
	// columns is how many are still to come.
	columns int
	free    []float64
}

// clone is take for a copy of a column. One that has an allocation to itself need not be cleared first.
func (s *slab) clone(column []float64) []float64 {
	if len(column) > slabValues/2 {
		s.columns--
		return slices.Clip(slices.Clone(column))
	}
	own := s.take(len(column))
	copy(own, column)
	return own
}

func (s *slab) take(n int) []float64 {
	s.columns--
	if n == 0 {
		return nil
	}
	if n > len(s.free) {
		s.free = make([]float64, n*max(1, min(s.columns+1, slabValues/n)))
	}
	column := s.free[:n:n]
	s.free = s.free[n:]
	return column
}

// leastVector is the fewest floats for which a call to the loops of vectors_amd64.s pays.
const leastVector = 4
