package dialect

import (
	"cmp"
	"math"
)

// The last digits of a sum depend on the order of its terms, which differs between raw and summaries, and even between two
// layouts of one cluster. An operator with a jump would turn that into another answer: a p99 of 2.5 for 0.1, or an alert that
// does not fire. So on every path, such an operator takes two values that differ only in those digits to be equal.
// journal/decisions/sums-on-a-tie.md has the alternatives.

// tolerance is far above the rounding of any sum, and a hundredth of what the definition of exact allows.
const tolerance = 1e-11

// slack is how far from v a value may lie and still tie with it. The cap keeps different whole numbers apart.
func slack(v float64) float64 { return min(tolerance*math.Abs(v), 0.25) }

// Above returns the largest value that ties with v.
func Above(v float64) float64 { return v + slack(v) }

// Below returns the smallest value that ties with v.
func Below(v float64) float64 { return v - slack(v) }

// whole returns the whole number that v ties with, or else v.
func whole(v float64) float64 {
	if nearest := math.Round(v); math.Abs(v-nearest) <= slack(v) {
		return nearest
	}
	return v
}

// roundForTies rounds v to 12 significant digits, and at least one decimal. It serves where ties must be transitive, as in a ranking.
func roundForTies(v float64) float64 {
	size := math.Abs(v)
	if !(size > 1e-290 && size < 1e14) {
		return v
	}
	scale := math.Pow10(max(1, 11-int(math.Floor(math.Log10(size)))))
	// Real data often ends in a 5, and would then lie on the edge if that were at one half.
	return math.Copysign(math.Floor(size*scale+0.5037)/scale, v)
}

// BarelyDiffer reports whether two values differ, but by no more than two that tie may, before or after they are rounded.
func BarelyDiffer(a, b float64) bool { return a != b && math.Abs(a-b) <= 2*slack(a) }

// CompareRanks orders two values that a topk or bottomk ranks, with NaN lowest. Labels decide between those that it finds equal.
func CompareRanks(a, b float64, of Sums) int {
	if of != NoSums && BarelyDiffer(a, b) {
		a, b = roundForTies(a), roundForTies(b)
	}
	return cmp.Compare(a, b)
}
