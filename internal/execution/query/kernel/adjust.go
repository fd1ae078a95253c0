package kernel

import (
	"math"

	"github.com/pellucid-freight/terrace/internal/model/table"
)

// Adjust applies to each float a function that never falls as its argument rises. Labels and native histograms stay.
// toWhole says that f is for a step at each whole number. Other ties are for a comparison to judge.
func (r *Run) Adjust(in *table.Table, f func(float64) float64, toWhole bool) (*table.Table, error) {
	out, err := r.NewEmptyTable(in.Series, in.Low != nil)
	if err != nil {
		return nil, err
	}
	out.Histograms = in.Histograms
	for i, column := range in.Values {
		for row, v := range column {
			p := pointAt(in, i, int32(row))
			switch {
			case math.IsNaN(v): // or absent
			case p.exact(), r.KeepsTies && toWhole && v != 0 && f(v) == math.Round(v):
				p = exactly(f(v))
			default:
				p = point{f(v), f(p.low), f(p.high)}
			}
			setPoint(out, i, int32(row), p)
		}
	}
	return out, nil
}
