package evaluate

import (
	"context"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// A task takes a sheet a row at a time: the values of all its series at one time, which each feed adds in one loop.
// Series are matched and grouped once, and those with the same times share what a rate works out from times alone.
// A series that needs more care takes the usual way, in its turn.

// part is what a series is to a task.
type part uint8

const (
	unmet part = iota
	unmatched
	// inRows may join rows, and apart has to be fed with its labels.
	inRows
	apart
)

// noRef is that of a series which no builder has been asked about.
const noRef summary.Ref = -1

// reader is what a task has found out about the lines of a sheet.
type reader struct {
	parts []part
	pasts pastIndex
	// pastOf has the index in pasts of each line, or -1. It is nil until it is needed.
	pastOf []int32
}

// outlet is what a feed has found out about the lines of a sheet: their refs in a builder that inherits keys.
type outlet struct {
	keys *summary.Keys
	refs []summary.Ref
	// taken is set while a job has it.
	taken bool
}

// learn takes in the keys of the builder that the refs are from, or nil if they are lost.
func (o *outlet) learn(keys *summary.Keys) {
	o.keys, o.taken = keys, false
	if keys == nil {
		for i := range o.refs {
			o.refs[i] = noRef
		}
	}
}

// rows is one task's pass over a sheet.
type rows struct {
	*scanner
	*reader
	task  *task
	lines []line
	// values has a row for each time. The lines from pending on have not been fed.
	values  []float64
	pending int
	cohorts map[cohortKey]*cohort
	last    *cohort
	// falls are those of one line.
	falls []fall
}

// takeSheet evaluates every series of a sheet for a task, and feeds them on.
func (r *scanner) takeSheet(ctx context.Context, sh *sheet, t *task) {
	w := rows{scanner: r, reader: sh.readerOf(t), task: t, lines: sh.lines}
	if t.memoUse != nil && !w.findPasts() {
		return
	}
	r.rowValues = resize(r.rowValues, len(t.times)*len(sh.lines))
	w.values = r.rowValues
	for i := range w.values {
		w.values[i] = table.Absent()
	}
	together := t.pipeline != nil && t.pipeline.inner == nil && !t.watch && !slices.ContainsFunc(t.feeds, (*feed).needsLabels)
	for i := range sh.lines {
		if w.parts[i] == unmet {
			w.parts[i] = w.partOf(i)
		}
		switch {
		case w.parts[i] == unmatched:
		case w.parts[i] == inRows && together && w.fill(i):
			t.work += seriesWork
		default:
			w.feedUpTo(i)
			w.takeApart(i)
			r.enforceBudget(ctx)
		}
	}
	w.feedUpTo(len(sh.lines))
}

func (f *feed) needsLabels() bool { return f.job.input.rest != "" || len(f.job.summary.Local) > 0 }

// readerOf also gives the task's jobs their outlets.
func (sh *sheet) readerOf(t *task) *reader {
	for _, f := range t.feeds {
		j := f.job
		if j.input.rest != "" {
			continue
		}
		j.outlet = sh.outlets[j.input]
		if j.outlet == nil || j.outlet.taken { // A call may want a summary twice.
			j.outlet = &outlet{refs: slices.Repeat([]summary.Ref{noRef}, len(sh.lines))}
			sh.outlets[j.input] = j.outlet
		}
		j.outlet.taken = true
	}
	if sh.readers[t.selector] == nil {
		sh.readers[t.selector] = &reader{parts: make([]part, len(sh.lines))}
	}
	return sh.readers[t.selector]
}

func (w *rows) partOf(i int) part {
	w.moveTo(w.lines[i].key)
	switch {
	case !w.task.selects(&w.series):
		return unmatched
	case w.series.ignoresUsage:
		return apart
	}
	return inRows
}

// fill puts the values of a line in the rows. It reports false if they have no place there.
func (w *rows) fill(i int) bool {
	l, past := &w.lines[i], w.pastAt(i)
	if l.wild || past != nil && past.wild {
		return false
	}
	present, done := w.extrapolate(i, l, past)
	if !done {
		present, done = w.compute(i, l, past)
	}
	if present {
		w.findRefs(i)
	}
	return done
}

// compute runs the task's kernel on one line.
func (w *rows) compute(i int, l *line, past *past) (present, done bool) {
	t, m := w.task, &w.machine
	w.series.run = l.run()
	run, g := &w.series.run, gist(nil)
	if t.memoUse != nil {
		t.memoUse.placed = past
		run, g = t.memoUse.join(l.key, run)
		if run == nil {
			return false, true
		}
	}
	m.evaluate(t.pipeline, run, g, t.times)
	if m.unsure || !m.plateau.empty() || slices.Contains(m.states[m.from:m.to], isUndecided) {
		return false, false
	}
	for at := m.from; at < m.to; at++ {
		if m.states[at] == isFloat {
			present = w.set(at, i, m.floats[at]) || present
		}
	}
	return present, true
}

// set takes a value through the task's steps, and reports whether they left it.
func (w *rows) set(at, i int, v float64) bool {
	for _, step := range w.task.pipeline.steps {
		var kept bool
		v, kept = step.of(v)
		if !kept {
			return false
		}
	}
	w.values[at*len(w.lines)+i] = v
	return true
}

// findRefs asks the builders about a line, unless earlier ones have answered.
func (w *rows) findRefs(i int) {
	moved := false
	for _, f := range w.task.feeds {
		j := f.job
		if j.outlet.refs[i] != noRef || j.err != nil {
			continue
		}
		if !moved {
			moved = w.moveTo(w.lines[i].key)
		}
		// A builder that gives no ref has failed, and ignores what it is fed.
		j.outlet.refs[i], _ = f.ref(&w.series, w.task.pipeline.dropsName)
	}
}

// feedUpTo feeds on the values of the lines before one.
func (w *rows) feedUpTo(end int) {
	from := w.pending
	w.pending = end
	for at := range w.task.times {
		row := w.values[at*len(w.lines):][from:end]
		if !slices.ContainsFunc(row, func(v float64) bool { return !table.IsAbsent(v) }) {
			continue
		}
		for _, f := range w.task.feeds {
			if j := f.job; j.err == nil {
				j.build().AddRow(j.outlet.refs[from:end], at, row)
				j.meter()
			}
		}
	}
}

func (w *rows) takeApart(i int) {
	s, t := &w.series, w.task
	s.run = w.lines[i].run()
	s.run = s.run.Within(w.scan.span)
	s.span = s.run.Span()
	if s.span.Intersect(t.span).Empty() {
		return
	}
	w.moveTo(w.lines[i].key)
	if t.memoUse != nil {
		t.memoUse.placed = w.pastAt(i)
	}
	t.take(s, &w.machine)
}
