package render

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/prometheus/prometheus/model/labels"
)

const (
	// levels is the fewest different values that rounding leaves between a series' least and greatest in one chunk.
	// A graph is scaled to its values: an availability between 0.9991 and 0.9999 must not become a flat line at 1.
	levels = 20
	// finest is the share of a value below which its digits show only the order of sums.
	finest = 1e-9
)

// unit is what a value is rounded to a multiple of: digit/10^decimals.
type unit struct {
	size, perOne, scale float64
	digit               uint64
	decimals            int
}

// units are 1, 0.5, 0.2, 0.1, 0.05 and so on. None is above 1, so whole numbers, and the whole part of a time or a count, stay.
var units = func() (all []unit) {
	for decimals := range 16 {
		scale := math.Pow10(decimals)
		for _, digit := range []float64{5, 2, 1} {
			if digit <= scale {
				all = append(all, unit{digit / scale, scale / digit, scale, uint64(digit), decimals})
			}
		}
	}
	return all
}()

// rounder prints values that are rounded to the largest unit allowed. With no tolerance it prints them as they are.
type rounder struct {
	// tolerance is the share of a value by which it may move, and worst is the most that any has.
	tolerance, worst float64
	// exact is set if the series in hand keeps every digit.
	exact bool
	// coarsest is the largest unit that keeps the shape of the series in hand.
	coarsest float64
	// last indexes the unit of the value before, which is mostly that of the next.
	last int
}

// isBucket reports whether a series is a bucket of a histogram. Whoever reads those subtracts one from the next,
// and the difference is often far smaller than rounding would move them.
func isBucket(series labels.Labels) bool {
	return series.Has(labels.BucketLabel) || series.Has("vmrange")
}

// fit prepares for the values of one series.
func (r *rounder) fit(series labels.Labels, values []float64) {
	r.exact = r.tolerance < finest || isBucket(series)
	if r.exact {
		return
	}
	least, greatest := math.MaxFloat64, -math.MaxFloat64
	for _, v := range values {
		// NaN and the infinities fail one test or the other.
		if v < least && v >= -math.MaxFloat64 {
			least = v
		}
		if v > greatest && v <= math.MaxFloat64 {
			greatest = v
		}
	}
	r.coarsest = (greatest - least) / levels
}

func (r *rounder) append(buf []byte, v float64) []byte {
	size := math.Abs(v)
	// Smaller values have an exponent, and larger ones are whole.
	if r.exact || !(size >= 1e-6 && size < 1<<52) || size == float64(int64(size)) {
		return AppendFloat(buf, v)
	}
	// The built-in min and max take longer, as they allow for NaN.
	largest := 2 * r.tolerance * size
	if r.coarsest < largest {
		largest = r.coarsest
		if largest < finest*size {
			largest = finest * size
		}
	}
	for r.last < len(units)-1 && units[r.last].size > largest {
		r.last++
	}
	for r.last > 0 && units[r.last-1].size <= largest {
		r.last--
	}
	u := &units[r.last]
	digits := uint64(int64(size*u.perOne+0.5)) * u.digit
	rounded := float64(int64(digits)) / u.scale
	moved := math.Abs(rounded-size) / size
	if moved > r.tolerance {
		return AppendFloat(buf, v) // by the last bit of a float
	}
	if moved > r.worst {
		r.worst = moved
	}
	if v < 0 {
		buf = append(buf, '-')
	}
	if digits >= 1e8 || u.decimals >= 8 {
		return AppendFloat(buf, rounded)
	}
	return appendFixed(buf, digits, u.decimals)
}

// appendFixed appends digits/10^decimals without trailing zeros. With a leading zero if it is below 1, it has at most 8 digits.
func appendFixed(buf []byte, digits uint64, decimals int) []byte {
	text, start := eightDigits(digits), len(buf)
	skipped := min(bits.TrailingZeros64(text)/8, 7-decimals)
	whole, fraction := 8-decimals-skipped, max(0, decimals-bits.LeadingZeros64(text)/8)
	buf = binary.LittleEndian.AppendUint64(buf, (text|zeros)>>(8*skipped))
	buf = binary.LittleEndian.AppendUint64(append(buf[:start+whole], '.'), (text|zeros)>>(8*(8-decimals)))
	return buf[:start+whole+fraction+min(fraction, 1)]
}
