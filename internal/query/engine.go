// Package query answers PromQL from summaries where they can vouch for the answer, and from raw otherwise.
package query

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/dialect"
	"github.com/pellucid-freight/terrace/internal/pane"
	"github.com/pellucid-freight/terrace/internal/plan"
	"github.com/pellucid-freight/terrace/internal/query/memo"
	"github.com/pellucid-freight/terrace/internal/table"
)

// Summaries is where a query finds panes.
type Summaries interface {
	// Active returns the generation that serves queries, or nil if there is none.
	Active() *plan.Plan
	// Now is the engine's clock, corrected if it disagrees with the cluster's.
	Now() time.Time
	// Open reaches a copy of a summary, on this engine or another.
	Open(context.Context, *plan.Summary) (View, error)
}

// View is one copy of a summary. A Read is at least as fresh as a Coverage taken before it.
type View interface {
	Coverage() pane.Coverage
	Read(ctx context.Context, read plan.Read, times []int64) (*table.Table, error)
}

// Engine answers queries. It is safe for concurrent use.
type Engine struct {
	summaries           Summaries
	raw                 storage.Queryable
	limits              Limits
	prometheus          *promql.Engine
	rawGate, lookupGate *gate
	fallbacks           fallbacks
}

// New returns an engine. With nil summaries it answers only from raw.
func New(summaries Summaries, raw storage.Queryable, limits Limits, _ prometheus.Registerer) *Engine {
	limits = limits.withDefaults(summaries != nil)
	return &Engine{
		summaries:  summaries,
		raw:        raw,
		limits:     limits,
		prometheus: dialect.NewEngine(promql.EngineOpts{MaxSamples: limits.Points, Timeout: limits.Timeout}),
		rawGate:    newGate(limits.RawConcurrency, limits.RawQueue),
		lookupGate: newGate(lookupConcurrency, limits.RawQueue),
		fallbacks:  fallbacks{byQuery: memo.New[string, Fallback](fallbackBytes)},
	}
}

// Now is the time that a request without one means.
func (e *Engine) Now() time.Time {
	if e.summaries == nil {
		return time.Now()
	}
	return e.summaries.Now()
}

// Query answers a request. The caller closes the answer.
func (e *Engine) Query(ctx context.Context, req Request) (*Answer, error) {
	if req.Source == FromSummary {
		return nil, failf(Unavailable, "no summary serves the query")
	}
	a := &Answer{Source: FromRaw, AsOf: e.Now().UnixMilli(), EvaluatedAt: req.End}
	raw := &rawReader{store: e.raw, gate: e.rawGate, limits: &e.limits}
	defer raw.close()
	opts := promql.NewPrometheusQueryOpts(false, req.Lookback, nil)
	var q promql.Query
	var err error
	if req.Step == 0 {
		q, err = e.prometheus.NewInstantQuery(ctx, raw, opts, req.Query, time.UnixMilli(req.End))
	} else {
		a.EvaluatedAt -= (req.End - req.Start) % req.Step
		q, err = e.prometheus.NewRangeQuery(ctx, raw, opts, req.Query, time.UnixMilli(req.Start), time.UnixMilli(req.End), time.Duration(req.Step)*time.Millisecond)
	}
	if err != nil {
		return nil, failure{Invalid, err}
	}
	result := q.Exec(ctx)
	if result.Err != nil {
		q.Close()
		return nil, result.Err
	}
	a.Value, a.Annotations, a.cleanups = result.Value, result.Warnings, []func(){q.Close}
	return a, nil
}
