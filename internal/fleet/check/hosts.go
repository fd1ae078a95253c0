package check

import (
	"context"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	stale "github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/fleet"
)

// run is evenly spaced moments, which one range query evaluates. Those that an earlier run has are nil.
type run struct {
	start, step int64
	moments     []*moment
}

// plan covers the leaf's moments with runs.
func (l *leaf) plan() {
	times, taken := slices.Sorted(maps.Keys(l.moments)), map[int64]bool{}
	// Instant queries land on the times of these two steps. The last pass takes what is left one by one.
	l.steps[15_000], l.steps[20_000] = true, true
	const single = 1 << 40
	for _, step := range append(slices.Sorted(maps.Keys(l.steps)), single) {
		for _, start := range times {
			if taken[start] || step != single && l.moments[start+step] == nil {
				continue
			}
			r := run{start: start, step: step}
			for t := start; l.moments[t] != nil; t += step {
				if r.moments = append(r.moments, nil); !taken[t] {
					r.moments[len(r.moments)-1], taken[t] = l.moments[t], true
				}
			}
			l.runs = append(l.runs, r)
		}
	}
}

// evaluateHosts fills in every moment of every leaf, building each host's samples once.
func evaluateHosts(ctx context.Context, engine *promql.Engine, record *fleet.Record, leaves []*leaf) error {
	from, to := int64(math.MaxInt64), int64(0)
	for _, l := range leaves {
		l.plan()
		for t := range l.moments {
			from, to = min(from, t-l.reach), max(to, t)
		}
	}
	if from > to {
		return nil
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(runtime.GOMAXPROCS(0))
	for i := range record.Hosts {
		g.Go(func() error {
			h := hostEvaluator{engine, &record.Hosts[i], newScrapes(record.Model, &record.Hosts[i], from, to)}
			for _, l := range leaves {
				if !h.concerns(l) {
					continue
				}
				for _, r := range l.runs {
					if err := h.fill(ctx, l, r); err != nil {
						return fmt.Errorf("evaluating %s on %s: %w", l.expr, fleet.HostName(h.record.Host), err)
					}
				}
			}
			return nil
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}

	g = new(errgroup.Group)
	g.SetLimit(runtime.GOMAXPROCS(0))
	for _, l := range leaves {
		for _, m := range l.moments {
			for _, pool := range m.pools {
				g.Go(func() error { slices.Sort(pool); return nil })
			}
		}
	}
	return g.Wait()
}

type hostEvaluator struct {
	engine *promql.Engine
	record *fleet.HostRecord
	data   *scrapes
}

func (h hostEvaluator) concerns(l *leaf) bool {
	return slices.ContainsFunc(parser.ExtractSelectors(l.expr), func(m []*labels.Matcher) bool { return len(h.data.match(m)) > 0 })
}

// fill adds the host to a run's moments: folded in where every answer had to see all of its samples,
// and otherwise with a variant for each number of scrapes that some answer may have seen.
func (h hostEvaluator) fill(ctx context.Context, l *leaf, r run) error {
	results, err := h.evaluate(ctx, l, r.start, r.step, len(r.moments), h.data.last)
	if err != nil {
		return err
	}
	open := make([]*openHost, len(r.moments))
	// steps holds, for each cut, the indexes of the moments that need it.
	steps := map[int64][]int{}
	for i, m := range r.moments {
		if m == nil {
			continue
		}
		all := min(h.data.Scrape(m.t), h.data.last)
		if first := h.record.AckedBefore(m.widest.must); first < all {
			last := min(all, h.record.SentBefore(m.widest.may))
			open[i] = &openHost{h.record, first, make([][]entry, last-first+1)}
			if last == all {
				open[i].variants[last-first] = results[i]
			}
			// A cut before the leaf's reach leaves nothing.
			for cut := max(first, h.data.Scrape(m.t-l.reach)); cut <= last && cut < all; cut++ {
				steps[cut] = append(steps[cut], i)
			}
		}
	}
	for cut, indexes := range steps {
		skip := indexes[0]
		variants, err := h.evaluate(ctx, l, r.start+int64(skip)*r.step, r.step, indexes[len(indexes)-1]-skip+1, cut)
		if err != nil {
			return err
		}
		for _, i := range indexes {
			open[i].variants[cut-open[i].first] = variants[i-skip]
		}
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	for i, m := range r.moments {
		if open[i] != nil {
			m.open = append(m.open, open[i])
		} else if m != nil {
			m.settle(l.fold, results[i])
		}
	}
	return nil
}

// evaluate returns the host's result at each of n steps, from its scrapes up to cut.
func (h hostEvaluator) evaluate(ctx context.Context, l *leaf, start, step int64, n int, cut int64) ([][]entry, error) {
	results, end := make([][]entry, n), start+int64(n-1)*step
	if l.fold == foldPool {
		window := l.expr.(*parser.MatrixSelector)
		selector := window.VectorSelector.(*parser.VectorSelector)
		length, offset := window.Range.Milliseconds(), selector.OriginalOffset.Milliseconds()
		for _, series := range h.data.match(selector.LabelMatchers) {
			group := l.group(labels.NewBuilder(series.Labels).Keep(l.by...).Labels(), false)
			for i := range results {
				t := start + int64(i)*step - offset
				for _, p := range h.data.samples(series, t-length+1, t, cut).Floats {
					if !stale.IsStaleNaN(p.F) {
						results[i] = append(results[i], entry{group, p.F, l.identity(series.Labels)})
					}
				}
			}
		}
		return results, nil
	}

	// Under bySeries the leaf's fold does the aggregation.
	expr := l.expr
	aggregate, unfold := expr.(*parser.AggregateExpr)
	if unfold = unfold && l.bySeries && !local(expr); unfold {
		expr = aggregate.Expr
	}
	query, err := h.engine.NewRangeQuery(ctx, h.data.upTo(cut), nil, expr.String(),
		time.UnixMilli(start), time.UnixMilli(end), time.Duration(step)*time.Millisecond)
	if err != nil {
		return nil, err
	}
	defer query.Close()
	matrix, err := query.Exec(ctx).Matrix()
	if err != nil {
		return nil, err
	}
	for _, series := range matrix {
		id := l.identity(series.Metric)
		if unfold {
			groups, _ := regroup([]labels.Labels{series.Metric}, aggregate)
			series.Metric = groups[0]
		}
		if len(series.Floats) > 0 {
			group := l.group(series.Metric, false)
			for _, p := range series.Floats {
				i := (p.T - start) / step
				if unfold && aggregate.Op == parser.COUNT {
					p.F = 1
				}
				results[i] = append(results[i], entry{group, p.F, id})
			}
		}
		if len(series.Histograms) > 0 {
			l.addNative(results, series, id, start, step)
		}
	}
	return results, nil
}

func (l *leaf) identity(series labels.Labels) uint64 {
	if !l.bySeries {
		return 0
	}
	return series.Hash()
}

func (l *leaf) group(ls labels.Labels, native bool) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.native = l.native || native
	return l.groups.add(ls)
}

// addNative adds native histograms as cumulative buckets: an empty one that gives the lowest bound,
// the fleet's buckets, and one for +Inf.
func (l *leaf) addNative(results [][]entry, series promql.Series, id uint64, start, step int64) {
	var groups [fleet.NativeBuckets + 2]int
	for b := range groups {
		le := fleet.NativeBound(fleet.NativeFirst + b - 1)
		if b == len(groups)-1 {
			le = math.Inf(1)
		}
		groups[b] = l.group(labels.NewBuilder(series.Metric).Set("le", strconv.FormatFloat(le, 'g', -1, 64)).Labels(), true)
	}
	for _, p := range series.Histograms {
		var counts [len(groups)]float64
		for buckets := p.H.PositiveBucketIterator(); buckets.Next(); {
			counts[buckets.At().Index-fleet.NativeFirst+1] = buckets.At().Count
		}
		i, total := (p.T-start)/step, 0.0
		for b, group := range groups {
			total += counts[b]
			results[i] = append(results[i], entry{group, total, id})
		}
	}
}
