package pull

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// ResultList is a list in whose code a blank result mostly takes one byte. docs/formats/wire.md describes it.
type ResultList []Result

// The flags of a coded result.
const (
	hasBlocks = 1 << iota
	hasBlank
	hasSameBlank
	hasSamples
	hasFailed
	allResultFlags = 1<<iota - 1
)

// leastBulk is the size from which copying a reply's results costs more than coding the rest of it apart.
const leastBulk = 64 << 10

// Bulk implements wire.Bulky.
func (r PanesReply) Bulk() (_ wire.Bulk, isLarge bool) {
	size := r.Results.codedBytes()
	if size < leastBulk {
		return wire.Bulk{}, false
	}
	type plain PanesReply // It has no methods.
	rest := struct {
		plain
		Results *struct{} `cbor:",omitempty"` // hides the other
	}{plain: plain(r)}
	return wire.Bulk{Field: "Results", Rest: rest, Append: r.Results.AppendBinary, Size: size}, true
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (all ResultList) MarshalBinary() ([]byte, error) { return all.AppendBinary(nil) }

// AppendBinary implements encoding.BinaryAppender.
func (all ResultList) AppendBinary(out []byte) ([]byte, error) {
	return all.appendTo(out, func(_ int, b *summary.Block, out []byte) ([]byte, error) { return b.AppendBinary(out) })
}

// codedBytes returns the room that the list's code needs, unless it has errors or many blank spans.
func (all ResultList) codedBytes() int {
	const resultRoom = 32
	size := binary.MaxVarintLen32 + len(all)
	for _, r := range all {
		for _, b := range r.Blocks {
			size += resultRoom + b.CodedBytes()
		}
	}
	return size
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler, but that long blocks keep data: see summary.ReadBlock.
func (all *ResultList) UnmarshalBinary(data []byte) (err error) {
	*all, err = readResults(data, func(_ int, data []byte) (*summary.Block, error) { return summary.ReadBlock(data) })
	return err
}

// appendTo appends the code of the list. appendBlock is told the index of the block's result.
func (all ResultList) appendTo(out []byte, appendBlock func(int, *summary.Block, []byte) ([]byte, error)) (_ []byte, err error) {
	out = binary.AppendUvarint(slices.Grow(out, all.codedBytes()), uint64(len(all)))
	var lastBlank pane.Spans
	for i, r := range all {
		if r.Err != nil {
			out = appendText(appendText(append(out, hasFailed), string(r.Err.Code)), r.Err.Message)
			continue
		}
		flags := len(out)
		out = append(out, 0)
		if r.Samples != 0 {
			out[flags] |= hasSamples
			out = binary.AppendVarint(out, r.Samples)
		}
		switch {
		case len(r.Blank) == 0:
		case slices.Equal(r.Blank, lastBlank):
			out[flags] |= hasSameBlank
		default:
			out[flags] |= hasBlank
			out, lastBlank = appendSpans(out, r.Blank), r.Blank
		}
		if len(r.Blocks) > 0 {
			out[flags] |= hasBlocks
			out = binary.AppendUvarint(out, uint64(len(r.Blocks)))
		}
		for _, b := range r.Blocks {
			start := len(out) + 4
			out, err = appendBlock(i, b, binary.LittleEndian.AppendUint32(out, 0))
			if err != nil {
				return nil, err
			}
			binary.LittleEndian.PutUint32(out[start-4:], uint32(len(out)-start))
		}
	}
	return out, nil
}

func appendText(out []byte, text string) []byte {
	return append(binary.AppendUvarint(out, uint64(len(text))), text...)
}

func appendSpans(out []byte, spans pane.Spans) []byte {
	out = binary.AppendUvarint(out, uint64(len(spans)))
	for _, span := range spans {
		out = binary.AppendVarint(binary.AppendVarint(out, span.From), span.To-span.From)
	}
	return out
}

var errResults = errors.New("the list of results is malformed, or too long")

// readResults makes a block that cannot be read the failure of its own result. A reply carries the results of
// many summaries, and the same bad block would come again in every round.
func readResults(data []byte, readBlock func(int, []byte) (*summary.Block, error)) (ResultList, error) {
	r := varint.Reader{Rest: data}
	count := r.UpTo(min(len(data), maxWants))
	all := slices.Grow(ResultList(nil), count)[:count]
	var lastBlank pane.Spans
	for i := range all {
		result, flags := &all[i], r.UpTo(allResultFlags)
		if flags&hasFailed != 0 {
			result.Err = &wire.Error{Code: wire.Code(readText(&r)), Message: readText(&r)}
			continue
		}
		if flags&hasSamples != 0 {
			result.Samples = r.Int()
		}
		if flags&hasBlank != 0 {
			lastBlank = readSpans(&r)
		}
		if flags&(hasBlank|hasSameBlank) != 0 {
			result.Blank = lastBlank
		}
		if flags&hasBlocks != 0 {
			result.readBlocks(&r, func(data []byte) (*summary.Block, error) { return readBlock(i, data) })
		}
	}
	if !r.Done() {
		return nil, errResults
	}
	return all, nil
}

func readSpans(r *varint.Reader) pane.Spans {
	spans := make([]pane.Span, r.Count())
	for i := range spans {
		from := r.Int()
		spans[i] = pane.Span{From: from, To: from + r.Int()}
	}
	return pane.Set(spans...)
}

func (r *Result) readBlocks(from *varint.Reader, read func([]byte) (*summary.Block, error)) {
	var failure error
	for range from.Count() {
		length := from.Take(4)
		if from.Bad {
			return
		}
		data := from.Take(int(binary.LittleEndian.Uint32(length)))
		if failure != nil {
			continue
		}
		failure = guard.Run(func() error {
			b, err := read(data)
			r.Blocks = append(r.Blocks, b)
			return err
		})
	}
	if failure != nil {
		*r = Result{Err: wire.ErrorOf(failure)}
	}
}

// readText returns valid UTF-8, since an error is passed on in CBOR.
func readText(r *varint.Reader) string { return strings.ToValidUTF8(string(r.Bytes()), "?") }
