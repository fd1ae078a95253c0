package replica

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// served returns the samples and markers of the rounds that are shown whoever leads.
func served(copies []*copyOf) (picks []pick) {
	for _, c := range copies {
		if len(c.samples) == 0 {
			continue
		}
		for _, round := range c.witness().serving.between(c.samples[0].T, c.samples[len(c.samples)-1].T) {
			for _, s := range c.between(round.T, round.T) {
				picks = append(picks, pick{Sample: s, copy: c})
			}
		}
	}
	return picks
}

// othersServeIn reports whether a round of another replica than the leader is shown in a span.
func (l *timeline) othersServeIn(leader string, span pane.Span) bool {
	return slices.ContainsFunc(l.witnesses, func(w *witness) bool { return w.replica != leader && len(w.serving.between(span.From, span.To)) > 0 })
}
