package eval

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Over many steps, a group_left or group_right can pair one series with many of the other side, one after another. The engine keeps
// the labels of each pair, and makes a series for each value that it copies. The product of the two sides would refuse the usual join
// with an info metric, so both operands are watched, and only series that are there at the same time count.

// pairing counts what a join is about to make.
type pairing struct {
	join *parser.BinaryExpr
	// pairs tells apart all the series of the "one" side, and results only those that differ in a copied label.
	pairs, results overlapCounter
}

// overlapCounter counts the series of two operands that have the same key and may share a step.
// It is shown all steps of the first, and then those of the second.
type overlapCounter struct {
	count int
	// lives has the first's series of each key, in the order in which they began.
	lives map[uint64][]*life
	known map[uint64]*life
	// passed is how many of its key's lives each series of the second has been compared with.
	passed map[uint64]int
}

// life is the first and the last step of a series.
type life struct{ first, last int }

func newOverlapCounter() overlapCounter {
	return overlapCounter{lives: map[uint64][]*life{}, known: map[uint64]*life{}, passed: map[uint64]int{}}
}

func (m *overlapCounter) seeFirst(key, series uint64, step int) {
	l := m.known[series]
	if l == nil {
		l = &life{first: step}
		m.known[series] = l
		m.lives[key] = append(m.lives[key], l)
	}
	l.last = step
}

func (m *overlapCounter) seeSecond(key, series uint64, step int) {
	lives, next := m.lives[key], m.passed[series]
	for ; next < len(lives) && lives[next].first <= step; next++ {
		if lives[next].last >= step {
			m.count++
		}
	}
	m.passed[series] = next
}

// changesPartners reports whether a join may pair a series with several in turn.
func changesPartners(e *parser.BinaryExpr) bool {
	m, one := e.VectorMatching, e.RHS
	if m == nil || m.Card != parser.CardManyToOne && m.Card != parser.CardOneToMany {
		return false
	} else if m.Card == parser.CardOneToMany {
		one = e.LHS
	}
	groups, ok := dialect.Unparen(one).(*parser.AggregateExpr)
	return !ok || !dialect.Merges(groups) || groups.Op == parser.COUNT_VALUES || groups.Without ||
		slices.ContainsFunc(groups.Grouping, func(label string) bool { return !keyOf(m).Keeps(label) })
}

func keyOf(m *parser.VectorMatching) plan.Grouping {
	return plan.Grouping{Labels: m.MatchingLabels, Without: !m.On}
}

// watchJoin has the pairs of e counted, and charged for, before the engine makes them. It may change e.
func (m *meter) watchJoin(e *parser.BinaryExpr) {
	p, matching := &pairing{e, newOverlapCounter(), newOverlapCounter()}, e.VectorMatching
	m.Paired[e] = dialect.Pairs{}
	one, operands := &e.RHS, []*parser.Expr{&e.LHS, &e.RHS}
	if matching.Card == parser.CardOneToMany {
		one = &e.LHS
	}
	// A table is read here and now. Watching it would shuffle its series, whose order decides which notice a step gives.
	ready, _ := m.Queryable.(*tables)
	if ready.seriesOf(e.RHS) != nil {
		slices.Reverse(operands)
	}
	for i, see := range []seeFunc{(*overlapCounter).seeFirst, (*overlapCounter).seeSecond} {
		watch := m.watcher(p, newJoinNames(matching), operands[i] == one, see)
		if series := ready.seriesOf(*operands[i]); series != nil {
			replay(series, func(in promql.Vector) { _ = watch(in) }) // The charge before the evaluation refuses it again.
		} else {
			*operands[i] = dialect.Observe(*operands[i], watch)
		}
	}
}

type seeFunc func(m *overlapCounter, key, series uint64, step int)

// watcher returns what sees each step of a join's operand.
func (m *meter) watcher(p *pairing, names *joinNames, isOne bool, see seeFunc) func(promql.Vector) error {
	step, taken := 0, map[uint64]int{}
	return func(in promql.Vector) error {
		step++
		before := p.pairs.count + p.results.count
		for _, sample := range in {
			series := sample.Metric.Hash()
			key, result := names.key(sample.Metric), series
			if isOne {
				if taken[key] == step { // The join will fail on this duplicate.
					continue
				}
				taken[key], result = step, names.copied(sample.Metric, key)
			}
			see(&p.pairs, key, series, step)
			see(&p.results, key, result, step)
		}
		m.Paired[p.join] = dialect.Pairs{Matched: p.pairs.count, Results: p.results.count}
		grown := p.pairs.count + p.results.count - before
		m.size += grown * dialect.SeriesBytes
		if grown == 0 {
			return nil
		}
		return m.charge()
	}
}

// joinNames hashes the labels that a join matches on, and those that it copies.
type joinNames struct {
	on                bool
	matched, included []string
	buf               []byte
}

func newJoinNames(m *parser.VectorMatching) *joinNames {
	matched := m.MatchingLabels
	if !m.On {
		matched = slices.Concat(matched, []string{model.MetricTypeLabel, model.MetricUnitLabel})
	}
	return &joinNames{on: m.On, matched: slices.Compact(slices.Sorted(slices.Values(matched))), included: slices.Compact(slices.Sorted(slices.Values(m.Include)))}
}

func (n *joinNames) key(series labels.Labels) (key uint64) {
	if n.on {
		key, n.buf = series.HashForLabels(n.buf, n.matched...)
	} else {
		key, n.buf = series.HashWithoutLabels(n.buf, n.matched...)
	}
	return key
}

func (n *joinNames) copied(series labels.Labels, key uint64) (hash uint64) {
	hash, n.buf = series.HashForLabels(n.buf, n.included...)
	return 31*key + hash
}
