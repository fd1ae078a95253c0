package rawclient

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
)

const uncounted = "the histogram's count is zero or NaN though it has observations"

// A staleness marker's count means nothing. Here it only decides the form that Encode chooses.
var (
	staleWhole      = &histogram.FloatHistogram{Sum: math.Float64frombits(value.StaleNaN)}
	staleFractional = &histogram.FloatHistogram{Sum: math.Float64frombits(value.StaleNaN), Count: 0.5}
)

// adaptHistograms steers a series around two faults of Cortex 1.21, each of which takes down all of its replicas:
//
//   - It merges late chunks wrongly if a series has several types of sample, and then can neither compact
//     nor start. So staleness markers take the type of the samples around them.
//   - It panics on a float histogram whose count is not above zero. Those are left out, and their times returned.
func (f *foreign) adaptHistograms(s Series) (_ Series, unsafe []int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !slices.ContainsFunc(s.Samples, func(s Sample) bool { return s.H != nil || s.Stale() }) {
		if len(f.stale) > 0 && len(s.Samples) > 0 {
			delete(f.stale, s.Labels.Hash())
		}
		return s, nil
	}
	hash := s.Labels.Hash()
	stale := f.stale[hash]
	if first := slices.IndexFunc(s.Samples, func(s Sample) bool { return !s.Stale() }); first >= 0 {
		stale = staleLike(s.Samples[first])
	}
	adapted := make([]Sample, 0, len(s.Samples))
	for _, sample := range s.Samples {
		switch {
		case !sample.Stale():
			if stale = staleLike(sample); stale == staleFractional && (sample.H.Count <= 0 || math.IsNaN(sample.H.Count)) {
				unsafe = append(unsafe, sample.T)
				continue
			}
		case stale != nil:
			sample.H = stale
		case sample.H != nil:
			sample.H = staleWhole
		}
		adapted = append(adapted, sample)
	}
	if delete(f.stale, hash); stale != nil {
		f.stale[hash] = stale
	}
	s.Samples = adapted
	return s, unsafe
}

// staleLike returns the staleness marker of a sample's type, which is nil for a float.
func staleLike(s Sample) *histogram.FloatHistogram {
	switch {
	case s.H == nil:
		return nil
	case asWhole(s.H) != nil:
		return staleWhole
	}
	return staleFractional
}

// cutAtTypeChange returns each series' first run of floats or of histograms, and what is left.
// A request lists the two apart, so a store would see a series that has both out of order.
func cutAtTypeChange(series []Series) (now, later []Series) {
	now = series
	for i, s := range series {
		if n := slices.IndexFunc(s.Samples, func(o Sample) bool { return (o.H == nil) != (s.Samples[0].H == nil) }); n > 0 {
			if later == nil {
				now = slices.Clone(series)
			}
			now[i].Samples = s.Samples[:n]
			later = append(later, Series{Labels: s.Labels, Samples: s.Samples[n:]})
		}
	}
	return now, later
}
