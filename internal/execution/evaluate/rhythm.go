package evaluate

import "math"

const (
	// minPlateau is the fewest times that are quicker to add as one constant.
	minPlateau = 32
	// rhythmOverhead is a rhythm's own size, and its places in a cadence.
	rhythmOverhead = 400
)

// The fields of a rhythm's stretches, in the order of its rows.
const (
	factorRow = iota
	reachRow
	beforeRow
	sampledRow
	afterRow
	stretchRows
)

// rhythm is what the rates of the series with some times have in common: a window for each step that may see them.
type rhythm struct {
	key rhythmKey
	// times are those of the floats in any window.
	times []int64
	// The windows are those of the steps in the two phrases. The first ends with the first step of the plateau, if there is one.
	phrases [2]phrase
	plateau plateau
	// states says of each window whether it has two floats or more. First and last index the outermost, and never fall.
	states      []state
	first, last []int32
	// stretches has a row for each field, with a value for each window.
	stretches []float64
}

// phrase is the indexes of some steps, from up to to.
type phrase struct{ from, to int }

// rhythmBytes returns the size of a rhythm with so many floats and windows.
func rhythmBytes(floats, windows int) int {
	return rhythmOverhead + 8*floats + (9+8*stretchRows)*windows
}

func (r *rhythm) size() int { return rhythmBytes(cap(r.times), cap(r.states)) }

// set makes r the rhythm of a window that was just reset, and that has two floats or more.
func (r *rhythm) set(w *window, steps []int64) {
	r.times = r.times[:0] // A rhythm that a panic leaves half made matches no series.
	t := w.run.T[w.lo:w.hi]
	from, to := search(steps, t[0]+w.offset), search(steps, t[len(t)-1]+w.offset+w.length)
	r.plateau, r.phrases = w.findPlateau(steps), [2]phrase{{from, to}, {to, to}}
	if !r.plateau.empty() {
		r.phrases = [2]phrase{{from, r.plateau.from + 1}, {r.plateau.to, to}}
	}
	n := r.phrases[0].to - from + to - r.phrases[1].from
	r.states, r.first, r.last = resize(r.states, n), resize(r.first, n), resize(r.last, n)
	r.stretches = resize(r.stretches, stretchRows*n)
	at, lo, hi := 0, 0, 0
	for _, p := range r.phrases {
		for _, step := range steps[p.from:p.to] {
			w.end = step - w.offset
			w.start = w.end - w.length
			for hi < len(t) && t[hi] <= w.end {
				hi++
			}
			for lo < hi && t[lo] <= w.start {
				lo++
			}
			var s stretch
			r.states[at], r.first[at], r.last[at] = isAbsent, int32(min(lo, len(t)-1)), int32(max(hi-1, 0))
			if hi-lo >= 2 {
				r.states[at] = isFloat
				w.setStretch(&s, t[lo], t[hi-1], hi-lo+w.omitted)
			}
			fields := r.stretches[at:]
			fields[factorRow*n], fields[reachRow*n] = s.factor, s.reach
			fields[beforeRow*n], fields[sampledRow*n], fields[afterRow*n] = s.before, s.sampled, s.after
			at++
		}
	}
	r.times = append(r.times, t...)
}

// findPlateau returns the steps whose windows have all the floats of w, and have them too far from their edges for
// the distance to count. It returns none if those are few.
func (w *window) findPlateau(steps []int64) plateau {
	first, last := w.run.T[w.lo], w.run.T[w.hi-1]
	far := (last-first)/int64(w.count()-1)*9/8 + 4 // safely past the threshold of setStretch
	p := plateau{search(steps, last+far+w.offset), search(steps, first-far+w.length+w.offset)}
	if p.to-p.from < minPlateau {
		return plateau{}
	}
	return p
}

// extrapolateAll is extrapolate for all the times of a window that was just reset.
func (m *machine) extrapolateAll(p *pipeline, times []int64) {
	w, base := &m.window, m.window.lo
	if w.hi-w.lo < 2 {
		return
	}
	r, v, at := m.rhythmOf(p, times), w.run.V[w.lo:w.hi], 0
	for _, phrase := range r.phrases {
		copy(m.states[phrase.from:phrase.to], r.states[at:])
		for out := m.floats[phrase.from:phrase.to]; len(out) > 0; {
			w.lo, w.hi = base+int(r.first[at]), base+int(r.last[at])+1
			m.fallen = m.fallen[:0]
			for _, fall := range w.marked() {
				m.fallen = append(m.fallen, w.run.V[fall-1])
			}
			alike := r.countAlike(at, len(out), w, base)
			r.extrapolate(out[:alike], at, v, m.fallen, w.extrapolation)
			out, at = out[alike:], at+alike
		}
	}
	m.level(r.plateau)
}

// countAlike returns how many of n windows from one on have its falls, which w has marked. The rhythm's floats begin at base.
func (r *rhythm) countAlike(at, n int, w *window, base int) int {
	leaves, enters := int32(math.MaxInt32), int32(math.MaxInt32)
	if w.markLo < w.markHi {
		leaves = int32(w.marks[w.markLo] - base)
	}
	if w.markHi < len(w.marks) {
		enters = int32(w.marks[w.markHi] - base)
	}
	first, last := r.first[at:][:n], r.last[at:][:n]
	if first[n-1] < leaves && last[n-1] < enters {
		return n
	}
	lo, hi := 1, n
	for lo < hi {
		if middle := int(uint(lo+hi) >> 1); first[middle] < leaves && last[middle] < enters {
			lo = middle + 1
		} else {
			hi = middle
		}
	}
	return lo
}

// extrapolate evaluates the windows from one on, in all of which a counter fell from just the floats in fallen. V has
// a float for each of the rhythm's times. What it makes of an absent window means nothing.
func (r *rhythm) extrapolate(out []float64, at int, v, fallen []float64, e extrapolation) {
	n, firsts, lasts := len(r.states), r.first[at:][:len(out)], r.last[at:][:len(out)]
	if hasVectors {
		_ = v[len(r.times)-1]
		extrapolateByVectors(out, &firsts[0], &lasts[0], &r.stretches[at], n, &v[0], fallen, e.per, e.counter)
		return
	}
	fields := r.stretches[at:]
	factors, reaches := fields[factorRow*n:][:len(out)], fields[reachRow*n:][:len(out)]
	for i := range out {
		first, factor := v[firsts[i]], factors[i]
		change := v[lasts[i]] - first
		for _, from := range fallen {
			change += from
		}
		if mayBeZeroBefore(first, change, reaches[i], e) {
			s := stretch{before: fields[beforeRow*n+i], sampled: fields[sampledRow*n+i], after: fields[afterRow*n+i], factor: factor}
			factor = s.fromZero(first, change, e.per)
		}
		out[i] = change * factor
	}
}
