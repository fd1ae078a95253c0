package kernel

import "github.com/pellucid-freight/terrace/internal/model/table"

// Inner calls use with a run over other times, such as a subquery's. Its tables count against r's points and
// live as long as r's, and its annotations become r's. What it leaves undecided is for the caller to pass on.
func (r *Run) Inner(times []int64, use func(*Run)) {
	inner := NewRun(r.layouts, times, r.room)
	inner.Charge, inner.KeepsZeros, inner.KeepsTies = r.Charge, r.KeepsZeros, r.KeepsTies
	use(inner)
	r.room, r.slabs, inner.slabs = inner.room, append(r.slabs, inner.slabs...), nil
	r.Annotations.Merge(inner.Annotations)
}

// Repeat returns a table that has, at every time, the one column of t. It copies no values.
func (r *Run) Repeat(t *table.Table) *table.Table {
	n := len(r.Times)
	return &table.Table{
		Times: r.Times, Series: t.Series,
		Values: repeat(t.Values, n), Histograms: repeat(t.Histograms, n), Low: repeat(t.Low, n), High: repeat(t.High, n),
	}
}

func repeat[E any](one []E, n int) []E {
	if one == nil {
		return nil
	}
	all := make([]E, n)
	for i := range all {
		all[i] = one[0]
	}
	return all
}
