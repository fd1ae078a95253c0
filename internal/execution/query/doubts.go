package query

import (
	"fmt"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// warnOfLosses says so if the answer reaches into a loss of the raw store that agents have not wholly mended.
// An answer from summaries gets the warning too, since a stand-in reads the store for an agent that is gone.
func (r *request) warnOfLosses() {
	if r.Losses == nil {
		return
	}
	for _, loss := range r.Losses() {
		if loss.Awaited() {
			continue // reads that could show it are refused
		}
		expr, err := parseFor(r.Request.Query, r.asked)
		if err != nil {
			return
		}
		from, to := promql.FindMinMaxTime(&parser.EvalStmt{
			Expr: expr, Start: time.UnixMilli(r.Start), End: time.UnixMilli(r.End), Interval: time.Duration(r.Step) * time.Millisecond, LookbackDelta: dialect.Lookback,
		})
		if samples := loss.Samples(); from > samples.To || to < samples.From {
			continue
		}
		why := fmt.Sprintf("%d agents have not come back to send them again", loss.Silent)
		if loss.State == plan.Lasting {
			why = "agents no longer had them"
		}
		at := func(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }
		r.answer.Annotations.Add(fmt.Errorf("%w: the raw store may lack samples that it took between %s and %s: %s",
			annotations.PromQLWarning, at(loss.Arrived.From), at(loss.Arrived.To), why))
	}
}
