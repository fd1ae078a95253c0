// Package evaluate turns summaries and samples into panes, for agents, stand-ins and backfill alike.
package evaluate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/dialect"
	"github.com/pellucid-freight/terrace/internal/pane"
	"github.com/pellucid-freight/terrace/internal/plan"
	"github.com/pellucid-freight/terrace/internal/pull"
	"github.com/pellucid-freight/terrace/internal/summary"
	"github.com/pellucid-freight/terrace/internal/wire"
)

// Evaluator evaluates the summaries of one plan. It is safe for concurrent use.
type Evaluator struct {
	plan   *plan.Plan
	inputs []parser.Expr
	engine *promql.Engine
	used   atomic.Int64
}

// Prepare checks a plan's inputs and readies them for evaluation.
func Prepare(p *plan.Plan) (*Evaluator, error) {
	e := &Evaluator{plan: p, engine: dialect.NewEngine(promql.EngineOpts{MaxSamples: 2_000_000, Timeout: time.Hour})}
	for _, s := range p.Summaries {
		expr, err := dialect.Parse(s.Input)
		if err != nil {
			return nil, wire.Errorf(wire.Invalid, "summary %s: %v", s.Input, err)
		}
		e.inputs = append(e.inputs, expr)
	}
	return e, nil
}

// Bytes returns the memory that running evaluations hold.
func (e *Evaluator) Bytes() int64 { return e.used.Load() }

// Panes evaluates the wants over exactly the given sources. One want's failure leaves the others.
func (e *Evaluator) Panes(ctx context.Context, q storage.Queryable, sources []plan.Source, wants []pull.Want) []pull.Result {
	results := make([]pull.Result, len(wants))
	q = restricted{q, Select(e.plan.SourceLabels, sources)}
	var held int64
	defer func() { e.used.Add(-held) }()
	for i, want := range wants {
		s := e.plan.Summary(want.Key)
		if s == nil {
			results[i].Err = wire.Errorf(wire.UnknownPlan, "generation %d has no summary %v", e.plan.Generation, want.Key)
			continue
		}
		if want.Span.Empty() || s.Grid.Snap(want.Span).Empty() {
			continue
		}
		block, err := e.block(ctx, q, s, e.inputs[want.Key.Summary], want)
		if err != nil {
			results[i].Err = wire.ErrorOf(err)
			continue
		}
		held += block.Bytes()
		e.used.Add(block.Bytes())
		results[i].Blocks = []*summary.Block{block}
	}
	return results
}

func (e *Evaluator) block(ctx context.Context, q storage.Queryable, s *plan.Summary, input parser.Expr, want pull.Want) (*summary.Block, error) {
	times := s.Grid.Times(want.Span)
	b := summary.NewBuilder(s, times, want.Part)
	if s.Kind.AcrossTime() {
		if err := scan(ctx, q, s, input, times, b); err != nil {
			return nil, err
		}
		return b.Block()
	}
	local := true
	q = watched{q, func(series labels.Labels) {
		source, _ := e.plan.SourceLabels.Of(series)
		name, _ := source.Label()
		for _, list := range s.Local {
			local = local && slices.Contains(list, name)
		}
	}}
	for i, t := range times {
		local = true
		query, err := e.engine.NewInstantQuery(ctx, q, nil, s.Input, time.UnixMilli(t))
		if err != nil {
			return nil, err
		}
		result := query.Exec(ctx)
		if _, ok := errors.AsType[storageError](result.Err); ok || ctx.Err() != nil {
			query.Close()
			return nil, errors.Join(result.Err, ctx.Err())
		}
		vector, err := result.Vector()
		if warnings, _ := result.Warnings.CountWarningsAndInfo(); err != nil || warnings > 0 || !local {
			b.Undecided(i)
			vector = nil
		}
		for _, sample := range vector {
			switch ref, ok := b.Series(sample.Metric); {
			case !ok:
			case sample.H != nil:
				b.AddHistogram(ref, i, sample.H.Copy())
			default:
				b.Add(ref, i, sample.F)
			}
		}
		query.Close()
	}
	return b.Block()
}

func scan(ctx context.Context, q storage.Queryable, s *plan.Summary, input parser.Expr, times []int64, b *summary.Builder) (err error) {
	selector, ok := input.(*parser.VectorSelector)
	if !ok {
		return wire.Errorf(wire.Invalid, "the input of a %s summary must be a selector, not %s", s.Kind, s.Input)
	}
	hints := &storage.SelectHints{Start: s.Grid.Floor(times[0]-1) + 1, End: times[len(times)-1]}
	if s.Kind == plan.Increase {
		hints.Start = times[0] - s.Reach
	}
	querier, err := q.Querier(hints.Start, hints.End)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, querier.Close()) }()
	set := querier.Select(ctx, false, hints, selector.LabelMatchers...)
	for set.Next() && ctx.Err() == nil {
		ref, ok := b.Series(set.At().Labels())
		if !ok {
			continue
		}
		var ts []int64
		var vs []float64
		it := set.At().Iterator(nil)
		for kind := it.Seek(hints.Start); kind != chunkenc.ValNone && it.AtT() <= hints.End; kind = it.Next() {
			i, _ := slices.BinarySearch(times, it.AtT())
			if kind != chunkenc.ValFloat {
				b.Undecided(i)
			} else if t, v := it.At(); !value.IsStaleNaN(v) {
				ts, vs = append(ts, t), append(vs, v)
				if s.Kind == plan.Pooled {
					b.Add(ref, i, v)
				}
			}
		}
		if it.Err() != nil {
			return it.Err()
		}
		if s.Kind == plan.Increase {
			b.AddSamples(ref, ts, vs)
		}
	}
	return errors.Join(set.Err(), ctx.Err())
}

// Measure returns how large each summary is now over the given sources, or over all if sources is nil.
func Measure(ctx context.Context, q storage.Queryable, sourceLabels plan.SourceLabels, sources []plan.Source, summaries []*plan.Summary, now int64) ([]summary.Size, error) {
	if sources != nil {
		q = restricted{q, Select(sourceLabels, sources)}
	}
	e, err := Prepare(&plan.Plan{SourceLabels: sourceLabels, Summaries: summaries})
	if err != nil {
		return nil, err
	}
	sizes := make([]summary.Size, len(summaries))
	for i, s := range summaries {
		whole := *s
		whole.Parts, whole.Reserved = 1, nil
		t := s.Grid.Floor(now)
		block, err := e.block(ctx, q, &whole, e.inputs[i], pull.Want{Span: pane.Span{From: t, To: t}})
		if err != nil {
			return nil, fmt.Errorf("measure %s: %w", s.Input, err)
		}
		sizes[i] = block.Size()
	}
	return sizes, nil
}
