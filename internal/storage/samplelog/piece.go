package samplelog

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"unique"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

// A roll-up is stored in pieces, each with some of the sources, so that a takeover reads them side by side.
func pieceName(piece int) string { return fmt.Sprintf("piece-%d", piece) }

const metadataName = "metadata"

// row is what a roll-up says of one source.
type row struct {
	name    plan.Source
	home    home
	first   objectlog.RecordID
	mended  mended
	writers []*writerRow
	// history has the headers since the roll-up before, or all of them in a full roll-up.
	history   history
	additions []addition
}

// pieceWriter encodes rows. Its zero value is an empty piece.
type pieceWriter struct {
	// The piece is earlier, and then data.
	earlier rope
	data    []byte
	metrics metricsCoder
}

// sharedBytes is the size from which a segment's cells are not copied into a piece. Nor are those of a row with several segments.
const sharedBytes = 64 << 10

func (w *pieceWriter) body() rope { return append(slices.Clip(w.earlier), w.data) }

func (w *pieceWriter) size() int64 { return w.earlier.size() + int64(len(w.data)) }

func (w *pieceWriter) add(r row) {
	out := varint.AppendBytes(w.data, r.name)
	out = appendHome(out, r.home)
	out = appendRecordID(out, r.first)
	out = binary.AppendUvarint(out, r.mended.samples)
	out = binary.AppendVarint(out, r.mended.at)
	out = varint.AppendList(out, r.history, func(out []byte, e entry) []byte {
		out = appendRecordID(out, e.last)
		out = appendWriter(out, e.writer.Value())
		out = binary.AppendUvarint(out, e.first)
		out = binary.AppendVarint(out, e.began)
		out = varint.AppendCount(out, int(e.period))
		out = w.metrics.appendChanges(out, e.written)
		return appendSpans(out, e.revised)
	})
	out = varint.AppendList(out, r.writers, func(out []byte, writer *writerRow) []byte {
		out = appendWriter(out, writer.Writer)
		out = binary.AppendVarint(out, writer.wrote)
		out = binary.AppendVarint(out, writer.added)
		return w.metrics.append(out, writer.metrics)
	})
	w.data = varint.AppendList(out, r.additions, func(out []byte, a addition) []byte {
		if len(r.additions) == 1 && len(a.segment.Data) < sharedBytes {
			return appendAddition(out, a)
		}
		w.earlier = append(w.earlier, appendAdditionHead(out, a), a.segment.Data)
		return nil
	})
}

// decodePiece calls use with each row. It keeps nothing of data.
func decodePiece(data []byte, use func(row) error) error {
	r := &varint.Reader{Rest: data}
	var metrics metricsCoder
	for len(r.Rest) > 0 {
		next := row{name: plan.Source(r.Bytes()), home: readHome(r), first: readRecordID(r)}
		next.mended = mended{samples: r.Uint(), at: r.Int()}
		next.history = varint.ReadList(r, func(r *varint.Reader) entry {
			return entry{
				last: readRecordID(r), writer: unique.Make(readWriter(r)), first: r.Uint(), began: r.Int(),
				period: uint32(r.UpTo(math.MaxInt32)), written: metrics.readChanges(r), revised: readSpans(r),
			}
		})
		next.writers = varint.ReadList(r, func(r *varint.Reader) *writerRow {
			return &writerRow{Writer: readWriter(r), wrote: r.Int(), added: r.Int(), metrics: metrics.read(r)}
		})
		next.additions = varint.ReadList(r, readAddition)
		if r.Bad {
			return fmt.Errorf("a row is %w", segment.ErrMalformed)
		}
		err := use(next)
		if err != nil {
			return err
		}
	}
	return nil
}

func verifyChecksum(key string, object []byte) (body []byte, ok bool) {
	if len(object) < 4 {
		return nil, false
	}
	body = object[:len(object)-4]
	return body, binary.LittleEndian.Uint32(object[len(body):]) == rope{body}.checksum(key)
}
