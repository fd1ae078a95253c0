package replica

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// This file decides which rounds are shown of a target whose rounds are further apart than an election looks back.
//
// Beats do not say which scrape or group of rules they are of. So one series stands for each of those, and shows its interval.
// Each round is judged once, and gets the grade standby or serving.

// standAside takes the rounds that stand by out of an election, as if they had not been made.
func standAside(witnesses []*witness) {
	for _, w := range witnesses {
		if len(w.standby) > 0 {
			w.beats = slices.DeleteFunc(w.beats, func(b beat) bool { return len(w.standby.between(b.t, b.t)) > 0 })
		}
	}
}

// isJudgedIn reports whether any round from one time to another stands by or serves.
func (w *witness) isJudgedIn(from, to int64) bool {
	return len(w.standby.between(from, to))+len(w.serving.between(from, to)) > 0
}

// schedule has each replica's live samples of the series that stands for one scrape or group of rules.
type schedule map[*witness]samples

// intervalNear returns the shortest gap around a time in any replica's samples, or 0 if none has two.
// A longer gap may be an outage.
func (s schedule) intervalNear(t int64) (interval int64) {
	for _, own := range s {
		at := own.last(t)
		for i := max(1, at-1); i <= min(max(at, 0)+1, len(own)-1); i++ {
			gap := own[i].T - own[i-1].T
			interval = min(cmp.Or(interval, gap), gap)
		}
	}
	return interval
}

func (s schedule) isFastAt(t int64) bool {
	interval := s.intervalNear(t)
	return interval > 0 && interval <= longestRound
}

// slowRound is one replica's round of a schedule.
type slowRound struct {
	*witness
	t  int64
	of schedule
}

// rounds returns all replicas', in order of time and then of name.
func (s schedule) rounds() (rounds []slowRound) {
	for _, w := range slices.SortedFunc(maps.Keys(s), compareWitnesses) {
		for _, sample := range s[w] {
			rounds = append(rounds, slowRound{witness: w, t: sample.T, of: s})
		}
	}
	slices.SortStableFunc(rounds, func(a, b slowRound) int { return cmp.Compare(a.t, b.t) })
	return rounds
}

// needsJudging reports whether several replicas have the schedule, and one of its rounds follows a pause that no election spans,
// or the target has grades already. Otherwise it is left to elections, since the target may have a faster schedule too.
func (s schedule) needsJudging(witnesses []*witness) bool {
	followsPause := func(r slowRound) bool { return r.beatsThrough(r.t-1) == r.beatsThrough(r.t-longestRound-1) }
	isJudged := func(w *witness) bool { return w.isJudgedIn(-farFuture, farFuture) }
	return len(s) > 1 && (slices.ContainsFunc(witnesses, isJudged) || slices.ContainsFunc(s.rounds(), followsPause))
}

// beginsUnjudged reports whether the first round has no grade, and so earlier ones may have none either.
func (s schedule) beginsUnjudged() bool {
	rounds := s.rounds()
	return len(rounds) > 0 && !rounds[0].isJudgedIn(rounds[0].t, rounds[0].t)
}

// verdict is a grade for some rounds of a replica.
type verdict struct {
	replica string
	grade   grade
}

// judge grades the rounds that have no grade yet, adds those grades to the witnesses, and returns their times.
// A pair's first rounds show no interval, so they are judged only with a later one.
func judge(schedules []schedule, witnesses []*witness) map[verdict][]int64 {
	found := map[verdict][]int64{}
	var rounds []slowRound
	for _, s := range schedules {
		if s.needsJudging(witnesses) {
			rounds = append(rounds, s.rounds()...)
		}
	}
	for _, r := range rounds {
		interval := r.of.intervalNear(r.t)
		if interval <= longestRound || r.isJudgedIn(r.t, r.t) {
			continue
		}
		given, grades := verdict{r.replica, serving}, &r.serving
		if r.isSpare(interval) {
			given, grades = verdict{r.replica, standby}, &r.standby
		}
		*grades = slices.Insert(*grades, grades.last(r.t)+1, gradeAt(r.t))
		found[given] = append(found[given], r.t)
	}
	return found
}

// isSpare reports whether another replica serves this round, or served the last and is not yet due again.
func (r slowRound) isSpare(interval int64) bool {
	for other, own := range r.of {
		serves := func(s series.Sample) bool { return len(other.serving.between(s.T, s.T)) > 0 }
		if other != r.witness && slices.ContainsFunc(own.between(r.t-interval+1, r.t+interval/2-1), serves) {
			return true
		}
	}
	return false
}
