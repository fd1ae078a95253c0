package fragment

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
)

// joinsParts reports whether one value of expr may come from several parts of its leaves' summaries.
func joinsParts(expr parser.Expr, leaves []Leaf) bool {
	at := slices.IndexFunc(leaves, func(l Leaf) bool { return l.Summary.Partitions > 1 })
	if at < 0 {
		return false
	}
	first := leaves[at].Summary
	key := first.PartKey()
	p := partition{key: key, known: !slices.ContainsFunc(leaves, func(l Leaf) bool {
		return l.Summary.WholeGroups || l.Summary.Partitions != first.Partitions || !l.Summary.PartKey().Equal(key)
	})}
	for _, m := range leaves[at].Matchers {
		if value, ok := onlyValue(m); ok && !slices.ContainsFunc(leaves, func(l Leaf) bool { return !l.pins(m.Name, value) }) {
			p.key = p.key.Less(m.Name)
		}
	}
	for _, l := range leaves {
		if l.Summary.Leaders.By == plan.ByCount || !summary.KeepsSeries(l.Summary.Kind) && !l.Equal(l.Summary.Grouping) && !p.keptBy(l.Grouping) {
			return true
		}
	}
	joins, _ := p.walk(expr)
	return joins
}

func (l Leaf) pins(name, value string) bool {
	return slices.ContainsFunc(l.Matchers, func(m *labels.Matcher) bool {
		only, ok := onlyValue(m)
		return ok && m.Name == name && only == value
	})
}

func onlyValue(m *labels.Matcher) (string, bool) {
	if m.Type == labels.MatchRegexp && len(m.SetMatches()) == 1 {
		return m.SetMatches()[0], true
	}
	return m.Value, m.Type == labels.MatchEqual
}

// partition says which series of a query's leaves share a part: if it is known, those that agree on the key.
type partition struct {
	key   plan.Grouping
	known bool
}

// keptBy reports whether each group of g lies in one part.
func (p partition) keptBy(g plan.Grouping) bool { return p.known && covers(g, p.key) }

// walk reports whether a node joins parts, and whether the labels of its series no longer tell their part.
func (p partition) walk(node parser.Node) (joins, relabelled bool) {
	for child := range parser.ChildrenIter(node) {
		below, changed := p.walk(child)
		joins, relabelled = joins || below, relabelled || changed
	}
	by := func(g plan.Grouping) bool { return joins || relabelled || !p.keptBy(g) }
	switch e := node.(type) {
	case *parser.AggregateExpr:
		// The members of a ranking are separate values.
		if e.Op != parser.TOPK && e.Op != parser.BOTTOMK {
			return by(plan.Grouping{Labels: e.Grouping, Without: e.Without}), relabelled || e.Op == parser.COUNT_VALUES
		}
	case *parser.BinaryExpr:
		// An operand such as vector(0) is in no part.
		if m := e.VectorMatching; m != nil && hasLeaf(e.LHS) && hasLeaf(e.RHS) {
			return by(plan.Grouping{Labels: m.MatchingLabels, Without: !m.On}), relabelled
		} else if m != nil {
			return joins, relabelled || m.On || len(m.MatchingLabels) > 0
		}
	case *parser.Call:
		switch name := e.Func.Name; {
		case functions[name] == relabels:
			return joins, relabelled || p.key.Keeps(stringArg(e, 1))
		case functions[name] == perHistogram:
			return by(plan.Grouping{Labels: []string{labels.BucketLabel}, Without: true}), relabelled
		case name == "histogram_quantiles":
			return by(plan.Grouping{Labels: []string{labels.BucketLabel}, Without: true}), true
		case name == dialect.PooledQuantile, name == "scalar":
			return hasLeaf(e), true
		case name == "absent", name == "absent_over_time":
			return joins, true
		}
	}
	return joins, relabelled
}

func hasLeaf(expr parser.Expr) bool {
	return dialect.Contains(expr, func(node parser.Node) bool { _, ok := node.(*parser.VectorSelector); return ok })
}

// rankedLeaves returns the indexes of the leaves that only choose the series of a graph, as y does in
// "x and topk(5, y @ end())". No value is made from both them and the others.
func rankedLeaves(expr parser.Expr, leaves []Leaf) (ranked []int) {
	and, ok := dialect.Unparen(expr).(*parser.BinaryExpr)
	if !ok || and.Op != parser.LAND {
		return nil
	}
	ranking, ok := dialect.Unparen(and.RHS).(*parser.AggregateExpr)
	if !ok || ranking.Op != parser.TOPK && ranking.Op != parser.BOTTOMK {
		return nil
	}
	moves := dialect.Contains(ranking, func(node parser.Node) bool {
		selector, ok := node.(*parser.VectorSelector)
		if !ok {
			return false
		}
		i, ok := dialect.LeafIndex(selector.LabelMatchers)
		ranked = append(ranked, i)
		return !ok || leaves[i].At.Kind == AtNone
	})
	if moves {
		return nil
	}
	return ranked
}
