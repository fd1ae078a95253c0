package raw

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// bulkyFor is how long the refreshes of a query that was too large for its few agents are spared finding that out.
const bulkyFor = 10 * time.Minute

var errBulky = eval.Unserved{Reason: "its sources have too many series for their agents"}

// gather fills in all the panes of q, or fails.
func (f *fleetEvaluation) gather(ctx context.Context, q *fleetQuery) error {
	if found, known := f.attempt.router.bulky.Get(q.name); known && time.Since(found) < bulkyFor && f.leavesBulkToRawNodes() {
		return errBulky
	}
	defer func(began time.Time) { f.result.Stats.Waited += time.Since(began) }(time.Now())
	f.result.Asked = q.plan.Summaries
	charged, missing := f.query.Session.NewCharge(ctx), q.times()
	if q.joinsTimes() {
		if err := f.admit(ctx, q); err != nil {
			return err
		}
		return f.call(ctx, q, missing.Hull(), charged)
	}
	if earlier := f.cachedPanesOf(q); earlier != nil {
		var err error
		missing, err = f.refresh(ctx, q, earlier, charged)
		if err != nil {
			return err
		}
	} else if err := f.admit(ctx, q); err != nil {
		return err
	}
	if err := f.ask(ctx, q, missing, charged); err != nil {
		return err
	}
	f.cachePanes(q)
	return nil
}

// ask adds the panes of some times to q.
func (f *fleetEvaluation) ask(ctx context.Context, q *fleetQuery, times pane.Spans, charged *memory.Charge) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(spansAtOnce)
	if f.asksRawNodes() && !f.narrow {
		calls.SetLimit(1) // Each call has all their cores.
	}
	q.unanswered.Store(times.Length())
	for _, span := range slices.Backward(times) {
		for _, call := range q.cut(span, q.most) {
			calls.Go(func() error { return guard.Run(func() error { return f.call(ctx, q, call, charged) }) })
		}
	}
	return calls.Wait()
}

