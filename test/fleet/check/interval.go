package check

import (
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// roundoff is what the order of a floating-point sum may change, as a share of the magnitudes summed.
const roundoff = 1e-9

type presence uint8

const (
	absent presence = iota
	possible
	certain
)

// value holds every exact value that one series may have at one time. The zero value is an absent series.
type value struct {
	// lo and hi bound the numbers. If lo > hi there are none, and the value is NaN.
	lo, hi   float64
	nan      bool
	presence presence
	// doubt says that writes in flight widened the value. Otherwise only roundoff did.
	doubt bool
}

func exactly(f float64) value {
	v := value{lo: math.Inf(1), hi: math.Inf(-1), presence: certain}
	v.include(f)
	return v
}

func (v *value) include(f float64) {
	if math.IsNaN(f) {
		v.nan = true
	} else {
		v.lo, v.hi = min(v.lo, f), max(v.hi, f)
	}
}

func (v value) numeric() bool { return v.lo <= v.hi }

func (v value) String() string {
	switch {
	case v.presence == absent:
		return "nothing"
	case !v.numeric():
		return "NaN"
	case v.lo == v.hi:
		return fmt.Sprint(v.lo)
	}
	return fmt.Sprintf("%v to %v", v.lo, v.hi)
}

// within returns the values that an answer with this error bound may give. The relative error is below 1,
// so the ends of the interval are the worst cases.
func (v value) within(b bound) value {
	if slack := b.Relative + roundoff; v.numeric() {
		if !math.IsInf(v.lo, 0) {
			v.lo -= slack*math.Abs(v.lo) + b.Absolute
		}
		if !math.IsInf(v.hi, 0) {
			v.hi += slack*math.Abs(v.hi) + b.Absolute
		}
	}
	return v
}

func (v value) holds(f float64) bool {
	return v.presence != absent && (v.lo <= f && f <= v.hi || v.nan && math.IsNaN(f))
}

var arithmetic = map[parser.ItemType]func(a, b float64) float64{
	parser.ADD: func(a, b float64) float64 { return a + b },
	parser.SUB: func(a, b float64) float64 { return a - b },
	parser.MUL: func(a, b float64) float64 { return a * b },
	parser.DIV: func(a, b float64) float64 { return a / b },
}

// apply evaluates an arithmetic operator. Each is monotonic in each operand away from a divisor of 0.
func apply(op parser.ItemType, a, b value) value {
	out := value{lo: math.Inf(1), hi: math.Inf(-1), nan: a.nan || b.nan, presence: min(a.presence, b.presence), doubt: a.doubt || b.doubt}
	if !a.numeric() || !b.numeric() {
		return out
	}
	for _, x := range [...]float64{a.lo, a.hi} {
		for _, y := range [...]float64{b.lo, b.hi} {
			out.include(arithmetic[op](x, y))
		}
	}
	if op == parser.DIV && b.lo <= 0 && b.hi >= 0 {
		out.nan = out.nan || a.lo <= 0 && a.hi >= 0
		if b.lo < 0 {
			out.lo, out.hi = math.Inf(-1), math.Inf(1)
		}
	}
	return out
}

// filter evaluates a > b, a >= b, a < b or a <= b.
func filter(op parser.ItemType, a, b value) value {
	high, low := a, b
	if op == parser.LSS || op == parser.LTE {
		high, low = b, a
	}
	above := func(x, y float64) bool { return x > y || x == y && (op == parser.GTE || op == parser.LTE) }
	switch {
	case !a.numeric() || !b.numeric() || !above(high.hi, low.lo):
		return value{}
	case a.nan || b.nan || !above(high.lo, low.hi):
		a.presence = min(a.presence, possible)
	}
	a.presence, a.nan, a.doubt = min(a.presence, b.presence), false, a.doubt || b.doubt
	return a
}

// members are the values that a quantile ranks.
type members struct {
	// los and his bound the members that are certainly there, and are sorted.
	los, his []float64
	// Up to extra more may be there, within the bounds of extras.
	extra  int
	extras value
	doubt  bool
}

func (m *members) addExtra(lo, hi float64) {
	m.extra++
	if m.extra == 1 {
		m.extras = exactly(lo)
	}
	m.extras.include(lo)
	m.extras.include(hi)
	m.doubt = true
}

// quantile bounds Prometheus's interpolated quantile. That never falls when a member rises,
// so for each number of extras the extremes come from putting every member at the same end.
func (m *members) quantile(q float64) value {
	out := exactly(math.NaN())
	out.nan, out.doubt = false, m.doubt
	if len(m.los) == 0 {
		out.presence = presence(min(m.extra, int(possible)))
	}
	for n := range m.extra + 1 {
		if n+len(m.los) > 0 {
			out.include(rank(q, m.los, n, m.extras.lo))
			out.include(rank(q, m.his, n, m.extras.hi))
		}
	}
	return out
}

// rank returns the quantile of the sorted values with n copies of extra among them.
func rank(q float64, sorted []float64, n int, extra float64) float64 {
	place, _ := slices.BinarySearch(sorted, extra)
	at := func(i int) float64 {
		switch {
		case i < place:
			return sorted[i]
		case i < place+n:
			return extra
		}
		return sorted[i-n]
	}
	last := len(sorted) + n - 1
	below, weight := math.Modf(q * float64(last))
	return at(int(below))*(1-weight) + at(min(int(below)+1, last))*weight
}
