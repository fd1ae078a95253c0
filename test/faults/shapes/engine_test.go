package shapes

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/execution/query/kernel"
	"github.com/pellucid-freight/terrace/internal/execution/query/render"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/support/outcome"
)

// Times are in milliseconds.
const (
	second = 1000
	// firstPane is the oldest that a summary keeps, and lastSample is the newest in the store. Requests begin a little after it.
	firstPane, lastSample = 600 * second, 3600 * second

	rates  = `sum by (service) (rate(c_total[1m]))`
	median = `quantile_over_time_by(0.5, g[5m], "service")`
)

var prometheus = dialect.NewPlainEngine(promql.EngineOpts{})

// samples are the store before and after a late write, which changes the rates at all times.
type samples struct{ before, after storage.Queryable }

func loadSamples(t *testing.T) samples {
	const early = `
load 30s
  c_total{service="a", host="1"} 0+30x120
  c_total{service="b", host="2"} 0+90x120
  g{service="a", host="1"} 100+6x120
`
	return samples{promqltest.LoadedStorage(t, early), promqltest.LoadedStorage(t, early+`  c_total{service="a", host="3"} 0+7x120`)}
}

// storeState is how the raw store takes a read.
type storeState string

const (
	storeUp      storeState = "up"
	storeRefuses storeState = "refuses"
	storeHangs   storeState = "hangs"
)

