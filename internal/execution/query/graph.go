package query

import (
	"context"
	"slices"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
)

// answerGraph answers a range query from summaries. It takes from raw the steps that they lack or leave undecided.
func (r *request) answerGraph(ctx context.Context) error {
	missing, err := r.dropTrailingSteps(r.panes.missing(r.asked))
	if err != nil {
		return err
	}
	g := eval.Graph{Query: r.panes.query(r.prepared, r.retry.noteFailedRead), Steps: r.asked.Slice(0, len(missing)), Missing: missing, Rest: r.rest()}
	r.answer.EvaluatedAt = g.Steps.End
	if r.Punctual {
		for _, held := range eval.Stretches(missing, false) {
			if asOf := r.panes.asOf(g.Steps.Slice(held.From, held.To)); r.lacksWritesForRuler(asOf) {
				return r.awaitRoundForRuler(asOf)
			}
		}
	}

	if first := slices.Index(missing, true); first >= 0 {
		g.Why = r.panes.whyNot(g.Steps.At(first), r.arrival)
		soon := r.panes.lacksOnlyTorn(g.Steps, missing) && r.awaitsRound()
		if g.Rest == eval.RestLeftOut && !r.panes.mayBeBuilt(g.Steps, missing, r.arrival) {
			return eval.Unserved{Reason: g.Why}
		}
		if soon || g.Rest == eval.NoRest {
			return eval.Unserved{Reason: g.Why, Soon: soon, Partly: slices.Contains(missing, false)}
		}
	} else if done, err := r.answerWithText(ctx, g.Query, g.Steps); done || err != nil || r.peer != nil {
		return err
	}
	g.Query.AnyBound = r.lastResort != nil
	result, err := r.session.EvaluateGraph(ctx, g)
	if err != nil {
		return err
	}
	return r.complete(ctx, result)
}

// rest returns what the request does with the steps that panes do not give.
func (r *request) rest() eval.Rest {
	switch {
	case r.panesOnly:
		return eval.NoRest
	case r.lastResort != nil:
		return eval.RestLeftOut
	case r.Origin == FromSummary:
		return eval.NoRest
	case r.knownRefusal() != nil && !fragment.Narrow(r.prepared.whole):
		return eval.NoRest // The other steps would be evaluated in vain.
	}
	return eval.RestFromRaw
}

// dropTrailingSteps takes a mark for each step that the panes lack. It cuts off those at the end, if they are within max_lag
// and above the floor. It returns eval.Unserved if the floor is about to be reached, so that the request waits.
func (r *request) dropTrailingSteps(missing []bool) ([]bool, error) {
	s := r.asked
	count := len(missing)
	for count > 0 && missing[count-1] {
		count--
	}
	if count == 0 || count == len(missing) || r.arrival-s.At(count) > r.MaxLag.Milliseconds() || r.endsInFuture() {
		return missing, nil
	}
	last := s.At(count - 1)
	if r.floor.isAbove(last) && r.unservedBelowFloor(last).Soon {
		return nil, r.unservedBelowFloor(last)
	}
	for count < len(missing) && s.At(count) <= r.floor.at {
		count++
	}
	return missing[:count], nil
}

// endsInFuture reports whether the request must have all its steps. Those near the present may be left out, since a refresh soon
// brings them. Later ones are asked for on purpose: in a chart with a bar for each day, the last shows what has come so far today.
func (r *request) endsInFuture() bool { return r.endsInFutureOf(r.arrival) }

func (r Request) endsInFutureOf(arrival int64) bool { return r.End-arrival > r.MaxLag.Milliseconds() }
