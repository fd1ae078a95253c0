package replica

// This file finds the rounds that a replica has missed altogether, though an election may not see that in time or at all:
// its other groups went on, or its interval is longer than a term can reach back.
//
// Another replica's next round fills in. If that comes over half an interval late, the one before it is needed too.
// It was made before the missed round was due, so only a grade can show it.

// absence is a round that a replica may have missed.
type absence struct {
	// substitute is the time of another replica's round in the half interval before it.
	substitute int64
	isGraded   bool
}

// noteAbsences finds the groups that another replica has sampled twice in a row, while this one has not sampled them at all.
func (a *account) noteAbsences(sent []arrival) {
	for _, one := range sent {
		own, at := a.series[one.series], one.before
		for _, s := range one.samples {
			wait := at.last - own.last
			isSubstitute := isLive(s) && at.interval == own.interval && wait > own.interval/2 && wait < own.interval
			if isSubstitute && isSchedule(own.gap, at.gap, s.T-at.last) && a.next[own.turn] == 0 && a.absences[own.turn] == nil {
				a.absences[own.turn] = &absence{substitute: at.last}
			}
			at = at.after(s)
		}
	}
}

// settleAbsences adds the grades that absences have earned. One is certain once the replica has made a later round of the group,
// and likely once another replica is a lag further. If the round then comes after all, a second grade undoes the first.
func (a *account) settleAbsences(newest int64, given map[grade][]int64) {
	for at, round := range a.absences {
		next, hasNext := a.next[at]
		hasCome := hasNext && next-at.last < at.interval*3/2
		isOverdue := a.waiting[at] > 0 && newest > at.last+at.interval+lag
		switch {
		case hasCome && round.isGraded:
			given[completed] = append(given[completed], round.substitute)
		case !hasCome && !round.isGraded && (hasNext || isOverdue):
			given[missed] = append(given[missed], round.substitute)
			round.isGraded = true
		}
		if hasNext || a.waiting[at] == 0 {
			delete(a.absences, at)
		}
	}
}

// findAbsences is noteAbsences for all that a recall has read.
func (r *recall) findAbsences(a *account) {
	for _, other := range r.accounts {
		seen := map[[2]turn]bool{}
		for hash, own := range a.series {
			e, isKnown := other.series[hash]
			if other != a && isKnown && !seen[[2]turn{own.turn, e.turn}] {
				seen[[2]turn{own.turn, e.turn}] = true
				a.noteAbsences([]arrival{{series: hash, samples: r.histories[other].groups[e.turn]}})
			}
		}
	}
	w := r.witnessOf(replicaOf(a.beats))
	for _, round := range a.absences {
		round.isGraded = len(w.missed.between(round.substitute, round.substitute)) > 0
	}
}
