package samples

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// Iterator returns a Prometheus iterator over r. It reuses the one given if it can.
func (r *Run) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	it, ok := reuse.(*iterator)
	if !ok {
		it = new(iterator)
	}
	*it = iterator{run: r}
	return it
}

type iterator struct {
	run *Run
	// float and other index the samples after at.
	float, other int
	at           series.Sample
	kind         chunkenc.ValueType
	err          error
}

func (it *iterator) Next() chunkenc.ValueType {
	r := it.run
	switch {
	case it.float < len(r.T) && (it.other == len(r.Others) || r.T[it.float] < r.Others[it.other].T):
		it.at, it.kind = series.Sample{T: r.T[it.float], F: r.V[it.float]}, chunkenc.ValFloat
		it.float++
	case it.other < len(r.Others):
		it.at, it.kind = r.Others[it.other], chunkenc.ValFloat
		if it.at.H != nil {
			it.kind = chunkenc.ValFloatHistogram
		}
		it.other++
	default:
		it.kind = chunkenc.ValNone
	}
	return it.kind
}

// millis is an alias so that vet does not take Seek for that of io.Seeker.
type millis = int64

func (it *iterator) Seek(t millis) chunkenc.ValueType {
	if it.kind != chunkenc.ValNone && it.at.T >= t || it.Next() == chunkenc.ValNone || it.at.T >= t {
		return it.kind
	}
	floats, _ := slices.BinarySearch(it.run.T[it.float:], t)
	others, _ := slices.BinarySearchFunc(it.run.Others[it.other:], t, compareTime)
	it.float, it.other = it.float+floats, it.other+others
	return it.Next()
}

func (it *iterator) At() (int64, float64) { return it.at.T, it.at.F }
func (it *iterator) AtT() int64           { return it.at.T }
func (it *iterator) AtST() int64          { return 0 }
func (it *iterator) Err() error           { return it.err }

// AtHistogram is never valid, since the iterator reports no integer histograms.
func (it *iterator) AtHistogram(*histogram.Histogram) (int64, *histogram.Histogram) {
	return it.at.T, nil
}

func (it *iterator) AtFloatHistogram(into *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	if into == nil {
		return it.at.T, it.at.H.Copy()
	}
	it.at.H.CopyTo(into)
	return it.at.T, into
}
