package evaluate

import (
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// minPlateau is the fewest times that are quicker to add as one constant.
const minPlateau = 32

// beat is a window with two floats or more. Lo and hi index the floats of its rhythm, and at the task's times.
type beat struct {
	stretch
	at, lo, hi int32
}

// extrapolateAll is extrapolate for all the times of a window that was just reset.
func (m *machine) extrapolateAll(p *pipeline, times []int64) {
	w, base := &m.window, m.window.lo
	if w.hi-w.lo < 2 {
		return
	}
	r := m.rhythmOf(p, times)
	for beats := r.beats; len(beats) > 0; {
		w.lo, w.hi = base+int(beats[0].lo), base+int(beats[0].hi)
		alike := w.countAlike(beats, base)
		if falls := w.marks[w.markLo:w.markHi]; len(falls) > 0 {
			m.extrapolateFalling(beats[:alike], base, falls)
		} else {
			extrapolateRising(m.states, m.floats, beats[:alike], w.run.V[base:], w.extrapolation)
		}
		beats = beats[alike:]
	}
	m.level(r.plateau)
}

// findPlateau returns the times whose windows have all the floats of one that was just reset, and have them too far
// from their edges for the distance to count. It returns none if those are few.
func (m *machine) findPlateau(times []int64) plateau {
	w := &m.window
	first, last := w.run.T[w.lo], w.run.T[w.hi-1]
	far := (last-first)/int64(w.count()-1)*9/8 + 4 // safely past the threshold of setStretch
	p := plateau{max(m.from, search(times, last+far+w.offset)), min(m.to, search(times, first-far+w.length+w.offset))}
	if p.to-p.from < minPlateau {
		return plateau{}
	}
	return p
}

// countAlike returns how many beats have the falls that the window has, which is that of the first. Their indexes count from base.
func (w *window) countAlike(beats []beat, base int) int {
	leaves, enters := int32(math.MaxInt32), int32(math.MaxInt32)
	if falls := w.marked(); len(falls) > 0 {
		leaves = int32(falls[0] - base)
	}
	if w.markHi < len(w.marks) {
		enters = int32(w.marks[w.markHi] - base)
	}
	// Both ends of the beats rise.
	lo, hi := 1, len(beats)
	if last := &beats[hi-1]; last.lo < leaves && last.hi <= enters {
		return hi
	}
	for lo < hi {
		if middle := int(uint(lo+hi) >> 1); beats[middle].lo < leaves && beats[middle].hi <= enters {
			lo = middle + 1
		} else {
			hi = middle
		}
	}
	return lo
}

// extrapolateRising evaluates beats that have no fall. With few variables, its loop keeps them all in registers.
func extrapolateRising(states []state, floats []float64, beats []beat, v []float64, e extrapolation) {
	floats = floats[:len(states)]
	for i := range beats {
		b := &beats[i]
		first := v[b.lo]
		change := v[b.hi-1] - first
		states[b.at], floats[b.at] = isFloat, change*b.of(first, change, e)
	}
}

// extrapolateFalling evaluates beats that all have the same falls. The beats' indexes count from base.
func (m *machine) extrapolateFalling(beats []beat, base int, falls []int) {
	all := m.window.run.V
	v, states, floats, e := all[base:], m.states, m.floats[:len(m.states)], m.window.extrapolation
	for i := range beats {
		b := &beats[i]
		change := v[b.hi-1] - v[b.lo]
		for _, fall := range falls {
			change += all[fall-1]
		}
		states[b.at], floats[b.at] = isFloat, change*b.of(v[b.lo], change, e)
	}
}

// appendBeats appends those of the times with the indexes from up to to. The beats' indexes count from base.
func (w *window) appendBeats(beats []beat, times []int64, from, to, base int) []beat {
	if from == to {
		return beats
	}
	beats = slices.Grow(beats, to-from)
	t := w.run.T
	lo, hi := search(t, times[from]-w.offset-w.length), search(t, times[from]-w.offset)
	for i := from; i < to; i++ {
		w.end = times[i] - w.offset
		w.start = w.end - w.length
		for hi < len(t) && t[hi] <= w.end {
			hi++
		}
		for lo < hi && t[lo] <= w.start {
			lo++
		}
		if count := hi - lo + w.omitted; count >= 2 && lo < hi {
			beats = beats[:len(beats)+1]
			b := &beats[len(beats)-1]
			b.at, b.lo, b.hi = int32(i), int32(lo-base), int32(hi-base)
			w.setStretch(&b.stretch, t[lo], t[hi-1], count)
		}
	}
	return beats
}

// beatsOf returns the beats of a run that needs only times. It reports false if evaluate might find the column constant.
func (m *machine) beatsOf(p *pipeline, run *samples.Run, times []int64) (_ []beat, varies bool) {
	span := p.reads(times[0], times[len(times)-1])
	m.window.place(p, run, times, search(run.T, span.From), search(run.T, span.To+1))
	if len(times) > 2 && m.inCore(p, times) {
		return nil, false
	}
	return m.window.appendBeats(nil, times, 0, len(times), 0), true
}
