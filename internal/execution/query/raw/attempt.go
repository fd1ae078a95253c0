package raw

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// Attempt is one request's use of raw samples, until it ends or is evicted. It waits for its turn only when the store is first
// read, meters what is fetched, and marks the store's errors as Unavailable. One goroutine uses it.
type Attempt struct {
	router *Router
	*findings
	// kind and cost describe the request to the scheduler. An eviction raises the cost.
	kind func() string
	cost time.Duration
	// waitUntil, unless zero, ends every wait for a turn. A request that expects a longer one is refused at once.
	waitUntil time.Time
	// isOverdueAt, unless nil, reports whether RefuseAt will have ended the attempt by a time.
	isOverdueAt func(time.Time) bool
	// admitted is set by the first turn.
	admitted atomic.Bool
	// ctx is the attempt's context, which cancel ends.
	ctx    context.Context
	cancel context.CancelCauseFunc

	// mayAsk is set once ExpectedRefusal has returned nil.
	mayAsk bool
	// askedAgents is set once the agents have been found.
	askedAgents bool
	// readStore is set once the store is wanted. From then on turn may be set.
	readStore       bool
	turn            *schedule.Turn
	series, samples int64
	// fetched is the memory of what has been read.
	fetched memory.Charge
}

var errEvicted = errors.New("the query gave way to others")

// Run runs a request, which reaches raw samples through the attempt that f is given. kind is the same for requests that cost
// about the same. If the scheduler evicts it, f's context ends, and f is run again.
// It must first drop all that it made, even if it succeeded.
func (r *Router) Run(ctx context.Context, kind func() string, f func(context.Context, *Attempt) error) error {
	found := &findings{hasTimeout: HasTimeout(ctx)}
	ctx, end := context.WithTimeout(schedule.With(ctx, schedule.Query), r.limits.Timeout)
	defer end()
	found.whole = ctx
	defer func() {
		if found.unwatch != nil {
			found.unwatch()
		}
	}()
	for cost := time.Duration(0); ; {
		a := &Attempt{router: r, findings: found, kind: kind, cost: cost}
		a.ctx, a.cancel = context.WithCancelCause(ctx)
		a.fetched.Hold = memory.HoldOf(ctx)
		err := func() error {
			defer a.close()
			return withCancelCause(a.ctx, f(a.ctx, a))
		}()
		again := errors.Is(context.Cause(a.ctx), errEvicted)
		if err != nil || again {
			a.fetched.Release()
		}
		if !again {
			return err
		}
		cost = a.cost
	}
}

// Cancel ends the attempt with a failure. Any goroutine may call it.
func (a *Attempt) Cancel(failure error) { a.cancel(failure) }

// WantedRaw reports whether the request has turned to any route that reads samples.
func (a *Attempt) WantedRaw() bool { return a.readStore || a.askedAgents || a.askedRawNodes }

// Fetched returns what the attempt has read from the store. The samples are an estimate.
func (a *Attempt) Fetched() (series, samples int64) { return a.series, a.samples }

// AgentFailure returns why the agents gave the request no answer, or "" if they have not failed it.
func (a *Attempt) AgentFailure() string {
	if failed := a.notAgents.Load(); failed != nil {
		return failed.Reason
	}
	return ""
}

// stalledProbe is how long a probe must have waited for a full queue to be put down to the store, and not to the queries.
const stalledProbe = 500 * time.Millisecond

// dependOnStore notes that the request needs the store, whose silence then ends it.
func (a *Attempt) dependOnStore() error {
	a.watch()
	a.reading.Store(a)
	if a.silent.Load() && a.router.Store.Silent() {
		return ErrSilent
	}
	return nil
}

// enter waits for the request's turn at the store, unless it has it.
func (a *Attempt) enter() error {
	a.readStore = true
	err := a.dependOnStore()
	if err != nil {
		return err
	}
	if a.turn != nil {
		return nil
	}
	began := time.Now()
	a.turn, err = a.wait(a.ctx, a.router.Scheduler.Store, "the raw store", schedule.Work{Kind: a.kind(), Cost: a.cost, Evict: func(cost time.Duration) {
		a.cost = cost
		a.cancel(errEvicted)
	}})
	a.queued += time.Since(began)
	if eval.FailureOf(err) == eval.Unavailable {
		return a.whyQueueIsFull(err)
	}
	return err
}

// whyQueueIsFull replaces the store queue's refusal if the cause is that the store does not answer.
func (a *Attempt) whyQueueIsFull(refusal error) error {
	if a.router.Store.Silent() {
		return ErrSilent
	}
	waited := a.router.Store.Unanswered()
	if waited < stalledProbe {
		return refusal
	}
	return eval.Failf(eval.Unavailable, "the raw store has not answered for %v, and too many queries wait for it; check that it is up, and try again",
		waited.Round(100*time.Millisecond))
}

// wait waits for a turn at the store or at the agents, until waitUntil if that is set. Any goroutine may call it.
func (a *Attempt) wait(ctx context.Context, queue *schedule.Queue, at string, work schedule.Work) (*schedule.Turn, error) {
	waiting := ctx
	// A query that has done long work, or some of its calls, is not turned away so soon: the refusal would be late, and the work wasted.
	invested := a.admitted.Load()
	work.Patience = a.patience(0)
	if queue == a.router.Scheduler.Store {
		invested = work.Cost >= ShortLimit
		work.Patience = a.patience(a.queued)
	}
	if until := a.waitUntil; !until.IsZero() && !invested {
		// Agents that outlast the whole wait before they fail say nothing of the store's queue, so it starts again.
		// A wait in the queue for the agents ends by then, and renews nothing.
		if failed := a.notAgents.Load(); failed != nil && failed.at.Sub(until) > minQueueWait {
			until = failed.at.Add(awayQueueWait)
		}
		var cancel context.CancelFunc
		waiting, cancel = context.WithTimeout(ctx, max(time.Until(until), minQueueWait))
		context.AfterFunc(ctx, cancel) // The queue needs it until the turn ends.
	}
	turn, err := enter(waiting, queue, work, "add the busiest queries to the plan")
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return nil, eval.Failf(eval.Unavailable, "the query's summaries are away, and other queries keep %s busy: try again shortly", at)
	}
	if err == nil {
		a.admitted.Store(true)
	}
	return turn, err
}

// close ends the request and its turn.
func (a *Attempt) close() {
	a.turn.Leave()
	a.cancel(nil)
}

// withCancelCause returns the reason for giving up in place of the cancellation that it caused.
func withCancelCause(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); err != nil && eval.FailureOf(cause) != 0 {
		return cause
	}
	return err
}

// enter waits for a turn. The remedy completes a refusal.
func enter(ctx context.Context, q *schedule.Queue, w schedule.Work, remedy string) (*schedule.Turn, error) {
	turn, err := q.Enter(schedule.With(ctx, schedule.Query), w)
	return turn, eval.Overloaded(err, remedy)
}
