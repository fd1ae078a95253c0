package query

import (
	"fmt"
	"math"
	"sync"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
)

// This file decides whether a request whose panes are below its floor waits for the next. floor.go has the reasons.

// unservedBelowFloor says why an answer that summaries could give at t will not do.
func (r *request) unservedBelowFloor(t int64) eval.Unserved {
	why := r.floor.whyAbove(t)
	if r.Punctual {
		why = fmt.Sprintf("an instant query with a step, as a ruler sends, is evaluated at the very time asked for, and its summaries reach %s; "+
			"give the rule an interval that is on the grid", eval.FormatTime(t))
	}
	if _, fills := r.summaries.(Filling); fills && r.Step == 0 && !r.Punctual && !r.retry.waitExpired && r.prepared.latePanes.needsLongWait(r, t) {
		if next := r.panes.boundaryAfter(r.asked, r.floor.at-1); next <= min(r.End, r.arrival) {
			r.retry.allowLongWait()
			return eval.Unserved{Reason: why, Soon: true}
		}
	}
	// The wait is for a pane that is near. While summaries are further behind, it would only delay every answer.
	next := t
	for range 2 {
		next = r.panes.boundaryAfter(r.asked, next)
		if next >= r.floor.at {
			return eval.Unserved{Reason: why, Soon: next <= r.asked.Last() && (r.mayAwait(next) || r.panes.isTorn(next, next) && r.awaitsRound())}
		}
	}
	return eval.Unserved{Reason: why}
}

// mayAwait reports whether the pane at t is worth a wait: its time has come, and it may still be on its way.
func (r *request) mayAwait(t int64) bool {
	_, fills := r.summaries.(Filling)
	return fills && !r.retry.waitExpired && t <= r.arrival && r.arrival-t < paneWait.Milliseconds()
}

// latePanes follows the panes of a query while they are below its floor.
type latePanes struct {
	mu sync.Mutex
	// floor is the one that they were first below, and seen is when they last were.
	floor, seen int64
	// began is when requests last began to wait for late panes.
	began int64
	// late is about how long after its time a pane comes, and no less.
	late int64
}

// needsLongWait notes that the panes reach only t, and reports whether they advance and yet gain nothing on the floor.
func (c *latePanes) needsLongWait(r *request, t int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.arrival-c.seen > r.MaxLag.Milliseconds() {
		c.floor, c.late = r.floor.at, math.MaxInt64
	}
	c.seen = max(c.seen, r.arrival)
	now := r.Now().UnixMilli()
	c.late = min(max(c.late, now-r.panes.boundaryAfter(r.asked, t)), now-t)
	if !r.retry.longWait && !waitCanCatchUp(r, c.late) {
		return false
	}
	if t >= c.floor && r.arrival-c.began >= longWaitsEvery.Milliseconds() {
		c.began = r.arrival
	}
	return r.retry.longWait || t >= c.floor && r.arrival-c.began < longWaitsFor.Milliseconds()
}

// waitCanCatchUp reports whether a wait leads back to panes that are so late: in this request, or else in the refresh that follows it.
func waitCanCatchUp(r *request, late int64) bool {
	wait := latePaneWait.Milliseconds()
	return r.panes.boundaryAfter(r.asked, r.floor.at-1)+late <= r.arrival+wait || r.panes.boundaryAfter(r.asked, r.End-1)+late <= r.arrival+2*wait
}

func (c *latePanes) answered(r *request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.answer.Origin == FromSummary {
		c.seen = 0
	}
}
