// Package series has the types in which samples are written and refused.
package series

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/model/value"
)

// Series is samples of one series, in rising order of time.
type Series struct {
	Labels   labels.Labels
	Samples  []Sample
	Metadata metadata.Metadata
}

// Sample is a float, or a native histogram if H is set. A staleness marker is a sample too.
type Sample struct {
	T int64
	F float64
	H *histogram.FloatHistogram
}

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

// Times returns the time of each sample.
func Times(samples []Sample) []int64 {
	times := make([]int64, len(samples))
	for i, s := range samples {
		times[i] = s.T
	}
	return times
}

// FloatBytes is Bytes of a float.
const FloatBytes = 18

// Bytes is about what a sample takes, in a request or in memory.
func (s Sample) Bytes() int {
	if s.H == nil {
		return FloatBytes
	}
	return s.H.Size()
}

// Overhead is about what a series takes apart from its samples.
func (s Series) Overhead() int {
	return 64 + int(s.Labels.ByteSize()) + len(s.Metadata.Help) + len(s.Metadata.Unit)
}

// Bytes is about what some series take, in a request or in memory.
func Bytes(series ...Series) (size int) {
	for _, s := range series {
		size += s.Overhead()
		for _, sample := range s.Samples {
			size += sample.Bytes()
		}
	}
	return size
}