// state is what one engine and the store hold. It stays the same while time passes, as it does in an outage.
type state struct {
	Store storeState
	// Coverages has one for the active generation, and during a handover another for the outgoing one.
	Coverages []pane.Coverage
	// LateWrite is when that write was acknowledged. Panes that are as of an earlier time lack it.
	LateWrite int64
	Undecided pane.Spans
	// Blur is the relative width of a pooled quantile's bounds.
	Blur float64
	Gaps []query.Gap
	// Forwards says that another engine holds the summaries.
	Forwards bool
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func panes(from, to int64) pane.Spans {
	return pane.Set(pane.DefaultGrid().Snap(pane.Span{From: from, To: to}))
}

func drawState(random *rand.Rand) state {
	s := state{
		Store:     oneOf(random, storeUp, storeRefuses, storeHangs),
		LateWrite: lastSample - oneOf[int64](random, 20, 100, 1000)*second,
		Blur:      oneOf(random, 0.004, 0.004, 0.05, 0.05, 2),
		Undecided: oneOf(random, nil, nil, panes(3000*second, 3060*second), panes(lastSample-30*second, lastSample)),
		Forwards:  random.IntN(3) == 0,
	}
	for range oneOf(random, 1, 1, 1, 2) {
		s.Coverages = append(s.Coverages, drawCoverage(random))
	}
	if random.IntN(4) == 0 {
		from := oneOf[int64](random, 1000, 3400) * second
		s.Gaps = []query.Gap{{Gap: objectlog.Gap{
			ID: "g", Cause: objectlog.Restored, From: from, To: from + 200*second, Written: lastSample, WholeAt: from, Mended: random.IntN(2) == 0,
		}}}
	}
	return s
}

// drawCoverage returns panes that may end early, have a hole, and be stale before some time.
func drawCoverage(random *rand.Rand) pane.Coverage {
	newest := lastSample - oneOf[int64](random, 0, 0, 0, 20, 45, 60, 300)*second
	held := panes(firstPane, newest)
	if random.IntN(2) == 0 {
		end := newest - oneOf[int64](random, 10, 120, 1000)*second
		held = held.Subtract(panes(end-oneOf[int64](random, 30, 600)*second, end))
	}
	asOf := oneOf[int64](random, newest, lastSample) + 2*second
	stale := held.Intersect(panes(firstPane, newest-oneOf[int64](random, 60, 900, 3600)*second))
	staleAsOf := asOf - oneOf[int64](random, 40, 200)*second
	runs := []pane.Run{{Spans: held.Subtract(stale), AsOf: asOf}, {Spans: stale, AsOf: staleAsOf}}
	return pane.Coverage{Runs: slices.DeleteFunc(runs, func(run pane.Run) bool { return len(run.Spans) == 0 })}
}

// engine is the summaries and the store of one state. It computes a pane from the samples when that is read.
type engine struct {
	state
	samples
	// began is the moment, by the test's clock, at which the engine's shows 7 s after lastSample.
	began time.Time
	// plans are in the order of Coverages.
	plans []*plan.Plan
}

func newEngine(s state, stored samples) *engine {
	e := &engine{state: s, samples: stored, began: time.Now()}
	for i := range s.Coverages {
		by, history := plan.Grouping{Labels: []string{"service"}}, int64(lastSample)
		p := &plan.Plan{Summaries: []*plan.Summary{
			{Kind: plan.Sum, Input: `rate(c_total[1m])`, Grouping: by, Grid: pane.DefaultGrid(), History: history},
			{Kind: plan.Pooled, Input: `g`, Grouping: by, Grid: pane.DefaultGrid(), History: history},
		}}
		p.SetGeneration(uint64(7 - i))
		e.plans = append(e.plans, p)
	}
	return e
}

// answerer returns one that has served nothing yet.
func (e *engine) answerer() *query.Answerer {
	own := query.New(e, e, query.Limits{}, nil)
	if !e.Forwards {
		return own
	}
	return query.New(forwarder{e, own}, e, query.Limits{}, nil)
}

func (e *engine) Now() time.Time {
	return time.UnixMilli(lastSample + 7*second).Add(time.Since(e.began))
}

func (e *engine) Active() *plan.Plan { return e.plans[0] }

func (e *engine) Outgoing() *plan.Plan {
	if len(e.plans) == 1 {
		return nil
	}
	return e.plans[1]
}

func (e *engine) AwaitPanes(ctx context.Context) bool { return await.Sleep(ctx, time.Second) }

func (e *engine) Open(_ context.Context, s *plan.Summary) (query.View, error) {
	i := slices.IndexFunc(e.plans, func(p *plan.Plan) bool { return p.Summary(s.Key) != nil })
	return view{e, e.Coverages[i]}, nil
}

// forwarder is an engine that hands requests to a holder.
type forwarder struct {
	*engine
	holder *query.Answerer
}

func (f forwarder) Forward(ctx context.Context, _ []*plan.Summary, req query.Request, _ *render.Text) (*query.Answer, bool) {
	req.MaxLagIsDefault = false // It does not travel.
	return f.holder.AnswerPeer(ctx, req, nil), true
}

type view struct {
	*engine
	coverage pane.Coverage
}

func (v view) Coverage() pane.Coverage { return v.coverage }

func (v view) Gaps() []query.Gap { return v.state.Gaps }

// Read gives a value that no query has for a pane that is missing or undecided, so that its use cannot pass.
func (v view) Read(ctx context.Context, read plan.Read, times []int64) (*table.Table, error) {
	before, err := evaluate(ctx, v.before, read.Summary, times)
	if err != nil {
		return nil, err
	}
	t, err := evaluate(ctx, v.after, read.Summary, times)
	if err != nil {
		return nil, err
	}
	t.Undecided = v.Undecided
	for i, column := range t.Values {
		asOf, held := v.coverage.AsOf(panes(times[i], times[i]))
		if asOf <= v.LateWrite {
			// The two stores may list their series in different orders.
			for row, series := range t.Series {
				same := slices.IndexFunc(before.Series, func(other labels.Labels) bool { return labels.Equal(series, other) })
				column[row] = before.Values[i][same]
			}
		}
		low, high := slices.Clone(column), slices.Clone(column)
		for row, value := range column {
			low[row], high[row] = value*(1-v.Blur), value*(1+v.Blur)
			if !held || t.Undecided.Has(times[i]) {
				column[row] = -666
			}
		}
		if read.Summary.Kind == plan.Pooled {
			t.Low, t.High = append(t.Low, low), append(t.High, high)
		}
	}
	return t, nil
}

// evaluate returns the exact values of a summary at evenly spaced times.
func evaluate(ctx context.Context, store storage.Queryable, s *plan.Summary, times []int64) (*table.Table, error) {
	steps, text := eval.Steps{Start: times[0], End: times[len(times)-1]}, rates
	if len(times) > 1 {
		steps.Step = times[1] - times[0]
	}
	if s.Kind == plan.Pooled {
		text = median
	}
	q, err := outcome.NewQuery(ctx, prometheus, store, text, steps)
	if err != nil {
		return nil, err
	}
	result := q.Exec(ctx)
	if result.Err != nil {
		return nil, fmt.Errorf("evaluating a pane: %w", result.Err)
	}
	return eval.TableOf(kernel.NewRun(nil, times, 1<<20), result.Value, steps)
}

// Querier is the raw store's.
func (e *engine) Querier(from, to int64) (storage.Querier, error) {
	if e.Store == storeRefuses {
		return nil, errors.New("connection refused")
	}
	q, err := e.after.Querier(from, to)
	var gaps []objectlog.Gap
	for _, gap := range e.Gaps {
		gaps = append(gaps, gap.Gap)
	}
	return querier{q, e.Store == storeHangs, header.GapWarnings(gaps, from, to)}, err
}

type querier struct {
	storage.Querier
	hangs    bool
	warnings annotations.Annotations
}

func (q querier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if q.hangs {
		<-ctx.Done()
		return storage.ErrSeriesSet(ctx.Err())
	}
	return warningSet{q.Querier.Select(ctx, sorted, hints, matchers...), q.warnings}
}

type warningSet struct {
	storage.SeriesSet
	warnings annotations.Annotations
}

func (s warningSet) Warnings() annotations.Annotations { return s.warnings }
