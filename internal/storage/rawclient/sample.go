package rawclient

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// Conflict is the cause of a refusal when the store holds another value at the same time.
const Conflict = "a different value is already stored at that time, and the first one is kept"

// Stale reports whether s is a staleness marker.
func (s Sample) Stale() bool {
	if s.H != nil {
		return value.IsStaleNaN(s.H.Sum)
	}
	return value.IsStaleNaN(s.F)
}

// Same reports whether two samples have one value, allowing for what a TSDB changes: it gives
// a staleness marker the type of the sample before it, and pads histograms with empty buckets.
func (s Sample) Same(o Sample) bool {
	switch {
	case s.Stale() || o.Stale():
		return s.Stale() == o.Stale()
	case s.H == nil || o.H == nil:
		return s.H == o.H && math.Float64bits(s.F) == math.Float64bits(o.F)
	}
	return s.H.Equals(o.H) || s.H.Copy().Compact(0).Equals(o.H.Copy().Compact(0))
}

// Family returns the name that the series' metadata belongs to.
func (s Series) Family() string {
	name := s.Labels.Get(model.MetricNameLabel)
	switch s.Metadata.Type {
	case model.MetricTypeHistogram, model.MetricTypeGaugeHistogram, model.MetricTypeSummary:
		if len(s.Samples) == 0 || s.Samples[0].H != nil {
			return name
		}
		for _, suffix := range []string{"_bucket", "_sum", "_count"} {
			if family, ok := strings.CutSuffix(name, suffix); ok {
				return family
			}
		}
	}
	return name
}

// Find returns the place of the sample at time t in samples, or the place that it would take.
func Find(samples []Sample, t int64) (int, bool) {
	return slices.BinarySearchFunc(samples, t, func(s Sample, t int64) int { return cmp.Compare(s.T, t) })
}

// listSeries is a storage.Series over samples that are made on demand.
type listSeries struct {
	labels  labels.Labels
	samples func() ([]Sample, error)
}

func (s listSeries) Labels() labels.Labels { return s.labels }

func (s listSeries) Iterator(chunkenc.Iterator) chunkenc.Iterator {
	samples, err := s.samples()
	return &listIterator{samples: samples, at: -1, err: err}
}

type listIterator struct {
	samples []Sample
	at      int
	err     error
}

func (it *listIterator) kind() chunkenc.ValueType {
	switch {
	case it.at >= len(it.samples):
		return chunkenc.ValNone
	case it.samples[it.at].H != nil:
		return chunkenc.ValFloatHistogram
	}
	return chunkenc.ValFloat
}

func (it *listIterator) Next() chunkenc.ValueType {
	it.at = min(it.at+1, len(it.samples))
	return it.kind()
}

func (it *listIterator) Seek(t millis) chunkenc.ValueType {
	it.at = max(it.at, 0)
	ahead, _ := Find(it.samples[it.at:], t)
	it.at += ahead
	return it.kind()
}

func (it *listIterator) At() (int64, float64) { return it.AtT(), it.samples[it.at].F }
func (it *listIterator) AtT() int64           { return it.samples[it.at].T }
func (*listIterator) AtST() int64             { return 0 }
func (it *listIterator) Err() error           { return it.err }

func (*listIterator) AtHistogram(*histogram.Histogram) (int64, *histogram.Histogram) {
	panic("rawclient: AtHistogram on a sample that is not an integer histogram")
}

func (it *listIterator) AtFloatHistogram(into *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	if into == nil {
		into = &histogram.FloatHistogram{}
	}
	it.samples[it.at].H.CopyTo(into)
	return it.AtT(), into
}

// millis keeps go vet from taking an iterator's Seek for a faulty io.Seeker.
type millis = int64

// Times returns the time of each sample.
func Times(samples []Sample) []int64 {
	times := make([]int64, len(samples))
	for i, s := range samples {
		times[i] = s.T
	}
	return times
}
