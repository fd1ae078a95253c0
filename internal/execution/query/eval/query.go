package eval

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// Query is an expression whose selectors have been replaced by leaves, with a reader for each.
type Query struct {
	// Expr follows the rule for ties. See WithTieRule.
	Expr   parser.Expr
	Leaves []Leaf
	// Target is the largest relative error of a step that counts as decided.
	Target float64
	// AnyBound has a step count as decided if its relative error is finite, whatever the target.
	AnyBound bool
	// OnFailedRead, unless nil, is told the error of each read that fails. Any goroutine may call it.
	OnFailedRead func(error)
}

// Reader gives the panes of one summary as a table.
type Reader interface {
	Read(ctx context.Context, read plan.Read, times []int64) (*table.Table, error)
}

// Leaf is a fragment.Leaf and the reader of its summary.
type Leaf struct {
	fragment.Leaf
	Reader Reader
	// Finisher is nil unless the summary is read from several partitions.
	Finisher Finisher
}

// Needs returns the panes that the leaf's value at one of the query's times is made from.
func (l *Leaf) Needs(t int64) pane.Span {
	times := l.Span(pane.Span{From: t, To: t})
	needed := summary.Needs(l.Read, times.To-l.Offset)
	if times.From < times.To {
		needed.From = summary.Needs(l.Read, times.From-l.Offset).From
	}
	return needed
}

// NeedsFor returns the first and the last pane that the leaf's values at some steps are made from.
func (l *Leaf) NeedsFor(s Steps) pane.Span {
	return pane.Span{From: l.Needs(s.Start).From, To: l.Needs(s.Last()).To}
}

// WithTieRule returns the expression of a binding, changed to follow the rule for ties as the same query does from the store.
func WithTieRule(b fragment.Binding, sources plan.SourceLabels) parser.Expr {
	if len(b.Leaves) == 0 {
		return b.Expr
	}
	expr := dialect.Clone(b.Expr)
	dialect.ApplyTieRule(expr, sources, func(selector *parser.VectorSelector) dialect.Sums {
		if i, ok := dialect.AsLeaf(selector); ok {
			return b.Leaves[i].Sums
		}
		return dialect.NoSums
	})
	return expr
}

// HasSubquery reports whether a leaf is read far back from each step, so that steps which are evaluated apart would
// repeat most of the work.
func (q *Query) HasSubquery() bool {
	return slices.ContainsFunc(q.Leaves, func(l Leaf) bool { return len(l.Subqueries) > 0 })
}

func (q *Query) hasAtModifier() bool {
	return slices.ContainsFunc(q.Leaves, func(l Leaf) bool { return l.At.Kind != fragment.AtNone })
}

// ShiftedApart reports whether one value may come from two leaves that are shifted against each other in time.
func ShiftedApart(a, b fragment.Leaf) bool {
	shift := func(l fragment.Leaf) int64 {
		for _, s := range l.Subqueries {
			l.Offset += s.Offset
		}
		return l.Offset
	}
	return a.Ranks == b.Ranks && (a.At != b.At || shift(a) != shift(b))
}

// Describe names a summary in a message.
func Describe(s *plan.Summary) string {
	return "the summary " + fragment.Describe(s.Kind, s.Grouping, s.K, s.Input)
}
