package blocks

import (
	"sync"

	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"

	"github.com/pellucid-freight/terrace/internal/platform/guard"
)

// batch is series of one block whose chunks are read together.
type batch struct {
	loader *loader
	number int
	last   bool
	// The chunks of entries[i] are those of the batch from firsts[i] to firsts[i+1].
	entries []entry
	firsts  []int
	// next returns the batch after this one, if any. The loader's mutex guards it.
	next func() (*batch, error)
}

// loader reads the chunks of a cursor's batches, once they are asked for.
//
// PromQL lists all series before it reads any, and a look-up never reads them. So a series does not hold its chunks.
// The loader holds those of the newest batch that was asked for, and reads those of the next meanwhile.
// A series of an earlier batch is read by itself.
type loader struct {
	selection *selection
	reader    *reader

	mu sync.Mutex
	// begun counts the batches up to the newest that was asked for.
	begun int
	// current has the chunks of that batch, until each of its series has been read.
	current *loaded
	unread  int
	// ahead returns the chunks of the batch after it.
	ahead func() (*loaded, error)
}

// loaded is the chunks of some entries, or why they could not be read.
type loaded struct {
	pages   *pageSet
	records [][]byte
	err     error
}

func (l *loaded) release() {
	if l != nil && l.pages != nil {
		l.pages.release()
	}
}

func (l *loader) link(b *batch, next func() (*batch, error)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	b.next = next
}

// appendChunks appends the chunks of a batch's series i, with their data.
func (l *loader) appendChunks(dst []chunks.Meta, b *batch, i int) ([]chunks.Meta, error) {
	records, err := l.records(b, i)
	if err != nil {
		return nil, err
	}
	for j, chunk := range b.entries[i].chunks {
		chunk.Chunk, err = chunkenc.FromData(chunkenc.Encoding(records[j][0]), records[j][1:])
		if err != nil {
			return nil, l.reader.malformed(err)
		}
		dst = append(dst, chunk)
	}
	return dst, nil
}

func (l *loader) records(b *batch, i int) ([][]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	err := l.selection.ctx.Err()
	if err != nil {
		return nil, err
	}
	if b.number >= l.begun {
		l.begin(b)
	}
	current := l.current
	if b.number < l.begun-1 || current == nil {
		single := l.load(b.entries[i : i+1])
		defer single.release()
		return single.records, single.err
	}
	if current.err != nil {
		return nil, current.err
	}
	l.unread--
	if l.unread == 0 {
		current.release()
		l.current = nil
	}
	return current.records[b.firsts[i]:b.firsts[i+1]], nil
}

// begin makes b the current batch.
func (l *loader) begin(b *batch) {
	l.current.release()
	l.current = l.takeAhead()
	if l.current == nil || b.number > l.begun {
		l.current.release()
		l.current = l.load(b.entries)
	}
	l.begun = b.number + 1
	l.unread = len(b.entries)

	next := b.next
	b.next = nil
	if next == nil {
		return
	}
	ahead := future(func() (*loaded, error) {
		following, err := next()
		if err != nil || following == nil {
			return nil, err
		}
		return l.load(following.entries), nil
	})
	l.ahead = ahead
	l.selection.querier.background(func() { _, _ = ahead() })
}

// takeAhead returns nil if no batch was read ahead.
func (l *loader) takeAhead() *loaded {
	if l.ahead == nil {
		return nil
	}
	// An error here is from reading the batch's entries, which the cursor reports.
	result, _ := l.ahead()
	l.ahead = nil
	return result
}

func (l *loader) load(entries []entry) *loaded {
	starts := make([]address, 0, len(entries))
	for _, e := range entries {
		for _, chunk := range e.chunks {
			starts = append(starts, chunkAddress(chunk))
		}
	}
	result := &loaded{}
	result.err = guard.Run(func() (err error) {
		result.pages, err = l.reader.newPageSet(l.selection.ctx)
		if err != nil {
			return err
		}
		result.records, err = result.pages.readRecords(l.selection.ctx, starts, chunkGuess, chunks.ChunkEncodingSize)
		return err
	})
	return result
}

func (l *loader) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.current.release()
	l.current = nil
	l.takeAhead().release()
}
