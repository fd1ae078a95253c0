package kernel

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// order ranks the rows of one column, best first. NaN is worst. Labels settle ties, as they do from raw.
type order struct {
	column []float64
	series []labels.Labels
	// sign is 1 if larger is better, and -1 if smaller is.
	sign float64
	sums dialect.Sums
}

func (o *order) compare(a, b int32) int {
	if c := dialect.CompareRanks(o.sign*o.column[b], o.sign*o.column[a], o.sums); c != 0 {
		return c
	}
	return labels.Compare(o.series[a], o.series[b])
}

func signOf(largestFirst bool) float64 {
	if largestFirst {
		return 1
	}
	return -1
}

// Sort evaluates sort or sort_desc at a single time.
func (r *Run) Sort(in *table.Table, descending bool) (*table.Table, error) {
	if len(r.Times) != 1 || HasHistograms(in) {
		return nil, ErrDeclined
	}
	rows := r.Rows(in, false)
	slices.SortFunc(rows, (&order{column: in.Values[0], series: in.Series, sign: signOf(descending)}).compare)
	out, _, err := r.pick(in, rows, []int{len(rows)})
	return out, err
}

// pick returns the chosen points of in: those of time i are the rows chosen[ends[i-1]:ends[i]].
// Series come in the order that they are first chosen, and places has the new row of each old one.
func (r *Run) pick(in *table.Table, chosen []int32, ends []int) (out *table.Table, places map[int32]int32, err error) {
	places = make(map[int32]int32, ends[0])
	series := make([]labels.Labels, 0, ends[0])
	for _, row := range chosen {
		if _, ok := places[row]; !ok {
			places[row] = int32(len(series))
			series = append(series, in.Series[row])
		}
	}
	out, err = r.NewEmptyTable(series, in.Low != nil)
	if err != nil {
		return nil, nil, err
	}
	from := 0
	for i, end := range ends {
		for _, row := range chosen[from:end] {
			setPoint(out, i, places[row], pointAt(in, i, row))
		}
		from = end
	}
	return out, places, nil
}

// TopK evaluates topk or bottomk. At a single time its series come group by group, best first.
// If bounds leave the members open, that time is undecided, unless maySwap allows either choice.
func (r *Run) TopK(e *parser.AggregateExpr, k float64, in *table.Table, sums dialect.Sums, maySwap bool) (*table.Table, error) {
	if !(k >= 1 && k < math.MaxInt32) || HasHistograms(in) {
		return nil, ErrDeclined
	}
	groups := r.groups(e, in.Series)
	o := &order{series: in.Series, sign: signOf(e.Op == parser.TOPK), sums: sums}
	var chosen, best []int32
	var rivals []rival
	ends := make([]int, len(r.Times))
	for i := range r.Times {
		o.column = in.Values[i]
		from := int32(0)
		for _, end := range groups.right {
			members := groups.left[from:end]
			from = end
			bar := math.NaN()
			if len(groups.right) == 1 && len(best) == int(k) {
				bar = o.worst(best) // the winners of the step before, who mostly win again
			}
			best = o.best(best[:0], members, int(k), bar)
			chosen = append(chosen, best...)
			if in.Low != nil && len(best) == int(k) {
				rivals = o.rivals(rivals, in, i, members, best)
			}
		}
		ends[i] = len(chosen)
	}
	out, places, err := r.pick(in, chosen, ends)
	if err != nil {
		return nil, err
	}
	for _, rival := range rivals {
		if !maySwap {
			r.Undecide(rival.time, "the error bounds leave the members of "+e.Op.String()+" open")
		}
		// The member's bound grows to cover the series that may deserve its place, so that the
		// stated error accounts for the swap.
		p := pointAt(out, rival.time, places[rival.row])
		p.low, p.high = min(p.low, rival.reach), max(p.high, rival.reach)
		setPoint(out, rival.time, places[rival.row], p)
	}
	return out, nil
}

// groups lists the rows of each group in left, and where each group ends in right.
func (r *Run) groups(e *parser.AggregateExpr, series []labels.Labels) *layout {
	l, _ := r.layout(describe("group", e.Grouping, e.Without), series, nil, func() *layout {
		if len(e.Grouping) == 0 && !e.Without {
			return &layout{left: upTo(len(series)), right: []int32{int32(len(series))}}
		}
		// Numbering the groups in order of labels keeps the result's order apart from the table's.
		rows := sortedRows(series)
		sorted := make([]labels.Labels, len(rows))
		for i, row := range rows {
			sorted[i] = series[row]
		}
		group := signatures(numbering{}, sorted, plan.Grouping{Labels: e.Grouping, Without: e.Without}.Keeps)
		l := &layout{left: upTo(len(rows))}
		slices.SortStableFunc(l.left, func(a, b int32) int { return cmp.Compare(group[a], group[b]) })
		for i, at := range l.left {
			if i+1 == len(rows) || group[l.left[i+1]] != group[at] {
				l.right = append(l.right, int32(i+1))
			}
			l.left[i] = rows[at]
		}
		return l
	})
	return l
}

// worst returns the lowest signed value of the rows, or NaN if any is NaN or absent.
func (o *order) worst(rows []int32) float64 {
	worst := math.Inf(+1)
	for _, row := range rows {
		worst = min(worst, o.sign*at(o.column, row))
	}
	return worst
}

// best returns the k best of members that are present, in order. It gathers up to 2k and then drops the
// worse half, after which most members fail one comparison with the k-th. The bar is NaN, or a signed
// value that k members are known to reach.
func (o *order) best(kept, members []int32, k int, bar float64) []int32 {
	last, bar := int32(-1), dialect.Below(bar)
	for _, row := range members {
		v := at(o.column, row)
		if o.sign*v < bar || table.IsAbsent(v) || last >= 0 && o.compare(row, last) > 0 {
			continue
		}
		kept = append(kept, row)
		if len(kept) == 2*k {
			slices.SortFunc(kept, o.compare)
			kept, last = kept[:k], kept[k-1]
			bar = dialect.Below(o.sign * o.column[last])
		}
	}
	slices.SortFunc(kept, o.compare)
	return kept[:min(k, len(kept))]
}

// rival says that a series that was left out may exactly be as good as reach, and so better than row.
type rival struct {
	time  int
	row   int32
	reach float64
}

func (o *order) rivals(found []rival, in *table.Table, i int, members, best []int32) []rival {
	hopes, fears := in.High[i], in.Low[i]
	if o.sign < 0 {
		hopes, fears = fears, hopes
	}
	reach := math.Inf(-1)
	for _, row := range members {
		if v := at(o.column, row); !math.IsNaN(v) && o.sign*hopes[row] > reach && o.compare(row, best[len(best)-1]) > 0 {
			reach = o.sign * hopes[row]
		}
	}
	for _, row := range best {
		if o.sign*fears[row] < reach {
			found = append(found, rival{i, row, o.sign * reach})
		}
	}
	return found
}
