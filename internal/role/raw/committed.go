package raw

import (
	"reflect"
	"slices"

	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
)

// wholeChunk has the types of iterator that yield every sample in a chunk's bytes.
var wholeChunk = func() map[reflect.Type]bool {
	types := map[reflect.Type]bool{}
	for encoding := range chunkenc.Encoding(16) {
		if empty, err := chunkenc.NewEmptyChunk(encoding); err == nil {
			types[reflect.TypeOf(empty.Iterator(nil))] = true
		}
	}
	return types
}()

// committed yields a series' chunks without the samples of writes that ended after the read began.
//
// The TSDB hides those from a head chunk's iterator, but not from its bytes. A read that sent the bytes could show
// some buckets of a scrape and not the others. So a chunk whose iterator stops short is encoded again, and
// so is one with late samples that the snapshot hides.
type committed struct {
	snapshot *snapshot
	chunks   chunks.Iterator
	hidden   []int64
	// cut is what is left of the last chunk that was encoded again.
	cut     chunks.Iterator
	samples chunkenc.Iterator
	at      chunks.Meta
	err     error
}

func (c *committed) reset(series storage.ChunkSeries) {
	c.chunks, c.cut = series.Iterator(c.chunks), nil
	c.hidden, c.err = c.snapshot.hidden(series.Labels())
}

func (c *committed) Next() bool {
	for c.cut == nil || !c.cut.Next() {
		if c.Err() != nil || !c.chunks.Next() {
			return false
		}
		c.at, c.cut = c.chunks.At(), nil
		next, _ := slices.BinarySearch(c.hidden, c.at.MinTime)
		shown := next == len(c.hidden) || c.hidden[next] > c.at.MaxTime
		if c.samples = c.at.Chunk.Iterator(c.samples); shown && wholeChunk[reflect.TypeOf(c.samples)] {
			return true
		}
		visible := &storage.SeriesEntry{SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator { return without{c.samples, c.hidden} }}
		c.cut = storage.NewSeriesToChunkEncoder(visible).Iterator(nil)
	}
	c.at = c.cut.At()
	return true
}

func (c *committed) At() chunks.Meta { return c.at }

func (c *committed) Err() error {
	if c.err != nil {
		return c.err
	}
	if c.cut != nil && c.cut.Err() != nil {
		return c.cut.Err()
	}
	return c.chunks.Err()
}
