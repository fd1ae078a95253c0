package summary

import (
	"encoding/binary"
	"math"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// MaxScale is the finest scale of a sketch. The coarsest is 0.
const MaxScale = 12

// edgeMargin widens each bucket, so that rounding in Log2 and Exp2 cannot put a value outside its own.
const edgeMargin = 1e-13

// RelativeError returns the worst relative error of a quantile read from a sketch of the given scale,
// when the two values that it blends do not differ in sign.
func RelativeError(scale int) float64 {
	ratio := math.Exp2(math.Ldexp(1, -scale))
	return (ratio-1)/(ratio+1) + 10*edgeMargin
}

// folds reports whether a node of the tier holds sketches, and not plain values.
func folds(s *plan.Summary, tier plan.Tier) bool {
	return !s.Exact && (tier == s.Tier || tier == plan.Engine || tier == plan.Aggregator && s.Tier == plan.Agent)
}

// FoldedByEngines reports whether an engine's merge changes the form of what aggregators send of s.
func FoldedByEngines(s *plan.Summary) bool {
	return (s.Kind == plan.Quantile || s.Kind == plan.Pooled) && folds(s, plan.Engine) && !folds(s, plan.Aggregator)
}

// Buckets are numbered in the order in which Prometheus sorts values: NaN, -Inf, negatives, zero (which is
// bucket 0), positives, +Inf. Positive bucket b ends at 2^(b/2^scale - exponentBias), and -b mirrors it.
const exponentBias = 1075

// negativeZeroBucket keeps the sign that a division shows. Its mirror is not used.
const negativeZeroBucket = -1

func infiniteBucket(scale int) int32 { return (exponentBias+1024)<<scale + 1 }

func nanBucket(scale int) int32 { return -infiniteBucket(scale) - 1 }

func bucketOf(v float64, scale int) int32 {
	switch {
	case v == 0 && math.Signbit(v):
		return negativeZeroBucket
	case v == 0:
		return 0
	case math.IsNaN(v):
		return nanBucket(scale)
	case v < 0:
		return -bucketOf(-v, scale)
	case math.IsInf(v, 1):
		return infiniteBucket(scale)
	}
	fraction, exponent := math.Frexp(v)
	bucket := int32(exponent+exponentBias)<<scale + int32(math.Ceil(math.Log2(fraction)*float64(int(1)<<scale)))
	return max(bucket, 2) // At scale 0 the least float lies on the edge between buckets 1 and 2.
}

// estimateOf returns what is known of a value in a bucket. The harmonic mean of the edges is equally far,
// in relative terms, from both.
func estimateOf(bucket int32, scale int) estimate {
	switch {
	case bucket == 0:
		return exactly(0)
	case bucket == negativeZeroBucket:
		return exactly(math.Copysign(0, -1))
	case bucket == nanBucket(scale):
		return exactly(math.NaN())
	case bucket < 0:
		e := estimateOf(-bucket, scale)
		return estimate{-e.value, -e.high, -e.low}
	case bucket == infiniteBucket(scale):
		return exactly(math.Inf(1))
	}
	steps := int32(1) << scale
	exponent, step := int((bucket-1)>>scale)-exponentBias, (bucket-1)&(steps-1)
	low, high := math.Exp2(float64(step)/float64(steps)), math.Exp2(float64(step+1)/float64(steps))
	return estimate{
		value: math.Ldexp(2*low*high/(low+high), exponent),
		low:   math.Ldexp(low*(1-edgeMargin), exponent),
		high:  min(math.Ldexp(high*(1+edgeMargin), exponent), math.MaxFloat64),
	}
}

type bin struct {
	bucket int32
	count  int64
}

// sketch counts values by bucket, in order. A bin may be empty after a subtraction.
type sketch []bin

// add counts values in a bucket that lies at or after position from, and returns the position after it.
func (s *sketch) add(m *meter, from int, bucket int32, count int64) int {
	bins := *s
	at := from
	for n := len(bins) - from; n > 0; n >>= 1 { // A search with branches would mostly guess wrong.
		isBelow := int(bins[at+n>>1].bucket-bucket) >> 31
		at += (n - n>>1) & isBelow
	}
	if at == len(bins) || bins[at].bucket != bucket {
		if len(bins) == cap(bins) {
			bins = grow(m, bins, len(bins)+1)
		}
		bins = bins[:len(bins)+1]
		copy(bins[at+1:], bins[at:])
		bins[at], *s = bin{bucket: bucket}, bins
	}
	bins[at].count += count
	return at + 1
}

// nearBuckets is the distance up to which walking to a bucket beats a binary search.
const nearBuckets = 64

// addBins adds encoded bins, or subtracts them if sign is -1.
func (s *sketch) addBins(m *meter, encoded []byte, sign int64) {
	if cap(*s) == 0 {
		// A bin takes two bytes or more, and the first mostly four.
		*s = grow(m, *s, len(encoded)/2-1)
	}
	bins, at, bucket := *s, 0, int32(0)
	for i := 0; i < len(encoded); {
		var delta, count uint64
		delta, i = uvarintAt(encoded, i)
		count, i = uvarintAt(encoded, i)
		bucket += int32(varint.Unzigzag(delta))
		// Where the sketch has no gaps, the bucket's number gives its position. Each gap puts it one earlier.
		if at > 0 && delta < 2*nearBuckets {
			guess := min(at-1+int(delta>>1), len(bins)-1)
			for bins[guess].bucket > bucket {
				guess--
			}
			if bins[guess].bucket == bucket {
				bins[guess].count += sign * int64(count)
				at = guess + 1
				continue
			}
		}
		at = s.add(m, at, bucket, sign*int64(count))
		bins = *s
	}
}

// quantile follows Prometheus's: it blends the two values around rank q*(n-1). The blend rises with both,
// so blending the edges of their buckets bounds it.
func (s sketch) quantile(q float64, scale int) (estimate, presence) {
	var n int64
	for _, b := range s {
		n += b.count
	}
	switch {
	case n <= 0:
		return estimate{}, absent
	case math.IsNaN(q):
		return exactly(math.NaN()), present
	case q < 0:
		return exactly(math.Inf(-1)), present
	case q > 1:
		return exactly(math.Inf(1)), present
	}
	rank := q * float64(n-1)
	weight := rank - math.Floor(rank)
	// Dashboards ask for high ranks, so walk down from the top.
	at, below := len(s), n
	bucketAt := func(index int64) int32 {
		for below > index && at > 0 {
			at--
			below -= s[at].count
		}
		return s[at].bucket
	}
	upper := bucketAt(min(int64(rank)+1, n-1))
	lower := bucketAt(int64(rank))
	a := estimateOf(lower, scale)
	if weight == 0 {
		return a, present
	}
	b := a
	if upper != lower {
		b = estimateOf(upper, scale)
	}
	blend := func(a, b float64) float64 { return a*(1-weight) + b*weight }
	return estimate{blend(a.value, b.value), blend(a.low, b.low), blend(a.high, b.high)}, present
}

// sketches accumulates Quantile and Pooled. Histograms are ignored, as in Prometheus.
type sketches struct {
	*meter
	scale int
	// plain keeps values as they are, for a higher tier to fold.
	plain  bool
	groups []sketch
	values [][]float64
}

func (a *sketches) resize(n int) {
	a.groups = extend(a.meter, a.groups, n, nil)
	if a.plain {
		a.values = extend(a.meter, a.values, n, nil)
	}
}

// reset keeps the buckets, which the next pane is likely to use again.
func (a *sketches) reset() {
	for _, bins := range a.groups {
		for i := range bins {
			bins[i].count = 0
		}
	}
	clear(a.values)
}

func (a *sketches) add(group int, v float64) bool {
	if a.plain {
		a.values[group] = extend(a.meter, a.values[group], len(a.values[group])+1, v)
	} else {
		a.groups[group].add(a.meter, 0, bucketOf(v, a.scale), 1)
	}
	return true
}

func (*sketches) addHistogram(int, *histogram.FloatHistogram, native.Merges) bool { return true }

func (a *sketches) merge(p Pane, m Mapping) bool {
	a.mergeSigned(p, m, 1)
	return true
}

// mergeSigned with sign -1 takes back a pane that was folded in before. Counts are whole, so that is exact.
func (a *sketches) mergeSigned(p Pane, m Mapping, sign int64) {
	for group, payload := range m.cells(p.cells) {
		a.addPayload(group, payload, sign)
	}
}

func (a *sketches) addCell(group int, payload []byte) bool {
	a.addPayload(group, payload, 1)
	return true
}

func (a *sketches) addPayload(group int, payload []byte, sign int64) {
	if payload[0] == 0 { // It has no plain values.
		a.groups[group].addBins(a.meter, payload[1:], sign)
		return
	}
	r := varint.Reader{Rest: payload}
	for range r.Count() {
		if v := readNumber(&r); a.plain {
			a.add(group, v)
		} else {
			a.groups[group].add(a.meter, 0, bucketOf(v, a.scale), sign)
		}
	}
	a.groups[group].addBins(a.meter, r.Rest, sign)
}

func (a *sketches) pane() Pane {
	var (
		p       Pane
		payload []byte
	)
	for group, bins := range a.groups {
		var values []float64
		if a.plain {
			values = a.values[group]
		}
		if len(values)+len(bins) == 0 {
			continue
		}
		payload = binary.AppendUvarint(payload[:0], uint64(len(values)))
		for _, v := range values {
			payload = appendNumber(payload, v)
		}
		var last int32
		for _, b := range bins {
			payload = binary.AppendUvarint(binary.AppendVarint(payload, int64(b.bucket-last)), uint64(b.count))
			last = b.bucket
		}
		p.cells = appendCell(p.cells, group, payload)
	}
	return p
}

// maxCount is more than any bin counts, and leaves room to add many up.
const maxCount = 1 << 50

func validSketch(payload []byte, scale int) bool {
	at := 1
	if len(payload) == 0 || payload[0] != 0 {
		r := varint.Reader{Rest: payload}
		for range r.Count() {
			readNumber(&r)
		}
		if r.Bad {
			return false
		}
		at = len(payload) - len(r.Rest)
	}
	lowest, highest := int64(nanBucket(scale)), int64(infiniteBucket(scale))
	var bucket int64
	for first := true; at < len(payload); first = false {
		var zigzag, count uint64
		zigzag, at = checkedUvarintAt(payload, at)
		count, at = checkedUvarintAt(payload, at)
		delta := varint.Unzigzag(zigzag)
		bucket += delta
		if !first && delta <= 0 || count == 0 || count > maxCount || bucket < lowest || bucket > highest {
			return false
		}
	}
	return true
}
