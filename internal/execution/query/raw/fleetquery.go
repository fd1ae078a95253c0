package raw

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
)

const (
	// spanPanes is the most panes of one summary in a call. An hour's graph is then one call, and a day's six, each of
	// which fits an agent's share of memory up to 1,500 groups.
	spanPanes = 241
	// spansAtOnce keeps the agents busy while the tiers above merge.
	spansAtOnce = 3
)

// fleetQuery is the panes that one evaluation needs from the agents.
//
// All its summaries are asked for together at each time, so each agent reads them from one snapshot and no step shows half a write.
// Its methods therefore take spans of the times evaluated, which each summary's Shift separates from those of its panes.
type fleetQuery struct {
	// Query reads the panes, once they have been gathered.
	eval.Query
	plan *plan.Plan
	// name is the same for queries with the same summaries, such as the refreshes of a panel.
	name string
	// oldest is the time from which the agents have all samples.
	oldest int64
	// needs and panes are indexed by summary.
	needs []pane.Span
	// most is the number of panes of one summary that a call may have.
	most int64
	// unanswered is the length of the times that are being asked for.
	unanswered atomic.Int64

	mu    sync.Mutex
	panes []summary.Unstored
	via   Via
}

func newFleetQuery(p *plan.Plan) *fleetQuery {
	q := &fleetQuery{plan: p, needs: make([]pane.Span, len(p.Summaries)), most: spanPanes}
	for _, s := range p.Summaries {
		q.name += fragment.Name(s) + "\n"
		q.panes = append(q.panes, summary.Unstored{})
	}
	return q
}

// agentsHaveSamples reports whether the agents have all the samples that the query needs at one of its steps.
func (q *fleetQuery) agentsHaveSamples(t int64) bool { return q.firstSample(t) >= q.oldest }

// firstSample returns the time of the oldest sample that the query needs at one of its steps.
func (q *fleetQuery) firstSample(t int64) int64 {
	first := int64(math.MaxInt64)
	for _, l := range q.Leaves {
		first = min(first, l.Summary.Grid.Next(l.Needs(t).From-1)-l.Summary.Reach)
	}
	return first
}

// joinsTimes reports whether one value joins panes of different times, as under an @, a subquery or a pooled window.
// Those must then all come from one call.
func (q *fleetQuery) joinsTimes() bool {
	unshifted := func(l eval.Leaf) fragment.Leaf {
		l.Offset += l.Summary.Shift
		return l.Leaf
	}
	return slices.ContainsFunc(q.Leaves, func(l eval.Leaf) bool {
		return len(l.Subqueries) > 0 || l.Window > l.Summary.Grid[0] || eval.ShiftedApart(unshifted(q.Leaves[0]), unshifted(l))
	})
}

// mayCross reports whether some pane may be undecided because a join or an inner aggregation crossed sources.
func (q *fleetQuery) mayCross() bool {
	for i, s := range q.plan.Summaries {
		for _, held := range q.panes[i] {
			if s.Local != nil && held.Block.Pane(held.Index).Undecided() {
				return true
			}
		}
	}
	return false
}

// count returns the number of summary i's panes in a snapped span.
func (q *fleetQuery) count(i int, span pane.Span) int64 {
	return max(span.To-span.From+1, 0) / q.plan.Summaries[i].Grid[0]
}

// within returns the panes that are needed of summary i for some times.
func (q *fleetQuery) within(i int, times pane.Span) pane.Span {
	s := q.plan.Summaries[i]
	return s.Grid.Snap(q.needs[i].Intersect(pane.Span{From: times.From + s.Shift, To: times.To + s.Shift}))
}

// timesOf returns the times that some panes of summary i stand for.
func (q *fleetQuery) timesOf(i int, panes pane.Span) pane.Span {
	shift := q.plan.Summaries[i].Shift
	return pane.Span{From: panes.From - shift, To: panes.To - shift}
}

// times returns all the times of the query.
func (q *fleetQuery) times() (all pane.Spans) {
	for i, need := range q.needs {
		all = all.Union(pane.Set(q.timesOf(i, need)))
	}
	return all
}

// cut divides some times into calls of at most so many panes of each summary, newest first.
func (q *fleetQuery) cut(times pane.Span, most int64) (calls []pane.Span) {
	for !times.Empty() {
		call := times
		for i, s := range q.plan.Summaries {
			if panes := q.within(i, times); q.count(i, panes) > most {
				call.From = max(call.From, q.timesOf(i, panes).To-most*s.Grid[0]+1)
			}
		}
		calls = append(calls, call)
		times.To = call.From - 1
	}
	return calls
}
