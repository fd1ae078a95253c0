package storeapi

import (
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// clip returns a series without its samples before a time.
func clip(s storage.Series, from int64) storage.Series {
	clipped := clippedSeries{s, from}
	if size, ok := s.(sized); ok {
		return struct {
			clippedSeries
			sized
		}{clipped, size}
	}
	return clipped
}

// sized is a series that knows the memory it holds. Readers charge for that.
type sized interface{ Bytes() int }

type clippedSeries struct {
	storage.Series
	from int64
}

func (s clippedSeries) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	if old, ok := reuse.(*clippedIterator); ok {
		reuse = old.Iterator
	}
	return &clippedIterator{Iterator: s.Series.Iterator(reuse), from: s.from}
}

type clippedIterator struct {
	chunkenc.Iterator
	from  int64
	begun bool
}

func (it *clippedIterator) Next() chunkenc.ValueType {
	if !it.begun {
		return it.Seek(it.from)
	}
	return it.Iterator.Next()
}

// millis keeps go vet from taking Seek for io.Seeker's.
type millis = int64

func (it *clippedIterator) Seek(t millis) chunkenc.ValueType {
	it.begun = true
	return it.Iterator.Seek(max(t, it.from))
}
