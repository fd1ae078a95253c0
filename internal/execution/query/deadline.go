package query

import (
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// A dashboard gives up after 30 seconds without telling its deadline, and then shows no reason. So two limits hold for a request
// whose caller gives no timeout:
//
//  1. If the plan serves it, or it is for drawing, it gets a reply within replyWithin.
//  2. It is refused once it has waited schedule.LongestWait in one queue.

const (
	replyWithin = 25 * time.Second
	// lastWorkWithin leaves some of that to stop the work and send the reply.
	lastWorkWithin = replyWithin - 500*time.Millisecond
	// freshGraphWithin also leaves time to draw the graph from old summaries.
	freshGraphWithin = replyWithin - 3*time.Second
)

var errOverdue = failf(Unavailable, "the query cannot be answered within %v: try again shortly, narrow it, or give a longer timeout", replyWithin)

// hasTimeout reports whether a request's caller has said how long it will wait.
func hasTimeout(ctx context.Context) bool {
	_, has := ctx.Deadline()
	return has
}

// freshWithin returns how long after its arrival the request gives up on a fresh answer.
func (r Request) freshWithin() time.Duration {
	if r.mayBeOutdated() {
		return freshGraphWithin
	}
	return lastWorkWithin
}

// isWithinHistory reports whether the bound query's summaries are planned to reach back to the request's start.
func (r *request) isWithinHistory() bool {
	// An aligned graph starts up to a step early.
	reach := r.arrival - r.Start - r.Step
	return !slices.ContainsFunc(r.prepared.Leaves, func(l fragment.Leaf) bool { return l.Summary.History < reach })
}

// refuseAt ends the attempt with errOverdue at some time, if the first limit holds for it by then and stop has not been called.
func (r *rawReader) refuseAt(due time.Time, drawn bool) (stop func() bool) {
	isLimited := func() bool { return !r.hasTimeout && (drawn || r.withinHistory.Load()) }
	r.isOverdueAt = func(t time.Time) bool { return t.After(due) && isLimited() }
	timer := time.AfterFunc(time.Until(due), func() {
		if isLimited() {
			r.cancel(errOverdue)
		}
	})
	return timer.Stop
}

// lackOfTime returns the error that would end the request within some time, or nil.
func (r *rawReader) lackOfTime(ctx context.Context, needed time.Duration) error {
	end := time.Now().Add(needed)
	deadline, limited := ctx.Deadline()
	switch {
	case r.isOverdueAt != nil && r.isOverdueAt(end):
		return errOverdue
	case limited && end.After(deadline):
		return errTimedOut
	}
	return whyEnded(ctx)
}

// patience returns the schedule.Work.Patience of a request that has already waited so long in the same queue.
func (r *rawAvailability) patience(waited time.Duration) time.Duration {
	if r.hasTimeout {
		return 0
	}
	return schedule.PatienceAfter(schedule.LongestWait, waited)
}
