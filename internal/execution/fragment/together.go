package fragment

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Each operand is first bound to the summary that is cheapest for it alone. In a plan of many teams, that may be one which was
// made for another query. Panes of different bundles can be joined only once a round has found both untouched, so such a
// query would wait for rounds, or go to raw, whenever a host is late. It is bound again, within one bundle.

// maxRolledUp is the most groups that a query may merge from a summary which was made for another, and still be served well.
const maxRolledUp = 1000

// unit names the summaries that are evaluated together: a bundle, or one that has none.
type unit struct {
	bundle int
	alone  *plan.Summary
}

func unitOf(s *plan.Summary) unit {
	if s.Bundle.Number == 0 {
		return unit{alone: s}
	}
	return unit{bundle: s.Bundle.Number}
}

// Together reports whether all the leaves read summaries that are evaluated together.
func (b Binding) Together() bool {
	return !slices.ContainsFunc(b.Leaves, func(l Leaf) bool { return unitOf(l.Summary) != unitOf(b.Leaves[0].Summary) })
}

// RollsUpMany reports whether the leaf merges all of very many groups.
func (l Leaf) RollsUpMany() bool {
	return len(l.Matchers) == 0 && !l.Equal(l.Summary.Grouping) && l.Summary.Reserved[plan.Engine].Groups > maxRolledUp
}

// bindTogether returns a binding whose summaries are evaluated together, if there is one that is otherwise as good as apart.
func (x *Index) bindTogether(expr parser.Expr, steps Steps, apart Binding) Binding {
	// Leaders belong to no bundle, and spare a request most of its work.
	if slices.ContainsFunc(apart.Leaves, func(l Leaf) bool { return l.Summary.Leaders.Only() }) {
		return apart
	}
	for _, within := range x.unitsThatServe(apart.Leaves) {
		b := x.bindWithin(expr, steps, &within)
		isWorse := b.Raw || b.Short && !apart.Short || b.Coarse && !apart.Coarse || b.JoinsParts && !apart.JoinsParts
		if !isWorse && !slices.ContainsFunc(b.Leaves, func(l Leaf) bool { return isDearer(l, apart.Leaves) }) {
			return b
		}
	}
	return apart
}

// isDearer reports whether a leaf reads a summary that none of some others reads, and is approximate or slow where they are not.
func isDearer(l Leaf, others []Leaf) bool {
	reads := func(o Leaf) bool { return o.Summary == l.Summary }
	isApproximate := func(o Leaf) bool { return Approximate(o.Summary.Kind) }
	return !slices.ContainsFunc(others, reads) && (l.RollsUpMany() || isApproximate(l) && !slices.ContainsFunc(others, isApproximate))
}

// unitsThatServe returns the units with a summary that could stand for any of the leaves, the cheapest for the first leaf first.
func (x *Index) unitsThatServe(leaves []Leaf) (units []unit) {
	for _, l := range leaves {
		entries := x.shapes[l.need.Input.Shape]
		for i := range entries {
			u := unitOf(entries[i].summary)
			if _, serves := entries[i].Serves(l.need); serves && !slices.Contains(units, u) {
				units = append(units, u)
			}
		}
	}
	return units
}
