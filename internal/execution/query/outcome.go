package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/execution/query/raw"
	"github.com/pellucid-freight/terrace/internal/execution/query/render"
)

// chargeText charges the request for a rendered answer. The cache may drop its parts while a slow client keeps them alive.
func (r *request) chargeText(ctx context.Context) error {
	if text, ok := r.answer.Value.(*render.Text); ok {
		return eval.NoRoom(r.session.NewCharge(ctx).Grow(int64(text.Bytes())))
	}
	return nil
}

// completeAnswer adds to an answer what was read for it, and how long that took.
func (r *request) completeAnswer() {
	a := r.answer
	a.Stats.Took = time.Since(r.began)
	a.Stats.StoreSeries, a.Stats.StoreSamples = r.attempt.Fetched()
	if a.Origin != FromRaw && r.prepared != nil {
		a.Planned = r.prepared.Leaves
	}
}

// explainFailure adds to an error its remedy, and why the other ways to an answer were not taken.
func (r *request) explainFailure(err error) error {
	if _, tooMany := errors.AsType[promql.ErrTooManySamples](err); tooMany {
		err = fmt.Errorf("%w: the limit is %d points; ask for fewer series or a longer step, or raise --query-max-points", err, r.limits.Points)
	}
	if errors.Is(err, raw.ErrSilent) {
		err = silentStore{err, r.Raw.Store.Silence()}
	}
	notAgents := cmp.Or(r.attempt.AgentFailure(), r.answer.Stats.NotAgents)
	if notAgents != "" && FailureOf(err) == Unavailable {
		err = fmt.Errorf("%w. The agents could not answer because %s", err, notAgents)
	}
	if reason := r.answer.Reason; r.prepared != nil && reason != "" && r.attempt.WantedRaw() && FailureOf(err) != 0 {
		err = fmt.Errorf("%w. Raw was needed because %s", err, reason)
	}
	if r.attempt.WantedRaw() && FailureOf(err) == Unavailable || errors.Is(err, raw.ErrSilent) || errors.Is(err, raw.ErrOverdue) || errors.As(err, new(spared)) {
		err = nothingFresh{err}
	}
	return err
}

// silentStore is a refusal for the store's silence, in words that say how long that has lasted.
type silentStore struct{ refusal, silence error }

func (s silentStore) Error() string { return s.silence.Error() }

func (s silentStore) Unwrap() error { return s.refusal }

func (r *request) recordMetrics(took time.Duration, err error) {
	source, failed := string(r.answer.Origin), int64(0)
	if err != nil {
		source, failed = "failed", 1
	}
	r.durations.WithLabelValues(source).Observe(took.Seconds())
	r.drawn.note(r, took)
	if r.prepared != nil && r.attempt.WantedRaw() {
		if !r.alwaysRaw() {
			r.plannedFromRaw.Inc()
		}
		series, samples := r.attempt.Fetched()
		r.fallbacks.add(Fallback{
			Query: r.Request.Query, Reason: r.answer.Reason, Step: r.Step, Range: r.End - r.Start, Last: time.UnixMilli(r.arrival),
			Unplanned: r.prepared.Raw, Count: 1, Failed: failed, Seconds: took.Seconds(), Series: series, Samples: samples + r.answer.Stats.Samples,
			// An aligned graph starts up to a step early.
			Needs: NeedsOf(r.Start, r.Step, max(r.End, r.arrival-r.Step)-r.Start),
			asked: r.asked, generation: numberOf(r.active.plan),
		})
	}
}
