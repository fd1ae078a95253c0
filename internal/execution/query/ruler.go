package query

import "fmt"

// A ruler keeps its answers for good, and reads no as_of. It allows for slow senders by asking for a time in the past.
// So its panes must reflect what was acknowledged during that delay, however much max_lag allows.
//
// To reflect every write up to the request, each rule of a group would wait for a round of its own. A delay in steps is one wait for most of them.

const (
	// A ruler's delay is taken to be a multiple of delayStep, up to vmalert's default. Its clock may be ahead by rulerSkew.
	delayStep, longestDelay, rulerSkew = 5_000, 30_000, 1_000
	// roundDue is how long after that a round has come, unless rounds have stalled. Later rules then take raw at once.
	roundDue = 16_000
)

// due returns the moment up to which a ruler has waited for writes.
func (r *request) due() int64 {
	return r.End + min((r.arrival+rulerSkew-r.End)/delayStep*delayStep, longestDelay) - rulerSkew
}

// missesDelay reports whether the request is a ruler's, and an answer as of some moment may lack writes that the ruler has waited for.
func (r *request) missesDelay(asOf int64) bool {
	return r.Punctual && r.Origin != FromSummary && r.due() > r.End && asOf < r.due()
}

// awaitDelay says why the answer will not do, and asks once for the round that would.
func (r *request) awaitDelay() unserved {
	_, fills := r.summaries.(Filling)
	soon := fills && !r.waited && r.Now().UnixMilli() < r.due()+roundDue
	if soon && !r.askedForRound {
		r.askedForRound = true
		r.askForRound()
	}
	return unserved{soon: soon, reason: fmt.Sprintf("an instant query with a step, as a ruler sends, reflects the writes up to %s, and its summaries only those up to %s; "+
		"see `terrace status`", formatTime(r.due()), formatTime(r.answer.AsOf))}
}
