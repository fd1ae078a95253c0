package query

import (
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/execution/query/raw"
)

// A dashboard gives up after 30 seconds without telling its deadline, and then shows no reason. So two limits hold for a request
// whose caller gives no timeout:
//
//  1. If the plan serves it, or it is for drawing, it gets a reply within raw.ReplyWithin.
//  2. It is refused once it has waited schedule.LongestWait in one queue.

const (
	// lastWorkWithin leaves some of that to stop the work and send the reply.
	lastWorkWithin = raw.ReplyWithin - 500*time.Millisecond
	// freshAnswerWithin also leaves time to make a dated answer.
	freshAnswerWithin = raw.ReplyWithin - 3*time.Second
)

// freshWithin returns how long after its arrival the request gives up on a fresh answer.
func (r Request) freshWithin() time.Duration {
	if r.mayBeDated() {
		return freshAnswerWithin
	}
	return lastWorkWithin
}

// isWithinHistory reports whether the query's summaries are planned to reach back to the start of a request that arrived at some time.
func (p *prepared) isWithinHistory(s eval.Steps, arrival int64) bool {
	// An aligned graph starts up to a step early.
	reach := arrival - s.Start - s.Step
	return !slices.ContainsFunc(p.Leaves, func(l fragment.Leaf) bool { return l.Summary.History < reach })
}
