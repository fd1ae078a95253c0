package samplelog

import (
	"math"

	"github.com/pellucid-freight/terrace/internal/platform/varint"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

// addition is what a record or a roll-up adds to the tail of one source.
type addition struct {
	period uint32
	// known is how many series the dictionary had before, and defined are those that follow them.
	known   int
	defined segment.Definitions
	segment *segment.Segment
}

func appendAddition(out []byte, a addition) []byte {
	return append(appendAdditionHead(out, a), a.segment.Data...)
}

// appendAdditionHead appends all but the segment's cells, which must follow.
func appendAdditionHead(out []byte, a addition) []byte {
	out = varint.AppendCount(out, int(a.period))
	out = varint.AppendCount(out, a.known)
	out = segment.AppendDefinitions(out, a.defined)
	return segment.AppendHead(out, a.segment)
}

func readAddition(r *varint.Reader) addition {
	a := addition{period: uint32(r.UpTo(math.MaxInt32)), known: r.UpTo(math.MaxInt32), defined: segment.ReadDefinitions(r)}
	a.segment = segment.Read(r, a.known+a.defined.Count)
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
	bytes += int64(64*a.defined.Count + 2*len(a.defined.Encoded))
	return bytes + a.segment.Bytes()
}
