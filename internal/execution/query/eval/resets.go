package eval

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// undecideResets leaves to raw the steps at which a function of a counter reads two neighbouring values that differ only
// in their last digits, or are equal but not exact. Raw adds in another order, so it may see a fall there and summaries none, and a fall counts the whole value anew.
func (ev *evaluation) undecideResets(expr parser.Expr, operands map[parser.Expr]*table.Table) {
	call, ok := expr.(*parser.Call)
	if !ok || !slices.Contains([]string{"rate", "increase", "irate"}, call.Func.Name) {
		return
	}
	subquery, ok := dialect.Unparen(call.Args[0]).(*parser.SubqueryExpr)
	t := operands[call.Args[0]]
	if !ok || t == nil {
		return
	}
	var ties []pane.Span
	for row := range t.Series {
		before := table.Absent()
		for i, at := range t.Times {
			if v := floatAt(t, i, row); !table.IsAbsent(v) {
				if (v != before || v != 0 && ev.sums.inexact) && dialect.Below(before) <= v && v <= dialect.Above(before) {
					ties = append(ties, pane.Span{From: at, To: at})
				}
				before = v
			}
		}
	}
	tied := pane.Set(ties...)
	for i := 0; i < len(ev.run.Times) && len(tied) > 0; i++ {
		if len(tied.Intersect(pane.Spans{windowOf(subquery, ev.run.Times[i], ev.run.Times[i])})) > 0 {
			ev.run.Undecide(i, "a sum stays the same but for its last digits, which "+call.Func.Name+" may take for a reset; write sum(rate(...)) in place of a rate of sums")
		}
	}
}

// windowOf returns the first and last time of its operand that a subquery reads, at the times from one to another.
func windowOf(e *parser.SubqueryExpr, from, to int64) pane.Span {
	// Only an instant query still has start() or end() here, and both are its time.
	if e.Timestamp != nil {
		from, to = *e.Timestamp, *e.Timestamp
	}
	return fragment.SubqueryOf(e).Span(pane.Span{From: from, To: to})
}