// call asks once for some times, and then for halves of them if that was too much for some tier.
func (f *fleetEvaluation) call(ctx context.Context, q *fleetQuery, times pane.Span, charged *memory.Charge) error {
	var wants []pull.Want
	var most int64
	for i, s := range q.plan.Summaries {
		if span := q.within(i, times); !span.Empty() {
			wants = append(wants, pull.Want{Key: s.Key, Span: span})
			most = max(most, q.count(i, span))
		}
	}
	if len(wants) == 0 || ctx.Err() != nil {
		return ctx.Err()
	}
	// A short call's fixed costs must not be scaled up to the whole.
	length := pane.Set(times).Length()
	calls := float64(q.unanswered.Load()) / float64(max(length, 1)) * min(float64(most)/float64(q.most), 1)
	blocks, stats, err := f.send(ctx, q.plan, wants, max(calls, 1))
	if wire.Is(err, wire.TooLarge) && f.leavesBulkToRawNodes() {
		f.attempt.router.bulky.Put(q.name, time.Now(), 128+len(q.name))
		return errBulky
	}
	if wire.LessMayFit(err) && most > 1 && !q.joinsTimes() {
		for _, half := range q.cut(times, (most+1)/2) {
			if err := f.call(ctx, q, half, charged); err != nil {
				return err
			}
		}
		return nil
	} else if err != nil {
		return orUnserved(ctx, err, !f.asksRawNodes())
	}
	q.unanswered.Add(-length)
	var bytes int64
	for n, want := range wants {
		if q.plan.Summary(want.Key).Leaders.Only() {
			blocks[n] = blocks[n].Leaders(q.plan.Summary(want.Key))
		}
		bytes += blocks[n].Bytes()
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	for n, want := range wants {
		i := want.Key.Summary
		q.panes[i].Add(blocks[n])
		// One step does not show series that come and go, so the estimate may have been far too low.
		if values := int64(blocks[n].Len()) * q.count(i, q.needs[i]); values > int64(f.attempt.router.limits.Points) {
			return eval.Unserved{Reason: fmt.Sprintf("they would bring over %s values to the engine", humanize.Comma(values))}
		}
	}
	f.result.Stats.addCall(stats)
	readStore := stats.StandIns > 0 || f.asksRawNodes()
	if readStore {
		q.via |= ViaStore
	}
	if stats.Agents > 0 || !readStore {
		q.via |= ViaAgents
	}
	return eval.NoRoom(charged.Grow(bytes))
}

// send returns a block for each want. The query has so many calls like it left.
func (f *fleetEvaluation) send(ctx context.Context, p *plan.Plan, wants []pull.Want, calls float64) (blocks []*summary.Block, stats pull.Stats, err error) {
	var results []pull.Result
	if f.asksRawNodes() {
		results, stats, err = f.askRawNodes(ctx, pull.LogPanesRequest{Plan: p, Wants: wants, Calls: calls})
	} else {
		results, stats, err = f.askInTurn(ctx, p, wants)
	}
	if err != nil {
		return nil, stats, err
	}
	for _, result := range results {
		if result.Err != nil {
			return nil, stats, result.Err
		}
		blocks = append(blocks, result.Blocks[0])
	}
	return blocks, stats, nil
}

// askInTurn is send for the agents.
func (f *fleetEvaluation) askInTurn(ctx context.Context, p *plan.Plan, wants []pull.Want) ([]pull.Result, pull.Stats, error) {
	var work schedule.Work
	if f.onlySources == nil {
		work.Cost = FleetCost
	}
	waiting, leave := context.WithCancelCause(ctx)
	defer leave(nil)
	stop := f.attempt.router.stalls.notify(leave)
	turn, err := f.attempt.wait(waiting, f.attempt.router.Scheduler.Calls, "the agents", work)
	stop()
	if err != nil {
		// The cause is flattened, so that a refusal here is not the request's. The store has a queue of its own.
		return nil, pull.Stats{}, errors.New(cmp.Or(context.Cause(waiting), err).Error())
	}
	defer turn.Leave()
	began := time.Now()
	results, stats := f.fleet.Ask(ctx, p, wants, f.onlySources)
	failed := slices.IndexFunc(results, func(result pull.Result) bool { return result.Err != nil })
	if failed >= 0 && ctx.Err() == nil {
		f.attempt.router.stalls.note(results[failed].Err, time.Since(began))
	}
	return results, stats, nil
}

// askRawNodes is send for the raw nodes, which have their own queues.
func (f *fleetEvaluation) askRawNodes(ctx context.Context, request pull.LogPanesRequest) ([]pull.Result, pull.Stats, error) {
	if f.query.Planned {
		turn, err := f.attempt.wait(ctx, f.attempt.router.fallbackCalls, "the raw store", schedule.Work{})
		if err != nil {
			return nil, pull.Stats{}, f.attempt.whyQueueIsFull(err)
		}
		defer turn.Leave()
	}
	request.Narrow, request.Within = f.narrow, f.within
	request.Yields = f.query.Yields && !f.narrow
	request.Defers = f.query.Defers && !f.narrow
	request.CanWait = f.query.CanWait && !f.narrow
	results, stats, err := f.fleet.RawNodes.Evaluate(ctx, request)
	switch {
	case err == nil && request.Yields:
		f.attempt.router.noteOutcome(nil)
	case err == nil || errors.As(err, new(*pull.Estimate)):
	case wire.LessMayFit(err) || wire.Is(err, wire.OverBudget) || wire.Is(err, wire.Invalid):
		// Fewer panes may do, or else the Prometheus engine.
	case wire.Is(err, wire.Throttled):
		err = eval.Failf(eval.Unavailable, "%v", err)
		f.attempt.router.noteOutcome(err)
	case wire.Is(err, wire.Busy):
		err = eval.Failf(eval.Unavailable, "%v", err)
	default:
		err = storeError(ctx, err)
	}
	return results, stats, err
}
