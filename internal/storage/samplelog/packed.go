package samplelog

import (
	"crypto/sha256"
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// packedSource is what tells a source that only imports have written from the others of its shape. Packing loses nothing.
type packedSource struct {
	shape *shape
	// spans has each list of spans in its history, encoded.
	spans               string
	shard, blockChanges int32
}

// shape is a source without its name, shard and times: its records, and their metrics. It never changes.
type shape struct {
	source
	key shapeKey
}

type shapeKey [sha256.Size]byte

// packedSourceBytes is about what a packed source takes in its table, apart from its name and spans.
const packedSourceBytes = 96

func (p packedSource) bytes(name plan.Source) int64 {
	return int64(packedSourceBytes + len(name) + len(p.spans))
}

func (s *shape) bytes() int64 {
	_, bytes := s.source.bytes()
	return bytes
}

// importFounder is the first writer of a source that an import has made.
func importFounder(name plan.Source) string { return importer.ID + "/" + string(name) }

func (s *source) isPackable() bool {
	return len(s.parts) == 0 && len(s.writers) == 1 && s.writers[0].Writer == importer && s.home.founder == importFounder(s.name)
}

// pack returns a packable source with a shape of its own.
func pack(src *source) packedSource {
	var spans []byte
	s := &shape{source: source{home: home{region: src.home.region}, first: src.first, mended: src.mended, writers: src.writers}}
	s.history = src.history.withSpans(func(own pane.Spans) pane.Spans {
		spans = appendSpans(spans, own)
		return nil
	})
	s.historyBytes = s.history.shareAll()
	var encoded pieceWriter
	encoded.add(row{home: s.home, first: s.first, mended: s.mended, writers: s.writers, history: s.history})
	s.key = sha256.Sum256(encoded.data)
	return packedSource{shape: s, spans: string(spans), shard: int32(src.home.shard), blockChanges: int32(src.blockChanges)}
}

func (p packedSource) unpack(name plan.Source) *source {
	src := p.shape.source
	src.name = name
	src.home.shard = int(p.shard)
	src.home.founder = importFounder(name)
	src.blockChanges = int(p.blockChanges)
	spans := &varint.Reader{Rest: []byte(p.spans)}
	src.history = src.history.withSpans(func(pane.Spans) pane.Spans {
		own := readSpans(spans)
		src.historyBytes += 16 * len(own)
		return own
	})
	src.latestInBlocks = src.latestTime(math.MaxUint32)
	return &src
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
