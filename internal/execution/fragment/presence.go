package fragment

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Drop-downs are served from panes that tile time: wide ones for the history, and narrow ones from the
// last of those up to now. The widths are in milliseconds.
const (
	WidePresence   = 10 * 60_000
	NarrowPresence = 30_000
	// NarrowHistory reaches past the newest wide pane, even while that is late.
	NarrowHistory = WidePresence + 5*60_000
)

// Presence returns an expression that has a series for each value that a label had on any sample in the
// last width milliseconds. A panel's own summary would not do: a rate misses a series with one sample,
// and an instant selector one that ended between two panes.
func Presence(selector []*labels.Matcher, label string, width int64) parser.Expr {
	return PresenceBy(selector, []string{label}, width)
}

// PresenceBy is Presence for each combination of some labels.
func PresenceBy(selector []*labels.Matcher, by []string, width int64) parser.Expr {
	samples := &parser.MatrixSelector{VectorSelector: &parser.VectorSelector{LabelMatchers: selector}, Range: time.Duration(width) * time.Millisecond}
	// This function keeps the metric name, so series that differ only in that do not collide.
	last := &parser.Call{Func: parser.Functions["last_over_time"], Args: parser.Expressions{samples}}
	return &parser.AggregateExpr{Op: parser.COUNT, Grouping: by, Expr: last}
}

// MayBeNarrowPresence reports whether a summary is of the kind and grid that serve the newest part of a drop-down.
func MayBeNarrowPresence(s *plan.Summary) bool {
	return s.Kind == plan.Count && slices.Contains(s.Grid, NarrowPresence)
}
