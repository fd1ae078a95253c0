package summary

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/util/kahansum"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// huge is the least finite term that makes a sum undecided. Whether a sum overflows depends on the order
// of its terms, which tiers do not keep. Below huge, no order of 2^60 terms can overflow.
const huge = 1e289

func isHuge(v float64) bool { return math.Abs(v) >= huge && !math.IsInf(v, 0) }

// sums accumulates Sum and Count.
type sums struct {
	*meter
	counting bool
	totals   []total
	// histograms is nil until a group has one.
	histograms []histogramTotal
}

// total is a compensated sum, which is Absent until it has a term.
type total struct{ sum, compensation float64 }

func (t *total) add(v float64) {
	if table.IsAbsent(t.sum) {
		t.sum = v
	} else {
		t.sum, t.compensation = kahansum.Inc(v, t.sum, t.compensation)
	}
}

func (a *sums) resize(n int) { a.totals = extend(a.meter, a.totals, n, total{sum: table.Absent()}) }

func (a *sums) reset() { a.totals, a.histograms = a.totals[:0], a.histograms[:0] }

func (a *sums) add(group int, v float64) bool {
	if a.counting {
		v = 1
	}
	a.totals[group].add(v)
	return !isHuge(v)
}

func (a *sums) addHistogram(group int, h *histogram.FloatHistogram, merges native.Merges) bool {
	if a.counting {
		return a.add(group, 1)
	}
	return summable(h) && a.sumHistogram(group, h, merges)
}

func (a *sums) sumHistogram(group int, h *histogram.FloatHistogram, merges native.Merges) bool {
	a.histograms = extend(a.meter, a.histograms, group+1, histogramTotal{})
	return a.histograms[group].add(h, merges, a.meter)
}

func (a *sums) merge(p Pane, m Mapping) bool {
	for group, v := range m.values(p.values) {
		if !table.IsAbsent(v) {
			a.totals[group].add(v)
		}
	}
	for group, payload := range m.cells(p.cells) {
		if h, merges := readHistogram(&varint.Reader{Rest: payload}); !a.sumHistogram(group, h, merges) {
			return false
		}
	}
	return true
}

func (a *sums) pane() Pane {
	p := Pane{values: make([]float64, len(a.totals))}
	for group, t := range a.totals {
		if p.values[group] = t.sum; !table.IsAbsent(t.sum) {
			p.values[group] += t.compensation
		}
	}
	var payload []byte
	for group, t := range a.histograms {
		if t.sum == nil {
			continue
		}
		if !table.IsAbsent(p.values[group]) {
			return Pane{undecided: true} // Prometheus drops a group of both floats and histograms, and warns
		}
		payload = appendHistogram(payload[:0], t.result(), t.merges)
		p.cells = appendCell(p.cells, group, payload)
	}
	return p
}
