package samplelog

import (
	"encoding/binary"
	"fmt"
	"math"
	"unique"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// A roll-up is stored in pieces, each with some of the sources, so that a takeover reads them side by side.
// A piece is three objects: its rows, a second copy of those, and its segments. Later roll-ups and records cannot be
// read without the rows, whereas the loss of the segments costs only their own samples.
const (
	rowsObject     = "rows"
	copySuffix     = "-copy"
	segmentsObject = "segments"
	metadataObject = "metadata"
)

func pieceKey(folder string, piece int, object string) string {
	return fmt.Sprintf("%s%d-%s", folder, piece, object)
}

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
	rows, segments []byte
	metrics        metricsCoder
}

func (w *pieceWriter) bytes() int { return len(w.rows) + len(w.segments) }

func (w *pieceWriter) add(r row) {
	out := appendBytes(w.rows, r.name)
	out = appendHome(out, r.home)
	out = appendRecordID(out, r.first)
	out = binary.AppendUvarint(out, r.mended.samples)
	out = binary.AppendVarint(out, r.mended.at)
	out = appendList(out, r.history, func(out []byte, e entry) []byte {
		out = appendRecordID(out, e.last)
		out = appendWriter(out, e.writer.Value())
		out = binary.AppendUvarint(out, e.first)
		out = binary.AppendVarint(out, e.began)
		out = appendCount(out, int(e.period))
		out = w.metrics.appendChanges(out, e.written)
		return appendSpans(out, e.revised)
	})
	out = appendList(out, r.writers, func(out []byte, writer *writerRow) []byte {
		out = appendWriter(out, writer.Writer)
		out = binary.AppendVarint(out, writer.wrote)
		out = binary.AppendVarint(out, writer.added)
		return w.metrics.append(out, writer.metrics)
	})
	w.rows = appendList(out, r.additions, appendDefinitions)
	for _, a := range r.additions {
		w.segments = appendSegment(w.segments, a.segment)
	}
}

// decodeRows returns rows whose additions have no segments yet.
func decodeRows(data []byte) (rows []row, err error) {
	r := &varint.Reader{Rest: data}
	var metrics metricsCoder
	for len(r.Rest) > 0 {
		next := row{name: plan.Source(r.Bytes()), home: readHome(r), first: readRecordID(r)}
		next.mended = mended{samples: r.Uint(), at: r.Int()}
		next.history = readList(r, func(r *varint.Reader) entry {
			return entry{
				last: readRecordID(r), writer: unique.Make(readWriter(r)), first: r.Uint(), began: r.Int(),
				period: uint32(r.UpTo(math.MaxInt32)), written: metrics.readChanges(r), revised: readSpans(r),
			}
		})
		next.writers = readList(r, func(r *varint.Reader) *writerRow {
			return &writerRow{Writer: readWriter(r), wrote: r.Int(), added: r.Int(), metrics: metrics.read(r)}
		})
		next.additions = readList(r, readDefinitions)
		rows = append(rows, next)
	}
	if !r.Done() {
		return nil, fmt.Errorf("the rows of a roll-up are %w", errMalformed)
	}
	return rows, nil
}

// attachSegments gives the additions of rows their segments, which share the memory of data.
func attachSegments(rows []row, data []byte) error {
	r := &varint.Reader{Rest: data}
	for _, row := range rows {
		for i := range row.additions {
			a := &row.additions[i]
			a.segment = readSegment(r, a.known+len(a.defined))
		}
	}
	if !r.Done() {
		return fmt.Errorf("the segments of a roll-up are %w", errMalformed)
	}
	return nil
}

// seal appends a checksum. That covers the key too, so that one object cannot pass for another.
func seal(key string, body []byte) []byte {
	return binary.LittleEndian.AppendUint32(body, checksum(key, body))
}

func unseal(key string, object []byte) (body []byte, ok bool) {
	if len(object) < 4 {
		return nil, false
	}
	body = object[:len(object)-4]
	return body, binary.LittleEndian.Uint32(object[len(body):]) == checksum(key, body)
}

func checksum(key string, body []byte) uint32 {
	return durable.Checksum(body) ^ durable.Checksum([]byte(key))
}
