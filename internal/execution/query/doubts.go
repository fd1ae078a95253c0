package query

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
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

// errMayLack begins each warning of a loss. It is also how those of another engine are known.
var errMayLack = fmt.Errorf("%w: the raw store may lack samples", annotations.PromQLWarning)

// Notes puts the annotations of a query into words. As in Prometheus, those past ten of a kind are only counted, but never one of a loss or of age.
func (a *Answer) Notes(query string) (warnings, infos []string) {
	others := annotations.Annotations{}
	for text, note := range a.Annotations {
		if strings.HasPrefix(text, errMayLack.Error()) || strings.HasPrefix(text, errOutdated.Error()) {
			warnings = append(warnings, text)
		} else {
			others[text] = note
		}
	}
	slices.Sort(warnings)
	for _, outage := range a.Outages {
		warnings = append(warnings, outage.String())
	}
	more, infos := others.AsStrings(query, 10, 10)
	return append(warnings, more...), infos
}

// warnOfLosses warns of the losses that an answer as of some moment may show, given the times that it has read.
func (e *Answerer) warnOfLosses(notes *annotations.Annotations, asOf int64, read func() pane.Span) {
	if e.Losses == nil {
		return
	}
	var shown []plan.Loss
	for _, loss := range e.Losses() {
		// Until it warns, reads that could show it are refused. Once it is mended, so are the panes of any later round.
		if loss.Warns() && (loss.State != plan.Mended || asOf <= loss.Ended) && !loss.Samples().Intersect(read()).Empty() {
			shown = append(shown, loss)
		}
	}
	at := func(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }
	for _, loss := range joinLosses(shown) {
		why := string(causeOf(loss))
		if causeOf(loss) == agentsSilent {
			why = fmt.Sprintf("%d %s", loss.Silent, why)
		}
		notes.Add(fmt.Errorf("%w that it took between %s and %s: %s", errMayLack, at(loss.Arrived.From), at(loss.Arrived.To), why))
	}
}

// lossCause is why a loss is warned of.
type lossCause string

const (
	agentsSilent lossCause = "agents have not come back to send them again"
	noCopy       lossCause = "agents no longer had them"
	mendedSince  lossCause = "they have been sent again since this answer was made"
)

func causeOf(loss plan.Loss) lossCause {
	switch {
	case loss.State == plan.Mended:
		return mendedSince
	case loss.Silent == 0:
		return noCopy
	}
	return agentsSilent
}

// joinLosses makes one loss of those with one cause that overlap: a cut of power leaves several on each ring.
func joinLosses(losses []plan.Loss) (joined []plan.Loss) {
	slices.SortFunc(losses, func(a, b plan.Loss) int {
		return cmp.Or(cmp.Compare(causeOf(a), causeOf(b)), cmp.Compare(a.Arrived.From, b.Arrived.From))
	})
	for _, next := range losses {
		if n := len(joined) - 1; n >= 0 && causeOf(joined[n]) == causeOf(next) && next.Arrived.From <= joined[n].Arrived.To {
			joined[n].Arrived.To, joined[n].Silent = max(joined[n].Arrived.To, next.Arrived.To), max(joined[n].Silent, next.Silent)
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}
