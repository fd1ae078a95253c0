package blocks

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/index"
)

const (
	// entryAlignment turns the reference of a series into the offset of its entry.
	entryAlignment = 16
	// entryGuess is more than most entries take, and chunkGuess more than any chunk of floats does.
	entryGuess = 512
	chunkGuess = 1040
)

// entryReader reads the entries of some series, in order.
type entryReader struct {
	*reader
	// Once header is nil, each read takes the symbols that it needs from the runs.
	header   *header
	runs     symbolRuns
	postings index.Postings
	// unvisited has the entries that the postings have given, and that no read has visited yet.
	unvisited []address
	// ended is set once the postings have ended.
	ended bool
}

func (r *entryReader) dropHeader() { r.header, r.runs = nil, r.header.runs }

func (r *entryReader) done() bool { return r.ended && len(r.unvisited) == 0 }

// read visits up to count more entries, which lie in about so many bytes, and whose labels take no more than
// about that when they are spelled out. The chunks that visit gets are reused.
func (r *entryReader) read(ctx context.Context, count, bytes int, visit func(labels.Labels, []chunks.Meta)) error {
	starts := r.nextStarts(count, bytes)
	err := r.postings.Err()
	if err != nil {
		return err
	}
	pages, err := r.newPageSet(ctx)
	if err != nil {
		return err
	}
	defer pages.release()
	records, err := pages.readRecords(ctx, starts, entryGuess, 0)
	if err != nil {
		return err
	}
	decoder := index.Decoder{LookupSymbol: r.header.symbol}
	if r.header == nil {
		var symbols someSymbols
		records, symbols, err = r.readSymbols(ctx, r.runs, records, bytes)
		if err != nil {
			return err
		}
		decoder.LookupSymbol = symbols.symbol
	}
	var builder labels.ScratchBuilder
	var metas []chunks.Meta
	for _, record := range records {
		err := decoder.Series(record, &builder, &metas)
		if err != nil {
			return r.malformed(err)
		}
		r.unvisited = r.unvisited[1:]
		name := builder.Labels()
		visit(name, metas)
		bytes -= int(name.ByteSize())
		if bytes < 0 {
			break
		}
	}
	return nil
}

// nextStarts returns up to count unvisited entries, which lie in about so many bytes.
func (r *entryReader) nextStarts(count, bytes int) []address {
	var size pageCounter
	taken := 0
	for ; taken < count && size.bytes <= bytes; taken++ {
		if taken == len(r.unvisited) {
			r.ended = r.ended || !r.postings.Next()
			if r.ended {
				break
			}
			r.unvisited = append(r.unvisited, addressOf(indexFile, int64(r.postings.At())*entryAlignment))
		}
		size.add(r.unvisited[taken])
	}
	return r.unvisited[:taken]
}

// pageCounter adds up the pages in which some rising addresses lie.
type pageCounter struct {
	last  address
	bytes int
}

func (c *pageCounter) add(a address) {
	if c.bytes == 0 || a.page() != c.last {
		c.bytes += pageBytes
	}
	c.last = a.page()
}

func chunkAddress(chunk chunks.Meta) address {
	segment, offset := chunks.BlockChunkRef(chunk.Ref).Unpack()
	return addressOf(segment+1, int64(offset))
}
