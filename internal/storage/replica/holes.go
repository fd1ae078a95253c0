package replica

import (
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// This file has the rounds that a series has passed over. Their request was lost, or it has been overtaken and is yet to come.

// findHoles notes the rounds that some series have just passed over.
func (a *account) findHoles(sent []arrival, all map[string]*account) {
	for _, one := range sent {
		at := one.before
		for _, s := range one.samples {
			if e, due, isDue := a.reckon(one.series, at, all); isDue && due < s.T-jitter {
				hole := debt{Span: pane.Span{From: due, To: s.T - 1}, interval: e.interval}
				if until, othersHaveIt := a.othersGoOn(one.series, e, e.provenFrom(due), all); othersHaveIt && isLive(s) {
					// The series may have ended for a while after the other replica's copy stopped.
					a.findLacking(debt{Span: pane.Span{From: due, To: min(hole.To, until)}, interval: hole.interval})
				}
				if older, found := a.holes[one.series]; found {
					a.giveUp(older.Span)
				}
				a.holes[one.series] = hole
			}
			at = at.after(s)
		}
	}
}

// fillHole takes in those of a series' samples that come for its hole, and returns the later ones.
func (a *account) fillHole(one arrival) samples {
	hole, found := a.holes[one.series]
	if !found {
		return one.samples
	}
	late := samples(one.samples).between(hole.From, hole.To)
	for _, s := range late {
		if s.T > hole.From+hole.interval {
			a.giveUp(pane.Span{From: hole.From, To: s.T - 1})
		}
		hole.From = s.T + hole.interval/2
	}
	a.holes[one.series] = hole
	if len(late) > 0 && hole.To < hole.From+hole.interval {
		delete(a.holes, one.series) // No further round fits.
	}
	return samples(one.samples).between(hole.To+1, farFuture)
}

// openHoles gives up those that no sample has come for in a lookback, and returns the distinct others.
func (a *account) openHoles() []debt {
	open := map[debt]bool{}
	for series, hole := range a.holes {
		if hole.To >= a.newest-lookback {
			open[hole] = true
			continue
		}
		a.giveUp(hole.Span)
		delete(a.holes, series)
	}
	return slices.Collect(maps.Keys(open))
}

// giveUp keeps the rounds of a span from being completed.
func (a *account) giveUp(span pane.Span) {
	lost := a.roundsIn(span)
	for i := range lost {
		lost[i].isLost = true
	}
}
