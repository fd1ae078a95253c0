package replica

import (
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// keptBeats is enough to know the interval of a target whose rules and paths have times of their own.
const keptBeats = 16

// firstWithTwoGaps is the index of the first of those beats of which that is true.
const firstWithTwoGaps = 2

// reign is a short proof that a target's leader wins every vote from one time until just before another, whatever other
// replicas send for those times. It holds while the leader has no failing scrape and no break, and no round is short.
// No beat is past its end.
type reign struct {
	leader   string
	from, to int64
	// beats are the leader's last. They can only understate its interval.
	beats samples
	// newest is the last beat of any replica.
	newest int64
	// young is set if a replica may be new or just back.
	young bool
	// rivals has the last beats of the other replicas, while none is young.
	rivals map[string]samples
	// leaders has the leader, and any other of the minutes before the reign.
	leaders []string
}

// reignFrom returns the reign that begins at a time, or nil if there is none. The witnesses must have all their later beats.
func reignFrom(from int64, witnesses []*witness, line *timeline) *reign {
	terms := line.overlapping(from-1, math.MaxInt64)
	if len(terms) != 1 || line.elected >= from || line.awaitsSeries(from) {
		return nil
	}
	leader := witnesses[slices.IndexFunc(witnesses, func(w *witness) bool { return w.replica == terms[0].replica })]
	since := leader.beats[len(leader.beats)-1].since
	if since >= from || leader.failingAtLastBeat(from) > 0 || leader.failsFrom(from) {
		return nil
	}
	// Any replica's beat can have another's short round passed over.
	if slices.ContainsFunc(witnesses, func(w *witness) bool { return w.owesFrom(from) }) {
		return nil
	}

	r := &reign{leader: leader.replica, from: from, to: from + lookback, rivals: map[string]samples{}, leaders: line.leadersFrom(from)}
	for _, w := range witnesses {
		open := slices.IndexFunc(w.beats, func(b beat) bool { return b.until() >= from })
		if open < 0 {
			continue // Like a replica that is yet to come, it cannot come of age before r.to.
		}
		r.newest = max(r.newest, w.beats[len(w.beats)-1].t)
		r.rivals[w.replica] = lastBeats(w)
		switch rival := w.beats[open].since; {
		case w == leader:
		case max(rival, ofAgeAt(from)) < since || rival == since && w.replica < r.leader:
			return nil
		case w.replica < r.leader:
			r.to = min(r.to, rival+lookback)
		}
	}
	r.beats = lastBeats(leader)
	if !r.holdsFrom(len(r.beats)) {
		return nil
	}
	return r
}

func lastBeats(w *witness) samples {
	var last samples
	for _, b := range w.beats[max(0, len(w.beats)-keptBeats):] {
		last = append(last, series.Sample{T: b.t})
	}
	return last
}

// continues takes in another replica's beat, and reports whether that surely follows no break.
func (r *reign) continues(rival string, t int64) bool {
	beats := r.rivals[rival]
	at, known := series.Find(beats, t)
	if known || at < max(len(beats), firstWithTwoGaps+1) {
		return known
	}
	r.rivals[rival] = append(beats[max(0, at+1-keptBeats):], series.Sample{T: t})
	return t <= beatsAt(beats)[at-1].due
}

// extend takes in a write's beats and `up` of the target, and reports whether the reign goes on. If not, r is of no more use.
func (r *reign) extend(votes []series.Series) bool {
	firstNew := len(r.beats)
	for _, s := range votes {
		if IsTimetable(s.Labels) {
			continue // It changes no term, and nothing before its round.
		}
		if IsGrade(s.Labels) {
			return false
		}
		leads := replicaOf(s.Labels) == r.leader
		if !IsBeat(s.Labels) {
			if leads && samples(s.Samples).fail() {
				return false
			}
			continue
		}
		for _, b := range s.Samples {
			r.newest = max(r.newest, b.T)
			r.young = r.young || !leads && !r.continues(replicaOf(s.Labels), b.T)
			if at, known := series.Find(r.beats, b.T); leads && !known {
				r.beats = slices.Insert(r.beats, at, b)
				firstNew = min(firstNew, at)
			}
		}
	}
	holds := r.holdsFrom(firstNew)
	r.beats = slices.Delete(r.beats, 0, max(0, len(r.beats)-keptBeats))
	return holds
}

// holdsFrom reports whether the leader is never silent from just before its beat with an index up to the newest of all.
func (r *reign) holdsFrom(index int) bool {
	if index <= firstWithTwoGaps || r.newest >= r.to {
		return false
	}
	beats := beatsAt(r.beats)[index-1:]
	for i, b := range beats {
		next, limit := r.newest, b.until()
		if i+1 < len(beats) {
			next, limit = beats[i+1].t, b.due
		}
		if next > limit || next > b.t+lag {
			return false
		}
	}
	return true
}
