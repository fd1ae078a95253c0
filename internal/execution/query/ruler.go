package query

import "fmt"

// A ruler keeps its answers for good, and reads no as_of. It allows for slow senders by asking for a time in the past.
// So its panes must reflect what was acknowledged during that delay, however much max_lag allows.
//
// To reflect every write up to the request, each rule of a group would wait for a round of its own. A fixed delay is one wait for them all.

const (
	// rulerDelay is vmalert's default, less a second for its clock. A ruler with a shorter one has panes that are newer than that.
	rulerDelay = 29_000
	// roundDue is how long after that a round has come, unless rounds have stalled. Later rules then take raw at once.
	roundDue = 16_000
)

// missesDelay reports whether the request is a ruler's, and an answer as of some moment may lack writes that the ruler has waited for.
func (r *request) missesDelay(asOf int64) bool {
	due := r.End + rulerDelay
	return r.Punctual && r.Origin != FromSummary && r.arrival >= due && asOf < due
}

// awaitDelay says why the answer will not do, and asks once for the round that would.
func (r *request) awaitDelay() unserved {
	_, fills := r.summaries.(Filling)
	soon := fills && !r.waited && r.Now().UnixMilli() < r.End+rulerDelay+roundDue
	if soon && !r.askedForRound {
		r.askedForRound = true
		r.askForRound()
	}
	return unserved{soon: soon, reason: fmt.Sprintf("an instant query with a step, as a ruler sends, reflects the writes up to %s, and its summaries only those up to %s; "+
		"see `terrace status`", formatTime(r.End+rulerDelay), formatTime(r.answer.AsOf))}
}
