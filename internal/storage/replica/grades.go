package replica

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// A grade is what a log's owner has found out about a replica's round, such as how much of it has come.
// It is stored as a beat whose replica's name has a suffix,
// so all that keeps, hides or fetches beats does the same for it. A healthy pair has none, unless it is slower than hourly
// or has a timetable.
//
// A stored sample never changes. So a round that is found short, and then completed, gets a second grade.
type grade string

const (
	// short says that a round lacked a series which another replica had. See Grader.
	short grade = " (short)"
	// owing says that a round is of another group than such a series, and was made while that was overdue.
	owing grade = " (owing)"
	// completed says that the overdue series have come since.
	completed grade = " (completed)"
	// missed says that the replica did not make its next round of a group. Its time is that of the round which takes its place.
	missed grade = " (missed)"
	// standby says that a round is a follower's, on a target that is too slow for an election to tell. See Standbys.
	standby grade = " (standby)"
	// serving says that a round is shown, whoever an election has in the lead.
	serving grade = " (serving)"
	// every has the interval of a round's group of rules, where the beats cannot show it or pair it. See timetables.go.
	every grade = " (every)"
	// offset has how long such a round is after another replica's round of the same group, unless that is 0.
	offset grade = " (offset)"
)

var allGrades = []grade{short, owing, completed, missed, standby, serving, every, offset}

// IsGrade reports whether a stored series is one of grades. Unlike other beats, those cannot be made again from the samples.
func IsGrade(stored labels.Labels) bool {
	_, v := subjectOf(stored)
	return v != ""
}

// IsPlainBeat reports whether a stored series is one of beats, and not of grades.
func IsPlainBeat(stored labels.Labels) bool { return IsBeat(stored) && !IsGrade(stored) }

// IsTimetable reports whether a stored series is one of the grades that have values other than 1.
func IsTimetable(stored labels.Labels) bool {
	_, v := subjectOf(stored)
	return v == every || v == offset
}

// subjectOf returns the replica that a vote speaks of, and which grade it is, if any.
func subjectOf(vote labels.Labels) (replica string, _ grade) {
	name := replicaOf(vote)
	for _, v := range allGrades {
		if subject, found := strings.CutSuffix(name, string(v)); found && IsBeat(vote) {
			return subject, v
		}
	}
	return name, ""
}

// on returns the series that gives the grade of some rounds, given the labels of their replica's beats.
func (v grade) on(beats labels.Labels, times []int64) series.Series {
	s := series.Series{Labels: labels.NewBuilder(beats).Set(Label, beats.Get(Label)+string(v)).Labels()}
	for _, t := range slices.Compact(slices.Sorted(slices.Values(times))) {
		s.Samples = append(s.Samples, gradeAt(t))
	}
	return s
}

func gradeAt(t int64) series.Sample { return series.Sample{T: t, F: 1} }

// markPassedOver finds the short rounds that are left out of every series, so that another replica's round takes their place whole.
//
// The lead passes only at a beat of the new leader, which on a slow target comes too late for its term to reach back to the first
// short round. So a short round is left out if another replica was sound at its last beat, and could not yet take the lead then.
// So is a round that stands by.
//
// If each replica lacks series of a different group, no leader suits both groups. Each one's short rounds then give way to the other's.
func markPassedOver(witnesses []*witness) {
	for _, w := range witnesses {
		for _, round := range w.short {
			replaces := func(heir *witness) bool {
				return heir != w && (heir.succeeds(w, round.T) || heir.owesAtLastBeat(round.T) && heir.hasWholeGroupOf(w, round.T))
			}
			if w.isShortAt(round.T) && slices.ContainsFunc(witnesses, replaces) {
				w.passedOver = append(w.passedOver, round.T)
			}
		}
		w.passedOver = append(w.passedOver, series.Times(w.standby)...)
		slices.Sort(w.passedOver)
	}
}

// succeeds reports whether the replica is sound at a time, and has had no beat since another began to lack series.
func (w *witness) succeeds(lacking *witness, t int64) bool {
	n := w.beatsThrough(t - 1)
	if n == 0 {
		return false
	}
	last := w.beats[n-1]
	return last.until() >= t && w.failing(last.t) == 0 && lacking.failing(last.t) == 0
}

// passOverShort leaves out a new leader's short rounds in a span, where the former one has their group whole.
// A term can reach back to before that replica was first graded, and markPassedOver leaves those rounds in.
func (w *witness) passOverShort(span pane.Span, former *witness) {
	for _, round := range w.short.between(span.From, span.To) {
		at, known := slices.BinarySearch(w.passedOver, round.T)
		if !known && w.isShortAt(round.T) && former.hasWholeGroupOf(w, round.T) {
			w.passedOver = slices.Insert(w.passedOver, at, round.T)
		}
	}
}

// hasWholeGroupOf reports whether the replica's last round is whole, of the group that another's round at a time is of.
// Only their intervals tell groups apart, here as in the grades.
func (w *witness) hasWholeGroupOf(lacking *witness, t int64) (found bool) {
	round, _ := lacking.beatAt(t)
	for _, b := range w.beats[w.beatsThrough(t-round.interval):w.beatsThrough(t)] {
		if !isNear(b.interval, round.interval) {
			continue
		}
		if w.isShortAt(b.t) || w.failedAt(b.t) {
			return false
		}
		found = true
	}
	return found && !lacking.isOfTwoGroups(round)
}

// isOfTwoGroups reports whether a round may be of another group than its interval says. It is the next of a schedule with another
// interval too, or its schedule has lately had two rounds within the jitter. To leave it out could take the other group's round.
func (w *witness) isOfTwoGroups(round beat) bool {
	recent := w.beats[w.beatsThrough(round.t-longestPeriod):w.beatsThrough(round.t)]
	for i, b := range recent {
		isNextOfOther := b.t+b.interval == round.t && !isNear(b.interval, round.interval)
		isOfSchedule := b.t == round.t || isWholeRounds(round.t-b.t, round.interval)
		if isNextOfOther || isOfSchedule && i > 0 && b.t-recent[i-1].t <= jitter {
			return true
		}
	}
	return false
}

// isPassedOverIn reports whether any of the replica's rounds in a span is left out.
func (w *witness) isPassedOverIn(span pane.Span) bool { return anyIn(w.passedOver, span) }

func anyIn(times []int64, span pane.Span) bool {
	i, _ := slices.BinarySearch(times, span.From)
	return i < len(times) && times[i] <= span.To
}

// passedOverFrom returns the times of all replicas' rounds that are left out, from a time on.
func (l *timeline) passedOverFrom(t int64) (times []int64) {
	for _, w := range l.witnesses {
		first, _ := slices.BinarySearch(w.passedOver, t)
		times = append(times, w.passedOver[first:]...)
		for _, round := range slices.Concat(w.short.between(t, farFuture), w.owing.between(t, farFuture)) {
			if w.owesAt(round.T) && l.isReplacedByShort(w, round.T) {
				times = append(times, round.T) // A later grade can bring it back, whether or not it is left out, and a Watch must see that.
			}
		}
	}
	return times
}

// soundUntil returns the time after which a leader's rounds may have come in part, given the last beat at which it won a vote.
// That beat is in doubt too, unless a later round has been graded, which shows where the trouble began.
func (w *witness) soundUntil(lastBeat, now int64) int64 {
	next := w.beatsThrough(lastBeat)
	if next < len(w.beats) && w.beats[next].t <= now && w.owesAt(w.beats[next].t) && !w.owesAt(lastBeat) {
		return lastBeat + 1
	}
	return lastBeat - flush
}
