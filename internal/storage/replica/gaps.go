package replica

import (
	"maps"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// This file grades a replica's lost and missed rounds if the other replica is behind, as when both drain a backlog.
//
// A hole or an absence is judged by another replica's samples of those times. If they are yet to come, the account keeps the gap
// for as long as it remembers a series, so that the order of arrival changes no answer.

// gap is the rounds that the series of one turn have passed over.
type gap struct {
	// series is the hash of the one that stands for them all.
	series uint64
	// end is the time of its next sample.
	end int64
}

// noteGaps keeps the gaps that a write closes, unless another replica has reached their last round.
func (a *account) noteGaps(sent []arrival, all map[string]*account) {
	for _, one := range sent {
		at := one.before
		for _, s := range one.samples {
			pause := s.T - at.last
			isGap := at.interval > 0 && pause > at.interval*3/2 && isLive(s) && isWholeRounds(pause, at.interval) && isSchedule(at.gap)
			if isGap && s.T > a.gaps[at.turn].end && !a.othersHaveReached(one.series, s.T-at.interval, all) {
				a.gaps[at.turn] = gap{series: one.series, end: s.T}
			}
			at = at.after(s)
		}
	}
	maps.DeleteFunc(a.gaps, func(at turn, _ gap) bool { return at.last < a.newest-remembered })
}

func (a *account) othersHaveReached(hash uint64, t int64, all map[string]*account) bool {
	for _, other := range all {
		if other != a && other.series[hash].last >= t {
			return true
		}
	}
	return false
}

// judgeGaps takes in another replica's samples, which may be of the times of this one's gaps.
func (a *account) judgeGaps(sent []arrival) {
	if len(a.gaps) == 0 {
		return
	}
	turns := map[uint64][]turn{}
	for at, g := range a.gaps {
		turns[g.series] = append(turns[g.series], at)
	}
	for _, one := range sent {
		for _, at := range turns[one.series] {
			a.judgeGap(at, one)
		}
	}
}

// judgeGap grades the rounds after a turn that another replica's copy has gone on through, and drops the gap once that is past it.
func (a *account) judgeGap(at turn, other arrival) {
	g, due, before := a.gaps[at], at.last+at.interval, other.before
	for _, s := range other.samples {
		if s.T >= g.end {
			delete(a.gaps, at)
			return
		}
		if isLive(s) && s.T >= due-jitter && isNear(s.T-before.last, at.interval) {
			a.findUnfilled(g.series, debt{Span: pane.Span{From: due - jitter, To: s.T}, interval: at.interval})
			a.offerSubstitute(at, before.last)
		}
		before = before.after(s)
	}
}

// findUnfilled is findLacking for the rounds of a debt that a series has not come for since.
func (a *account) findUnfilled(hash uint64, d debt) {
	hole, isOpen := a.holes[hash]
	rounds := a.roundsIn(d.Span)
	for i := range rounds {
		if rounds[i].isLost || isOpen && hole.Has(rounds[i].t) {
			rounds[i].lacks(debt{Span: pane.Span{From: d.From + jitter, To: d.To}, interval: d.interval})
		}
	}
}

// offerSubstitute is noteAbsence for another replica's sample, where the round after a turn is known to be missed or short.
func (a *account) offerSubstitute(at turn, t int64) {
	due := at.last + at.interval
	made := a.roundsIn(pane.Span{From: due - jitter, To: due + jitter})
	isNeeded := len(made) == 0 || made[0].earned == short && made[0].t-t > backdate
	if isNeeded && t > at.last+at.interval/2 && t < due {
		a.substitutes = append(a.substitutes, t)
	}
}
