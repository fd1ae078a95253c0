package evaluate

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// cohortKey names the lines whose floats have the same times, in the sheet and in a memo.
type cohortKey struct {
	times *timeline
	past  *shape
}

// cohort is what the rates of such lines have in common.
type cohort struct {
	cohortKey
	// beats index the floats of the past, and then those of the line from fresh on.
	beats []beat
	fresh int
	// usable is false if the lines must be evaluated one by one.
	usable bool
}

// beat is a window with two floats or more. At indexes the task's times.
type beat struct {
	stretch
	at, lo, hi int32
}

// shape is the times of a series' floats in a memo. The first edge of them are samples, and the others the ends of outlines.
type shape struct {
	t        []int64
	outlines []samples.Outline
	edge     int
}

// past is one active series of a memo.
type past struct {
	place samples.Place
	// shape is nil unless the series has a float inside every window, and is for a rate.
	shape *shape
	// first and last are the outermost floats after the edge.
	first, last float64
	// Its falls are this part of pastIndex.falls.
	fallsFrom, fallsTo int32
	number             int32
	wild               bool
}

// fall is a float that is less than the one before. It has its index, and that other float.
type fall struct {
	at   int32
	from float64
}

// appendFalls appends those of some floats, whose indexes count from base.
func appendFalls(falls []fall, floats []float64, base int) []fall {
	for i := 1; i < len(floats); i++ {
		if floats[i] < floats[i-1] {
			falls = append(falls, fall{int32(base + i), floats[i-1]})
		}
	}
	return falls
}

// pastIndex lets the lines of a sheet find their pasts in any order.
type pastIndex struct {
	of    *memo
	all   []past
	falls []fall
	bytes int64
}

func newPastIndex(m *memo, p *pipeline) pastIndex {
	index := pastIndex{of: m, all: make([]past, 0, m.active.series)}
	shapes := map[uint64]*shape{}
	var run samples.Run
	list := m.active.Excerpts
	for list.Next(); len(list.Key()) > 0; list.Next() {
		one := past{place: list.Place(), number: int32(len(index.all)), wild: list.IsWild()}
		if !one.wild && p.extrapolation.per > 0 {
			list.Read(&run, allSamples)
			index.describe(&one, &run, p.extrapolation.counter, shapes)
		}
		index.all = append(index.all, one)
	}
	index.bytes += int64(len(index.all))*int64(unsafe.Sizeof(past{})) + 16*int64(cap(index.falls))
	return index
}

// describe readies a past for rows.extrapolate, if it can be.
func (index *pastIndex) describe(one *past, run *samples.Run, counter bool, shapes map[uint64]*shape) {
	edge := one.place.Floats()
	if edge == len(run.V) {
		return
	}
	one.first, one.last, one.fallsFrom = run.V[edge], run.V[len(run.V)-1], int32(len(index.falls))
	if counter {
		index.falls = appendFalls(index.falls, run.V, 0)
	}
	one.fallsTo = int32(len(index.falls))
	hash := hashTimes(run.T)
	known := shapes[hash]
	if known == nil || known.edge != edge || !slices.Equal(known.t, run.T) || !slices.Equal(known.outlines, run.Outlines) {
		known = &shape{slices.Clone(run.T), slices.Clone(run.Outlines), edge}
		shapes[hash] = known
		index.bytes += int64(64 + 8*len(run.T) + 48*len(run.Outlines))
	}
	one.shape = known
}

// findPasts matches the lines with the active series of the task's memo. It reports false if the memo does not hold.
func (w *rows) findPasts() bool {
	r := w.task.memoUse
	if w.pasts.of != r.memo {
		w.pasts, w.pastOf = newPastIndex(r.memo, w.task.pipeline), nil
	}
	if w.pastOf == nil {
		pastOf, number := slices.Repeat([]int32{-1}, len(w.lines)), int32(0)
		for i := range w.lines {
			if bytes.Equal(w.lines[i].key, r.excerpts.Key()) {
				pastOf[i] = number
				number++
				r.excerpts.Next()
			}
		}
		if len(r.excerpts.Key()) > 0 {
			return false
		}
		w.pastOf = pastOf
	}
	r.excerpts = samples.Excerpts{}
	return true
}

