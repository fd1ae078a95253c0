package pull

import (
	"encoding/binary"
	"errors"

	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// Wants is a list that is coded in about two bytes each, since a call for a large plan has thousands with one span.
// docs/formats/wire.md describes the code.
type Wants []Want

// The flags of a coded want. The first three say which fields differ from those of the want before, and follow.
const (
	otherGeneration = 1 << iota
	otherPartition
	otherSpan
	isCoarse
	allFlags = 1<<iota - 1
)

// MarshalBinary implements encoding.BinaryMarshaler.
func (all Wants) MarshalBinary() ([]byte, error) {
	data := binary.AppendUvarint(make([]byte, 0, 2*len(all)+32), uint64(len(all)))
	var last Want
	for _, w := range all {
		flags := len(data)
		data = binary.AppendVarint(append(data, 0), int64(w.Key.Summary-last.Key.Summary))
		if w.Key.Generation != last.Key.Generation {
			data[flags] |= otherGeneration
			data = binary.AppendUvarint(data, w.Key.Generation)
		}
		if w.Key.Partition != last.Key.Partition {
			data[flags] |= otherPartition
			data = binary.AppendVarint(data, int64(w.Key.Partition))
		}
		if w.Span != last.Span {
			data[flags] |= otherSpan
			data = binary.AppendVarint(data, w.Span.From-last.Span.From)
			data = binary.AppendVarint(data, w.Span.To-last.Span.To)
		}
		if w.Coarse {
			data[flags] |= isCoarse
		}
		last = w
	}
	return data, nil
}

// maxWants bounds what a request of a few bytes for each can make its reader allocate.
const maxWants = 1 << 20

var errWants = errors.New("the list of wanted panes is malformed, or too long")

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (all *Wants) UnmarshalBinary(data []byte) error {
	r := varint.Reader{Rest: data}
	count := r.Count()
	if count > maxWants {
		return errWants
	}
	*all = nil
	if count > 0 {
		*all = make(Wants, count)
	}
	var w Want
	for i := range count {
		flags := r.UpTo(allFlags)
		w.Key.Summary += int(r.Int())
		if flags&otherGeneration != 0 {
			w.Key.Generation = r.Uint()
		}
		if flags&otherPartition != 0 {
			w.Key.Partition = int(r.Int())
		}
		if flags&otherSpan != 0 {
			w.Span.From += r.Int()
			w.Span.To += r.Int()
		}
		w.Coarse = flags&isCoarse != 0
		(*all)[i] = w
	}
	if !r.Done() {
		return errWants
	}
	return nil
}
