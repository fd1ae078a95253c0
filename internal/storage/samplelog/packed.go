package samplelog

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// packedSource is what tells a source with no tail from the others of its shape. Packing loses nothing.
type packedSource struct {
	shape *shape
	// own has what the shape lacks, encoded. If the source is idle, its newest record and its times come first.
	own                 string
	shard, blockChanges int32
}

// shape is a source without its name, shard and times: its writers, and the metrics of its records. It never changes.
// The sources of one import share their records too, so those are part of their shape.
type shape struct {
	source
	// foundedByImport stands for a founder that differs for each source.
	foundedByImport bool
	key             shapeKey
}

type shapeKey [sha256.Size]byte

// packedSourceBytes is about what a packed source takes in its table, apart from its name and what is its own.
const packedSourceBytes = 96

func (p packedSource) bytes(name plan.Source) int64 {
	return int64(packedSourceBytes + len(name) + len(p.own))
}

func (s *shape) bytes() int64 {
	_, bytes := s.source.bytes()
	return bytes
}

// importFounder is the first writer of a source that an import has made.
func importFounder(name plan.Source) string { return importer.ID + "/" + string(name) }

// isImported reports whether only imports have written the source.
func (s *source) isImported() bool {
	return len(s.parts) == 0 && len(s.writers) == 1 && s.writers[0].Writer == importer && s.home.founder == importFounder(s.name)
}

// pack returns a source that is imported or idle, with a shape of its own.
func pack(src *source) packedSource {
	s := &shape{source: source{home: src.home, first: src.first, mended: src.mended, writers: src.writers, idle: !src.isImported()}}
	s.home.shard = 0
	if src.home.founder == importFounder(src.name) {
		s.home.founder, s.foundedByImport = "", true
	}
	var own []byte
	if s.idle {
		own = appendOutline(own, src.outline())
	}
	s.history = src.history.withSpans(func(spans pane.Spans) pane.Spans {
		own = appendSpans(own, spans)
		return nil
	})
	if s.idle {
		own = s.moveRecordsTo(own)
	}
	s.historyBytes = s.history.shareAll()
	var encoded pieceWriter
	encoded.add(row{home: s.home, first: s.first, mended: s.mended, writers: s.writers, history: s.history})
	s.key = sha256.Sum256(fmt.Append(encoded.data, s.idle, s.foundedByImport))
	return packedSource{shape: s, own: string(own), shard: int32(src.home.shard), blockChanges: int32(src.blockChanges)}
}

func (p packedSource) unpack(name plan.Source) *source {
	src := p.shape.source
	src.name = name
	src.home.shard = int(p.shard)
	if p.shape.foundedByImport {
		src.home.founder = importFounder(name)
	}
	src.blockChanges = int(p.blockChanges)
	own := &varint.Reader{Rest: []byte(p.own)}
	if src.idle {
		readOutline(own)
	}
	src.history = src.history.withSpans(func(pane.Spans) pane.Spans {
		spans := readSpans(own)
		src.historyBytes += 16 * len(spans)
		return spans
	})
	if src.idle {
		src.readRecords(own)
	}
	src.latestInBlocks = src.latestTime(math.MaxUint32)
	return &src
}

// moveRecordsTo appends the numbers and times of a source's records, and leaves them zero. Nobody else may have its history.
func (s *source) moveRecordsTo(out []byte) []byte {
	out = appendRecordID(out, s.first)
	out = binary.AppendUvarint(out, s.mended.samples)
	out = binary.AppendVarint(out, s.mended.at)
	s.first, s.mended = objectlog.RecordID{}, mended{}
	for i := range s.history {
		e := &s.history[i]
		out = appendRecordID(out, e.last)
		out = binary.AppendUvarint(out, e.first)
		out = binary.AppendVarint(out, e.began)
		out = varint.AppendCount(out, int(e.period))
		*e = entry{writer: e.writer, written: e.written}
	}
	s.writers = slices.Clone(s.writers)
	for i, w := range s.writers {
		out = binary.AppendVarint(out, w.wrote)
		out = binary.AppendVarint(out, w.added)
		out = binary.AppendUvarint(out, w.since)
		s.writers[i] = &writerRow{Writer: w.Writer, metrics: w.metrics}
	}
	return out
}

// readRecords reverses moveRecordsTo.
func (s *source) readRecords(r *varint.Reader) {
	s.first = readRecordID(r)
	s.mended = mended{samples: r.Uint(), at: r.Int()}
	for i := range s.history {
		e := &s.history[i]
		e.last, e.first, e.began, e.period = readRecordID(r), r.Uint(), r.Int(), uint32(r.Uint())
	}
	s.writers = slices.Clone(s.writers)
	for i, w := range s.writers {
		s.writers[i] = &writerRow{Writer: w.Writer, metrics: w.metrics, wrote: r.Int(), added: r.Int(), since: r.Uint()}
	}
}

// withSpans returns a copy in which each list of spans is replaced, always in the same order.
func (h history) withSpans(replace func(pane.Spans) pane.Spans) history {
	h = slices.Clone(h)
	for i := range h {
		e := &h[i]
		e.written = slices.Clone(e.written)
		for j := range e.written {
			e.written[j].Spans = replace(e.written[j].Spans)
		}
		e.revised = replace(e.revised)
	}
	return h
}

// outline is what a search of the table can know of a source without unpacking it.
type outline struct {
	// seq and wrote are of its newest record.
	seq   uint64
	wrote int64
	// times covers its samples.
	times pane.Span
}

func (s *source) outline() outline {
	o := outline{seq: s.newest().Seq, wrote: s.newest().Time, times: pane.Span{From: math.MaxInt64, To: math.MinInt64}}
	for i := range s.history {
		for _, change := range s.history[i].written {
			o.cover(change.Spans.Hull())
		}
	}
	return o
}

func (o *outline) cover(span pane.Span) {
	if !span.Empty() {
		o.times = pane.Span{From: min(o.times.From, span.From), To: max(o.times.To, span.To)}
	}
}

// lastHeard is the time of its newest record or its newest sample, whichever is later.
func (o outline) lastHeard() int64 { return max(o.wrote, o.times.To) }

func (p packedSource) outline() outline {
	// An outline is at most four numbers, and copying no more keeps this off the heap.
	var buffer [4 * binary.MaxVarintLen64]byte
	if p.shape.idle {
		return readOutline(&varint.Reader{Rest: buffer[:copy(buffer[:], p.own)]})
	}
	o := p.shape.outline()
	for own := (&varint.Reader{Rest: []byte(p.own)}); len(own.Rest) > 0; {
		o.cover(readSpans(own).Hull())
	}
	return o
}

func (p packedSource) newestSeq() uint64 {
	if p.shape.idle {
		return p.outline().seq
	}
	return p.shape.newest().Seq
}

func appendOutline(out []byte, o outline) []byte {
	out = binary.AppendUvarint(out, o.seq)
	out = binary.AppendVarint(out, o.wrote)
	out = binary.AppendVarint(out, o.times.From)
	return binary.AppendVarint(out, o.times.To)
}

func readOutline(r *varint.Reader) outline {
	return outline{seq: r.Uint(), wrote: r.Int(), times: pane.Span{From: r.Int(), To: r.Int()}}
}
