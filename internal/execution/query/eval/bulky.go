package eval

import (
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// A table has a place for each series at each step. If pods live five minutes, a day has hundreds of times the series
// of any one step, and nearly all places are empty. So a large graph is evaluated a few steps at a time: each table then has only
// the series of its own steps, and the cost follows the points.

// bulkyCells is the size of the leaves' tables from which a graph is cut. Below it, the cuts would cost more than they save.
const bulkyCells = 1 << 20

// Sized is a Reader that can tell how large a read is.
type Sized interface {
	// Cells estimates the values that a read decodes or lays out, at so many steps whose panes are in span.
	Cells(read plan.Read, span pane.Span, steps int) int64
}

// CellsOf is Sized.Cells. For any other reader, it estimates from the plan.
func CellsOf(reader Reader, read plan.Read, span pane.Span, steps int) int64 {
	if sized, ok := reader.(Sized); ok {
		return sized.Cells(read, span, steps)
	}
	if len(read.Matchers) > 0 {
		return 0
	}
	return int64(read.Summary.Reserved[plan.Engine].Groups) * int64(steps)
}

// PartSteps is how many steps of a large graph are evaluated at a time. It trades the steps that a refresh
// renders again against the pieces that an answer joins.
const PartSteps = 60

// IsBulky reports whether some steps are better evaluated PartSteps at a time.
func (q *Query) IsBulky(s Steps) bool {
	if s.Count() <= 2*PartSteps || q.HasSubquery() {
		return false
	}
	var cells int64
	for i := range q.Leaves {
		if l := &q.Leaves[i]; !l.Own() {
			cells += CellsOf(l.Reader, l.Read, l.NeedsFor(s), s.Count())
		}
	}
	return cells > bulkyCells
}

// SplitBulky returns some stretches of the steps s, with those that are bulky split into parts.
func (q *Query) SplitBulky(s Steps, stretches ...Stretch) (parts []Stretch) {
	for _, whole := range stretches {
		size := whole.Len()
		if q.IsBulky(s.Slice(whole.From, whole.To)) {
			size = PartSteps
		}
		for from := whole.From; from < whole.To; from += size {
			parts = append(parts, Stretch{from, min(from+size, whole.To)})
		}
	}
	return parts
}
