package evaluate

import (
	"math"

	"github.com/prometheus/prometheus/util/kahansum"

	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// kernel is a function of a sliding window of floats, at a cost for each step that does not grow with
// the window. It never meets a wild run: NaN, infinities and histograms are left to Prometheus's own function.
// Kernels do Prometheus's arithmetic in Prometheus's order, and so agree with it to the last bit,
// except for sums over a long window in a pipeline that is not strict.
type kernel struct {
	// prepare, if set, is called for each series with the window over all its steps.
	prepare func(w *window)
	// at is called for each window that is not empty.
	at func(w *window) (v float64, present bool)
	// need is what the kernel needs of the samples that lie inside every window.
	need samples.Need
}

var kernels = map[string]*kernel{
	"rate":     {markFalls, (*window).extrapolate, samples.NeedFalls},
	"increase": {markFalls, (*window).extrapolate, samples.NeedFalls},
	"delta":    {nil, (*window).extrapolate, samples.NeedEnds},
	"irate":    {nil, (*window).irate, samples.NeedSamples},
	"idelta":   {nil, (*window).idelta, samples.NeedSamples},
	"resets":   {markFalls, (*window).countMarks, samples.NeedFalls},
	"changes":  {markChanges, (*window).countMarks, samples.NeedSamples},

	"count_over_time":   {nil, func(w *window) (float64, bool) { return float64(w.count()), true }, samples.NeedEnds},
	"present_over_time": {nil, func(*window) (float64, bool) { return 1, true }, samples.NeedEnds},
	"first_over_time":   {nil, func(w *window) (float64, bool) { return w.run.V[w.lo], true }, samples.NeedEnds},
	"last_over_time":    {nil, func(w *window) (float64, bool) { return w.run.V[w.hi-1], true }, samples.NeedEnds},
	"min_over_time":     {nil, func(w *window) (float64, bool) { return w.fold(least).v, true }, samples.NeedTotals},
	"max_over_time":     {nil, func(w *window) (float64, bool) { return w.fold(most).v, true }, samples.NeedTotals},
	"sum_over_time":     {checkOrder, (*window).sum, samples.NeedTotals},
	"avg_over_time":     {checkOrder, (*window).mean, samples.NeedTotals},
}

// coreNeed returns what p needs of the samples that lie inside every window.
func (p *pipeline) coreNeed() samples.Need {
	if p == nil || p.kernel == nil || p.strict && (p.kernel == kernels["sum_over_time"] || p.kernel == kernels["avg_over_time"]) {
		return samples.NeedSamples
	}
	return p.kernel.need
}

// window is the state of a kernel over one series.
type window struct {
	run *samples.Run
	// The window is the times in (start, end], which hold the floats from lo up to hi.
	start, end int64
	lo, hi     int
	extrapolation
	// outlines are those inside the window, which are the same at every step. They omit so many floats.
	outlines []samples.Outline
	omitted  int
	// inOrder is set if a sum has to be made from left to right.
	inOrder bool
	// nearEdge is set by a kernel whose result depended on start or end.
	nearEdge bool

	// marks are the indexes of the floats that stand out from the one before. Those from markLo up to
	// markHi are in the window, with the one before.
	marks          []int
	markLo, markHi int

	// A fold's window is cut at middle. suffixes[i-base] folds the floats from i up to middle,
	// and front those from middle up to folded.
	suffixes             []partial
	base, middle, folded int
	front                partial
}

// reset readies w for the steps of p whose windows hold the floats from lo up to hi.
func (w *window) reset(p *pipeline, run *samples.Run, lo, hi int) {
	w.run, w.lo, w.hi, w.extrapolation, w.inOrder = run, lo, hi, p.extrapolation, p.strict
	w.marks, w.markLo, w.markHi, w.middle, w.omitted = w.marks[:0], 0, 0, 0, 0
	w.outlines = run.Outlines
	for len(w.outlines) > 0 && w.outlines[0].At < lo {
		w.outlines = w.outlines[1:]
	}
	for i := range w.outlines {
		if w.outlines[i].At >= hi {
			w.outlines = w.outlines[:i]
			break
		}
		w.omitted += w.outlines[i].Count - 2
	}
	if p.kernel.prepare != nil {
		p.kernel.prepare(w)
	}
}

func (w *window) count() int { return w.hi - w.lo + w.omitted }

func markFalls(w *window) {
	v := w.run.V[w.lo:w.hi]
	for i := 1; i < len(v); i++ {
		if v[i] < v[i-1] {
			w.marks = append(w.marks, w.lo+i)
		}
	}
}

func markChanges(w *window) {
	v := w.run.V[w.lo:w.hi]
	for i := 1; i < len(v); i++ {
		if v[i] != v[i-1] {
			w.marks = append(w.marks, w.lo+i)
		}
	}
}

func (w *window) marked() []int {
	for w.markHi < len(w.marks) && w.marks[w.markHi] < w.hi {
		w.markHi++
	}
	for w.markLo < w.markHi && w.marks[w.markLo] <= w.lo {
		w.markLo++
	}
	return w.marks[w.markLo:w.markHi]
}

func (w *window) countMarks() (float64, bool) { return float64(len(w.marked())), true }

func (w *window) idelta() (float64, bool) {
	if w.hi-w.lo < 2 {
		return 0, false
	}
	return w.run.V[w.hi-1] - w.run.V[w.hi-2], true
}

func (w *window) irate() (float64, bool) {
	change, ok := w.idelta()
	if !ok {
		return 0, false
	}
	if last := w.run.V[w.hi-1]; last < w.run.V[w.hi-2] {
		change = last
	}
	return change / (float64(w.run.T[w.hi-1]-w.run.T[w.hi-2]) / 1000), true
}

// checkOrder lifts inOrder if the floats are small integers, whose sum is the same in any order.
func checkOrder(w *window) {
	if !w.inOrder {
		return
	}
	var total float64
	for _, v := range w.run.V[w.lo:w.hi] {
		if total += math.Abs(v); v != math.Trunc(v) || total >= 1<<53 {
			return
		}
	}
	w.inOrder = false
}

func (w *window) total() (sum partial) {
	const short = 32 // floats, which are quicker to add up than to fold
	if !w.inOrder && w.count() > short || len(w.outlines) > 0 {
		return w.fold(adding)
	}
	for _, v := range w.run.V[w.lo:w.hi] {
		sum.v, sum.carry = kahansum.Inc(v, sum.v, sum.carry)
	}
	return sum
}

func (w *window) sum() (float64, bool) {
	sum := w.total()
	return sum.v + sum.carry, true
}

func (w *window) mean() (float64, bool) {
	sum, n := w.total(), float64(w.count())
	return sum.v/n + sum.carry/n, true
}

// partial is a minimum, a maximum or a compensated sum of some neighbouring floats.
type partial struct{ v, carry float64 }

// folding is an associative way to join partials.
type folding uint8

const (
	adding folding = iota
	least
	most
)

func (f folding) empty() partial {
	return partial{v: [...]float64{adding: 0, least: math.Inf(1), most: math.Inf(-1)}[f]}
}

func (f folding) of(d *samples.Totals) partial {
	return [...]partial{adding: {d.Sum, d.Carry}, least: {v: d.Min}, most: {v: d.Max}}[f]
}

// join keeps the older of two equals, as PromQL does, which shows in the sign of a zero.
func (f folding) join(older, newer partial) partial {
	switch {
	case f == adding:
		older.v, older.carry = kahansum.Inc(newer.v, older.v, older.carry+newer.carry)
	case f == least && newer.v < older.v, f == most && newer.v > older.v:
		return newer
	}
	return older
}

// fold is the two-stack sliding window: each float is joined twice in all. Nothing is ever subtracted,
// so a huge value that has left the window leaves no trace in a sum.
func (w *window) fold(f folding) partial {
	if w.lo >= w.middle {
		w.base, w.middle, w.folded, w.front = w.lo, w.hi, w.hi, f.empty()
		w.suffixes = resize(w.suffixes, w.hi-w.lo)
		// Outlines are inside every window, so they are met only here, and only at the first step.
		suffix, outlines := f.empty(), w.outlines
		for i := w.hi - 1; i >= w.lo; i-- {
			next := partial{v: w.run.V[i]}
			if last := len(outlines) - 1; last >= 0 && outlines[last].At == i-1 {
				next, outlines, i = f.of(&outlines[last].Totals), outlines[:last], i-1
			}
			suffix = f.join(next, suffix)
			w.suffixes[i-w.base] = suffix
		}
	}
	for ; w.folded < w.hi; w.folded++ {
		w.front = f.join(w.front, partial{v: w.run.V[w.folded]})
	}
	return f.join(w.suffixes[w.lo-w.base], w.front)
}

// resize returns a slice of n elements with any contents, in the memory of s if they fit.
func resize[E any](s []E, n int) []E {
	if cap(s) < n {
		return make([]E, n, n+n/4)
	}
	return s[:n]
}
