package ruler

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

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

// askRange returns the results of a rule's expression at some consecutive times of its group. It charges them to the hold of ctx.
func (r *Ruler) askRange(ctx context.Context, d *definition, s *spec, times []time.Time, writesBefore time.Time) (results []promql.Vector, _ error) {
	for len(times)-len(results) > 1 { // An answer leaves out its last steps if their panes have yet to come.
		some, err := r.askSteps(ctx, d, s, times[len(results):], writesBefore)
		if err != nil {
			return nil, err
		}
		results = append(results, some...)
	}
	if len(results) == len(times) {
		return results, nil
	}
	last, err := r.asker(d, s, writesBefore)(ctx, s.expr.String(), times[len(results)])
	return append(results, last), err
}

// askSteps makes one range query, and returns the results of the steps that it has evaluated.
func (r *Ruler) askSteps(ctx context.Context, d *definition, s *spec, times []time.Time, writesBefore time.Time) ([]promql.Vector, error) {
	request := d.requestFor(ctx, s, writesBefore)
	request.Start, request.End, request.Step = times[0].UnixMilli(), times[len(times)-1].UnixMilli(), d.interval.Milliseconds()
	hold := memory.HoldOf(ctx)
	ctx, release := r.charged(ctx)
	defer release()
	answer, err := r.env.Query(ctx, request)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	r.metrics.queries.WithLabelValues(string(answer.Origin)).Inc()
	matrix, isMatrix := query.Plain(answer.Value).(promql.Matrix)
	if !isMatrix {
		return nil, errors.New("rule result is not a vector or scalar")
	}
	results := make([]promql.Vector, (answer.EvaluatedAt-request.Start)/request.Step+1)
	for _, s := range matrix {
		for _, p := range s.Floats {
			i := (p.T - request.Start) / request.Step
			results[i] = append(results[i], promql.Sample{Metric: s.Metric, F: p.F})
		}
		for _, p := range s.Histograms {
			i := (p.T - request.Start) / request.Step
			results[i] = append(results[i], promql.Sample{Metric: s.Metric, H: p.H})
		}
	}
	for i := range results {
		results[i], err = copyResult(hold, results[i], times[i].UnixMilli())
		if err != nil {
			return nil, err
		}
	}
	return results, nil
}
