package raw

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/storewatch"
)

// Raw samples can be had in two ways, from the agents and from the store. Neither has a time limit, since a healthy query may
// be slow. Each is given up when it leaves a trivial probe unanswered. journal/decisions/slow-is-not-silent.md has the reasons.

// ErrSilent is the refusal of a request that needs the raw store while that does not answer.
var ErrSilent = eval.Fail(eval.Unavailable, storewatch.ErrSilent)

// findings is what a request has found out about both. It outlasts an eviction, since each finding takes seconds.
type findings struct {
	// whole is the context of all the request's attempts.
	whole context.Context
	// servedByPlan is set if a plan has summaries for the request at all its times.
	servedByPlan atomic.Bool
	// hasTimeout says that the caller has given one.
	hasTimeout bool
	// queued is how long the request's attempts have waited for turns at the store.
	queued time.Duration
	// unwatch is set once the store is watched, and silent once it is found so.
	unwatch func() bool
	silent  atomic.Bool
	// reading is the attempt that depends on the store, if any.
	reading atomic.Pointer[Attempt]
	// notAgents is set once the agents have failed. They are then asked no more.
	notAgents atomic.Pointer[agentFailure]
	// askedRawNodes is set once they are wanted, and notRawNodes once they have left the query to the Prometheus engine.
	askedRawNodes bool
	notRawNodes   bool
}

// agentFailure is why the agents gave no answer, and when that was known.
type agentFailure struct {
	eval.Unserved
	at time.Time
}

func (f *agentFailure) Unwrap() error { return f.Unserved }

// watch begins to look whether the store is silent. A request does so while it waits for the agents too: if they fail, it then
// knows at once whether it has another way. The silence ends only a request that is reading the store or its heads.
func (a *Attempt) watch() {
	if a.unwatch == nil {
		a.unwatch = a.router.Store.Watch(a.whole, func() {
			a.silent.Store(true)
			if attempt := a.reading.Load(); attempt != nil {
				attempt.cancel(ErrSilent)
			}
		})
	}
}

// stalledCall is how long a call to the agents that fails must have taken to have kept others waiting.
const stalledCall = time.Second

// stalls tells the calls that wait for a turn at the agents when one ahead of them has met a silence. If each found that out for itself,
// a few at a time, the queue would grow for as long as the fault lasts.
type stalls struct {
	mu   sync.Mutex
	next context.Context
	tell context.CancelCauseFunc
}

// notify calls f with the cause of the next stall.
func (s *stalls) notify(f context.CancelCauseFunc) (stop func() bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next, s.tell = context.WithCancelCause(context.Background())
	}
	next := s.next
	return context.AfterFunc(next, func() { f(context.Cause(next)) })
}

// note takes in a call that has failed.
func (s *stalls) note(err *wire.Error, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next != nil && took >= stalledCall && err.Code == wire.Unavailable {
		s.tell(fmt.Errorf("the query ahead of this one got no answer from them: %w", err))
		s.next = nil
	}
}
