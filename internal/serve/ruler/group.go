package ruler

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// leastUnwatched is the shortest break in a rule's evaluations that does not count towards `for`. A takeover is shorter.
const leastUnwatched = time.Minute

// group is a group that this engine runs. One job at a time works on it.
type group struct {
	*definition
	ruler *Ruler
	rules []*rule
	// busy is set while a job runs, and stop ends that job.
	busy atomic.Bool
	stop context.CancelFunc
	// attempted is the time of the last evaluation that was begun, and resent when firing alerts were last repeated. Only Ruler.Run uses them.
	attempted, resent time.Time
	// waited is set if that evaluation was put off for the store.
	waited bool
	// evaluated is the time of the last evaluation that began from the right state. Only jobs use it.
	evaluated time.Time
}

// evaluate runs the rules in order for one time.
func (g *group) evaluate(ctx context.Context, at time.Time, lack missing) {
	ctx = schedule.For(ctx, schedule.Client{Origin: "rules", User: g.owner})
	if at.Sub(g.evaluated) > g.interval { // Another engine may have run the group meanwhile.
		err := guard.Run(func() error { return g.restore(ctx, at) })
		if err != nil {
			g.fail(fmt.Errorf("reading the state of the group's alerts: %w", err))
			return
		}
	}
	g.evaluated = at
	out := newBatch(g.ruler, at)
	for _, r := range g.rules {
		began := g.ruler.env.Now()
		err := guard.Run(func() error { return g.evaluateRule(ctx, r, out, lack) })
		if ctx.Err() != nil {
			return
		}
		r.SetEvaluationTimestamp(began)
		r.SetEvaluationDuration(g.ruler.env.Now().Sub(began))
		g.ruler.metrics.evaluations.Inc()
		if err != nil {
			g.ruler.setOutcome(r, err)
		}
	}
	out.flush(ctx)
	// An alert is sent after its state is stored, and resolved before. So the next engine knows of all that it must resolve.
	for _, r := range g.rules {
		if r.alerting != nil {
			r.alerting.sendNew(ctx)
		}
	}
}

func (g *group) fail(err error) {
	for _, r := range g.rules {
		g.ruler.setOutcome(r, err)
	}
}

func (r *Ruler) setOutcome(of *rule, err error) {
	of.SetLastError(err)
	if err == nil {
		of.SetHealth(rules.HealthGood)
		return
	}
	of.SetHealth(rules.HealthBad)
	r.metrics.failures.Inc()
}

func (g *group) evaluateRule(ctx context.Context, r *rule, out *batch, lack missing) (err error) {
	if r.chained {
		out.flush(ctx)
		if out.err != nil {
			return fmt.Errorf("it reads the results of earlier rules: %w", out.err)
		}
	}
	var samples promql.Vector
	if r.alerting == nil {
		samples, err = r.Eval(ctx, 0, out.at, g.asker(r), nil, g.Limit)
	} else {
		samples, err = g.evaluateAlerts(ctx, r, out.at, lack)
	}
	if err == nil {
		out.add(r, samples)
	}
	return err
}

func (g *group) evaluateAlerts(ctx context.Context, r *rule, at time.Time, lack missing) (promql.Vector, error) {
	a := r.alerting
	found, err := a.expand(ctx, at, g.asker(r), a.labels, g.Limit)
	if err != nil {
		return nil, err
	}
	found, err = lack.hold(ctx, g.ruler.env.Fleet, at, a.firing(), withoutRuleLabel(found))
	if err != nil {
		return nil, err
	}
	if at.Equal(a.tracked) {
		// Another engine has stored its alerts for this time, so their series can end only at the next.
		found = slices.Collect(maps.Values(byLabels(slices.Concat(a.tracker.ActiveAlerts(), found))))
	}
	unwatched := at.Sub(a.tracked) - g.interval
	if unwatched >= leastUnwatched {
		a.discount(unwatched)
	}
	samples, err := a.track(ctx, at, found)
	if err != nil {
		return nil, err
	}
	a.sendResolved(ctx)
	for i, sample := range samples {
		if sample.Metric.Get(model.MetricNameLabel) == stateMetric {
			samples[i].Metric = labels.NewBuilder(sample.Metric).Set(ruleLabel, r.id).Labels()
		}
	}
	return samples, nil
}

// asker returns the function that answers a rule's expression, and the queries in its templates.
func (g *group) asker(r *rule) rules.QueryFunc {
	return func(ctx context.Context, text string, at time.Time) (promql.Vector, error) {
		request := query.Request{Query: text, Start: at.UnixMilli(), End: at.UnixMilli(), Punctual: true, WritesBefore: at.Add(g.settle).UnixMilli()}
		if !r.chained { // A lag of 0 is for raw, which has what was written a moment ago.
			request.MaxLag = query.DefaultMaxLag
		}
		return g.ruler.ask(ctx, request)
	}
}

func (r *Ruler) ask(ctx context.Context, request query.Request) (promql.Vector, error) {
	ctx, release := r.charged(ctx)
	defer release()
	answer, err := r.env.Query(ctx, request)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	r.metrics.queries.WithLabelValues(string(answer.Origin)).Inc()
	switch value := query.Plain(answer.Value).(type) {
	case promql.Scalar:
		return promql.Vector{{T: request.End, F: value.V}}, nil
	case promql.Vector:
		own := make(promql.Vector, len(value))
		for i, sample := range value {
			own[i] = promql.Sample{Metric: sample.Metric.Copy(), T: request.End, F: sample.F}
			if sample.H != nil {
				own[i].H = sample.H.Copy()
			}
		}
		return own, nil
	}
	return nil, errors.New("rule result is not a vector or scalar")
}
