package check

import (
	"context"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	stale "github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/fleet"
)

// hostEvaluator evaluates one host after another. It is for one goroutine.
type hostEvaluator struct {
	engine    *promql.Engine
	record    *fleet.HostRecord
	data      *scrapes
	openBytes int64

	// groups remembers the group numbers of each leaf's series by their grouping labels, so that workers seldom share a lock.
	groups  map[*leaf]map[string][]int
	tallies map[*leaf]*tally
	spare   []*tally
	key     []byte
	routed  []*leaf
	entries []entry
}

func newHostEvaluator(engine *promql.Engine) *hostEvaluator {
	return &hostEvaluator{engine: engine, groups: map[*leaf]map[string][]int{}, tallies: map[*leaf]*tally{}}
}

// tally is one host's part of a leaf over the steps of a run. Each of its rows has a cell for each step.
type tally struct {
	rows    []entry
	numbers map[entry]int
	values  []float64
	present []bool
}

// row returns the place of the first cell of a group's row.
func (t *tally) row(group int, series uint64, steps int) int {
	key := entry{group: group, series: series}
	number, known := t.numbers[key]
	if !known {
		number, t.numbers[key], t.rows = len(t.rows), len(t.rows), append(t.rows, key)
		t.values, t.present = grown(t.values, len(t.rows)*steps), grown(t.present, len(t.rows)*steps)
	}
	return number * steps
}

func (t *tally) add(f fold, cell int, v float64) {
	if t.present[cell] {
		v = f.combine(t.values[cell], v)
	}
	t.values[cell], t.present[cell] = v, true
}

// evaluate gives the host's entries, from its scrapes up to cut, for each leaf and each of the run's own steps that
// the leaf needs and has any at. They are valid only during the call.
func (h *hostEvaluator) evaluate(ctx context.Context, f *fragment, r run, cut int64, give func(*leaf, int, *moment, []entry)) error {
	if !slices.Contains(r.own, true) {
		return nil
	}
	if f.pool != nil {
		h.collect(f.pool, r, cut, give)
		return nil
	}
	var wanted func(labels.Labels) bool
	if f.filters() {
		wanted = func(series labels.Labels) bool { h.routed = f.route(h.routed[:0], series); return len(h.routed) > 0 }
	}
	query, err := h.engine.NewRangeQuery(ctx, h.data.upTo(cut, wanted), nil, f.text,
		time.UnixMilli(r.start), time.UnixMilli(r.time(len(r.own)-1)), time.Duration(r.step)*time.Millisecond)
	if err != nil {
		return err
	}
	defer query.Close()
	matrix, err := query.Exec(ctx).Matrix()
	if err != nil {
		return err
	}
	for _, series := range matrix {
		// Once for all leaves, and in place, each time becomes the number of its step.
		for i := range series.Floats {
			series.Floats[i].T = (series.Floats[i].T - r.start) / r.step
		}
		for i := range series.Histograms {
			series.Histograms[i].T = (series.Histograms[i].T - r.start) / r.step
		}
		h.routed = f.route(h.routed[:0], series.Metric)
		for _, l := range h.routed {
			h.count(l, series, len(r.own))
		}
	}
	for l, t := range h.tallies {
		for i, own := range r.own {
			m := l.moments[r.time(i)]
			h.entries = h.entries[:0]
			if !own || m == nil {
				continue
			}
			for number, row := range t.rows {
				if cell := number*len(r.own) + i; t.present[cell] {
					h.entries = append(h.entries, entry{row.group, t.values[cell], row.series})
				}
			}
			if len(h.entries) > 0 {
				give(l, i, m, h.entries)
			}
		}
		clear(t.numbers)
		t.rows, t.values, t.present, h.spare = t.rows[:0], t.values[:0], t.present[:0], append(h.spare, t)
	}
	clear(h.tallies)
	return nil
}

