package check

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/fleet"
)

// fold says how hosts' results combine.
type fold uint8

const (
	foldSum fold = iota
	// foldCount adds without roundoff. It also serves for single series, where each group has one host.
	foldCount
	foldMin
	foldMax
	// foldPool keeps every sample.
	foldPool
)

// combine follows Prometheus, whose min and max prefer any number to NaN.
func (f fold) combine(a, b float64) float64 {
	switch {
	case f != foldMin && f != foldMax:
		return a + b
	case math.IsNaN(a), f == foldMin && b < a, f == foldMax && b > a:
		return b
	}
	return a
}

// repeat returns the fold of some copies of one host's entries.
func (f fold) repeat(entries []entry, copies int) []entry {
	if copies <= 1 || f == foldMin || f == foldMax {
		return entries
	}
	entries = slices.Clone(entries)
	for i := range entries {
		entries[i].value *= float64(copies)
	}
	return entries
}

// view is what one answer had to see and could see: the writes acknowledged before must,
// and those sent before may. Both are in Unix microseconds.
type view struct{ must, may int64 }

func (v view) widened(by view) view { return view{min(v.must, by.must), max(v.may, by.may)} }

// leaf is the series of a fragment that pass a filter, by groups. All answers that need a leaf at a time share it.
type leaf struct {
	fragment *fragment
	filter   []*labels.Matcher
	// grouping has sorted labels. It is nil if each series is its own group.
	grouping *parser.AggregateExpr
	fold     fold
	// bySeries puts each series in doubt by itself, where otherwise a host's scrape is seen whole or not at all.
	bySeries bool
	moments  map[int64]*moment

	// mu guards the rest while hosts are evaluated. After that nothing changes.
	mu     sync.Mutex
	groups dictionary
	// native says that the results were native histograms. They are held as cumulative buckets with an le label.
	native bool
}

// moment is a leaf at one time.
type moment struct {
	// mu guards the rest while hosts are evaluated.
	mu sync.Mutex
	// cells or pools hold, by group, the hosts that are the same for all answers.
	cells []cell
	pools [][]float64
	open  []*openHost
	// A view whose must is after settled has no doubt about the open hosts.
	settled int64
}

type cell struct {
	value, magnitude float64
	present          bool
}

// entry is one group of one host's result, or one sample for a pool.
type entry struct {
	group int
	value float64
	// series is 0, or under bySeries the hash of the one series that the entry is from.
	series uint64
}

// openHost is a host that answers may see differently. Its variant i is its result from the scrapes up to first+i.
type openHost struct {
	record   *fleet.HostRecord
	first    int64
	variants [][]entry
}

// allowed returns the range of variants that an answer may reflect, ends included.
func (h *openHost) allowed(v view) (from, to int) {
	index := func(cut int64) int { return int(min(cut-h.first, int64(len(h.variants)-1))) }
	return index(h.record.AckedBefore(v.must)), index(h.record.SentBefore(v.may))
}

func (l *leaf) need(t, step int64, v view) {
	f := l.fragment
	if len(l.moments) == 0 && f.pool == nil {
		f.subscribe(l)
	}
	if l.moments[t] == nil {
		l.moments[t] = new(moment)
	}
	if widest, ok := f.widest[t]; ok {
		v = v.widened(widest)
	}
	f.widest[t] = v
	if step > 0 {
		f.steps[step] = true
	}
}

func (m *moment) addOpen(h *openHost) {
	acked := h.record.AckedAt(h.first + int64(len(h.variants)) - 1)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.open, m.settled = append(m.open, h), max(m.settled, acked)
}

// fold adds one host's result to m.
func (m *moment) fold(f fold, entries []entry) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, e := range entries {
		if f == foldPool {
			m.pools = grown(m.pools, e.group+1)
			m.pools[e.group] = append(m.pools[e.group], e.value)
			continue
		}
		m.cells = grown(m.cells, e.group+1)
		c := &m.cells[e.group]
		if c.present {
			c.value = f.combine(c.value, e.value)
		} else {
			c.value, c.present = e.value, true
		}
		c.magnitude += math.Abs(e.value)
	}
}

func grown[T any](s []T, length int) []T {
	return append(s, make([]T, max(0, length-len(s)))...)
}

// signature appends a key that is equal for two views only if they read the same at t.
func (l *leaf) signature(key []byte, t int64, v view) []byte {
	m := l.moments[t]
	if v.must > m.settled {
		return append(key, 0)
	}
	key = append(key, 1)
	for _, h := range m.open {
		from, to := h.allowed(v)
		key = binary.AppendUvarint(binary.AppendUvarint(key, uint64(from)), uint64(to))
	}
	return key
}

