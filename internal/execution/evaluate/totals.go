package evaluate

import (
	"math"

	"github.com/prometheus/prometheus/util/kahansum"

	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// totalsFolder is a folder for which the totals that the sample store keeps of each chunk are enough.
type totalsFolder[P any] interface{ ofTotals(*samples.Totals) P }

// least and most keep the older of two equals, as PromQL does, which shows in the sign of a zero. Any number beats NaN.
type (
	least struct{}
	most  struct{}
)

func (least) ofTotals(t *samples.Totals) float64 { return t.Min }

func (least) join(older, newer float64) float64 {
	if newer < older || math.IsNaN(older) {
		return newer
	}
	return older
}

func (f least) of(_ []int64, v []float64) float64 {
	best := v[0]
	for _, x := range v[1:] {
		best = f.join(best, x)
	}
	return best
}

func (most) ofTotals(t *samples.Totals) float64 { return t.Max }

func (most) join(older, newer float64) float64 {
	if newer > older || math.IsNaN(older) {
		return newer
	}
	return older
}

func (f most) of(_ []int64, v []float64) float64 {
	best := v[0]
	for _, x := range v[1:] {
		best = f.join(best, x)
	}
	return best
}

// point is a float and its time.
type point struct {
	t int64
	v float64
}

// peak finds the newest of the greatest floats, once they are multiplied by it. It is 1 or -1.
type peak float64

func (peak) join(older, newer point) point {
	if newer.v >= older.v || math.IsNaN(older.v) {
		return newer
	}
	return older
}

func (f peak) of(t []int64, v []float64) point {
	best := point{v: math.NaN()}
	for i, x := range v {
		best = f.join(best, point{t[i], float64(f) * x})
	}
	return best
}

func (f peak) kernel() *kernel {
	return &kernel{
		at:       func(w *window) (float64, bool) { return seconds(w.peaks.at(w, f).t), true },
		need:     samples.NeedSamples,
		condense: func(w *window) gist { return describe(w, f, w.lo, w.hi) },
	}
}

// compensated is a sum and its rounding error.
type compensated struct{ sum, carry float64 }

type adding struct{}

func (adding) ofTotals(t *samples.Totals) compensated { return compensated{t.Sum, t.Carry} }

func (adding) of(_ []int64, v []float64) (c compensated) {
	for _, x := range v {
		c.sum, c.carry = kahansum.Inc(x, c.sum, c.carry)
	}
	return c
}

func (adding) join(older, newer compensated) compensated {
	older.sum, older.carry = kahansum.Inc(newer.sum, older.sum, older.carry+newer.carry)
	return older
}

// magnitude tells how much the order of a sum of some floats can matter.
type magnitude struct {
	total float64
	// fractions is set unless all are integers.
	fractions bool
}

func (m magnitude) plus(v []float64) magnitude {
	for _, x := range v {
		if x-x == 0 { // a sum with NaN or an infinity is the same in any order
			m.total, m.fractions = m.total+math.Abs(x), m.fractions || x != math.Trunc(x)
		}
	}
	return m
}

func condenseMagnitude(w *window) gist { return magnitude{}.plus(w.run.V[w.lo:w.hi]) }

// weigh finds how far a sum of any of the floats may be from the one made from left to right.
func weigh(w *window) {
	w.sumSlack = 0
	if !w.strict {
		return
	}
	m, _ := w.gist.(magnitude)
	m = m.plus(w.run.V[w.lo:w.hi])
	if m.fractions || m.total >= 1<<53 {
		w.sumSlack = rounding * m.total
	}
}

func (w *window) total() compensated {
	if w.short() {
		return adding{}.of(nil, w.run.V[w.lo:w.hi])
	}
	c := w.sums.at(w, adding{})
	if c.sum-c.sum == 0 {
		w.slack = w.sumSlack
	}
	return c
}

func (w *window) sum() (float64, bool) {
	c := w.total()
	return c.sum + c.carry, true
}

func (w *window) mean() (float64, bool) {
	c, n := w.total(), float64(w.count())
	w.slack /= n
	return c.sum/n + c.carry/n, true
}
