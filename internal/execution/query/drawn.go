package query

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const (
	// drawnFor is how long a request stays in the list, in milliseconds. Several reports to the controller fall in that time.
	drawnFor = 5000
	// The list has up to maxDrawn unplanned queries, each of up to maxDrawnBytes bytes.
	maxDrawn, maxDrawnBytes = 64, 2 << 10
)

// drawn has the last request of each query that was lately drawn, and that no installed plan has summaries for.
type drawn struct {
	mu      sync.Mutex
	byQuery map[string]plan.Drawn
}

// note lists a request that has ended, if it is such a one.
func (d *drawn) note(r *request, took time.Duration) {
	if !r.Draw || r.prepared == nil || len(r.Request.Query) > maxDrawnBytes {
		return
	}
	automatic := r.track.first[0] != nil && r.track.first == r.track.seen.auto && !r.prepared.Raw
	unplanned := r.prepared.Raw && !r.prepared.Agents
	tooOld := r.prepared.Short && r.answer.Origin != FromSummary && r.arrival-r.Start-r.Step > PlainHistory
	if !automatic && !unplanned && !tooOld {
		return
	}
	// A new query would have the fleet measured and a plan built, which must wait for late panes.
	if !automatic && (r.PanesAreLate() || r.awaitsStagedPlan(r.Request.Query, r.asked, r.arrival)) {
		return
	}
	needs := NeedsOf(r.Start, r.Step, max(r.End, r.arrival-r.Step)-r.Start)
	d.mu.Lock()
	defer d.mu.Unlock()
	most := maxDrawn
	if automatic { // A flood of others must not make it look unused.
		most *= 2
	}
	if !needs.Servable || len(d.byQuery) >= most {
		return
	}
	if d.byQuery == nil {
		d.byQuery = map[string]plan.Drawn{}
	}
	d.byQuery[r.Request.Query] = plan.Drawn{Expr: r.Request.Query, Time: r.arrival, Seconds: took.Seconds(), Steps: needs.Steps, History: needs.History}
}

// awaitsStagedPlan reports whether a plan that is being built has summaries for the whole request.
// Planning it for auto too would build them twice.
func (e *Answerer) awaitsStagedPlan(text string, s eval.Steps, arrival int64) bool {
	tracked, ok := e.summaries.(Tracked)
	if !ok {
		return false
	}
	return slices.ContainsFunc(tracked.Staged(), func(p *plan.Plan) bool {
		expr, err := parseFor(text, s)
		if err != nil {
			return false
		}
		asked := fragment.Steps{Start: s.Start, End: s.End, Step: s.Step, Now: max(arrival, s.End), Written: expr}
		bound := e.indexes.of(p).Bind(expr, asked)
		return !bound.Raw && !bound.Short
	})
}

// Drawn returns the queries of the last seconds that were for drawing, and that no installed plan has summaries for.
func (e *Answerer) Drawn() []plan.Drawn {
	now := e.summaries.Now().UnixMilli()
	e.drawn.mu.Lock()
	defer e.drawn.mu.Unlock()
	maps.DeleteFunc(e.drawn.byQuery, func(_ string, d plan.Drawn) bool { return max(now-d.Time, d.Time-now) > drawnFor })
	return slices.SortedFunc(maps.Values(e.drawn.byQuery), func(a, b plan.Drawn) int { return cmp.Compare(a.Expr, b.Expr) })
}
