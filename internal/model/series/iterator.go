package series

import (
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// NewIterator iterates over samples, which are in rising order of time. Its Err returns err.
func NewIterator(samples []Sample, err error) chunkenc.Iterator {
	return &Iterator{samples: samples, at: -1, err: err}
}

// Iterator is a chunkenc.Iterator over a list of samples. It is ready after Reset.
type Iterator struct {
	samples []Sample
	at      int
	err     error
}

// Reset starts again, as NewIterator does.
func (it *Iterator) Reset(samples []Sample, err error) {
	*it = Iterator{samples: samples, at: -1, err: err}
}

func (it *Iterator) kind() chunkenc.ValueType {
	switch {
	case it.at >= len(it.samples):
		return chunkenc.ValNone
	case it.samples[it.at].H != nil:
		return chunkenc.ValFloatHistogram
	}
	return chunkenc.ValFloat
}

func (it *Iterator) Next() chunkenc.ValueType {
	it.at = min(it.at+1, len(it.samples))
	return it.kind()
}

func (it *Iterator) Seek(t millis) chunkenc.ValueType {
	it.at = max(it.at, 0)
	ahead, _ := Find(it.samples[it.at:], t)
	it.at += ahead
	return it.kind()
}

func (it *Iterator) At() (int64, float64) { return it.AtT(), it.samples[it.at].F }
func (it *Iterator) AtT() int64           { return it.samples[it.at].T }
func (*Iterator) AtST() int64             { return 0 }
func (it *Iterator) Err() error           { return it.err }

func (*Iterator) AtHistogram(*histogram.Histogram) (int64, *histogram.Histogram) {
	panic("series: AtHistogram on a sample that is not an integer histogram")
}

func (it *Iterator) AtFloatHistogram(into *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	if into == nil {
		into = &histogram.FloatHistogram{}
	}
	it.samples[it.at].H.CopyTo(into)
	return it.AtT(), into
}

// millis keeps go vet from taking an iterator's Seek for a faulty io.Seeker.
type millis = int64

// At returns the sample that an iterator has just moved to.
func At(it chunkenc.Iterator, kind chunkenc.ValueType) (s Sample) {
	if kind == chunkenc.ValFloat {
		s.T, s.F = it.At()
	} else {
		s.T, s.H = it.AtFloatHistogram(nil)
	}
	return s
}
