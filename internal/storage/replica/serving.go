package replica

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// This file has the rounds that grades show, whoever leads.

// served returns their samples, given those that are shown anyway.
//
// A round that takes the place of a missed one only continues series. The leader may never send or end one that began in it,
// and that would then count beside its successor. As in fill, the first copy by name goes before the others.
func served(copies []*copyOf, shown samples) (picks []pick) {
	for n, c := range copies {
		if len(c.samples) == 0 {
			continue
		}
		span := pane.Span{From: c.samples[0].T, To: c.samples[len(c.samples)-1].T}
		for _, round := range c.witness().serving.between(span.From, span.To) {
			if s, found := c.newest(round.T, round.T); found {
				picks = append(picks, pick{Sample: s, copy: c})
			}
		}
		for _, t := range c.line.substitutesBy(c.witness(), span) {
			s, found := c.newest(t, t)
			last, wasShown := shown.newest(t-longestRound, t)
			fillsFirst := func(earlier *copyOf) bool { return earlier.liveBetween(last.T+1, t) }
			if found && isLive(s) && wasShown && isLive(last) && !slices.ContainsFunc(copies[:n], fillsFirst) {
				picks = append(picks, pick{Sample: s, copy: c})
			}
		}
	}
	return picks
}

// substitutesBy returns the times of a replica's rounds in a span that take the place of one that the leader has missed.
func (l *timeline) substitutesBy(w *witness, span pane.Span) (times []int64) {
	for _, leader := range l.witnesses {
		for _, round := range leader.missed.between(span.From, span.To) {
			t := round.T
			_, wasMade := w.beatAt(t)
			isUndone := len(leader.completed.between(t, t)) > 0
			if wasMade && !isUndone && leader != w && l.at(t).replica == leader.replica && w.failing(t) <= leader.failingAtLastBeat(t) {
				times = append(times, t)
			}
		}
	}
	return times
}

// othersServeIn reports whether grades show a round of another replica than the leader in a span.
func (l *timeline) othersServeIn(leader string, span pane.Span) bool {
	return slices.ContainsFunc(l.witnesses, func(w *witness) bool {
		return w.replica != leader && len(w.serving.between(span.From, span.To))+len(l.substitutesBy(w, span)) > 0
	})
}
