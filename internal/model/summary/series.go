package summary

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// series accumulates Series. Two values with the same labels are an error in PromQL, which raw will report.
type series struct {
	*meter
	values []float64
	// histograms has the payload of each series that holds one.
	histograms [][]byte
}

func (a *series) resize(n int) { a.values = extend(a.meter, a.values, n, table.Absent()) }

func (a *series) reset() { a.values, a.histograms = a.values[:0], a.histograms[:0] }

func (a *series) free(i int) bool {
	return table.IsAbsent(a.values[i]) && (i >= len(a.histograms) || a.histograms[i] == nil)
}

func (a *series) add(i int, v float64) bool {
	free := a.free(i)
	a.values[i] = v
	return free
}

func (a *series) addHistogram(i int, h *histogram.FloatHistogram, merges native.Merges) bool {
	return native.Check(h) == nil && a.addCell(i, appendHistogram(nil, h, merges))
}

func (a *series) addCell(i int, payload []byte) bool {
	free := a.free(i)
	a.histograms = extend(a.meter, a.histograms, i+1, nil)
	a.histograms[i] = slices.Clone(payload)
	a.bytes += int64(cap(a.histograms[i]))
	return free
}

func (a *series) merge(p Pane, m Mapping) bool {
	for i, v := range m.values(p.values) {
		if !table.IsAbsent(v) && !a.add(int(i), v) {
			return false
		}
	}
	for i, payload := range m.cells(p.cells) {
		if !a.addCell(i, payload) {
			return false
		}
	}
	return true
}

func (a *series) pane() Pane {
	p := Pane{values: slices.Clone(a.values)}
	for i, payload := range a.histograms {
		if payload != nil {
			p.cells = appendCell(p.cells, i, payload)
		}
	}
	return p
}
