package evaluate

import (
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// rounding is far more than the share of the magnitudes summed by which two orders of a sum can differ.
const rounding = 1e-12

// kernel is a function of a sliding window of floats, at a cost for each step that does not grow with the window.
// Histograms, and floats so large that a sum may overflow, are left to Prometheus's own function.
// Kernels do Prometheus's arithmetic in Prometheus's order, and so agree with it to the last bit,
// except for those that sum over a long window. These say how far off they may be, in window.slack.
type kernel struct {
	// prepare, if set, is called for each series with the window over all its steps.
	prepare func(w *window)
	// at is called for each window that is not empty.
	at func(w *window) (v float64, present bool)
	// need is what the kernel needs of the samples that lie inside every window.
	need samples.Need
	// condense, if set, returns the gist of a window of two floats or more, without outlines.
	condense func(w *window) gist
	// unbounded is set if the result may be far larger than the floats.
	unbounded bool
}

// gist is what one kernel needs of some floats, beyond their outline. A memo keeps it in their place,
// so that a live pane need not read them again. Each kernel has its own type.
type gist interface{ bytes() int64 }

func (thinned) bytes() int64     { return 8 }
func (b band) bytes() int64      { return 56 + 8*int64(cap(b.values)) }
func (changeCount) bytes() int64 { return 8 }
func (magnitude) bytes() int64   { return 16 }
func (moments) bytes() int64     { return 80 }
func (point) bytes() int64       { return 16 }
func (smoothed) bytes() int64    { return 80 }

var kernels = map[string]*kernel{
	"rate":     {prepare: markFalls, at: (*window).extrapolate, need: samples.NeedFalls},
	"increase": {prepare: markFalls, at: (*window).extrapolate, need: samples.NeedFalls},
	"delta":    {at: (*window).extrapolate, need: samples.NeedEnds},
	"irate":    {at: (*window).irate, need: samples.NeedSamples, condense: condensePrevious},
	"idelta":   {at: (*window).idelta, need: samples.NeedSamples, condense: condensePrevious},
	"resets":   {prepare: markFalls, at: (*window).countMarks, need: samples.NeedFalls},
	"changes":  {prepare: markChanges, at: (*window).countMarks, need: samples.NeedSamples, condense: condenseChanges},

	"count_over_time":       {at: func(w *window) (float64, bool) { return float64(w.count()), true }, need: samples.NeedEnds},
	"present_over_time":     {at: func(*window) (float64, bool) { return 1, true }, need: samples.NeedEnds},
	"first_over_time":       {at: func(w *window) (float64, bool) { return w.run.V[w.lo], true }, need: samples.NeedEnds},
	"last_over_time":        {at: func(w *window) (float64, bool) { return w.run.V[w.hi-1], true }, need: samples.NeedEnds},
	"ts_of_first_over_time": {at: func(w *window) (float64, bool) { return seconds(w.run.T[w.lo]), true }, need: samples.NeedEnds},
	"ts_of_last_over_time":  {at: func(w *window) (float64, bool) { return seconds(w.run.T[w.hi-1]), true }, need: samples.NeedEnds},
	"ts_of_min_over_time":   peak(-1).kernel(),
	"ts_of_max_over_time":   peak(1).kernel(),

	"min_over_time": {at: func(w *window) (float64, bool) { return w.extremes.at(w, least{}), true }, need: samples.NeedTotals},
	"max_over_time": {at: func(w *window) (float64, bool) { return w.extremes.at(w, most{}), true }, need: samples.NeedTotals},
	"sum_over_time": {prepare: weigh, at: (*window).sum, need: samples.NeedTotals, condense: condenseMagnitude},
	"avg_over_time": {prepare: weigh, at: (*window).mean, need: samples.NeedTotals, condense: condenseMagnitude},

	"quantile_over_time": {prepare: rankQuantile, at: (*window).quantile, need: samples.NeedSamples, condense: condenseBand},
	"mad_over_time":      {prepare: rankAll, at: (*window).medianDeviation, need: samples.NeedSamples},

	"stddev_over_time":             {at: (*window).deviation, need: samples.NeedSamples, condense: condenseMoments},
	"stdvar_over_time":             {at: (*window).variance, need: samples.NeedSamples, condense: condenseMoments, unbounded: true},
	"deriv":                        {at: (*window).derivative, need: samples.NeedSamples, condense: condenseMoments},
	"predict_linear":               {at: (*window).prediction, need: samples.NeedSamples, condense: condenseMoments, unbounded: true},
	"double_exponential_smoothing": {at: (*window).smooth, need: samples.NeedSamples, condense: condenseSmoothed},
}

// kernelOf returns the kernel of a function, or nil if it has none, or if PromQL fails or warns about the parameters.
func kernelOf(function string, parameters []float64) *kernel {
	for _, x := range parameters {
		if function == "quantile_over_time" && !(0 <= x && x <= 1) || function == "double_exponential_smoothing" && !(0 < x && x < 1) {
			return nil
		}
	}
	return kernels[function]
}

// coreNeed returns what p needs of the samples that lie inside every window.
// A strict sum needs them all, since it may have to add them up in order.
func (p *pipeline) coreNeed() samples.Need {
	if p == nil || p.kernel == nil || p.strict && p.kernel.condense != nil {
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
	// ends are the times of all the steps. Each has a window of this length, which ends offset before it.
	ends           []int64
	offset, length int64
	parameters     []float64
	extrapolation
	strict bool
	// outlines are those inside the window, which are the same at every step. They omit so many floats.
	outlines []samples.Outline
	omitted  int
	// gist belongs to the one outline, if the run is from a memo.
	gist gist

	// nearEdge is set by a kernel whose result depended on start or end.
	nearEdge bool
	// slack is the most by which a kernel's result may differ from Prometheus's. It is declined if there is no result.
	slack    float64
	declined bool

	// marks are the indexes of the floats that stand out from the one before. Those from markLo up to
	// markHi are in the window, with the one before.
	marks          []int
	markLo, markHi int
	falls          sharedFalls

	// folding is set once one of the stacks has been started for the series.
	folding  bool
	extremes stacks[float64]
	peaks    stacks[point]
	sums     stacks[compensated]
	moments  stacks[moments]
	smoothed stacks[smoothed]
	ranks    ranks
	sumSlack float64
}

// bytes returns about how much memory w keeps for reuse.
func (w *window) bytes() int {
	return 8*(cap(w.marks)+cap(w.falls.all)) + w.ranks.bytes() + 24*(cap(w.extremes.older)+cap(w.peaks.older)+cap(w.sums.older)) + 88*(cap(w.moments.older)+cap(w.smoothed.older))
}

// reset readies w for the steps of p at some times, whose windows hold the floats from lo up to hi.
func (w *window) reset(p *pipeline, run *samples.Run, times []int64, lo, hi int) {
	w.place(p, run, times, lo, hi)
	if p.kernel.prepare != nil {
		p.kernel.prepare(w)
	}
}

// place is the part of reset that looks at no value.
func (w *window) place(p *pipeline, run *samples.Run, times []int64, lo, hi int) {
	w.run, w.lo, w.hi, w.extrapolation, w.strict = run, lo, hi, p.extrapolation, p.strict
	w.ends, w.offset, w.length, w.parameters = times, p.offset, p.window, p.parameters
	w.marks, w.markLo, w.markHi, w.folding, w.omitted, w.slack, w.declined = w.marks[:0], 0, 0, false, 0, 0, false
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
}

func (w *window) count() int { return w.hi - w.lo + w.omitted }

// short reports whether the window has so few floats that going through them all is quicker than a fold.
func (w *window) short() bool { return w.hi-w.lo <= 32 && len(w.outlines) == 0 }

// decline leaves the window to Prometheus's own function.
func (w *window) decline() (float64, bool) {
	w.declined = true
	return 0, false
}

func seconds(milliseconds int64) float64 { return float64(milliseconds) / 1000 }

// sharedFalls are those of the run that a scan is at, which is mostly read by several tasks.
type sharedFalls struct {
	// of is nil between series.
	of    *samples.Run
	found bool
	all   []int
}

func markFalls(w *window) {
	shared := &w.falls
	if shared.of != w.run {
		w.marks = appendFallen(w.marks, w.run.V, w.lo, w.hi)
		return
	}
	if !shared.found {
		shared.all, shared.found = appendFallen(shared.all[:0], w.run.V, 0, len(w.run.V)), true
	}
	from, _ := slices.BinarySearch(shared.all, w.lo+1)
	count, _ := slices.BinarySearch(shared.all[from:], w.hi)
	w.marks = append(w.marks, shared.all[from:][:count]...)
}

// appendFallen appends the indexes of those floats after lo and up to hi that are less than the one before.
func appendFallen(marks []int, v []float64, lo, hi int) []int {
	for lo < hi {
		lo += countRising(v[lo:hi])
		if lo < hi {
			marks = append(marks, lo)
		}
	}
	return marks
}

// countRising returns how many floats come before the first fall. There must be one float.
func countRising(v []float64) int {
	n := 1
	for ; n+4 <= len(v); n += 4 {
		if five := v[n-1 : n+4]; five[1] < five[0] || five[2] < five[1] || five[3] < five[2] || five[4] < five[3] {
			break
		}
	}
	for n < len(v) && !(v[n] < v[n-1]) {
		n++
	}
	return n
}

func markChanges(w *window) {
	v := w.run.V[w.lo:w.hi]
	for i := 1; i < len(v); i++ {
		if v[i] != v[i-1] && !(math.IsNaN(v[i]) && math.IsNaN(v[i-1])) {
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

// changeCount is how many more changes some floats have than the two ends of their outline show.
type changeCount int

func condenseChanges(w *window) gist {
	w.marks = w.marks[:0]
	markChanges(w)
	if w.run.V[w.lo] != w.run.V[w.hi-1] {
		return changeCount(len(w.marks) - 1)
	}
	return changeCount(len(w.marks))
}

func (w *window) countMarks() (float64, bool) {
	hidden, _ := w.gist.(changeCount)
	return float64(len(w.marked()) + int(hidden)), true
}

// previous returns the float before the last.
func (w *window) previous() point {
	if len(w.outlines) > 0 && w.outlines[0].At == w.hi-2 {
		return w.gist.(point)
	}
	return point{w.run.T[w.hi-2], w.run.V[w.hi-2]}
}

func condensePrevious(w *window) gist { return w.previous() }

func (w *window) idelta() (float64, bool) {
	if w.hi-w.lo < 2 {
		return 0, false
	}
	return w.run.V[w.hi-1] - w.previous().v, true
}

func (w *window) irate() (float64, bool) {
	change, ok := w.idelta()
	if !ok {
		return 0, false
	}
	previous := w.previous()
	if last := w.run.V[w.hi-1]; last < previous.v {
		change = last
	}
	return change / seconds(w.run.T[w.hi-1]-previous.t), true
}

// resize returns a slice of n elements with any contents, in the memory of s if they fit.
func resize[E any](s []E, n int) []E {
	if cap(s) < n {
		return make([]E, n, n+n/4)
	}
	return s[:n]
}
