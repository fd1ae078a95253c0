package raw

import (
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// A raw node that live panes need is busy, and so takes up to a second just to refuse a query. Requests that have a dated answer
// to turn to must not each wait for that.

// findingOutTakes is how long the others go on expecting a refusal while one request finds out whether it still holds.
const findingOutTakes = 2 * time.Second

var errBacklog = eval.Failf(eval.Unavailable, "the raw store has just come back, and summaries need it to catch up. Try again shortly, or ask for a few hosts")

// throttling is what the raw nodes last made of a query that yields.
type throttling struct {
	// refusal is nil if they evaluated it.
	refusal error
	// The refusal is expected from at until until.
	at, until time.Time
}

// noteOutcome takes in what the raw nodes made of a call that yields.
func (r *Router) noteOutcome(refusal error) {
	r.throttled.Store(&throttling{refusal, time.Now(), time.Now().Add(pull.YieldFor)})
}

// ExpectedRefusal returns the refusal that the attempt must expect if it yields, or nil if it should ask.
// Once it has returned nil it always does, since the attempt may be the one that has been chosen to find out.
func (a *Attempt) ExpectedRefusal() error {
	if a.mayAsk {
		return nil
	}
	refusal := a.router.expectedRefusal()
	a.mayAsk = refusal == nil
	return refusal
}

// Throttled reports whether the raw nodes were last found to have no time for queries that yield.
func (r *Router) Throttled() bool { return r.lastThrottling(r.throttled.Load()).holds() }

// lastThrottling returns what was noted, which may be nil, unless the store has come back since.
// That is as good as a refusal: senders have held their writes back, and now all send them.
func (r *Router) lastThrottling(noted *throttling) (last throttling) {
	if noted != nil {
		last = *noted
	}
	if returned := r.Store.Returned(); returned.After(last.at) {
		return throttling{errBacklog, returned, returned.Add(pull.YieldFor)}
	}
	return last
}

// holds is false for a refusal that no request has been there to renew.
func (t throttling) holds() bool { return t.refusal != nil && time.Since(t.until) < pull.YieldFor }

func (r *Router) expectedRefusal() error {
	noted, now := r.throttled.Load(), time.Now()
	last := r.lastThrottling(noted)
	switch {
	case !last.holds():
		return nil
	case !now.Before(last.until) && r.throttled.CompareAndSwap(noted, &throttling{last.refusal, now, now.Add(findingOutTakes)}):
		return nil
	}
	return last.refusal
}
