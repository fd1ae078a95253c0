package query

import (
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// Hole is the times at which a recorded metric may lack points that a gap has taken, until its rules have recorded them again.
type Hole struct {
	Metric string
	pane.Span
}

// SetHoles has each answer warn if it reaches one that holes then returns.
func (e *Answerer) SetHoles(holes func() []Hole) { e.holes.Store(&holes) }

// knownHoles must be called before samples are read. A hole that is gone by then has its points in the store.
func (e *Answerer) knownHoles() []Hole {
	if holes := e.holes.Load(); holes != nil {
		return (*holes)()
	}
	return nil
}

// warnOfHoles adds a warning for the first of some holes that the answer reaches.
func (r *request) warnOfHoles(holes []Hole) {
	if len(holes) == 0 {
		return
	}
	expr, err := parseFor(r.Request.Query, r.asked)
	if err != nil {
		return
	}
	selectors, times := selectorsOf(expr), r.reads(r.answer.EvaluatedAt)
	for _, hole := range holes {
		refuses := func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches(hole.Metric) }
		if !times.Intersect(hole.Span).Empty() && slices.ContainsFunc(selectors, func(s pane.Selector) bool { return !slices.ContainsFunc(s, refuses) }) {
			r.answer.Annotations.Add(holeWarning{hole})
			return
		}
	}
}

type holeWarning struct{ Hole }

func (w holeWarning) Error() string {
	return fmt.Sprintf("%v: %s may lack points from %s on, until its rule has recorded again those that a gap in the raw store has taken",
		annotations.PromQLWarning, w.Metric, eval.FormatTime(w.From))
}

// Unwrap makes it a warning, as opposed to an info.
func (holeWarning) Unwrap() error { return annotations.PromQLWarning }
