package eval

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// meter charges one run of the Prometheus engine for its footprint, as the series become known.
type meter struct {
	dialect.Estimate
	storage.Queryable
	root    parser.Expr
	steps   Steps
	charged *memory.Charge
	// selectors finds a selector by the address of its matchers, which is all that a Select is told of it.
	selectors map[**labels.Matcher]selection
	// size adds up all the series met, and estimated is what it was at the last estimate.
	size, estimated int
	// warnings are those of the selectors that have been read. The engine drops its own if it fails.
	warnings annotations.Annotations
}

// selection is where a selector's series are counted. groups may be nil.
type selection struct {
	series *dialect.Shape
	groups *distinct
}

// distinct counts the series that an aggregation makes.
type distinct struct {
	*dialect.Shape
	grouping []string
	without  bool
	seen     map[[2]uint64]struct{}
	buf      []byte
}

func (m *meter) newDistinct(e parser.Expr, grouping []string, without bool) *distinct {
	m.Met[e] = new(dialect.Shape)
	return &distinct{Shape: m.Met[e], grouping: slices.Compact(slices.Sorted(slices.Values(grouping))), without: without, seen: map[[2]uint64]struct{}{}}
}

// isNew reports whether this is the first series of its group, or for a count_values the first with that value.
func (d *distinct) isNew(series labels.Labels, value uint64) bool {
	key, before := [2]uint64{1: value}, len(d.seen)
	if d.without {
		key[0], d.buf = series.HashWithoutLabels(d.buf, d.grouping...)
	} else {
		key[0], d.buf = series.HashForLabels(d.buf, d.grouping...)
	}
	d.seen[key] = struct{}{}
	return len(d.seen) > before
}

// groupsAbove returns a count for the first operator above a selector that merges series, if that selector's labels alone decide its groups.
func (m *meter) groupsAbove(path []parser.Node) *distinct {
	var copied []string // the labels from which functions on the way make others
	count := func(e parser.Expr, grouping []string, without bool) *distinct {
		if !without {
			return m.newDistinct(e, slices.Concat(grouping, copied), false)
		} else if slices.Contains(copied, model.MetricNameLabel) {
			return nil
		}
		return m.newDistinct(e, slices.DeleteFunc(slices.Clone(grouping), func(name string) bool { return slices.Contains(copied, name) }), true)
	}
	for _, node := range slices.Backward(path) {
		switch e := node.(type) {
		case *parser.AggregateExpr:
			if e.Op != parser.COUNT_VALUES && (e.Without || len(e.Grouping) > 0) {
				return count(e, e.Grouping, e.Without)
			}
			return nil
		case *parser.BinaryExpr:
			if e.LHS.Type() == e.RHS.Type() {
				return nil
			}
		case *parser.Call:
			switch name := e.Func.Name; {
			case name == "label_replace" || name == "label_join":
				copied = append(copied, dialect.LabelSources(e)...)
			case name == "histogram_quantile" || name == "histogram_fraction":
				return count(e, []string{model.BucketLabel}, true)
			case e.Type() != parser.ValueTypeVector, name == "info", name == "histogram_quantiles":
				return nil
			}
		}
	}
	return nil
}

// metered returns over with a meter for expr, which it may change. It fails if expr has no room even without series.
func (n *Session) metered(ctx context.Context, expr parser.Expr, over storage.Queryable, s Steps) (*meter, error) {
	m := &meter{
		Estimate:  dialect.Estimate{Met: map[parser.Expr]*dialect.Shape{}, Paired: map[*parser.BinaryExpr]dialect.Pairs{}, MostPoints: float64(n.points)},
		Queryable: over, root: expr, steps: s, charged: n.NewCharge(ctx), selectors: map[**labels.Matcher]selection{},
	}
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		if e, ok := node.(*parser.VectorSelector); ok && len(e.LabelMatchers) > 0 {
			m.Met[e] = new(dialect.Shape)
			m.selectors[&e.LabelMatchers[0]] = selection{m.Met[e], m.groupsAbove(path)}
		} else if e, ok := node.(*parser.AggregateExpr); ok && e.Op == parser.COUNT_VALUES {
			e.Expr = dialect.Observe(e.Expr, m.countValues(e))
		} else if e, ok := node.(*parser.BinaryExpr); ok && changesPartners(e) && (s.Count() > 1 || slices.ContainsFunc(path, isSubquery)) {
			m.watchJoin(e)
		}
		return nil
	})
	return m, m.charge()
}

func isSubquery(node parser.Node) bool {
	_, ok := node.(*parser.SubqueryExpr)
	return ok
}

func (m *meter) addSeries(s *dialect.Shape, labelBytes int) {
	s.Add(labelBytes)
	m.size += dialect.SeriesBytes + labelBytes
}

func (m *meter) charge() error {
	// Walking a tree of thousands of selectors after each of them would take longer than evaluating it.
	const manySelectors = 64
	if len(m.selectors) > manySelectors && m.size <= m.estimated/8*9 {
		return nil
	}
	m.estimated = m.size
	return NoRoom(m.charged.Cover(m.Peak(m.root, m.steps.End-m.steps.Start, m.steps.Step)))
}

// countValues returns what sees each step's operand of a count_values, and counts the series that it is about to make.
func (m *meter) countValues(e *parser.AggregateExpr) func(promql.Vector) error {
	made, name := m.newDistinct(e, e.Grouping, e.Without), len(e.Param.String())
	return func(in promql.Vector) error {
		before := made.Series
		for _, sample := range in {
			value, text := sample.F, 32
			if sample.H != nil {
				value, text = sample.H.Sum+sample.H.Count, 8*sample.H.Size()
			}
			if made.isNew(sample.Metric, math.Float64bits(value)) {
				m.addSeries(made.Shape, int(sample.Metric.ByteSize())+name+text)
			}
		}
		if made.Series == before {
			return nil
		}
		return m.charge()
	}
}

func (m *meter) Querier(mint, maxt int64) (storage.Querier, error) {
	q, err := m.Queryable.Querier(mint, maxt)
	return meterQuerier{q, m}, err
}

type meterQuerier struct {
	storage.Querier
	meter *meter
}

func (q meterQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	set := q.Querier.Select(ctx, sorted, hints, matchers...)
	if len(matchers) == 0 || q.meter.selectors[&matchers[0]].series == nil { // info() makes reads of its own
		return set
	}
	return &shapedSet{set: set, meter: q.meter, selection: q.meter.selectors[&matchers[0]]}
}

// shapedSet notes the series of a selector, and charges for them once the last has come. The engine evaluates none before.
type shapedSet struct {
	set   storage.SeriesSet
	meter *meter
	selection
	current storage.Series
	refusal error
}

func (s *shapedSet) Next() bool {
	if !s.set.Next() {
		s.meter.warnings.Merge(s.set.Warnings())
		s.refusal = s.meter.charge()
		return false
	}
	s.current = s.set.At()
	if s.groups != nil && s.groups.isNew(s.current.Labels(), 0) {
		s.groups.Add(0)
	}
	s.meter.addSeries(s.series, int(s.current.Labels().ByteSize()))
	if s.series.Series == 1 {
		kind := s.current.Iterator(nil).Next()
		s.series.Histograms = kind == chunkenc.ValHistogram || kind == chunkenc.ValFloatHistogram
	}
	return true
}

func (s *shapedSet) At() storage.Series                { return s.current }
func (s *shapedSet) Warnings() annotations.Annotations { return s.set.Warnings() }

func (s *shapedSet) Err() error {
	if err := s.set.Err(); err != nil {
		return err
	}
	return s.refusal
}
