package replica

// This file finds the rounds that a replica has missed, though an election may not see that in time or at all:
// its other groups went on, or its interval is longer than a term can reach back.
//
// Another replica's next round fills in. If that comes over half an interval late, the one before it is needed too.
// It was made before the missed round was due, so only a grade can show it.

// absence is a round that a replica may have missed.
type absence struct {
	// substitute is the time of another replica's round in the half interval before it.
	substitute int64
	// interval is that of the other replica. The replica's own samples show a multiple of it after missed rounds.
	interval int64
	isGraded bool
}

// noteAbsences finds the series that another replica has sampled twice in a row, while this one has not sampled them at all.
func (a *account) noteAbsences(sent []arrival) {
	for _, one := range sent {
		own, at := a.series[one.series], one.before
		for _, s := range one.samples {
			wait := at.last - own.last
			isSubstitute := isLive(s) && wait > at.interval/2 && wait < at.interval
			if isSubstitute && (at.interval == own.interval || a.mayHaveInterval(own, at)) && isSchedule(own.gap, at.gap, s.T-at.last) {
				a.noteAbsence(own.turn, absence{substitute: at.last, interval: at.interval})
			}
			at = at.after(s)
		}
	}
}

// noteAbsence takes in that a series lacks the round after a turn. If other series have that round, it is short and may be left out.
// A read then finds the substitute by itself, unless that is further back than a write can revise.
func (a *account) noteAbsence(at turn, round absence) {
	next, hasNext := a.roundAfter(at, round.interval)
	if a.absences[at] == nil && (!hasNext || next-round.substitute > backdate) {
		a.absences[at] = &round
	}
}

// roundAfter returns when any series of a turn was next sampled, given their true interval.
func (a *account) roundAfter(at turn, interval int64) (t int64, found bool) {
	if interval != at.interval {
		return a.firstMove(at)
	}
	t, found = a.next[at]
	return t, found
}

// settleAbsences adds the grades that absences have earned. One is certain once the replica has made a later round of the group,
// and likely once another replica is a lag further. If the whole round then comes after all, a second grade undoes the first.
func (a *account) settleAbsences(newest int64, given map[grade][]int64) {
	for at, round := range a.absences {
		next, hasNext := a.roundAfter(at, round.interval)
		isMade := hasNext && next-at.last < round.interval*3/2
		isShort := isMade && next-round.substitute > backdate && a.isShortAt(next)
		hasCome := isMade && !isShort
		isOverdue := a.waiting[at] > 0 && newest > at.last+round.interval+lag
		switch {
		case hasCome && round.isGraded:
			given[completed] = append(given[completed], round.substitute)
		case !hasCome && !round.isGraded && (hasNext || isOverdue):
			given[missed] = append(given[missed], round.substitute)
			round.isGraded = true
		}
		if hasNext && !isShort || a.waiting[at] == 0 {
			delete(a.absences, at)
		}
	}
}

// isShortAt reports whether that is the last grade of the round at a time.
func (a *account) isShortAt(t int64) bool {
	i, found := a.findRound(t)
	return found && a.rounds[i].given == short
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