// split returns the results of the open hosts that a view leaves no doubt about, and the variants of each other one.
func (m *moment) split(v view) (sure []entry, unsure [][][]entry) {
	for _, h := range m.open {
		from, to := h.allowed(v)
		if from == to {
			sure = append(sure, h.variants[from]...)
		} else if variants := slices.CompactFunc(slices.Clone(h.variants[from:to+1]), slices.Equal); len(variants) == 1 {
			sure = append(sure, variants[0]...)
		} else {
			unsure = append(unsure, apart(variants)...)
		}
	}
	return sure, unsure
}

// apart returns the variants of each series, as if it were a host.
func apart(variants [][]entry) (all [][][]entry) {
	places := map[uint64]int{}
	for n, variant := range variants {
		for _, e := range variant {
			place, known := places[e.series]
			if !known {
				place, all = len(all), append(all, make([][]entry, len(variants)))
				places[e.series] = place
			}
			all[place][n] = append(all[place][n], e)
		}
	}
	return all
}

// doubt is one host in doubt: for each of its groups, the cell in each variant.
type doubt map[int][]cell

// read returns the fold of the hosts that are not in doubt, by group, and the hosts that are.
func (l *leaf) read(t int64, v view) ([]cell, []doubt) {
	m := l.moments[t]
	sure, unsure := m.split(v)
	total := moment{cells: grown(slices.Clone(m.cells), len(l.groups.labels))}
	total.fold(l.fold, sure)
	doubts := make([]doubt, len(unsure))
	for i, variants := range unsure {
		doubts[i] = doubt{}
		for n, variant := range variants {
			for _, e := range variant {
				doubts[i][e.group] = grown(doubts[i][e.group], len(variants))
				doubts[i][e.group][n] = cell{e.value, math.Abs(e.value), true}
			}
		}
	}
	return total.cells, doubts
}

func (l *leaf) bind() ([]labels.Labels, error) {
	if l.native {
		return nil, unsupported("a native histogram outside histogram_quantile")
	}
	return l.groups.labels, nil
}

func (l *leaf) eval(t int64, v view) []value {
	cells, doubts := l.read(t, v)
	out := make([]value, len(cells))
	for group, c := range cells {
		if c.present {
			out[group] = exactly(c.value)
		}
	}
	for _, d := range doubts {
		for group, variants := range d {
			var host value
			for _, c := range variants {
				if c.present {
					host = either(host, exactly(c.value))
				}
			}
			if slices.ContainsFunc(variants, func(c cell) bool { return !c.present }) {
				host.presence = possible
			}
			host.doubt = host.presence == possible || host.lo != host.hi
			out[group] = l.fold.values(out[group], host)
			cells[group].magnitude += max(math.Abs(host.lo), math.Abs(host.hi))
		}
	}
	for group := range out {
		if slack := roundoff * cells[group].magnitude; l.fold == foldSum && slack < math.Inf(1) {
			out[group].lo, out[group].hi = out[group].lo-slack, out[group].hi+slack
		}
	}
	return out
}

// values folds two operands, each of which may be absent.
func (f fold) values(a, b value) value {
	if a.presence == absent {
		return b
	}
	out := value{lo: f.combine(a.lo, b.lo), hi: f.combine(a.hi, b.hi), nan: a.nan || b.nan, presence: possible}
	if b.presence == possible {
		out = either(out, a)
	}
	if a.presence == possible {
		out = either(out, b)
	}
	out.presence, out.doubt = max(a.presence, b.presence), a.doubt || b.doubt
	return out
}

// either returns a value that holds both a and b.
func either(a, b value) value {
	switch {
	case a.presence == absent:
		return b
	case b.presence == absent:
		return a
	}
	return value{min(a.lo, b.lo), max(a.hi, b.hi), a.nan || b.nan, max(a.presence, b.presence), a.doubt || b.doubt}
}

// dictionary numbers label sets.
type dictionary struct {
	labels  []labels.Labels
	numbers map[string]int
}

func (d *dictionary) find(ls labels.Labels) (int, bool) {
	number, ok := d.numbers[string(ls.Bytes(nil))]
	return number, ok
}

func (d *dictionary) add(ls labels.Labels) int {
	number, ok := d.find(ls)
	if !ok {
		if d.numbers == nil {
			d.numbers = map[string]int{}
		}
		number, d.labels = len(d.labels), append(d.labels, ls)
		d.numbers[string(ls.Bytes(nil))] = number
	}
	return number
}
