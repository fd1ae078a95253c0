package pull

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// MaySelectBeats reports whether some selector of a summary does not rule out the name of beats.
// Agents of 0.5.0 put those in its panes, so a pane of such a summary is taken only from a node or a file that says it hides them.
func MaySelectBeats(s *plan.Summary) bool {
	if len(s.Metrics) > 0 {
		return slices.Contains(s.Metrics, replica.BeatName)
	}
	expr, err := dialect.Parse(s.Input)
	rulesOut := func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches(replica.BeatName) }
	return err == nil && dialect.Contains(expr, func(node parser.Node) bool {
		selector, isSelector := node.(*parser.VectorSelector)
		return isSelector && !slices.ContainsFunc(selector.LabelMatchers, rulesOut)
	})
}

// AnyMaySelectBeats is MaySelectBeats for the summaries of some wants.
func AnyMaySelectBeats(p *plan.Plan, wants []Want) bool {
	return slices.ContainsFunc(wants, func(want Want) bool {
		s := p.Summary(want.Key)
		return s != nil && MaySelectBeats(s)
	})
}

// ErrCountsBeats is for the reply of a node that does not say that it hides them.
var ErrCountsBeats = wire.Errorf(wire.Unavailable, "its release counts hidden series for a selector with no metric's name; upgrade it")
