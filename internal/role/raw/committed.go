package raw

import (
	"reflect"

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
// some buckets of a scrape and not the others. So a chunk whose iterator stops short is encoded again.
type committed struct {
	chunks chunks.Iterator
	// cut is what is left of the last chunk that was encoded again.
	cut     chunks.Iterator
	samples chunkenc.Iterator
	at      chunks.Meta
}

func (c *committed) reset(series storage.ChunkSeries) {
	c.chunks, c.cut = series.Iterator(c.chunks), nil
}

func (c *committed) Next() bool {
	for c.cut == nil || !c.cut.Next() {
		if c.Err() != nil || !c.chunks.Next() {
			return false
		}
		c.at, c.cut = c.chunks.At(), nil
		if c.samples = c.at.Chunk.Iterator(c.samples); wholeChunk[reflect.TypeOf(c.samples)] {
			return true
		}
		visible := &storage.SeriesEntry{SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator { return c.samples }}
		c.cut = storage.NewSeriesToChunkEncoder(visible).Iterator(nil)
	}
	c.at = c.cut.At()
	return true
}

func (c *committed) At() chunks.Meta { return c.at }

func (c *committed) Err() error {
	if c.cut != nil && c.cut.Err() != nil {
		return c.cut.Err()
	}
	return c.chunks.Err()
}
