package summary

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// extremes accumulates Min and Max. As in Prometheus, any number beats NaN, and histograms are ignored.
type extremes struct {
	*meter
	largest bool
	values  []float64
}

func (a *extremes) resize(n int) { a.values = extend(a.meter, a.values, n, table.Absent()) }

func (a *extremes) reset() { a.values = a.values[:0] }

func (a *extremes) add(group int, v float64) bool {
	// Absent is a NaN too.
	if held := a.values[group]; math.IsNaN(held) || a.largest && v > held || !a.largest && v < held {
		a.values[group] = v
	}
	return true
}

func (*extremes) addHistogram(int, *histogram.FloatHistogram, native.Merges) bool { return true }

func (a *extremes) merge(p Pane, m Mapping) bool {
	for group, v := range m.values(p.values) {
		if !table.IsAbsent(v) {
			a.add(int(group), v)
		}
	}
	return true
}

func (a *extremes) pane() Pane { return Pane{values: slices.Clone(a.values)} }
