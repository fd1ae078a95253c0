package raw

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// ReplyWithin is how soon a request gets a reply if the plan serves it or it is for drawing, unless its caller gives a timeout.
const ReplyWithin = 25 * time.Second

// ErrOverdue is the refusal of a request whose ReplyWithin is up.
var ErrOverdue = eval.Failf(eval.Unavailable, "the query cannot be answered within %v: try again shortly, narrow it, or give a longer timeout", ReplyWithin)

// HasTimeout reports whether a request's caller has said how long it will wait.
func HasTimeout(ctx context.Context) bool {
	_, has := ctx.Deadline()
	return has
}

// SetServedByPlan says whether a plan has summaries for the request at all its times, so that RefuseAt holds for it.
func (a *Attempt) SetServedByPlan(served bool) { a.servedByPlan.Store(served) }

// RefuseAt ends the attempt with ErrOverdue at some time, if ReplyWithin holds for it by then and stop has not been called.
func (a *Attempt) RefuseAt(due time.Time, drawn bool) (stop func() bool) {
	isLimited := func() bool { return !a.hasTimeout && (drawn || a.servedByPlan.Load()) }
	a.isOverdueAt = func(t time.Time) bool { return t.After(due) && isLimited() }
	timer := time.AfterFunc(time.Until(due), func() {
		if isLimited() {
			a.cancel(ErrOverdue)
		}
	})
	return timer.Stop
}

// LackOfTime returns the error that would end the request within some time, or nil.
func (a *Attempt) LackOfTime(ctx context.Context, needed time.Duration) error {
	end := time.Now().Add(needed)
	deadline, limited := ctx.Deadline()
	switch {
	case a.isOverdueAt != nil && a.isOverdueAt(end):
		return ErrOverdue
	case limited && end.After(deadline):
		return eval.ErrTimedOut
	}
	return eval.WhyEnded(ctx)
}

// patience returns the schedule.Work.Patience of a request that has already waited so long in the same queue.
func (a *Attempt) patience(waited time.Duration) time.Duration {
	if a.hasTimeout {
		return 0
	}
	return schedule.PatienceAfter(schedule.LongestWait, waited)
}

// Patience returns the schedule.Work.Patience of the request in a queue that is new to it.
func (a *Attempt) Patience() time.Duration { return a.patience(0) }

// awayQueueWait counts from a request's arrival, or from the agents' failure, however often it queues.
// After that it still takes a turn that comes within minQueueWait.
const awayQueueWait, minQueueWait = 2 * time.Second, 20 * time.Millisecond

// ShortenWaits has a request that began at some time wait only briefly for turns, because its summaries are away.
func (a *Attempt) ShortenWaits(began time.Time) { a.waitUntil = began.Add(awayQueueWait) }
