package kernel

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/table"
)

// set evaluates and, or and unless.
func (r *Run) set(e *parser.BinaryExpr, left, right *table.Table) (*table.Table, error) {
	m := e.VectorMatching
	// In this layout, left and right are the signatures of the operands' series.
	match, _ := r.layout(describe("match", m.MatchingLabels, m.On), left.Series, right.Series, func() *layout {
		numbers := numbering{}
		l := &layout{left: matchOn(numbers, left.Series, m), right: matchOn(numbers, right.Series, m)}
		l.groups = len(numbers)
		return l
	})
	union := &layout{series: left.Series}
	if e.Op == parser.LOR {
		union, _ = r.layout("union", left.Series, right.Series, func() *layout { return unite(left.Series, right.Series) })
	}
	out, err := r.NewEmptyTable(union.series, left.Low != nil || e.Op == parser.LOR && right.Low != nil)
	if err != nil {
		return nil, err
	}

	seen := make([]bool, match.groups)
	for i := range r.Times {
		clear(seen)
		if e.Op != parser.LOR {
			for row, v := range right.Values[i] {
				seen[match.right[row]] = seen[match.right[row]] || !table.IsAbsent(v)
			}
			for row, v := range left.Values[i] {
				if !table.IsAbsent(v) && seen[match.left[row]] == (e.Op == parser.LAND) {
					setPoint(out, i, int32(row), pointAt(left, i, int32(row)))
				}
			}
			continue
		}
		for row, v := range left.Values[i] {
			if !table.IsAbsent(v) {
				seen[match.left[row]] = true
				setPoint(out, i, int32(row), pointAt(left, i, int32(row)))
			}
		}
		for row, v := range right.Values[i] {
			if !table.IsAbsent(v) && !seen[match.right[row]] {
				setPoint(out, i, union.right[row], pointAt(right, i, int32(row)))
			}
		}
	}
	return out, nil
}

// unite returns the left series and then the others. Its right has the place of each right series.
func unite(left, right []labels.Labels) *layout {
	l, numbers := &layout{series: slices.Clone(left)}, numbering{}
	whole := func(string) bool { return true }
	signatures(numbers, left, whole)
	l.right = signatures(numbers, right, whole)
	for row, place := range l.right {
		if int(place) >= len(left) {
			l.series = append(l.series, right[row])
		}
	}
	return l
}
