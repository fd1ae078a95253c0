package query

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
)

// maxRestarts bounds how often one request starts again because its panes or its generation were replaced.
const maxRestarts = 3

// retryState is what decides whether a request tries the summaries again.
type retryState struct {
	// waitBegan is when the request began to wait for panes, and waitLimit the longest that it may, by its deadline.
	waitBegan time.Time
	waitLimit time.Duration
	// waitExpired is set once that wait is over. No try may then end as eval.Unserved with Soon set.
	waitExpired bool
	// longWait lets the wait go on past paneWait, for panes that are steadily late.
	longWait bool
	// replaced is set if a read has failed with ErrReplaced since the last restart.
	replaced atomic.Bool
	restarts int
}

// trySummariesWithRetries is trySummaries, repeated for as long as another try may serve the request.
// Each try begins with an empty answer, so no answer mixes two generations, or panes with those that replaced them.
func (r *request) trySummariesWithRetries(ctx context.Context) error {
	r.retry.beginWait(ctx)
	for {
		err := r.trySummaries(ctx)
		why, isUnserved := errors.AsType[eval.Unserved](err)
		if why.Soon && r.knownRefusal() != nil { // No pane is about to come while the store is in that state.
			return err
		}
		if !isUnserved || !r.awaitRetry(ctx, why) {
			return err
		}
		r.resetAnswer()
	}
}

// awaitRetry reports whether to try the summaries again. If a pane is about to come, it first waits for that.
func (r *request) awaitRetry(ctx context.Context, why eval.Unserved) bool {
	if why.Soon && r.summaries.(Filling).AwaitPanes(ctx) {
		r.retry.updateWait()
		return true
	}
	generationsChanged := r.active != nil && r.rollouts() != r.track.seen
	if r.retry.restarts < maxRestarts && (r.retry.replaced.Load() || generationsChanged) {
		r.retry.restarts++
		r.retry.replaced.Store(false)
		r.retry.beginWait(ctx)
		return true
	}
	return false
}

// beginWait leaves at least half of the request's remaining time for an answer from raw.
func (s *retryState) beginWait(ctx context.Context) {
	s.waitBegan = time.Now()
	s.waitLimit = latePaneWait
	if deadline, ok := ctx.Deadline(); ok {
		s.waitLimit = min(s.waitLimit, time.Until(deadline)/2)
	}
}

func (s *retryState) updateWait() {
	waited := time.Since(s.waitBegan)
	s.waitExpired = waited >= s.waitLimit || waited >= paneWait && !s.longWait
}

func (s *retryState) allowLongWait() { s.longWait = true }

// noteFailedRead is an eval.Query.OnFailedRead.
func (s *retryState) noteFailedRead(err error) {
	if errors.Is(err, ErrReplaced) {
		s.replaced.Store(true)
	}
}
