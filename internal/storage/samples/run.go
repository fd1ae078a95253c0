package samples

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// Run is samples of one series in rising order of time, laid out for kernels. Its zero value is empty.
type Run struct {
	// T and V are the floats, less staleness markers.
	T []int64
	V []float64
	// Others are the staleness markers and native histograms.
	Others []series.Sample
	// Outlines are the stretches of which T and V hold only the first and the last float.
	Outlines []Outline
	// Wild may be set only if there are no outlines, and is set if there is a native histogram or
	// a float that is NaN, infinite or large enough for a sum to overflow.
	Wild bool
	// Histograms may be nil.
	Histograms *Arena
}

// Outline stands for neighbouring floats that were not decoded.
type Outline struct {
	// At is the index in T and V of the first. The last follows it.
	At    int
	Count int
	// Totals is set only if it was needed.
	Totals
}

// Reset empties r and keeps its memory.
func (r *Run) Reset() {
	clear(r.Others)
	r.Histograms.reset()
	r.T, r.V, r.Others, r.Outlines, r.Wild = r.T[:0], r.V[:0], r.Others[:0], r.Outlines[:0], false
}

// Append adds a sample that is newer than all in r.
func (r *Run) Append(s series.Sample) {
	r.Wild = r.Wild || isWild(s)
	if s.H != nil || value.IsStaleNaN(s.F) {
		r.Others = append(r.Others, s)
	} else {
		r.T, r.V = append(r.T, s.T), append(r.V, s.F)
	}
}

func isWild(s series.Sample) bool {
	return s.H != nil || IsWild(s.F) && !value.IsStaleNaN(s.F)
}

// IsWild reports whether a float makes its run wild.
func IsWild(v float64) bool { return !(math.Abs(v) < huge) }

// huge is the magnitude from which a sum of floats, or of their squares, may overflow.
const huge = 1e150

// Summable reports whether r has only floats, and no sum of its finite ones can overflow.
func (r *Run) Summable() bool {
	return !r.Wild || !slices.ContainsFunc(r.Others, func(s series.Sample) bool { return !IsStale(s) }) &&
		!slices.ContainsFunc(r.V, func(v float64) bool { return math.Abs(v) >= huge && !math.IsInf(v, 0) })
}

// Span returns the times from the first sample to the last. It is empty if r is.
func (r *Run) Span() pane.Span {
	span := pane.Span{From: math.MaxInt64, To: math.MinInt64}
	if n := len(r.T); n > 0 {
		span = pane.Span{From: r.T[0], To: r.T[n-1]}
	}
	if n := len(r.Others); n > 0 {
		span = pane.Span{From: min(span.From, r.Others[0].T), To: max(span.To, r.Others[n-1].T)}
	}
	return span
}

// Bytes returns about how much memory the samples take.
func (r *Run) Bytes() int64 {
	bytes := 16 * int64(len(r.T))
	for _, s := range r.Others {
		bytes += sampleBytes(s)
	}
	return bytes
}

// Capacity returns about how much memory r keeps for reuse.
func (r *Run) Capacity() int64 {
	bytes := int64(16*cap(r.T) + 24*cap(r.Others) + 48*cap(r.Outlines))
	if r.Histograms != nil {
		bytes += r.Histograms.peak
	}
	return bytes
}

// Clone returns a copy of the samples that shares no memory with r.
func (r *Run) Clone() *Run {
	clone := &Run{T: slices.Clone(r.T), V: slices.Clone(r.V), Others: slices.Clone(r.Others), Outlines: slices.Clone(r.Outlines), Wild: r.Wild}
	for i, s := range clone.Others {
		if s.H != nil {
			clone.Others[i].H = s.H.Copy()
		}
	}
	return clone
}

func sampleBytes(s series.Sample) int64 {
	if s.H != nil {
		return 24 + int64(s.H.Size())
	}
	return 16
}

// Drain replaces r with the samples of an iterator that lie in span. It reports false if they take
// more than maxBytes, and stops there.
func (r *Run) Drain(it chunkenc.Iterator, span pane.Span, maxBytes int64) (whole bool, err error) {
	r.Reset()
	drained := r.drainFloats(it, span, maxBytes)
	if drained {
		return true, nil
	}
	for kind := it.Seek(span.From); kind != chunkenc.ValNone && maxBytes >= 0; kind = it.Next() {
		var s series.Sample
		if kind == chunkenc.ValFloat {
			s.T, s.F = it.At()
		} else {
			s.T, s.H = it.AtFloatHistogram(nil)
		}
		if s.T > span.To {
			break
		}
		r.Append(s)
		maxBytes -= sampleBytes(s)
	}
	return maxBytes >= 0, it.Err()
}

// All yields floats and others together, oldest first.
func (r *Run) All() iter.Seq[series.Sample] {
	return func(yield func(series.Sample) bool) {
		for it := (iterator{run: r}); it.Next() != chunkenc.ValNone && yield(it.at); {
			continue
		}
	}
}

// Within returns a view of the samples of r in span, without outlines.
func (r *Run) Within(span pane.Span) Run {
	lo, _ := slices.BinarySearch(r.T, span.From)
	hi := lo + after(r.T[lo:], span.To, cmp.Compare)
	first, _ := slices.BinarySearchFunc(r.Others, span.From, compareTime)
	end := first + after(r.Others[first:], span.To, compareTime)
	return Run{T: r.T[lo:hi], V: r.V[lo:hi], Others: r.Others[first:end], Wild: r.Wild}
}

// after returns the index of the first element that is later than t.
func after[E any](s []E, t int64, compare func(E, int64) int) int {
	i, found := slices.BinarySearchFunc(s, t, compare)
	if found {
		i++
	}
	return i
}

func compareTime(s series.Sample, t int64) int { return cmp.Compare(s.T, t) }

// newest sorts samples by time, and keeps the last of those that share a time.
func newest(samples []series.Sample) []series.Sample {
	slices.SortStableFunc(samples, func(a, b series.Sample) int { return cmp.Compare(a.T, b.T) })
	out := samples[:0]
	for i, s := range samples {
		if i+1 == len(samples) || samples[i+1].T != s.T {
			out = append(out, s)
		}
	}
	return out
}
