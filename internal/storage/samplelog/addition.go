package samplelog

import (
	"math"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// addition is what a record or a roll-up adds to the tail of one source.
type addition struct {
	period uint32
	// known is how many series the dictionary had before, and defined are those that follow them.
	known   int
	defined []labels.Labels
	segment *segment
}

func appendAddition(out []byte, a addition) []byte {
	out = appendCount(out, int(a.period))
	out = appendCount(out, a.known)
	out = appendDefinitions(out, a.defined)
	return appendSegment(out, a.segment)
}

func readAddition(r *varint.Reader) addition {
	a := addition{period: uint32(r.UpTo(math.MaxInt32)), known: r.UpTo(math.MaxInt32), defined: readDefinitions(r)}
	a.segment = readSegment(r, a.known+len(a.defined))
	return a
}

func appendDefinitions(out []byte, defined []labels.Labels) []byte {
	if len(defined) == 0 {
		return appendCount(out, 0)
	}
	plain := appendList(nil, defined, func(out []byte, series labels.Labels) []byte {
		out = appendCount(out, series.Len())
		series.Range(func(l labels.Label) {
			out = appendBytes(out, l.Name)
			out = appendBytes(out, l.Value)
		})
		return out
	})
	return appendBytes(out, s2.EncodeSnappy(nil, plain))
}

// snappyRatio bounds how far Snappy can compress: three bytes stand for 64 at most.
const snappyRatio = 22

func readDefinitions(r *varint.Reader) []labels.Labels {
	packed := r.Bytes()
	if len(packed) == 0 {
		return nil
	}
	size, err := s2.DecodedLen(packed)
	if err != nil || size > snappyRatio*len(packed) {
		r.Fail()
		return nil
	}
	plain, err := s2.Decode(nil, packed)
	if err != nil {
		r.Fail()
		return nil
	}
	// The builder copies what it keeps, so one string can back every name and value.
	text := string(plain)
	inner := &varint.Reader{Rest: plain}
	next := func() string {
		length := len(inner.Take(inner.UpTo(maxLabelBytes)))
		end := len(text) - len(inner.Rest)
		return text[end-length : end]
	}
	var builder labels.ScratchBuilder
	defined := readList(inner, func(r *varint.Reader) labels.Labels {
		builder.Reset()
		for range r.UpTo(min(maxLabelBytes, len(r.Rest))) {
			name := next()
			builder.Add(name, next())
		}
		return builder.Labels()
	})
	if !inner.Done() {
		r.Fail()
	}
	return defined
}

// newPartBytes is about what the smallest part takes, with a new source.
const newPartBytes = 2048

// bytes is about what the addition adds to memory.
func (a addition) bytes() (bytes int64) {
	if a.segment == nil {
		return 0
	}
	if a.known == 0 {
		bytes = newPartBytes
	}
	for _, series := range a.defined {
		bytes += 64 + int64(series.ByteSize())
	}
	return bytes + a.segment.bytes()
}
