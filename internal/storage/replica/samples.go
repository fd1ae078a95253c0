package replica

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// samples are in rising order of time.
type samples []series.Sample

// last returns the index of the newest sample at or before t, or -1.
func (s samples) last(t int64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].T > t }) - 1
}

// between returns the samples from one time to another, both included.
func (s samples) between(from, to int64) samples {
	s = s[:s.last(to)+1]
	first, _ := series.Find(s, from)
	return s[first:]
}

// newest returns the last sample from one time to another, if there is one.
func (s samples) newest(from, to int64) (_ series.Sample, found bool) {
	s = s.between(from, to)
	if len(s) == 0 {
		return series.Sample{}, false
	}
	return s[len(s)-1], true
}

// liveBetween reports whether there is a sample other than a staleness marker from one time to another.
func (s samples) liveBetween(from, to int64) bool {
	return slices.ContainsFunc(s.between(from, to), isLive)
}

// onlyRise reports whether the samples could be those of a counter that was neither reset nor ended.
func (s samples) onlyRise() bool {
	for i := 1; i < len(s); i++ {
		if trendOf(s[i-1], s[i]) != rising {
			return false
		}
	}
	return true
}

// everRise reports whether any sample is above the one before it.
func (s samples) everRise() bool {
	for i := 1; i < len(s); i++ {
		if trendOf(s[i], s[i-1]) == falling {
			return true
		}
	}
	return false
}

// keepUpWith reports whether there is a sample after each of some others, and no later than the next of those.
func (s samples) keepUpWith(others samples) bool {
	for i := 1; i < len(others); i++ {
		for len(s) > 0 && s[0].T <= others[i-1].T {
			s = s[1:]
		}
		if len(s) == 0 || s[0].T > others[i].T {
			return false
		}
	}
	return true
}

// catchUpWith reports whether the samples begin below an earlier one, only rise, and stay below it for no more than a lag.
func (s samples) catchUpWith(earlier series.Sample) bool {
	past := slices.IndexFunc(s, func(later series.Sample) bool { return trendOf(earlier, later) != falling })
	return past > 0 && s[past-1].T <= earlier.T+lag && s[:past+1].onlyRise()
}

// wasAbove reports whether the newest sample that is a lag older than another has a higher value.
func (s samples) wasAbove(later series.Sample) bool {
	older := s.between(later.T-lookback, later.T-lag)
	return len(older) > 0 && trendOf(older[len(older)-1], later) == falling
}

// intervalAt returns the interval of the live samples in the longest round up to a time, or 0 if the last two are not both live.
// It is the shorter of the last two gaps, since a sample may have been missed.
func (s samples) intervalAt(t int64) (interval int64) {
	recent := s.between(t-longestRound, t)
	for i := len(recent) - 1; i >= max(1, len(recent)-2) && isLive(recent[i]) && isLive(recent[i-1]); i-- {
		gap := recent[i].T - recent[i-1].T
		interval = min(cmp.Or(interval, gap), gap)
	}
	return interval
}

// shortIntervalAt is intervalAt for the rules that must look back no further than nearReach.
func (s samples) shortIntervalAt(t int64) int64 { return s.between(t-nearReach, t).intervalAt(t) }

// overdue reports whether a further sample should have come by a time.
func (s samples) overdue(t int64) bool {
	if len(s) < 2 {
		return false
	}
	before, last := s[len(s)-2], s[len(s)-1]
	return isLive(last) && t-last.T > last.T-before.T+flush
}

// fills reports whether, from one time to another, there is no marker and every silence is shorter than a lag.
func (s samples) fills(from, to int64) bool {
	for _, sample := range s.between(from, to) {
		if sample.Stale() || sample.T-from >= lag {
			return false
		}
		from = sample.T
	}
	return to-from < lag
}

func isLive(s series.Sample) bool { return !s.Stale() }

func marker(t int64) series.Sample {
	return series.Sample{T: t, F: math.Float64frombits(value.StaleNaN)}
}

// trend is what two neighbouring samples would mean in a counter.
type trend int

const (
	// unrelated is for markers, NaN, gauge histograms, and samples of two types.
	unrelated trend = iota
	// rising includes staying the same.
	rising
	falling
)

func trendOf(before, after series.Sample) trend {
	if before.H == nil && after.H == nil {
		switch {
		case after.F >= before.F:
			return rising
		case after.F < before.F:
			return falling
		}
		return unrelated
	}
	first, second := counterHistogram(before), counterHistogram(after)
	switch {
	case first == nil || second == nil:
		return unrelated
	case second.DetectReset(first):
		return falling
	}
	return rising
}

// counterHistogram returns a sample's histogram without the padding of any store, or nil if it has none that can be reset.
func counterHistogram(s series.Sample) *histogram.FloatHistogram {
	if s.H == nil || s.Stale() || s.H.CounterResetHint == histogram.GaugeType {
		return nil
	}
	h := s.H.Copy()
	err := native.Normalize(h)
	if err != nil {
		return nil
	}
	return h
}

// sampleAt returns the sample that an iterator is at. A store's hint of a reset speaks of the sample before in one copy,
// which need not be the one before in the merged series, so it is dropped.
func sampleAt(it chunkenc.Iterator, kind chunkenc.ValueType) series.Sample {
	var s series.Sample
	if kind == chunkenc.ValFloat {
		s.T, s.F = it.At()
		return s
	}
	s.T, s.H = it.AtFloatHistogram(new(histogram.FloatHistogram))
	if s.Stale() {
		return marker(s.T)
	}
	if s.H.CounterResetHint != histogram.GaugeType {
		s.H.CounterResetHint = histogram.UnknownCounterReset
	}
	return s
}
