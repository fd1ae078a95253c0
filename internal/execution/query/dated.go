package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/execution/query/raw"
	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// While the raw store is down, no round can end. A minute later every pane is past max_lag, and raw cannot stand in.
// Nor does it while the cluster catches up afterwards. Whoever is on call is then better served by the newest true answer
// than by a refusal. Such a dated answer comes from summaries alone, and warns of each way in which it falls short.
// journal/decisions/dated-answers.md has the reasons.

const (
	// anyLag is longer than the history of any summary. It does not reach back to 1970, the as_of of panes that no round has vouched for.
	anyLag = 365 * 24 * time.Hour
	// narrowReadWait is how long a request for a few hosts waits for a store that is known to fail wider reads.
	narrowReadWait = 200 * time.Millisecond
	// maxUndecidedPanes is how many an instant query passes over in search of a decided one: two minutes of the default grid.
	maxUndecidedPanes = 12
)

// nothingFresh is the refusal of a request that needed raw samples and could not have them. Others, as for lack of memory,
// have nothing to do with the age of the summaries.
type nothingFresh struct{ error }

func (n nothingFresh) Unwrap() error { return n.error }

// spared is the refusal that a read of raw samples was expected to end with. The read was not waited for.
type spared struct{ error }

func (s spared) Unwrap() error { return s.error }

// outlasted is the refusal of a graph whose whole range lies within the store's silence. Every short graph comes to that in a long outage,
// so raw samples are not tried after all.
type outlasted struct{ error }

func (o outlasted) Unwrap() error { return o.error }

// datedWarning is one of the warnings of a dated answer.
type datedWarning struct{ error }

func (w datedWarning) Unwrap() error { return w.error }

// lastResort is what a request for a dated answer keeps of the one that was refused.
type lastResort struct {
	// maxLag is in milliseconds.
	maxLag int64
	// triedRaw is false if the caller forbade raw samples, so that nothing need be down.
	triedRaw bool
	// whyLeftOut is the reason for the first step that is.
	whyLeftOut string
}

// CheckStore finds out whether the raw store is silent, so that the next requests need not wait to learn it.
func (e *Answerer) CheckStore(ctx context.Context) { e.Raw.Store.Check(ctx) }

// mayBeDated reports whether the request takes a dated answer if nothing fresh can be had.
func (r Request) mayBeDated() bool {
	return r.Draw && r.MaxLagIsDefault && !r.Punctual && !r.Origin.forbidsSummaries()
}

// acceptsDated reports whether the request would rather have what summaries last knew than some failure.
func (r Request) acceptsDated(failure error) bool {
	return errors.As(failure, new(nothingFresh)) && r.mayBeDated()
}

// knownRefusal returns the error that raw samples would give the request, if that is known and summaries may have a dated answer.
func (r *request) knownRefusal() error {
	if !r.sparesRaw || r.prepared == nil || len(r.prepared.Leaves) == 0 {
		return nil
	}
	if r.Raw.Store.Silent() {
		return spared{raw.ErrSilent}
	}
	if !r.yields() || fragment.Narrow(r.prepared.whole) {
		return nil
	}
	if refusal := r.attempt.ExpectedRefusal(); refusal != nil {
		return spared{refusal}
	}
	return nil
}

// answerDated answers a request from summaries of any age. The refusal is why nothing fresh could be had, and stands if they have no answer.
func (e *Answerer) answerDated(ctx context.Context, req Request, began time.Time, refusal error) (*Answer, error) {
	patient := req
	patient.MaxLag, patient.Origin = anyLag, FromSummary
	var r *request
	err := e.Raw.Run(ctx, patient.kind, func(ctx context.Context, attempt *raw.Attempt) error {
		r = e.newRequest(patient, attempt)
		r.lastResort = &lastResort{maxLag: req.MaxLag.Milliseconds(), triedRaw: req.Origin != FromSummary}
		r.retry.waitExpired = true
		defer attempt.RefuseAt(began.Add(lastWorkWithin), req.Draw)()
		err := r.trySummariesWithRetries(ctx)
		if err != nil {
			return err
		}
		return cmp.Or(r.checkGaps(), r.chargeText(ctx))
	})
	if err != nil {
		r.answer.Close()
		if r.prepared != nil && len(r.prepared.Leaves) > 0 && !strings.Contains(refusal.Error(), err.Error()) {
			refusal = fmt.Errorf("%w. There is no older answer either, because %s", refusal, err.Error())
		}
		if errors.Is(refusal, raw.ErrSilent) && r.startsAfterItsPanes() && !fragment.Narrow(r.prepared.whole) {
			refusal = outlasted{refusal}
		}
		return nil, refusal
	}
	lag := r.answer.lag(req, r.arrival)
	// If the caller forbade raw and the summaries are fresh, nothing is down: the request wants what no summary has.
	if !r.lastResort.triedRaw && lag <= req.MaxLag {
		r.answer.Close()
		return nil, refusal
	}
	r.warnOfDating(req, lag, refusal)
	e.outdated.Inc()
	return r.answer, nil
}

// startsAfterItsPanes reports whether the request is a graph whose summaries have panes, but only before its first step.
func (r *request) startsAfterItsPanes() bool {
	if r.Step == 0 || len(r.panes.leaves) == 0 {
		return false
	}
	newest, lacking := r.panes.newest(r.End-anyLag.Milliseconds(), r.End)
	return lacking == nil && newest < r.Start
}

