package render

import (
	"math"
	"slices"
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
	// coarsest is the largest unit that keeps the shape of the series in hand.
	coarsest float64
	// last indexes the unit of the value before, which is mostly that of the next.
	last int
}

// fit prepares for the values of one series.
func (r *rounder) fit(values []float64) {
	if r.tolerance == 0 {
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
	if r.tolerance < finest || !(size >= 1e-6 && size < 1<<52) || size == math.Trunc(size) {
		return AppendFloat(buf, v)
	}
	largest := min(2*r.tolerance*size, max(r.coarsest, finest*size))
	for r.last < len(units)-1 && units[r.last].size > largest {
		r.last++
	}
	for r.last > 0 && units[r.last-1].size <= largest {
		r.last--
	}
	u := &units[r.last]
	digits := uint64(math.RoundToEven(size*u.perOne)) * u.digit
	moved := math.Abs(float64(digits)/u.scale-size) / size
	if moved > r.tolerance {
		return AppendFloat(buf, v) // by the last bit of a float
	}
	if r.worst = max(r.worst, moved); v < 0 {
		buf = append(buf, '-')
	}
	return appendFixed(buf, digits, u.decimals)
}

// appendFixed appends digits/10^decimals without trailing zeros.
func appendFixed(buf []byte, digits uint64, decimals int) []byte {
	for decimals > 0 && digits%10 == 0 {
		digits, decimals = digits/10, decimals-1
	}
	start := len(buf)
	for place := 0; digits > 0 || place <= decimals; place++ {
		if place == decimals && place > 0 {
			buf = append(buf, '.')
		}
		buf, digits = append(buf, byte('0'+digits%10)), digits/10
	}
	slices.Reverse(buf[start:])
	return buf
}
