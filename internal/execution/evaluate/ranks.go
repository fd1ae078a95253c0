package evaluate

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
)

// ordinal is a float as an integer that sorts as PromQL's quantiles do: NaN first.
type ordinal int64

const minusZero ordinal = -1

func ordinalOf(v float64) ordinal {
	if math.IsNaN(v) {
		return math.MinInt64
	}
	return ordinal(math.Float64bits(v)).flipped()
}

// flipped reverses the order of the negative floats, and is its own inverse.
func (o ordinal) flipped() ordinal { return o ^ o>>63&math.MaxInt64 }

func (o ordinal) float() float64 { return math.Float64frombits(uint64(o.flipped())) }

func appendOrdinals(dst []ordinal, v []float64) []ordinal {
	dst = slices.Grow(dst, len(v))
	for _, x := range v {
		dst = append(dst, ordinalOf(x))
	}
	return dst
}

// band is what a quantile needs of the floats that lie in every window. Each other float moves the quantile by one
// rank at most. So if a day has 5,700 floats in common and 60 others, only about 60 of the 5,700 can be the answer.
type band struct {
	values []ordinal
	// below and above count the floats that were left out on each side.
	below, above int
	// minusZero is set if any of the floats is -0.
	minusZero bool
}

// bandOf returns the band for windows with so many other floats at most. It reorders core, and shares its memory.
func bandOf(core []ordinal, q float64, others int) band {
	rank := q * float64(len(core)-1)
	lo, hi := max(int(rank-(1-q)*float64(others))-2, 0), min(int(rank+q*float64(others))+4, len(core))
	partition(core, lo)
	partition(core[lo:], hi-lo)
	return band{core[lo:hi], lo, len(core) - hi, slices.Contains(core, minusZero)}
}

// partition moves the n least values to the front, by Hoare's selection.
func partition(v []ordinal, n int) {
	for 0 < n && n < len(v) {
		pivot, i, j := v[rand.IntN(len(v))], 0, len(v)-1 //nolint:gosec // the pivot changes only the time taken
		for i <= j {
			for v[i] < pivot {
				i++
			}
			for v[j] > pivot {
				j--
			}
			if i <= j {
				v[i], v[j], i, j = v[j], v[i], i+1, j-1
			}
		}
		if n <= j {
			v = v[:j+1]
		} else {
			v, n = v[i:], n-i
		}
	}
}

// condenseBand leaves room for the floats before the core, and for somewhat more after it than its own pace suggests.
func condenseBand(w *window) gist {
	t := w.run.T[w.lo:w.hi]
	pace := float64(len(t)-1) / float64(t[len(t)-1]-t[0])
	fresh := max(int(min(pace*(memoBehind+memoAhead), float64(len(t)))), len(w.run.T)-w.hi)
	w.ranks.sorted = appendOrdinals(w.ranks.sorted[:0], w.run.V[w.lo:w.hi])
	b := bandOf(w.ranks.sorted, w.parameters[0], w.lo+fresh+fresh/4+8)
	b.values = slices.Sorted(slices.Values(b.values))
	return b
}

// ranks finds the float of any rank in a sliding window.
type ranks struct {
	// sorted has each value that any window may need, once. counts is a Fenwick tree of how often the window has it.
	sorted []ordinal
	counts []int32
	// The floats of the run from coreLo up to coreHi are in every window, and band stands for them.
	band           band
	coreLo, coreHi int
	// The other floats from lo up to hi are counted.
	lo, hi int
	core   []ordinal
}

func (r *ranks) bytes() int { return 8*(cap(r.sorted)+cap(r.core)) + 4*cap(r.counts) }

// rankQuantile readies the ranks that are near one quantile.
func rankQuantile(w *window) {
	r := &w.ranks
	if len(w.outlines) > 0 {
		r.band, r.coreLo, r.coreHi = w.gist.(band), w.outlines[0].At, w.outlines[0].At+2
	} else {
		r.coreHi = max(search(w.run.T, w.ends[0]-w.offset+1), w.lo)
		r.coreLo = min(search(w.run.T, w.ends[len(w.ends)-1]-w.offset-w.length+1), r.coreHi)
		r.core = appendOrdinals(r.core[:0], w.run.V[r.coreLo:r.coreHi])
		r.band = bandOf(r.core, w.parameters[0], w.hi-w.lo-len(r.core))
	}
	r.reset(w)
}

