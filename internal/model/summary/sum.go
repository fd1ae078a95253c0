package summary

import (
	"iter"
	"math"
	"math/bits"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// huge is the least finite term that makes a sum undecided. Whether a sum overflows depends on the order
// of its terms, which tiers do not keep. Below huge, no order of 2^60 terms can overflow.
const huge = 1e289

func isHuge(v float64) bool { return math.Abs(v) >= huge && !math.IsInf(v, 0) }

// isPlain reports whether a term can neither cancel another nor overflow a sum.
func isPlain(v float64) bool { return math.Float64bits(v) < math.Float64bits(huge) }

// isFraction avoids math.Trunc, whose call for older processors makes a loop keep its variables in memory.
func isFraction(v float64) bool { return v != float64(int64(v)) && math.Abs(v) < 1<<52 }

// total is a compensated sum.
type total struct{ sum, compensation float64 }

// loneMark is the compensation of a total that has one term. It is a negative zero, which any addition replaces,
// so telling such totals from others costs the loops nothing.
const loneMark = 1 << 63

// begin gives a total its first value, which is one term if lone is set, and otherwise a sum.
func (t *total) begin(v float64, lone bool) {
	*t = total{sum: v}
	if lone {
		t.compensation = math.Float64frombits(loneMark)
	}
}

func (t total) isLone() bool { return math.Float64bits(t.compensation) == loneMark }

// add finds the same rounding error as Prometheus's kahansum.Inc, without a branch.
func (t *total) add(v float64) {
	sum := t.sum + v
	taken := sum - t.sum
	t.compensation += (t.sum - (sum - taken)) + (v - taken)
	t.sum = sum
}

// take is add for a total that is Absent until it has a term. It reports whether v has cancelled the terms before it.
func (t *total) take(v float64) bool {
	if table.IsAbsent(t.sum) {
		t.begin(v, true)
		return false
	}
	return t.addCancels(v)
}

// addCancels is add that reports whether v has cancelled the terms before it.
func (t *total) addCancels(v float64) bool {
	t.add(v)
	return v != 0 && t.sum == -t.compensation
}

// takePlain is take for a sum that has no negative term, and so cannot cancel.
func (t *total) takePlain(v float64) {
	if table.IsAbsent(t.sum) {
		t.begin(v, true)
		return
	}
	t.add(v)
}

func (t total) value() float64 {
	if t.sum-t.sum != 0 {
		return t.sum // The compensation of an infinite sum is NaN, and arithmetic would change the bits of Absent.
	}
	if t.sum == 0 && t.isLone() {
		return 0 // Prometheus's sum of a negative zero is positive.
	}
	return t.sum + t.compensation
}

// pageTotals is the least size of a page.
const pageTotals = 16

// sums accumulates Sum and Count, at all the times of a fold.
//
// Each group has a row, with a total for each time. So a new group is one allocation that moves no other, and a
// series or a contributor, which has few of the groups and all of the times, touches a few runs of memory.
type sums struct {
	*meter
	counting bool
	// hasBuckets is set if a float may be a bucket of a classic histogram. Panes then say which floats are lone.
	hasBuckets bool
	times      int
	// pages have 1<<shift rows each.
	pages  [][]total
	shift  uint
	groups int
	// room may be nil.
	room *Room
	// terms has those of each time.
	terms []table.Terms
	// histograms has a row for each group that has had one.
	histograms [][]histogramTotal
	firsts     firstTerms
	term       histogram.FloatHistogram
	adder      histogramAdder
	paging     paging
	// onUndecided, if set, is told of a group that is undecided at a time. Otherwise the whole pane is.
	onUndecided func(group, at int)
}

func newSums(m *meter, s *plan.Summary, times int) *sums {
	return &sums{
		meter:      m,
		counting:   s.Kind == plan.Count,
		hasBuckets: s.Kind == plan.Sum && s.Keeps(labels.BucketLabel),
		times:      times,
		terms:      make([]table.Terms, times),
		shift:      uint(bits.Len(uint((pageTotals - 1) / max(times, 1)))),
		adder:      histogramAdder{meter: m},
	}
}

func (a *sums) row(group int) []total {
	return a.pages[group>>(a.shift&63)][group&(1<<(a.shift&63)-1)*a.times:][:a.times]
}

func (a *sums) resize(n int) {
	a.groups = max(a.groups, n)
	more := (n+1<<a.shift-1)>>a.shift - len(a.pages)
	if more <= 0 {
		return
	}
	size := a.times << a.shift
	totals := a.room.absentTotals(more * size)
	a.pages = grow(a.meter, a.pages, len(a.pages)+more)
	a.bytes += int64(len(totals)) * int64(unsafe.Sizeof(total{}))
	for page := range more {
		a.pages = append(a.pages, totals[page*size:][:size])
	}
}

func (a *sums) reset() {
	clear(a.terms)
	for _, row := range a.firsts.rows {
		clear(row)
	}
	for _, page := range a.pages {
		for i := range page {
			page[i] = total{sum: table.Absent()}
		}
	}
	for _, row := range a.histograms {
		for i := range row {
			row[i].reset()
		}
	}
}

// addRun adds one series' values from a time on. It returns how many it took before one that leaves its group undecided.
func (a *sums) addRun(group, from int, values []float64) int {
	row, terms := a.row(group)[from:][:len(values)], a.terms[from:][:len(values)]
	for i := 0; i < len(values); i++ {
		if !a.counting {
			i += addPlain(row[i:], terms[i:], values[i:])
			if i == len(values) {
				break
			}
		}
		v := values[i]
		switch {
		case a.counting:
			v = 1
		case math.Abs(v) < huge:
			if v < 0 {
				terms[i].Negative += max(float32(min(-v, math.MaxFloat32)), math.SmallestNonzeroFloat32)
			}
			if !terms[i].Fractions && isFraction(v) {
				terms[i].Fractions = true
			}
		case math.IsNaN(v):
			v = math.NaN() // never the one that means absent
		case isHuge(v):
			return i
		}
		if row[i].take(v) {
			terms[i].Cancelled = true
		}
	}
	return len(values)
}

// addPlain is addRun's loop for as long as the terms are plain, and no negative one has come before. It returns how many it took.
func addPlain(row []total, terms []table.Terms, values []float64) int {
	row, terms = row[:len(values)], terms[:len(values)]
	i := 0
	if hasVectors && len(values) >= 8 && isPlain(values[0]) {
		i = addPlainByVectors(&row[0], &terms[0], &values[0], len(values), math.Float64bits(huge))
	}
	for ; i < len(values); i++ {
		v := values[i]
		if !isPlain(v) || math.Float32bits(terms[i].Negative) != 0 {
			return i
		}
		if !terms[i].Fractions && isFraction(v) {
			terms[i].Fractions = true
		}
		row[i].takePlain(v)
	}
	return len(values)
}

// leastRow is the fewest times that are worth taking a row at a time. Live panes come one by one.
const leastRow = 4

// addStripe adds the floats of r at the times from at on. Its key i is the group to[i].
func (a *sums) addStripe(r *stripe, at int, to []int32) {
	if r.count < leastRow {
		for j := range r.count {
			a.mergeFloats(at+j, r.pane(j), &Mapping{To: to})
		}
		return
	}
	begun, cancelled := r.clearMarked(r.count)
	lone := r.loneKeys()
	next := a.row(int(to[0]))[at:][:r.count]
	for key := range r.width {
		row := next
		next = a.row(int(to[min(key+1, r.width-1)]))[at:][:r.count]
		addDown(row, next, r.values[key:], r.width, begun, cancelled)
		if !lone.Has(key) {
			continue
		}
		// A total is lone if its first value is, and no other has come.
		for j := range members(begun) {
			row[j].begin(row[j].sum, r.lones[j].Has(key))
		}
	}
	for j := range members(cancelled) {
		a.terms[at+j].Cancelled = true
	}
}

// members yields those of a set, in order.
func members(set table.Rows) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, some := range set {
			for ; some != 0; some &= some - 1 {
				if !yield(8*i + bits.TrailingZeros8(some)) {
					return
				}
			}
		}
	}
}