// count adds a series, whose times are numbers of steps, to a leaf's tally.
func (h *hostEvaluator) count(l *leaf, series promql.Series, steps int) {
	t := h.tallies[l]
	if t == nil {
		if n := len(h.spare) - 1; n >= 0 {
			t, h.spare = h.spare[n], h.spare[:n]
		} else {
			t = &tally{numbers: map[entry]int{}}
		}
		h.tallies[l] = t
	}
	id, counting := l.identity(series.Metric), l.grouping != nil && l.grouping.Op == parser.COUNT
	if counting || len(series.Floats) > 0 {
		row := t.row(h.groupsOf(l, series.Metric, false)[0], id, steps)
		for _, p := range series.Floats {
			if counting {
				p.F = 1
			}
			t.add(l.fold, row+int(p.T), p.F)
		}
		if counting {
			for _, p := range series.Histograms {
				t.add(l.fold, row+int(p.T), 1)
			}
		}
	}
	// min and max ignore histograms.
	if len(series.Histograms) == 0 || counting || l.fold == foldMin || l.fold == foldMax {
		return
	}
	var rows [nativeGroups]int
	for b, group := range h.groupsOf(l, series.Metric, true) {
		rows[b] = t.row(group, id, steps)
	}
	for _, p := range series.Histograms {
		var counts [nativeGroups]float64
		for buckets := p.H.PositiveBucketIterator(); buckets.Next(); {
			counts[buckets.At().Index-fleet.NativeFirst+1] = buckets.At().Count
		}
		total := 0.0
		for b, row := range rows {
			total += counts[b]
			t.add(l.fold, row+int(p.T), total)
		}
	}
}

// A native histogram is held as cumulative buckets: an empty one that gives the lowest bound, the fleet's buckets, and one for +Inf.
const nativeGroups = fleet.NativeBuckets + 2

// groupsOf returns the group of a series, or that of each bucket of a native histogram.
func (h *hostEvaluator) groupsOf(l *leaf, series labels.Labels, native bool) []int {
	if l.grouping == nil {
		return l.number(series, native)
	}
	if l.grouping.Without {
		h.key = series.BytesWithoutLabels(h.key, l.grouping.Grouping...)
	} else {
		h.key = series.BytesWithLabels(h.key, l.grouping.Grouping...)
	}
	known := h.groups[l]
	if known == nil {
		known = map[string][]int{}
		h.groups[l] = known
	}
	groups := known[string(h.key)]
	if groups == nil || native != (len(groups) > 1) {
		regrouped, _ := regroup([]labels.Labels{series}, l.grouping)
		groups = l.number(regrouped[0], native)
		known[string(h.key)] = groups
	}
	return groups
}

func (l *leaf) number(group labels.Labels, native bool) (numbers []int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.native = l.native || native
	if !native {
		return []int{l.groups.add(group)}
	}
	for b := range nativeGroups {
		le := fleet.NativeBound(fleet.NativeFirst + b - 1)
		if b == nativeGroups-1 {
			le = math.Inf(1)
		}
		numbers = append(numbers, l.groups.add(labels.NewBuilder(group).Set("le", strconv.FormatFloat(le, 'g', -1, 64)).Labels()))
	}
	return numbers
}

func (l *leaf) identity(series labels.Labels) uint64 {
	if !l.bySeries {
		return 0
	}
	return series.Hash()
}

// collect is evaluate for a pool, whose entries are samples.
func (h *hostEvaluator) collect(l *leaf, r run, cut int64, give func(*leaf, int, *moment, []entry)) {
	window := l.fragment.expr.(*parser.MatrixSelector)
	selector := window.VectorSelector.(*parser.VectorSelector)
	matched := h.data.match(selector.LabelMatchers)
	for i, own := range r.own {
		h.entries = h.entries[:0]
		if !own {
			continue
		}
		t := r.time(i) - selector.OriginalOffset.Milliseconds()
		for _, series := range matched {
			group, id := h.groupsOf(l, series.Labels, false)[0], l.identity(series.Labels)
			for _, p := range h.data.samples(series, t-window.Range.Milliseconds()+1, t, cut).Floats {
				if !stale.IsStaleNaN(p.F) {
					h.entries = append(h.entries, entry{group, p.F, id})
				}
			}
		}
		if len(h.entries) > 0 {
			give(l, i, l.moments[r.time(i)], h.entries)
		}
	}
}
