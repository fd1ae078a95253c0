package query

import (
	"fmt"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
)

// A ruler stores its answers for good, and reads no as_of. So its answer must reflect every write that was acknowledged
// before the request arrived, whatever max_lag allows. The request waits for a round that begins after its arrival.
// All requests that are waiting when a round begins share it.

// roundsStalledAfter is the lag, in milliseconds, past which a ruler's request goes to raw without a wait. Healthy rounds
// are at most 15 seconds apart. A group's rules run one after another, so each would otherwise wait in vain.
const roundsStalledAfter = 25_000

// lacksWritesForRuler reports whether the request is a ruler's, and an answer as of some moment may lack an earlier write.
// Both times are cut to milliseconds, so a round of the same millisecond may have begun before the request.
func (r *request) lacksWritesForRuler(asOf int64) bool {
	return r.Punctual && asOf <= r.lastWriteForRuler()
}

// lastWriteForRuler returns the last millisecond whose writes a ruler's answer must reflect. The engines' own rules
// name the start of a regular round, so they need no other.
func (r *request) lastWriteForRuler() int64 {
	if r.WritesBefore == 0 {
		return r.arrival
	}
	return min(r.arrival, r.WritesBefore-1)
}

// awaitRoundForRuler says why panes as of some moment will not do, and asks for the round that would.
func (r *request) awaitRoundForRuler(asOf int64) eval.Unserved {
	_, fills := r.summaries.(Filling)
	soon := fills && !r.retry.waitExpired && r.arrival-asOf < roundsStalledAfter
	if soon {
		r.panes.demandRound(r.lastWriteForRuler())
	}
	return eval.Unserved{Soon: soon, Reason: fmt.Sprintf("an instant query with a step, as a ruler sends, reflects every write before it, "+
		"and its summaries only those before %s; see `terrace status`", eval.FormatTime(asOf))}
}
