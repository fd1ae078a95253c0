package ruler

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// Each time of a rule gets the outcome of its own instant query, and no time decides another's.
// A range query only saves work. It is made only where it equals its instants, and its failure says nothing of any time.

// unknownInARow is how many instant queries may give no outcome before the times beyond them are left untried.
const unknownInARow = 3

// outcome is what a rule's expression gives at one time: a result, a failure that Prometheus would have too, or nothing known.
type outcome struct {
	at time.Time
	// result is valid if err is nil.
	result promql.Vector
	err    error
	// isUntried is set if no query was made for the time. Its error is then that of another, and it is unknown.
	isUntried bool
}

// hasFailed reports whether the expression fails for the stored samples. The time then has no points, and changes no alert.
func (o outcome) hasFailed() bool { return !o.isUntried && query.IsUndefined(o.err) }

// isUnknown reports whether the time must be evaluated again. Until then, what is stored for it stays.
func (o outcome) isUnknown() bool { return o.err != nil && !o.hasFailed() }

// outcomesAt returns a rule's at some consecutive times of its group, in order. It charges the results to the hold of ctx.
func (r *Ruler) outcomesAt(ctx context.Context, v output, times []time.Time, writesBefore time.Time) []outcome {
	s := &sweep{ruler: r, rule: v, writesBefore: writesBefore}
	return s.collect(ctx, times)
}

// eachOutcome calls take once for each time, beginning with the newest. Once take has returned an error, the rest are unknown for that.
func (r *Ruler) eachOutcome(ctx context.Context, v output, times []time.Time, writesBefore time.Time, take func(outcome) error) {
	s := &sweep{ruler: r, rule: v, writesBefore: writesBefore, take: take}
	s.evaluate(ctx, times)
}

// sweep finds a rule's outcomes at some times.
type sweep struct {
	ruler        *Ruler
	rule         output
	writesBefore time.Time
	take         func(outcome) error
	// stop is why no more queries are made.
	stop error
	// live is nil unless other rules wait for the sweep.
	live *liveSweep
}

// collect returns the outcomes in order.
func (s *sweep) collect(ctx context.Context, times []time.Time) (all []outcome) {
	s.take = func(o outcome) error {
		all = append(all, o)
		return nil
	}
	s.evaluate(ctx, times)
	slices.SortFunc(all, func(a, b outcome) int { return a.at.Compare(b.at) })
	return all
}

// evaluate goes through some times from the newest. If that end is blocked, it goes through the rest from the oldest.
func (s *sweep) evaluate(ctx context.Context, times []time.Time) {
	rest, why := s.walk(ctx, times, cutNewest, 0)
	if !s.live.isHoldingUp() || !s.live.hasLostRange {
		rest, _ = s.walk(ctx, rest, cutOldest, unknownInARow-1)
	}
	for _, at := range rest {
		s.give(outcome{at: at, err: why, isUntried: true})
	}
}

func cutNewest(times []time.Time, n int) (part, rest []time.Time) {
	return times[len(times)-n:], times[:len(times)-n]
}

func cutOldest(times []time.Time, n int) (part, rest []time.Time) { return times[:n], times[n:] }

// walk takes times off one end, until too many in a row are unknown. It starts as if some had been.
// It returns the times that it has not tried, and the last error.
func (s *sweep) walk(ctx context.Context, times []time.Time, cut func([]time.Time, int) (part, rest []time.Time), unknown int) (_ []time.Time, err error) {
	// steps is the most that one query may have. An instant follows each failure, since the next would often fail too.
	all := len(times)
	steps, isWary := all, unknown > 0 || s.live != nil && s.live.expectsFailure
	for len(times) > 0 && unknown < unknownInARow && s.stop == nil {
		n := min(steps, len(times))
		if isWary || !s.rule.spec.AllowsRange {
			n = 1
		}
		part, rest := cut(times, n)
		if n > 1 {
			err = s.askRange(ctx, part)
			if err == nil {
				times = rest
			} else {
				steps, isWary = n/2, steps == all
				s.live.noteLostRange()
			}
			continue
		}
		o := outcome{at: part[0]}
		o.result, o.err = s.ruler.asker(s.rule.group, s.rule.spec, s.writesBefore)(ctx, s.rule.spec.expr.String(), o.at)
		times, isWary, err = rest, o.err != nil, o.err
		if o.err != nil { // This time explains the ranges that have failed.
			steps = all
		}
		unknown++
		if !o.isUnknown() {
			unknown = 0
		}
		s.give(o)
		s.live.note(o)
		if o.isUnknown() && s.live.isHoldingUp() {
			break
		}
	}
	return times, err
}

func (s *sweep) give(o outcome) {
	if s.stop != nil {
		o = outcome{at: o.at, err: s.stop, isUntried: true}
	}
	s.stop = cmp.Or(s.stop, s.take(o))
}

// askRange makes one range query. Unless that fails, it gives each time its outcome.
func (s *sweep) askRange(ctx context.Context, times []time.Time) error {
	request := s.rule.group.requestFor(ctx, s.rule.spec, s.writesBefore)
	request.Start, request.End, request.Step = times[0].UnixMilli(), times[len(times)-1].UnixMilli(), s.rule.group.interval.Milliseconds()
	evaluated, hold := 0, memory.HoldOf(ctx)
	err := s.ruler.query(ctx, s.rule, request, func(answer *query.Answer) error {
		matrix, isMatrix := query.Plain(answer.Value).(promql.Matrix)
		if !isMatrix || answer.EvaluatedAt < request.Start {
			return errors.New("a range query of the rule has given no steps")
		}
		evaluated = int((answer.EvaluatedAt-request.Start)/request.Step + 1)
		matrix = slices.Clone(matrix)
		for _, at := range slices.Backward(times[:evaluated]) {
			o := outcome{at: at}
			if s.stop == nil {
				o.result, o.err = s.rule.spec.copyResult(hold, takeLastStep(matrix, at.UnixMilli()), at.UnixMilli())
			}
			s.give(o)
		}
		return nil
	})
	if err == nil { // An answer leaves out its last steps if their panes have yet to come.
		s.evaluate(ctx, times[evaluated:])
	}
	return err
}

// takeLastStep takes the points of one time off a matrix that has no later ones.
func takeLastStep(matrix promql.Matrix, at int64) (step promql.Vector) {
	for i := range matrix {
		s := &matrix[i]
		if last := len(s.Floats) - 1; last >= 0 && s.Floats[last].T == at {
			step, s.Floats = append(step, promql.Sample{Metric: s.Metric, F: s.Floats[last].F}), s.Floats[:last]
		}
		if last := len(s.Histograms) - 1; last >= 0 && s.Histograms[last].T == at {
			step, s.Histograms = append(step, promql.Sample{Metric: s.Metric, H: s.Histograms[last].H}), s.Histograms[:last]
		}
	}
	return step
}

// requestFor returns that for a rule's expression, without its times.
func (d *definition) requestFor(ctx context.Context, s *spec, writesBefore time.Time) query.Request {
	request := query.Request{
		Query: dialect.Text(s.expr), Punctual: true, WritesBefore: writesBefore.UnixMilli(),
		Deferrable: schedule.PriorityOf(ctx) == schedule.Background,
	}
	if !s.chained && !d.readsOthers[s.id] { // A lag of 0 is for raw, which has what was written a moment ago.
		request.MaxLag = query.DefaultMaxLag
	}
	return request
}
