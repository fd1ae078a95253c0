package fragment

import (
	"errors"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// Timing says at which times a fragment is evaluated, given those of the query. The zero Timing means the same times.
type Timing struct {
	// At replaces the query's times. No subquery with leaves has an @ inside it, so it applies first.
	At At
	// Subqueries are those around the fragment, outermost first.
	Subqueries []Subquery
}

// At is an @ modifier, or none.
type At struct {
	Kind AtKind
	// Time is that of AtTime.
	Time int64
}

// AtKind is what follows an @. Bind resolves the ends of a request, so a Leaf has only AtTime or none.
type AtKind int

// The kinds.
const (
	AtNone AtKind = iota
	AtTime
	AtStart
	AtEnd
)

func atOf(timestamp *int64, startOrEnd parser.ItemType) At {
	switch {
	case startOrEnd == parser.START:
		return At{Kind: AtStart}
	case startOrEnd == parser.END:
		return At{Kind: AtEnd}
	case timestamp != nil:
		return At{AtTime, *timestamp}
	}
	return At{}
}

// Subquery evaluates its operand at each multiple of Step in the Range that ends Offset before a time.
// Range is at least Step, so there always is one.
type Subquery struct{ Range, Step, Offset int64 }

// SubqueryOf returns the durations of a subquery.
func SubqueryOf(e *parser.SubqueryExpr) Subquery {
	s := Subquery{e.Range.Milliseconds(), e.Step.Milliseconds(), e.OriginalOffset.Milliseconds()}
	if e.Step == 0 {
		s.Step = dialect.SubqueryStep.Milliseconds()
	}
	return s
}

// Span returns the first and last time of the operand that the subquery reads at some times.
func (s Subquery) Span(outer pane.Span) pane.Span {
	grid := pane.Grid{s.Step}
	return pane.Span{From: grid.Next(outer.From - s.Offset - s.Range), To: grid.Floor(outer.To - s.Offset)}
}

// Own reports whether the fragment has times of its own.
func (t Timing) Own() bool { return t.At.Kind != AtNone || len(t.Subqueries) > 0 }

// Span returns the first and last time at which the fragment is evaluated for some times of the query.
func (t Timing) Span(asked pane.Span) pane.Span {
	if t.At.Kind == AtTime {
		asked = pane.Span{From: t.At.Time, To: t.At.Time}
	}
	for _, s := range t.Subqueries {
		asked = s.Span(asked)
	}
	return asked
}

// Step returns the step of the innermost subquery, or 0.
func (t Timing) Step() int64 {
	if len(t.Subqueries) == 0 {
		return 0
	}
	return t.Subqueries[len(t.Subqueries)-1].Step
}

// Reach returns how far before a time of the query, or of its @, the fragment may be evaluated.
func (t Timing) Reach() (reach int64) {
	for _, s := range t.Subqueries {
		reach += s.Range + s.Offset
	}
	return reach
}

// within returns the timing of expr's operands.
func (t Timing) within(expr parser.Expr) Timing {
	if e, ok := expr.(*parser.SubqueryExpr); ok {
		t = t.at(atOf(e.Timestamp, e.StartOrEnd))
		t.Subqueries = append(slices.Clone(t.Subqueries), SubqueryOf(e))
	}
	return t
}

func (t Timing) at(at At) Timing {
	if at.Kind != AtNone {
		t.At = at
	}
	return t
}

// maxAt keeps arithmetic on the time of an @ from overflowing.
const maxAt = 1 << 53

// resolve writes the ends of a request into its timing. It reports false if no pane is to be read at that time.
func (t Timing) resolve(s Steps) (Timing, bool) {
	switch t.At.Kind {
	case AtNone:
	case AtTime:
		return t, !s.RawAt && -maxAt < t.At.Time && t.At.Time < maxAt
	case AtStart, AtEnd:
		switch {
		case s.Step == 0:
			t.At = At{} // Both ends of an instant are the time evaluated.
		case t.At.Kind == AtStart:
			t.At = At{AtTime, s.Start}
		default:
			t.At = At{AtTime, s.End}
		}
	}
	return t, true
}

// steps returns times that are on the same grids as those of the fragment, whatever the request's.
func (t Timing) steps(asked Steps) Steps {
	switch {
	case len(t.Subqueries) > 0:
		return Steps{End: t.Step(), Step: t.Step()}
	case t.At.Kind == AtTime:
		return Steps{Start: t.At.Time, End: t.At.Time, Step: 1}
	}
	return asked
}

var (
	errFixedTime = errors.New("the @ modifier names a fixed time, which a summary has only while that is in its history")
	errAtInside  = errors.New("a subquery has @, a computed duration or a function of the request's range inside it")
	errSparse    = errors.New("a subquery's step is longer than its range")
	errMatrix    = errors.New("its result is a range vector")
	// Prometheus evaluates such an aggregation only at the first step, and leaves start() and end() in its parameter unresolved.
	errAtParameter = errors.New("an aggregation has both @ and a computed parameter")
)

// subqueryObstacle returns why a subquery must see raw data itself, or nil.
func subqueryObstacle(e *parser.SubqueryExpr) error {
	switch s := SubqueryOf(e); {
	case e.OriginalOffsetExpr != nil || e.RangeExpr != nil || e.StepExpr != nil:
		return errModifier
	case s.Offset < 0:
		return errFuture
	case s.Step <= 0 || s.Range < s.Step:
		return errSparse
	case dialect.Contains(e.Expr, func(node parser.Node) bool { return hasAt(node) || dialect.UsesRange(node) }):
		return errAtInside
	}
	return nil
}

func hasAt(node parser.Node) bool {
	switch e := node.(type) {
	case *parser.VectorSelector:
		return atOf(e.Timestamp, e.StartOrEnd) != At{}
	case *parser.SubqueryExpr:
		return atOf(e.Timestamp, e.StartOrEnd) != At{}
	}
	return false
}
