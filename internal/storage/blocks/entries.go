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
	header   *header
	postings index.Postings
	// done is set once the postings have ended.
	done bool
}

// read visits up to count more entries, which lie in about so many bytes. The arguments of visit are reused.
func (r *entryReader) read(ctx context.Context, count, bytes int, visit func(*labels.ScratchBuilder, []chunks.Meta)) error {
	var starts []address
	var size pageCounter
	for len(starts) < count && size.bytes <= bytes {
		r.done = !r.postings.Next()
		if r.done {
			break
		}
		start := addressOf(indexFile, int64(r.postings.At())*entryAlignment)
		starts = append(starts, start)
		size.add(start)
	}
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
	var builder labels.ScratchBuilder
	var metas []chunks.Meta
	for _, record := range records {
		err := decoder.Series(record, &builder, &metas)
		if err != nil {
			return r.malformed(err)
		}
		visit(&builder, metas)
	}
	return nil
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