// addDown adds to each total of a row every stride'th of values, which are sums themselves. It has begun mark just the totals that
// had no value before, and adds to cancelled those that cancel. The caller will come to the row next after this one.
func addDown(row, next []total, values []float64, stride int, begun, cancelled table.Rows) {
	if hasVectors {
		_, _, _ = values[(len(row)-1)*stride], begun[(len(row)-1)/8], cancelled[(len(row)-1)/8]
		addDownByVectors(&row[0], &next[0], len(row), &values[0], stride, &begun[0], &cancelled[0])
		return
	}
	clear(begun)
	for j := range row {
		switch v, t := values[j*stride], &row[j]; {
		case table.IsAbsent(v):
		case table.IsAbsent(t.sum):
			t.begin(v, false)
			begun.Add(j)
		case t.addCancels(v):
			cancelled.Add(j)
		}
	}
}

func (a *sums) histogramAt(group, at int) *histogramTotal {
	if !a.hasTotals(group) {
		a.histograms = extend(a.meter, a.histograms, group+1, nil)
		a.histograms[group] = grow(a.meter, a.histograms[group], a.times)[:a.times]
	}
	t := &a.histograms[group][at]
	if a.firsts.rows != nil {
		a.beginFromFirst(t, group, at)
	}
	return t
}

