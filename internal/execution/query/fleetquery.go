package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

const (
	// spanPanes is the most panes of one summary in a call. An hour's graph is then one call, and a day's six, each of
	// which fits an agent's share of memory up to 1,500 groups.
	spanPanes = 241
	// spansAtOnce keeps the agents busy while the tiers above merge.
	spansAtOnce = 3
)

// fleetQuery is the panes that one evaluation needs from the agents.
//
// All its summaries are asked for together at each time, so each agent reads them from one snapshot and no step shows half a write.
// Its methods therefore take spans of the times evaluated, which each summary's Shift separates from those of its panes.
type fleetQuery struct {
	fragment.Binding
	leaves []leaf
	plan   *plan.Plan
	// name is the same for queries with the same summaries, such as the refreshes of a panel.
	name string
	// oldest is the time from which the agents have all samples.
	oldest int64
	// needs and panes are indexed by summary.
	needs []pane.Span
	// most is the number of panes of one summary that a call may have.
	most int64
	// unanswered is the length of the times that are being asked for.
	unanswered atomic.Int64

	mu    sync.Mutex
	panes []summary.Unstored
	via   Via
}

func newFleetQuery(p *plan.Plan) *fleetQuery {
	q := &fleetQuery{plan: p, needs: make([]pane.Span, len(p.Summaries)), most: spanPanes}
	for _, s := range p.Summaries {
		q.name += fragment.Name(s) + "\n"
		q.panes = append(q.panes, summary.Unstored{})
	}
	return q
}

// agentsHaveSamples reports whether the agents have all the samples that the query needs at one of its steps.
func (q *fleetQuery) agentsHaveSamples(t int64) bool { return q.firstSample(t) >= q.oldest }

// firstSample returns the time of the oldest sample that the query needs at one of its steps.
func (q *fleetQuery) firstSample(t int64) int64 {
	first := int64(math.MaxInt64)
	for _, l := range q.leaves {
		first = min(first, l.Summary.Grid.Next(l.needs(t).From-1)-l.Summary.Reach)
	}
	return first
}

// joinsTimes reports whether one value joins panes of different times, as under an @, a subquery or a pooled window.
// Those must then all come from one call.
func (q *fleetQuery) joinsTimes() bool {
	unshifted := func(l leaf) fragment.Leaf {
		l.Offset += l.Summary.Shift
		return l.Leaf
	}
	return slices.ContainsFunc(q.leaves, func(l leaf) bool {
		return len(l.Subqueries) > 0 || l.Window > l.Summary.Grid[0] || shiftedApart(unshifted(q.leaves[0]), unshifted(l))
	})
}

// mayCross reports whether some pane may be undecided because a join or an inner aggregation crossed sources.
func (q *fleetQuery) mayCross() bool {
	for i, s := range q.plan.Summaries {
		for _, held := range q.panes[i] {
			if s.Local != nil && held.Block.Pane(held.Index).Undecided() {
				return true
			}
		}
	}
	return false
}

// count returns the number of summary i's panes in a snapped span.
func (q *fleetQuery) count(i int, span pane.Span) int64 {
	return max(span.To-span.From+1, 0) / q.plan.Summaries[i].Grid[0]
}

// within returns the panes that are needed of summary i for some times.
func (q *fleetQuery) within(i int, times pane.Span) pane.Span {
	s := q.plan.Summaries[i]
	return s.Grid.Snap(q.needs[i].Intersect(pane.Span{From: times.From + s.Shift, To: times.To + s.Shift}))
}

// timesOf returns the times that some panes of summary i stand for.
func (q *fleetQuery) timesOf(i int, panes pane.Span) pane.Span {
	shift := q.plan.Summaries[i].Shift
	return pane.Span{From: panes.From - shift, To: panes.To - shift}
}

// times returns all the times of the query.
func (q *fleetQuery) times() (all pane.Spans) {
	for i, need := range q.needs {
		all = all.Union(pane.Set(q.timesOf(i, need)))
	}
	return all
}

// cut divides some times into calls of at most so many panes of each summary, newest first.
func (q *fleetQuery) cut(times pane.Span, most int64) (calls []pane.Span) {
	for !times.Empty() {
		call := times
		for i, s := range q.plan.Summaries {
			if panes := q.within(i, times); q.count(i, panes) > most {
				call.From = max(call.From, q.timesOf(i, panes).To-most*s.Grid[0]+1)
			}
		}
		calls = append(calls, call)
		times.To = call.From - 1
	}
	return calls
}

