package render

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A large chunk is packed for its way to another engine. Rounded values are short decimals that move by a few units from
// step to step, which a compressor cannot see in their text. So a series of those goes as differences, and zstd codes
// them. journal/measurements/dashboard-p99.md has the gain, and docs/formats/wire.md the format.

// largestChunk bounds what a damaged chunk can make its reader allocate.
const largestChunk = 1 << 30

// A short decimal is one that appendFixed can print.
const maxDecimals, digitsLimit = 7, 1e8

var powersOfTen = [maxDecimals + 1]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7}

// The options are valid.
var (
	packers = sync.Pool{New: func() any {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(128<<10),
			zstd.WithEncoderConcurrency(1), zstd.WithAllLitEntropyCompression(true))
		return &packer{compressor: compressor}
	}}
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(largestChunk), zstd.WithDecoderConcurrency(0))
)

type packer struct {
	compressor *zstd.Encoder
	coded      []byte
	row        []decimal
}

// decimal is digits/10^decimals, or an absent value.
type decimal struct {
	digits   int64
	decimals int
	present  bool
}

// pack returns the packed text of c.
func pack(c *Chunk) ([]byte, error) {
	p := packers.Get().(*packer)
	defer packers.Put(p)
	p.coded = appendHeader(p.coded[:0], c.first, c.step, c.steps)
	for i, start := range c.marks {
		end := len(c.text)
		if i+1 < len(c.marks) {
			end = c.marks[i+1]
		}
		_, values := c.row(i)
		p.coded = append(p.coded, c.text[start:values]...)
		if !p.addDifferences(c.text[values:end]) {
			p.coded = binary.AppendUvarint(append(p.coded, 0), uint64(end-values))
			p.coded = append(p.coded, c.text[values:end]...)
		}
	}
	// EncodeAll would make a channel, and a pool must not carry one from one simulation to the next.
	var out bytes.Buffer
	p.compressor.ResetContentSize(&out, int64(len(p.coded)))
	_, err := p.compressor.Write(p.coded)
	err = errors.Join(err, p.compressor.Close())
	return out.Bytes(), err
}

// addDifferences adds the values of one series. It adds nothing, and reports false, unless all are short decimals.
func (p *packer) addDifferences(text []byte) bool {
	row, decimals := p.row[:0], 0
	for len(text) > 0 {
		end := 1 + int(text[0])
		d, ok := parseDecimal(text[1:end])
		if !ok {
			return false
		}
		row, decimals, text = append(row, d), max(decimals, d.decimals), text[end:]
	}
	p.row = row
	var odd, offFive int64
	for i, d := range row {
		digits := d.digits * powersOfTen[decimals-d.decimals]
		if max(digits, -digits) >= digitsLimit {
			return false
		}
		row[i].digits, odd, offFive = digits, odd|digits&1, offFive|digits%5
	}
	unit := int64(1)
	if offFive == 0 {
		unit = 5
	} else if odd == 0 {
		unit = 2
	}
	coded, perTen, previous := append(p.coded, byte(unit)<<4|byte(decimals)), 10/unit, int64(0)
	for _, d := range row {
		if !d.present {
			coded = append(coded, 0)
			continue
		}
		units := d.digits * perTen / 10 // A constant divisor is much faster.
		difference := units - previous
		coded, previous = binary.AppendUvarint(coded, 1+uint64(difference<<1^difference>>63)), units
	}
	p.coded = coded
	return true
}

// parseDecimal reads a value as this package prints it, or the empty text of an absent one.
func parseDecimal(text []byte) (d decimal, ok bool) {
	if len(text) == 0 {
		return d, true
	}
	negative := text[0] == '-'
	if negative {
		text = text[1:]
	}
	if len(text) > len("0.")+maxDecimals {
		return d, false
	}
	for i, c := range text {
		switch {
		case c-'0' <= 9:
			d.digits = 10*d.digits + int64(c-'0')
		case c == '.':
			d.decimals = len(text) - 1 - i
		default:
			return d, false
		}
	}
	if negative {
		d.digits = -d.digits
	}
	d.present = true
	return d, d.decimals <= maxDecimals && negative == (d.digits < 0)
}

// unpack returns the text of a chunk. The caller checks it against its tag.
func unpack(packed []byte) ([]byte, error) {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	coded, err := decompressor.DecodeAll(packed, nil)
	if err != nil {
		return nil, err
	}
	s.text, err = appendDecoded(s.text[:0], coded)
	return append(make([]byte, 0, len(s.text)+valueRoom), s.text...), err
}

func appendDecoded(text, coded []byte) ([]byte, error) {
	var header Chunk
	at, ok := header.parseHeader(coded)
	if !ok {
		return nil, errBadChunk
	}
	text, coded = append(text, coded[:at]...), coded[at:]
	for len(coded) > 0 {
		_, rest, ok := cutSized(coded)
		if !ok || len(rest) == 0 || len(text) > largestChunk {
			return nil, errBadChunk
		}
		text = append(text, coded[:len(coded)-len(rest)]...)
		if form := rest[0]; form == 0 {
			var values []byte
			values, coded, ok = cutSized(rest[1:])
			text = append(text, values...)
		} else {
			text, coded, ok = appendSums(text, rest[1:], header.steps, int64(form>>4), int(form&15))
		}
		if !ok {
			return nil, errBadChunk
		}
	}
	return text, nil
}

// cutSized splits off some bytes that follow their length.
func cutSized(data []byte) (first, rest []byte, ok bool) {
	size, n := binary.Uvarint(data)
	if n <= 0 || size > uint64(len(data)-n) {
		return nil, nil, false
	}
	return data[n:][:size], data[n:][size:], true
}

// appendSums prints the values of one series from their differences, and returns what follows those.
func appendSums(text, coded []byte, steps int, unit int64, decimals int) (_, rest []byte, ok bool) {
	if decimals > maxDecimals || steps > len(coded) {
		return nil, nil, false
	}
	text = slices.Grow(text, steps*valueRoom)
	var digits int64
	for range steps {
		code, n := binary.Uvarint(coded)
		if n <= 0 || code > 4*digitsLimit {
			return nil, nil, false
		}
		text, coded = append(text, 0), coded[n:]
		if code == 0 {
			continue
		}
		zigzag := int64(code - 1)
		digits += unit * (zigzag>>1 ^ -(zigzag & 1))
		size, start := max(digits, -digits), len(text)
		if size >= digitsLimit {
			return nil, nil, false
		}
		if digits < 0 {
			text = append(text, '-')
		}
		text = appendFixed(text, uint64(size), decimals)
		text[start-1] = byte(len(text) - start)
	}
	return text, coded, true
}