// has reports whether a group has a value at a time.
func (a *sums) has(group, at int) bool {
	return group < a.groups && !table.IsAbsent(a.row(group)[at].sum) || a.hasHistogram(group, at)
}

func (a *sums) hasHistogram(group, at int) bool {
	return a.hasTotals(group) && a.histograms[group][at].begun || a.firsts.at(group, at) != nil
}

// hasTotals reports whether a group has a row of histograms' totals.
func (a *sums) hasTotals(group int) bool {
	return group < len(a.histograms) && a.histograms[group] != nil
}

// trimAbsent cuts the absent values off the end of a column.
func trimAbsent(column []float64) []float64 {
	for len(column) > 0 && table.IsAbsent(column[len(column)-1]) {
		column = column[:len(column)-1]
	}
	if len(column) == 0 {
		return nil
	}
	return column
}

// sumsAt is the accumulator of one of those times.
type sumsAt struct {
	*sums
	at int
}

func (a *sumsAt) add(group int, v float64) bool { return a.addRun(group, a.at, []float64{v}) == 1 }

func (a *sumsAt) addHistogram(group int, h *histogram.FloatHistogram, merges native.Merges) bool {
	if a.counting {
		return a.add(group, 1)
	}
	if a.keepFirst(group, a.at, h, merges) {
		return true
	}
	if t := a.histogramAt(group, a.at); !t.undecided && (!summable(h) || !a.adder.add(t, h, merges)) {
		t.markUndecided()
	}
	return true
}

func (a *sumsAt) merge(p Pane, m Mapping) bool {
	a.mergeFloats(a.at, &p, &m)
	a.mergeCells(a.at, &p, &m)
	return true
}

// mergeFloats adds the floats of a pane at a time.
func (a *sums) mergeFloats(at int, p *Pane, m *Mapping) {
	for key, group := range m.kept(len(p.values)) {
		switch v, t := p.values[key], &a.row(int(group))[at]; {
		case table.IsAbsent(v):
		case table.IsAbsent(t.sum):
			t.begin(v, p.lone().Has(key))
		case t.addCancels(v):
			a.terms[at].Cancelled = true
		}
	}
}

// mergeCells adds all of a pane but its floats at a time.
func (a *sums) mergeCells(at int, p *Pane, m *Mapping) {
	a.terms[at] = a.terms[at].Join(p.terms)
	lone := p.lone()
	for rest := p.cells; len(rest) > 0; {
		key, payload, next := nextCell(rest)
		rest = next
		if group := m.group(key); group >= 0 {
			a.mergeHistogram(group, at, payload, lone.Has(key))
		}
	}
}

func (a *sums) mergeHistogram(group, at int, payload []byte, lone bool) {
	t := a.histogramAt(group, at)
	if !t.undecided && !a.addUsual(t, group, at, payload) {
		a.unpage(t, group, at)
		merges := readHistogram(&varint.Reader{Rest: payload}, &a.term)
		if !a.adder.add(t, &a.term, merges) {
			t.markUndecided()
		}
	}
	t.several = t.several || !lone
}

// pane is for sums of one time. A fold of many calls fill.
func (a *sumsAt) pane() Pane {
	panes, order := make([]Pane, a.times), make([]int32, a.groups)
	for group := range order {
		order[group] = int32(group)
	}
	a.fill(panes, order)
	return panes[a.at]
}