// gather fills in all the panes of q, or fails.
func (r *request) gather(ctx context.Context, q *fleetQuery) error {
	defer func(began time.Time) { r.answer.Stats.Waited += time.Since(began) }(time.Now())
	r.answer.Asked = q.plan.Summaries
	share, missing := r.newShare(ctx), q.times()
	if q.joinsTimes() {
		if err := r.admit(ctx, q); err != nil {
			return err
		}
		return r.call(ctx, q, missing.Hull(), share)
	}
	if earlier := r.cachedPanesOf(q); earlier != nil {
		var err error
		missing, err = r.refresh(ctx, q, earlier, share)
		if err != nil {
			return err
		}
	} else if err := r.admit(ctx, q); err != nil {
		return err
	}
	if err := r.ask(ctx, q, missing, share); err != nil {
		return err
	}
	r.cachePanes(q)
	return nil
}

// ask adds the panes of some times to q.
func (r *request) ask(ctx context.Context, q *fleetQuery, times pane.Spans, share *memory.Share) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(spansAtOnce)
	if r.asksRawNodes() && !r.fleet.narrow {
		calls.SetLimit(1) // Each call has all their cores.
	}
	q.unanswered.Store(times.Length())
	for _, span := range slices.Backward(times) {
		for _, call := range q.cut(span, q.most) {
			calls.Go(func() error { return guard.Run(func() error { return r.call(ctx, q, call, share) }) })
		}
	}
	return calls.Wait()
}

// call asks once for some times, and then for halves of them if that was too much for some tier.
func (r *request) call(ctx context.Context, q *fleetQuery, times pane.Span, share *memory.Share) error {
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
	blocks, stats, err := r.send(ctx, q.plan, wants, max(calls, 1))
	if wire.LessMayFit(err) && most > 1 && !q.joinsTimes() {
		for _, half := range q.cut(times, (most+1)/2) {
			if err := r.call(ctx, q, half, share); err != nil {
				return err
			}
		}
		return nil
	} else if err != nil {
		return r.orUnserved(ctx, err)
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
		if values := int64(blocks[n].Len()) * q.count(i, q.needs[i]); values > int64(r.limits.Points) {
			return unserved{reason: fmt.Sprintf("they would bring over %s values to the engine", humanize.Comma(values))}
		}
	}
	r.answer.Stats.add(stats)
	readStore := stats.StandIns > 0 || r.asksRawNodes()
	if readStore {
		q.via |= ViaStore
	}
	if stats.Agents > 0 || !readStore {
		q.via |= ViaAgents
	}
	return noRoom(share.Grow(bytes))
}

// send returns a block for each want. The query has so many calls like it left.
func (r *request) send(ctx context.Context, p *plan.Plan, wants []pull.Want, calls float64) (blocks []*summary.Block, stats pull.Stats, err error) {
	var results []pull.Result
	if r.asksRawNodes() {
		results, stats, err = r.askRawNodes(ctx, pull.LogPanesRequest{Plan: p, Wants: wants, Calls: calls})
	} else {
		results, stats, err = r.askInTurn(ctx, p, wants)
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
func (r *request) askInTurn(ctx context.Context, p *plan.Plan, wants []pull.Want) ([]pull.Result, pull.Stats, error) {
	var work schedule.Work
	if r.onlySources == nil {
		work.Cost = fleetCost
	}
	waiting, leave := context.WithCancelCause(ctx)
	defer leave(nil)
	stop := r.stalls.notify(leave)
	turn, err := r.reader.wait(waiting, r.Scheduler.Calls, "the agents", work)
	stop()
	if err != nil {
		// The cause is flattened, so that a refusal here is not the request's. The store has a queue of its own.
		return nil, pull.Stats{}, errors.New(cmp.Or(context.Cause(waiting), err).Error())
	}
	defer turn.Leave()
	began := time.Now()
	results, stats := r.fleet.Ask(ctx, p, wants, r.onlySources)
	failed := slices.IndexFunc(results, func(result pull.Result) bool { return result.Err != nil })
	if failed >= 0 && ctx.Err() == nil {
		r.stalls.note(results[failed].Err, time.Since(began))
	}
	return results, stats, nil
}
