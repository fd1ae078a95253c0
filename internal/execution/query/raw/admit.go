package raw

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

const (
	// agentSamples is the most that one agent reads for a query: about 3 seconds of work, which is its share of a whole minute.
	agentSamples = 100_000_000
	// spanValues is about the most values that one call brings to the engine.
	spanValues = 8_000_000
	// An agent seldom has more series of one metric than manySeries, or more groups of its own than manyGroups.
	manySeries, manyGroups = 2000, 100
)

// cost is an estimate of a fleetQuery's. It errs on the low side, since it does not see series that have ended.
type cost struct {
	// values are those that the engine would hold, and widest is the most in one pane.
	values, widest float64
	// samples are read by all agents, and mostSamples by the busiest.
	samples, mostSamples float64
}

// admit refuses a fleetQuery that is too costly before it runs, and sizes the calls of one that is not.
// One that is too much only for some agent is left to the store.
func (f *fleetEvaluation) admit(ctx context.Context, q *fleetQuery) error {
	if !f.mayBeCostly(q) {
		return nil
	}
	c, err := f.probe(ctx, q)
	if err != nil {
		return err
	}
	count := func(n float64) string { return humanize.Comma(int64(n)) }
	tooLong := fmt.Sprintf("it would read about %s samples, and %s of them on one agent, where the limit is %s", count(c.samples), count(c.mostSamples), count(agentSamples))
	switch {
	case c.values > float64(f.attempt.router.limits.Points):
		// Prometheus would fail too. The caller adds the limit and the remedy.
		return fmt.Errorf("%w: it would bring about %s values to the engine", eval.ErrTooManyPoints, count(c.values))
	case c.mostSamples > agentSamples && c.samples > float64(f.attempt.router.limits.Samples):
		return eval.Failf(eval.Unavailable, "the query is too costly: %s. Narrow its selectors or its time range, or see whether terrace plan suggest can plan it", tooLong)
	case c.mostSamples > agentSamples:
		return eval.Unserved{Reason: tooLong}
	}
	q.most = min(q.most, int64(spanValues/max(c.widest, 1))+1)
	return nil
}

// sendsEach reports whether a summary's panes have a value for each series of its input.
func sendsEach(s *plan.Summary) bool { return s.Kind == plan.Series || s.Exact }

// mayBeCostly reports whether q is worth the round trip of an estimate. The memory limits of each tier still stop one that is not.
func (f *fleetEvaluation) mayBeCostly(q *fleetQuery) bool {
	if f.asksRawNodes() {
		// They estimate their own work, and bound each reply. Only many replies can be too much.
		return !f.narrow && len(q.cut(q.times().Hull(), spanPanes)) > 1
	}
	agents := int64(f.fleet.Agents)
	if f.onlySources != nil {
		agents = int64(len(f.onlySources))
	}
	for i, s := range q.plan.Summaries {
		panes, each := q.count(i, q.needs[i]), int64(manyGroups)
		if sendsEach(s) || s.Without || s.Leaders.Only() {
			each = manySeries
		}
		if panes > spanPanes || panes > 1 && s.Grid[0]*panes > spanPanes*minute || agents*panes*each > int64(f.attempt.router.limits.Points) {
			return true
		}
	}
	return false
}

// probe evaluates one pane of each summary, and scales what that took to the whole query. Of series it fetches only their number.
func (f *fleetEvaluation) probe(ctx context.Context, q *fleetQuery) (c cost, err error) {
	p := &plan.Plan{SourceLabels: q.plan.SourceLabels}
	var wants []pull.Want
	scale := 0.0
	for i, s := range q.plan.Summaries {
		small := *s
		small.Leaders = (plan.Leaders{})
		if sendsEach(s) {
			small.Kind = plan.Count
			small.Exact = false
			small.Grouping = plan.Grouping{}
		}
		if s.Kind.AcrossTime() {
			small.Reach = dialect.Lookback.Milliseconds() + s.Shift
		}
		// A graph may end in the future, where there is nothing to count.
		t := max(min(q.needs[i].To, s.Grid.Floor(f.query.Arrival)), s.Grid.Next(q.needs[i].From-1))
		p.Summaries = append(p.Summaries, &small)
		wants = append(wants, pull.Want{Key: s.Key, Span: s.Grid.Snap(pane.Span{From: t, To: t})})
		window := float64(max(small.Reach-s.Shift, 1))
		if own := 1 + float64(max(min(q.needs[i].To, f.query.Arrival)-q.needs[i].From, 0))/window; i == 0 || own < scale {
			scale = own
		}
	}
	blocks, stats, err := f.send(ctx, p, wants, 1)
	if err != nil {
		return c, orUnserved(ctx, err, !f.asksRawNodes())
	}
	f.result.Stats.addCall(stats)
	c.samples, c.mostSamples = scale*float64(stats.Samples), scale*float64(stats.MostSamples)
	for i, s := range q.plan.Summaries {
		block := blocks[i]
		width := float64(block.Len())
		if sendsEach(s) && block.Pane(0).Has(0) {
			width = block.Pane(0).Value(0)
		}
		if s.Kind.AcrossTime() {
			width *= float64(s.Grid[0]) / dialect.UsualInterval
		}
		c.widest = max(c.widest, width)
		if !s.Leaders.Only() {
			c.values += width * float64(q.count(i, q.needs[i]))
		}
	}
	return c, nil
}
