package query

import (
	"fmt"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// warnOfLosses says so if the answer reaches into a loss of the raw store that agents have not wholly mended.
// An answer from summaries gets the warning too, since a stand-in reads the store for an agent that is gone.
func (r *request) warnOfLosses() {
	if r.Losses == nil {
		return
	}
	for _, loss := range r.Losses() {
		if !loss.Warns() {
			continue
		}
		expr, err := parseFor(r.Request.Query, r.asked)
		if err != nil {
			return
		}
		if loss.Samples().Intersect(samplesOf(expr, r.asked)).Empty() || !loss.Touches(parser.ExtractSelectors(expr)) {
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
