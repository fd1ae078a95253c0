package query

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

const (
	// A raw query that has not been seen before gets trialLimit to show that it is quick. One that ended within
	// quickLimit last time gets that. One that outlasts shortLimit is long.
	trialLimit, quickLimit, shortLimit = 50 * time.Millisecond, 100 * time.Millisecond, 2 * time.Second
	// plannedQueue is how many evaluations from summaries may wait: some seconds' worth.
	plannedQueue = 4096
)

// newScheduler returns the scheduler of a node that answers queries.
func newScheduler(l Limits) *schedule.Scheduler {
	cores := runtime.GOMAXPROCS(0)
	return schedule.New(schedule.Config{
		// A heavy query uses a whole core in any lane, so the lanes that it passes through are narrow.
		Store: schedule.Resource{Backlog: l.RawQueue, Cores: l.RawCores, Lanes: []schedule.Lane{
			{Slots: max(4, l.RawConcurrency), Limit: quickLimit, Known: true},
			{Slots: max(1, l.RawConcurrency/4), Limit: trialLimit},
			{Slots: max(1, l.RawConcurrency/4), Limit: shortLimit},
			{Slots: l.RawConcurrency},
		}},
		// The first lane bounds the tables that queries hold. The second keeps merges of panes, and slices
		// of long Remote Reads, to half of the cores: hundreds come together, and a query would queue behind them all.
		Processor: schedule.Resource{Backlog: plannedQueue, Lanes: []schedule.Lane{
			{Slots: max(8, 2*cores), Serves: []schedule.Priority{schedule.Query}, Limit: time.Millisecond},
			{Slots: max(1, cores/2)},
		}},
	})
}

// enter waits for a turn. The remedy completes a refusal.
func enter(ctx context.Context, q *schedule.Queue, w schedule.Work, remedy string) (*schedule.Turn, error) {
	turn, err := q.Enter(schedule.With(ctx, schedule.Query), w)
	if errors.Is(err, schedule.ErrOverloaded) {
		err = failf(Unavailable, "this node is %v: try again shortly, or %s", err, remedy)
	}
	return turn, err
}

// kind is the same for requests that cost about the same, such as the refreshes of one panel.
func (r Request) kind() string { return fmt.Sprint(r.Step, r.End-r.Start, r.Origin, r.Query) }

var errEvicted = errors.New("the query gave way to others")

// withReader runs a request, whose reads of the raw store go through the reader that f is given. If the
// scheduler evicts it, f's context ends, and f is run again. It must first drop all that it made, even if it succeeded.
func (e *Answerer) withReader(ctx context.Context, kind func() string, f func(context.Context, *rawReader) error) error {
	ctx, end := context.WithTimeout(schedule.With(ctx, schedule.Query), e.limits.Timeout)
	defer end()
	for cost := time.Duration(0); ; {
		attempt, giveUp := context.WithCancelCause(ctx)
		reader := &rawReader{watcher: &e.raw, queue: e.Scheduler.Store, kind: kind, cost: cost, limits: &e.limits, attempt: attempt, giveUp: giveUp}
		reader.fetched.Hold = memory.HoldOf(ctx)
		err := func() error {
			defer reader.close()
			return blame(attempt, f(attempt, reader))
		}()
		evicted := errors.Is(context.Cause(attempt), errEvicted)
		if err != nil || evicted {
			reader.fetched.Release()
		}
		if !evicted {
			return err
		}
		cost = reader.cost
	}
}
