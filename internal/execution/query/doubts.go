package query

import (
	"fmt"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// warnOfLosses says so if the answer reaches into a loss of the raw store that agents have not wholly mended.
// An answer from summaries gets the warning too, since a stand-in reads the store for an agent that is gone.
func (r *request) warnOfLosses() {
	r.Answerer.warnOfLosses(&r.answer.Annotations, r.answer.AsOf, func() pane.Span {
		expr, err := parseFor(r.Request.Query, r.asked)
		if err != nil {
			return pane.Span{From: 1}
		}
		from, to := promql.FindMinMaxTime(&parser.EvalStmt{
			Expr: expr, Start: time.UnixMilli(r.Start), End: time.UnixMilli(r.End), Interval: time.Duration(r.Step) * time.Millisecond,
			LookbackDelta: max(r.Lookback, dialect.Lookback),
		})
		return pane.Span{From: from, To: to}
	})
}

// warnOfLosses adds a warning for each loss that an answer as of some moment may show, given the times that it has read.
func (e *Answerer) warnOfLosses(notes *annotations.Annotations, asOf int64, read func() pane.Span) {
	if e.Losses == nil {
		return
	}
	for _, loss := range e.Losses() {
		// Until it warns, reads that could show it are refused. Once it is mended, so are the panes of any later round.
		if !loss.Warns() || loss.State == plan.Mended && asOf > loss.Ended || loss.Samples().Intersect(read()).Empty() {
			continue
		}
		why := fmt.Sprintf("%d agents have not come back to send them again", loss.Silent)
		if loss.State == plan.Mended {
			why = "they have been sent again since this answer was made"
		} else if loss.Silent == 0 {
			why = "agents no longer had them"
		}
		at := func(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }
		notes.Add(fmt.Errorf("%w: the raw store may lack samples that it took between %s and %s: %s",
			annotations.PromQLWarning, at(loss.Arrived.From), at(loss.Arrived.To), why))
	}
}