// rankAll readies all ranks.
func rankAll(w *window) {
	w.ranks.band, w.ranks.coreLo, w.ranks.coreHi = band{}, w.lo, w.lo
	w.ranks.reset(w)
}

func (r *ranks) reset(w *window) {
	r.sorted = appendOrdinals(appendOrdinals(append(r.sorted[:0], r.band.values...), w.run.V[w.lo:r.coreLo]), w.run.V[r.coreHi:w.hi])
	slices.Sort(r.sorted)
	r.sorted = slices.Compact(r.sorted)
	r.band.minusZero = r.band.minusZero || slices.Contains(r.sorted, minusZero)
	r.counts, r.lo, r.hi = resize(r.counts, len(r.sorted)+1), w.lo, w.lo
	clear(r.counts)
	for _, o := range r.band.values {
		r.count(o, 1)
	}
}

func (r *ranks) count(o ordinal, by int32) {
	i, _ := slices.BinarySearch(r.sorted, o)
	for i++; i < len(r.counts); i += i & -i {
		r.counts[i] += by
	}
}

// follow counts the floats of w.
func (r *ranks) follow(w *window) {
	for ; r.lo < min(w.lo, r.hi); r.lo++ {
		r.count(ordinalOf(w.run.V[r.lo]), -1)
	}
	for r.lo, r.hi = w.lo, max(r.hi, w.lo); r.hi < w.hi; r.hi++ {
		if r.hi < r.coreLo || r.hi >= r.coreHi {
			r.count(ordinalOf(w.run.V[r.hi]), 1)
		}
	}
}

// at returns the float of a rank, which counts from zero.
func (r *ranks) at(rank int) float64 {
	i, left := 0, int32(rank-r.band.below)
	for step := 1 << bits.Len(uint(len(r.sorted))) >> 1; step > 0; step >>= 1 {
		if next := i + step; next < len(r.counts) && r.counts[next] <= left {
			i, left = next, left-r.counts[next]
		}
	}
	return r.sorted[i].float()
}

// interpolate is PromQL's quantile of n floats, which at gives by rank.
func interpolate(q float64, n int, at func(rank int) float64) float64 {
	rank := q * float64(n-1)
	weight := rank - math.Floor(rank)
	if weight == 0 {
		return at(int(rank))
	}
	return at(int(rank))*(1-weight) + at(min(int(rank)+1, n-1))*weight
}

func (w *window) quantile() (float64, bool) {
	r, n := &w.ranks, w.count()
	r.follow(w)
	// A memo's band is too narrow if the series has since been sampled much faster.
	b, rank := &r.band, int(w.parameters[0]*float64(n-1))
	if b.below > 0 && rank < n-len(b.values)-b.above || b.above > 0 && rank+1 >= b.below+len(b.values) {
		return w.decline()
	}
	if v := interpolate(w.parameters[0], n, r.at); v != 0 || !b.minusZero {
		return v, true
	}
	return w.decline() // the sign of the zero depends on how Prometheus's sort moves equals
}

// medianDeviation is the median of the distances from the median.
func (w *window) medianDeviation() (float64, bool) {
	r, n := &w.ranks, w.count()
	r.follow(w)
	if math.IsNaN(r.at(0)) {
		return math.NaN(), true
	}
	median := interpolate(0.5, n, r.at)
	if median-median != 0 {
		return w.decline()
	}
	// The floats nearest to the median are neighbours in rank, so a binary search finds the first of them.
	return interpolate(0.5, n, func(rank int) float64 {
		lo, hi := 0, n-rank-1
		for lo < hi {
			if middle := (lo + hi) / 2; median-r.at(middle) > r.at(middle+rank+1)-median {
				lo = middle + 1
			} else {
				hi = middle
			}
		}
		return max(math.Abs(r.at(lo)-median), math.Abs(r.at(lo+rank)-median))
	}), true
}