// lag returns how far an answer is behind the arrival of its request: by as_of, by the oldest of the last steps that it lacks,
// or by an instant that has moved further than max_lag.
func (a *Answer) lag(req Request, arrival int64) time.Duration {
	oldest := a.AsOf
	switch {
	case req.Step > 0 && a.EvaluatedAt < req.steps().Last():
		oldest = min(oldest, a.EvaluatedAt+req.Step)
	case req.Step == 0 && a.stopsShort(req, arrival):
		oldest = min(oldest, a.EvaluatedAt)
	}
	return duration(max(0, arrival-oldest))
}

// stopsShort reports whether an answer ends earlier than a fresh one may, however young it is. A range that ends in the future
// has all its steps in health, and an instant moves by max_lag at most.
func (a *Answer) stopsShort(req Request, arrival int64) bool {
	if req.Step == 0 {
		return duration(req.End-a.EvaluatedAt) > req.MaxLag
	}
	return a.EvaluatedAt < req.steps().Last() && req.endsInFutureOf(arrival)
}

// warnOfDating marks the answer as dated, and adds a warning for each way in which it falls short of the caller's request.
func (r *request) warnOfDating(req Request, lag time.Duration, refusal error) {
	a := r.answer
	a.Outdated = true
	if silent, ok := errors.AsType[silentStore](refusal); ok {
		refusal = silent // The rest of it tells of the silence's effects, in terms that a viewer cannot act on.
	}
	// The refusal is flattened, so that no warning passes for a failure. Only the first has it.
	cause := " Nothing better can be had: " + refusal.Error()
	warn := func(format string, args ...any) {
		a.Annotations.Add(datedWarning{fmt.Errorf("%w: %s%s", annotations.PromQLWarning, fmt.Sprintf(format, args...), cause)})
		cause = ""
	}
	what := "graph"
	if r.Step == 0 {
		what = "answer"
	}
	isWide := a.RelativeError > r.prepared.Target
	stopsShort := a.stopsShort(req, r.arrival)
	if lag > req.MaxLag || stopsShort || (!isWide && a.LeftOut == nil) {
		age := fmt.Sprintf("it is %v old, and shows what was written before %s.",
			lag.Round(time.Second), time.UnixMilli(r.arrival-lag.Milliseconds()).UTC().Format(time.RFC3339))
		if stopsShort {
			age += fmt.Sprintf(" It reaches %s, and not %s.", eval.FormatTime(a.EvaluatedAt), eval.FormatTime(r.asked.Last()))
		}
		warn("this %s is out of date: %s", what, age)
	}
	if isWide {
		warn("this %s is less precise than planned: its points are within %.3g%% of the exact values, and the query's target is %g%%.",
			what, 100*a.RelativeError, 100*r.prepared.Target)
	}
	if a.LeftOut != nil {
		var steps int64
		for _, span := range a.LeftOut {
			steps += (span.To-span.From)/r.Step + 1
		}
		warn("this graph leaves out %d of its steps, from %s to %s, because %s.",
			steps, eval.FormatTime(a.LeftOut[0].From), eval.FormatTime(a.LeftOut[len(a.LeftOut)-1].To), r.lastResort.whyLeftOut)
	}
}

// leaveOut makes a dated graph of a result that lacks some steps.
func (r *request) leaveOut(ctx context.Context, result *eval.Partial) (err error) {
	r.lastResort.whyLeftOut = result.Why
	r.answer.Value, err = r.session.Complete(ctx, result, func(missing eval.Steps) (parser.Value, error) {
		r.answer.LeftOut = append(r.answer.LeftOut, pane.Span{From: missing.Start, To: missing.End})
		return promql.Matrix{}, nil
	})
	if err == nil && isEmpty(r.answer.Value) { // It would pass for a query that has no series.
		return eval.Unserved{Reason: result.Why}
	}
	return err
}

// answerDatedInstant answers from the newest decided pane at or before t, which is the newest complete one.
func (r *request) answerDatedInstant(ctx context.Context, t int64) error {
	for passed := 0; ; passed++ {
		isOlder := r.panes.boundaryAfter(r.asked, t) <= r.End
		// An older pane stands for what has yet to come. It must not stand for a time in the past, whose own pane is missing.
		if isOlder && r.End < r.panes.asOf(eval.Instant(t))-r.lastResort.maxLag {
			return eval.Unserved{Reason: "the time asked for has no complete and decided pane"}
		}
		err := r.evaluateInstant(ctx, t)
		if err == nil && passed > 0 && isEmpty(r.answer.Value) { // It would say that nothing is there, which a newer pane leaves open.
			return eval.Unserved{Reason: "the newest pane leaves the result open"}
		}
		if err == nil && isOlder {
			// Rounds may be further on than the panes. A later as_of would promise the pane that a healthy engine gives.
			r.answer.AsOf = min(r.answer.AsOf, r.End)
		}
		if !errors.As(err, new(undecided)) || !r.lastResort.triedRaw || passed == maxUndecidedPanes {
			return err
		}
		r.session.Close()
		var lacking *leaf
		t, lacking = r.panes.newest(t-anyLag.Milliseconds(), t-1)
		if lacking != nil {
			return err
		}
	}
}

func isEmpty(value parser.Value) bool {
	switch v := Plain(value).(type) {
	case promql.Vector:
		return len(v) == 0
	case promql.Matrix:
		return len(v) == 0
	}
	return false
}
