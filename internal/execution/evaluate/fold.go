package evaluate

// folder describes neighbouring floats by a P, such that the P of two neighbouring stretches follows from theirs.
type folder[P any] interface {
	// of describes one float or more.
	of(t []int64, v []float64) P
	join(older, newer P) P
}

// stacks slides a folder over a series, at a constant cost for each float and step. The window is cut in two at
// middle. The older part is described once for each start that it will have, and the newer part only grows.
// Nothing is ever subtracted, so a huge value or a NaN that has left the window leaves no trace.
type stacks[P any] struct {
	// older has the next start last.
	older []suffix[P]
	// newer describes the floats from middle up to folded, if there are any.
	newer          P
	middle, folded int
}

// suffix describes the floats from lo up to middle.
type suffix[P any] struct {
	lo   int
	part P
}

// at describes the floats in w.
func (s *stacks[P]) at(w *window, f folder[P]) P {
	if !w.folding || w.lo >= s.middle {
		s.restart(w, f)
	}
	for s.older[len(s.older)-1].lo < w.lo {
		s.older = s.older[:len(s.older)-1]
	}
	if s.folded < w.hi {
		part := f.of(w.run.T[s.folded:w.hi], w.run.V[s.folded:w.hi])
		if s.folded > s.middle {
			part = f.join(s.newer, part)
		}
		s.newer, s.folded = part, w.hi
	}
	if s.folded == s.middle {
		return s.older[len(s.older)-1].part
	}
	return f.join(s.older[len(s.older)-1].part, s.newer)
}

// restart makes the whole of w the older part.
func (s *stacks[P]) restart(w *window, f folder[P]) {
	w.folding, s.older, s.middle, s.folded = true, s.older[:0], w.hi, w.hi
	t, hi := w.run.T, w.hi
	for i := search(w.ends, t[hi-1]+w.offset+w.length) - 1; hi > w.lo; i-- {
		lo, start := hi, w.ends[i]-w.offset-w.length
		for lo > w.lo && t[lo-1] > start {
			lo--
		}
		if lo == hi {
			continue
		}
		part := describe(w, f, lo, hi)
		if n := len(s.older); n > 0 {
			part = f.join(part, s.older[n-1].part)
		}
		s.older, hi = append(s.older, suffix[P]{lo, part}), lo
	}
}

// describe is f.of for floats that may include outlines. Those lie inside every window, so no start divides one.
func describe[P any](w *window, f folder[P], lo, hi int) (all P) {
	first := lo
	add := func(part P, to int) {
		if lo > first {
			part = f.join(all, part)
		}
		all, lo = part, to
	}
	for i := range w.outlines {
		o := &w.outlines[i]
		if o.At < lo || o.At >= hi {
			continue
		}
		if o.At > lo {
			add(f.of(w.run.T[lo:o.At], w.run.V[lo:o.At]), o.At)
		}
		if f, ok := f.(totalsFolder[P]); ok {
			add(f.ofTotals(&o.Totals), o.At+2)
		} else {
			add(w.gist.(P), o.At+2)
		}
	}
	if lo < hi {
		add(f.of(w.run.T[lo:hi], w.run.V[lo:hi]), hi)
	}
	return all
}
