package samplelog

import (
	"math"

	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// addition is what a record or a roll-up adds to the tail of one source.
type addition struct {
	period uint32
	// known is how many series the dictionary had before, and defined are those that follow them.
	known   int
	defined definitions
	segment *segment
}

func appendAddition(out []byte, a addition) []byte {
	return append(appendAdditionHead(out, a), a.segment.data...)
}

// appendAdditionHead appends all but the segment's cells, which must follow.
func appendAdditionHead(out []byte, a addition) []byte {
	out = appendCount(out, int(a.period))
	out = appendCount(out, a.known)
	out = appendDefinitions(out, a.defined)
	return appendSegmentHead(out, a.segment)
}

func readAddition(r *varint.Reader) addition {
	a := addition{period: uint32(r.UpTo(math.MaxInt32)), known: r.UpTo(math.MaxInt32), defined: readDefinitions(r)}
	a.segment = readSegment(r, a.known+a.defined.count)
	return a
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
	bytes += int64(64*a.defined.count + 2*len(a.defined.encoded))
	return bytes + a.segment.bytes()
}
