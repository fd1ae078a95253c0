package query

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
)

// A table has a place for each series at each step. If pods live five minutes, a day has hundreds of times the series
// of any one step, and nearly all places are empty. So a large graph is evaluated a few steps at a time: each table then has only
// the series of its own steps, and the cost follows the points.

// bulkyCells is the size of the leaves' tables from which a graph is cut. Below it, the cuts would cost more than they save.
const bulkyCells = 1 << 20

// Sized is a View that can tell how large a read is.
type Sized interface {
	// Cells estimates the values that a read decodes or lays out, at so many steps whose panes are in span.
	Cells(read plan.Read, span pane.Span, steps int) int64
}

// cellsOf is Sized.Cells. For any other view, it estimates from the plan.
func cellsOf(view View, read plan.Read, span pane.Span, steps int) int64 {
	if sized, ok := view.(Sized); ok {
		return sized.Cells(read, span, steps)
	}
	if len(read.Matchers) > 0 {
		return 0
	}
	return int64(read.Summary.Reserved[plan.Engine].Groups) * int64(steps)
}

// Cells implements Sized.
func (p *partitioned) Cells(read plan.Read, span pane.Span, steps int) (cells int64) {
	for i, view := range p.views {
		read.Summary = p.summaries[i]
		cells += cellsOf(view, read, span, steps)
	}
	return cells
}

// Cells implements Sized.
func (v agentView) Cells(_ plan.Read, span pane.Span, steps int) int64 {
	var keys int64
	seen := map[summary.KeySet]bool{}
	for t, held := range v.panes[v.i] {
		if set, _ := held.Block.Shared(); span.Has(t) && !seen[set] {
			seen[set], keys = true, keys+int64(held.Block.Len())
		}
	}
	return keys * int64(steps)
}

// hasSubquery reports whether a leaf is read far back from each step, so that steps which are evaluated apart would
// repeat most of the work.
func (r *request) hasSubquery() bool {
	return slices.ContainsFunc(r.leaves, func(l leaf) bool { return len(l.Subqueries) > 0 })
}

// bulky reports whether some steps are better evaluated partSteps at a time.
func (r *request) bulky(s steps) bool {
	if s.count() <= 2*partSteps || r.hasSubquery() {
		return false
	}
	var cells int64
	for i := range r.leaves {
		if l := &r.leaves[i]; !l.Own() {
			cells += cellsOf(l.view, l.Read, pane.Span{From: l.needs(s.start).From, To: l.needs(s.last()).To}, s.count())
		}
	}
	return cells > bulkyCells
}

// cutBulky returns runs of the steps s, with those that are bulky cut into parts. An operand from raw would be fetched for each.
func (r *request) cutBulky(s steps, runs []run) (cut []run) {
	for _, whole := range runs {
		size := whole.to - whole.from
		if !r.prepared.Raw && r.bulky(s.slice(whole.from, whole.to)) {
			size = partSteps
		}
		for from := whole.from; from < whole.to; from += size {
			cut = append(cut, run{from, min(from+size, whole.to)})
		}
	}
	return cut
}
