package query

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// trySummaries fills in the answer, or returns unserved if all of it must come from raw.
func (r *request) trySummaries(ctx context.Context) error {
	switch {
	case r.summaries == nil:
		return unserved{reason: "this node reads only the raw store; ask an engine for summaries"}
	case r.Origin.forbidsSummaries():
		return unserved{reason: "the request has source=" + string(r.Origin)}
	case r.MaxLag <= 0:
		return unserved{reason: "max_lag=0 asks for writes up to this instant, and summaries are always a little behind"}
	case r.Lookback > 0 && r.Lookback != dialect.Lookback:
		return unserved{reason: "summaries are made with a lookback_delta of 5m"}
	}
	return r.tryTracks(ctx)
}

// tryGeneration is trySummaries for one generation, which is nil if there is none.
func (r *request) tryGeneration(ctx context.Context, active *plan.Plan) error {
	r.resetScope()
	err := r.bindTo(active)
	if err != nil {
		return err
	}
	if active == nil {
		return unserved{
			reason: "no plan is active yet; if `terrace status` shows one being built, wait for it with `terrace wait`, and otherwise install one with `terrace plan install`",
		}
	}
	if r.prepared.Agents || !r.alwaysRaw() {
		r.reader.planned.Store(true)
		r.reader.withinHistory.Store(r.isWithinHistory())
	}
	r.loadFloor()
	if r.prepared.Agents {
		err = r.narrowScope(ctx)
		if err != nil {
			return err
		}
	}
	if r.alwaysRaw() {
		return unserved{reason: cmp.Or(r.prepared.Reason, fragment.ErrRecorded.Error())}
	}
	if r.forward(ctx, r.prepared.Leaves) {
		return nil
	}
	since := r.arrival - r.MaxLag.Milliseconds()
	if err := r.open(ctx, r.prepared.Leaves, since); err != nil {
		return cmp.Or[error](ctx.Err(), unserved{reason: err.Error()})
	}
	if err := r.checkAtModifiers(); err != nil {
		return err
	}

	r.answer.Origin = FromSummary
	r.answer.Generation = active.Generation
	r.answer.AsOf = math.MaxInt64
	if r.Step == 0 {
		err = r.answerInstant(ctx)
	} else {
		err = r.answerRange(ctx)
	}
	if err == nil {
		r.countSourcesBehind(ctx, selectorsOf(r.prepared.whole))
	}
	return err
}

// alwaysRaw reports whether the bound query is raw whatever panes there are.
func (r *request) alwaysRaw() bool {
	return len(r.prepared.Leaves) == 0 || r.prepared.recorded && r.Origin != FromSummary
}

// markMixed notes that some steps of an answer from summaries come from raw.
func (r *request) markMixed(reason string) {
	a := r.answer
	a.Origin = FromBoth
	a.AsOf = min(a.AsOf, r.asOf)
	a.Reason = cmp.Or(a.Reason, reason)
}

func (r *request) answerInstant(ctx context.Context) error {
	oldest := r.End - r.MaxLag.Milliseconds()
	t := r.asked.end
	// Each leaf in turn moves the time back, until all agree.
	for agreed, i := 0, 0; agreed < len(r.leaves); i = (i + 1) % len(r.leaves) {
		l := &r.leaves[i]
		newest, ok := l.newest(oldest, t)
		if !ok {
			boundary := l.Summary.Grid.Floor(t-l.Offset) + l.Offset
			if boundary < oldest {
				return unserved{reason: fmt.Sprintf("%s has no pane boundary within max_lag of the time asked for; allow a longer max_lag", describe(l.Summary))}
			}
			// The newest pane may not be sealed yet. A round that confirms an earlier one then serves the request.
			return unserved{reason: l.whyNot(boundary, r.arrival), soon: r.isTornWithin(oldest, boundary) && r.awaitsRound()}
		}
		agreed++
		if newest < t {
			t, agreed = newest, 1
		}
	}
	if asOf := r.asOfPanes(steps{t, t, 0}); !r.isBelowFloor(t) && r.lacksWritesForRuler(asOf) {
		return r.awaitRoundForRuler(asOf)
	}
	// A pane below the floor is evaluated too. If it cannot decide the answer, that is the reason to give, and the next is not worth a wait.
	err := r.evaluateInstant(ctx, t)
	if err != nil {
		return err
	}
	if r.isBelowFloor(t) {
		return r.unservedBelowFloor(t)
	}
	return nil
}

func (r *request) evaluateInstant(ctx context.Context, t int64) error {
	r.answer.EvaluatedAt = t
	if done, err := r.answerFromCache(ctx, steps{t, t, 0}); done || err != nil || r.peer != nil {
		return err
	}
	if r.End-t > fragment.WidePresence {
		r.resetScope() // They were found for no earlier time.
	}
	p, err := r.evaluateAndResolve(ctx, steps{t, t, 0})
	if err != nil {
		return err
	}
	if p.run.Undecided != nil {
		return unserved{reason: p.run.Why}
	}
	r.answer.Value, err = r.valueOf(p, nil)
	return err
}
