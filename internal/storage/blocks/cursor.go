package blocks

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunks"
)

// A cursor reads firstEntries at first, so that its reader can begin, and then twice as many each time.
const (
	firstEntries = 2048
	maxEntries   = 16384
)

// cursor walks over the series that a selection has in one block, a batch at a time.
// It reads the next batch while the present one is in use.
type cursor struct {
	selection *selection
	reader    *reader
	loader    loader

	// These belong to the goroutine that iterates. batch is nil at the end.
	batch *batch
	at    int
	ahead func() (*batch, error)

	// These belong to the goroutine that reads a batch. One does at a time.
	postings *postingsReader
	entries  *entryReader
	// pending entries have been read, and are in no batch yet.
	pending []entry
	count   int
	found   int
	batches int
}

func newCursor(s *selection, r *reader) *cursor {
	c := &cursor{selection: s, reader: r, loader: loader{selection: s, reader: r}, count: firstEntries}
	if s.hints.Limit > 0 {
		c.count = min(s.hints.Limit, firstEntries)
	}
	c.ahead = future(c.readFirstBatch)
	return c
}

// advance moves to the next series.
func (c *cursor) advance() error {
	c.at++
	if c.batch != nil && c.at < len(c.batch.entries) {
		return nil
	}
	c.batch, c.at = nil, 0
	if c.ahead == nil {
		return nil
	}
	next, err := c.ahead()
	if err != nil || next == nil {
		return err
	}
	c.batch, c.ahead = next, nil
	if !next.last {
		ahead := future(c.readLaterBatch)
		c.ahead = ahead
		c.loader.link(next, ahead)
		c.selection.querier.background(func() { _, _ = ahead() })
	}
	return nil
}

func (c *cursor) labels() labels.Labels { return c.batch.entries[c.at].labels }

// readFirstBatch waits until there is room for the block's header. It keeps that only if all the querier's fit at once.
func (c *cursor) readFirstBatch() (*batch, error) {
	ctx, q := c.selection.ctx, c.selection.querier
	leave, err := q.awaitRoom(ctx, c.reader.meta.HeaderBytes)
	if err != nil {
		return nil, err
	}
	defer leave()
	err = c.open(ctx)
	if err != nil {
		return nil, err
	}
	first, err := c.readBatch()
	if q.isWide && c.postings != nil {
		c.postings.header = nil
		c.entries.dropHeader()
	}
	return first, err
}

// readLaterBatch takes turns with the other blocks' cursors if it must read symbols.
func (c *cursor) readLaterBatch() (*batch, error) {
	q := c.selection.querier
	if !q.isWide {
		return c.readBatch()
	}
	leave, err := q.awaitRoom(c.selection.ctx, min(c.reader.meta.HeaderBytes, 2*lookupBytes))
	if err != nil {
		return nil, err
	}
	defer leave()
	return c.readBatch()
}

// readBatch returns nil if there are no more series.
func (c *cursor) readBatch() (*batch, error) {
	ctx := c.selection.ctx
	for len(c.pending) == 0 && !c.exhausted() {
		err := c.readEntries(ctx)
		if err != nil {
			return nil, err
		}
	}
	if c.exhausted() {
		c.dropPostings()
	}
	if len(c.pending) == 0 {
		return nil, nil
	}
	b := &batch{loader: &c.loader, number: c.batches, firsts: make([]int, 1, len(c.pending)+1)}
	var size pageCounter
	for i := 0; i < len(c.pending) && size.bytes <= c.selection.batchBytes; i++ {
		for _, chunk := range c.pending[i].chunks {
			size.add(chunkAddress(chunk))
		}
		b.entries = c.pending[:i+1]
		b.firsts = append(b.firsts, b.firsts[i]+len(c.pending[i].chunks))
	}
	c.pending = c.pending[len(b.entries):]
	c.batches++
	b.last = len(c.pending) == 0 && c.exhausted()
	return b, nil
}

func (c *cursor) exhausted() bool {
	limit := c.selection.hints.Limit
	return c.entries.done() || limit > 0 && c.found >= limit
}

func (c *cursor) open(ctx context.Context) (err error) {
	c.postings, err = c.reader.newPostingsReader(ctx)
	if err != nil {
		return err
	}
	matching, err := c.postings.matching(ctx, c.selection.matchers)
	c.entries = &entryReader{reader: c.reader, header: c.postings.header, postings: matching}
	return err
}

// readEntries fills pending with the next series that have chunks in the selection's span.
func (c *cursor) readEntries(ctx context.Context) error {
	hints := &c.selection.hints
	outside := func(chunk chunks.Meta) bool { return !chunk.OverlapsClosedInterval(hints.Start, hints.End) }
	// An entry takes several times as much once it is decoded.
	bytes := c.selection.batchBytes / 2
	c.pending = nil
	err := c.entries.read(ctx, c.count, bytes, func(name labels.Labels, metas []chunks.Meta) {
		metas = slices.DeleteFunc(metas, outside)
		if len(metas) == 0 {
			return
		}
		if hints.ShardCount == 0 || labels.StableHash(name)%hints.ShardCount == hints.ShardIndex {
			c.pending = append(c.pending, entry{labels: name, chunks: slices.Clone(metas)})
		}
	})
	c.found += len(c.pending)
	c.count = min(2*c.count, maxEntries)
	return err
}

func (c *cursor) dropPostings() {
	if c.postings != nil {
		c.postings.pages.release()
	}
	c.postings = nil
	c.entries = &entryReader{ended: true}
}

// close gives back the cursor's memory. Nothing may be reading.
func (c *cursor) close() {
	c.dropPostings()
	c.loader.close()
}