// pastAt returns nil if the task has no memo, or that lacks the line.
func (w *rows) pastAt(i int) *past {
	if w.task.memoUse == nil || w.pastOf[i] < 0 {
		return nil
	}
	return &w.pasts.all[w.pastOf[i]]
}

// extrapolate is compute for a rate, increase or delta, by the beats of the line's cohort.
func (w *rows) extrapolate(i int, l *line, past *past) (present, done bool) {
	t := w.task
	e, key := t.pipeline.extrapolation, cohortKey{times: l.times}
	if past != nil {
		key.past = past.shape
	}
	if e.per == 0 || past != nil && past.shape == nil {
		return false, false
	}
	if w.last == nil || w.last.cohortKey != key {
		w.last = w.cohortOf(key)
	}
	c := w.last
	if !c.usable || len(c.beats) == 0 {
		return false, c.usable
	}
	fresh, before := l.values[c.fresh:], 0
	if past != nil {
		before = len(key.past.t)
	} else if t.memoUse != nil && t.memoUse.hasEnded(l.key) {
		return false, false
	}
	w.falls = w.falls[:0]
	if past != nil && e.counter {
		w.falls = append(w.falls, w.pasts.falls[past.fallsFrom:past.fallsTo]...)
		if fresh[0] < past.last {
			w.falls = append(w.falls, fall{int32(before), past.last})
		}
	}
	if e.counter && l.fell >= t.span.From {
		w.falls = appendFalls(w.falls, fresh, before)
	}
	for n := range c.beats {
		b := &c.beats[n]
		var first float64
		switch lo := int(b.lo); {
		case lo >= before:
			first = fresh[lo-before]
		case lo == key.past.edge:
			first = past.first
		default:
			first = t.memoUse.active.Float(past.place, lo)
		}
		change := fresh[int(b.hi)-1-before] - first
		for _, fall := range w.falls {
			if b.lo < fall.at && fall.at < b.hi {
				change += fall.from
			}
		}
		present = w.set(int(b.at), i, change*b.of(first, change, e)) || present
	}
	return present, true
}

func (w *rows) cohortOf(key cohortKey) *cohort {
	if w.cohorts == nil {
		w.cohorts = map[cohortKey]*cohort{}
	}
	if w.cohorts[key] == nil {
		w.cohorts[key] = w.newCohort(key)
	}
	return w.cohorts[key]
}

func (w *rows) newCohort(key cohortKey) *cohort {
	t, times := w.task, key.times.t
	c := &cohort{cohortKey: key, fresh: search(times, t.span.From)}
	run := &samples.Run{T: times[c.fresh:search(times, t.span.To+1)]}
	// Without a fresh float, only its staleness markers can show whether a memo holds.
	if len(run.T) == 0 {
		c.usable = t.memoUse == nil
		return c
	}
	before := 0
	if key.past != nil {
		run.T, run.Outlines, before = slices.Concat(key.past.t, run.T), key.past.outlines, len(key.past.t)
	}
	c.beats, c.usable = w.machine.beatsOf(t.pipeline, run, t.times)
	// A memo is checked by the lines that have beats.
	endsInPast := func(b beat) bool { return int(b.hi) <= before }
	c.usable = c.usable && !slices.ContainsFunc(c.beats, endsInPast) && (len(c.beats) > 0 || t.memoUse == nil)
	return c
}

// beatsOf returns the beats of a run that needs only times. It reports false if evaluate might find the column constant.
func (m *machine) beatsOf(p *pipeline, run *samples.Run, times []int64) (beats []beat, varies bool) {
	w, span := &m.window, p.reads(times[0], times[len(times)-1])
	m.from, m.to = 0, len(times)
	w.place(p, run, times, search(run.T, span.From), search(run.T, span.To+1))
	if len(times) > 2 && m.inCore(p, times) {
		return nil, false
	}
	for i := range m.windows(p, times) {
		if w.count() >= 2 {
			beats = append(beats, beat{w.stretch(), int32(i), int32(w.lo), int32(w.hi)})
		}
	}
	return beats, true
}
