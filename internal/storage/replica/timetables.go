package replica

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// This file records and reads which rounds of two replicas are of one group of rules.
//
// A scrape is known by its `up`, and a group that the replicas run at the same times by its beats. But Prometheus takes a group's
// phase from the path of its file, which may differ, and beats show no interval of over a lookback. A series that has just begun
// cannot tell either. So the log's owner, which sees the group's other series, stores a timetable with each such round.

// timetable says when two replicas run one group of rules. It is stored as the grades every and offset.
type timetable struct {
	// cadence is that of the replica that has it, and other that of another replica.
	cadence
	other cadence
}

// timetablesOf returns the grades for the rounds of a write that need a timetable. The account must have taken in the write.
func (a *account) timetablesOf(sent []arrival, all map[string]*account) []series.Series {
	others := slices.DeleteFunc(slices.Collect(maps.Values(all)), func(other *account) bool { return other == a })
	slices.SortFunc(others, func(one, other *account) int { return labels.Compare(one.beats, other.beats) })

	var intervals, offsets samples
	isSettled := map[int64]bool{}
	for _, one := range sent {
		own := one.before
		for _, s := range one.samples {
			own = own.after(s)
			if !isLive(s) || isSettled[s.T] || a.scrapesWith(own) {
				continue
			}
			theirs, found := scheduleElsewhere(one.series, own, others)
			if !found && own.isRegular() && own.interval > lookback {
				theirs, found = cadence{round: s.T, interval: own.interval}, true // Another replica may come back at any time.
			}
			if !found {
				continue
			}
			isSettled[s.T] = true
			if theirs.has(s.T) && theirs.interval <= lookback {
				continue
			}
			intervals = append(intervals, series.Sample{T: s.T, F: float64(theirs.interval)})
			if !theirs.has(s.T) {
				offsets = append(offsets, series.Sample{T: s.T, F: float64(theirs.sinceRound(s.T))})
			}
		}
	}
	return slices.Concat(every.withValues(a.beats, intervals), offset.withValues(a.beats, offsets))
}

// scrapesWith reports whether a series is sampled together with one of the replica's `up` series.
func (a *account) scrapesWith(e entry) bool {
	for hash := range a.ups {
		if a.series[hash].isBeside(e) {
			return true
		}
	}
	return false
}

// isBeside reports whether two series share a round. The request of either may be a round ahead of the other's.
func (e entry) isBeside(other entry) bool {
	return e.last == other.last || e.last-e.gap == other.last || e.last == other.last-other.gap
}

// scheduleElsewhere returns the cadence at which the first of some replicas has lately recorded a series, if its own gap fits that.
func scheduleElsewhere(hash uint64, own entry, others []*account) (_ cadence, found bool) {
	for _, other := range others {
		e := other.series[hash]
		fits := e.isRegular() && (own.gap == 0 || isWholeRounds(own.gap, e.interval))
		if fits && e.last >= own.last-2*e.interval && !other.scrapesWith(e) {
			return cadence{round: e.last, interval: e.interval}, true
		}
	}
	return cadence{}, false
}

// isRegular reports whether a series keeps to a schedule that an election can follow.
func (e entry) isRegular() bool {
	return e.keepsTime() && isSchedule(e.gap) && e.interval <= longestRound
}

// withValues returns the series that gives a grade with values, or none if there are no values.
func (v grade) withValues(beats labels.Labels, values samples) []series.Series {
	if len(values) == 0 {
		return nil
	}
	s := v.on(beats, nil)
	s.Samples = slices.SortedFunc(slices.Values(values), func(a, b series.Sample) int { return cmp.Compare(a.T, b.T) })
	return []series.Series{s}
}

// lastTimetable returns the replica's newest up to a time that passes a test.
func (w *witness) lastTimetable(t int64, matches func(timetable) bool) (_ timetable, found bool) {
	for _, s := range slices.Backward(w.every.between(t-cadenceReach, t)) {
		ahead, _ := w.offset.newest(s.T, s.T)
		interval := int64(s.F)
		table := timetable{cadence: cadence{round: s.T, interval: interval}, other: cadence{round: s.T - int64(ahead.F), interval: interval}}
		if interval > 0 && matches(table) {
			return table, true
		}
	}
	return timetable{}, false
}

// recordedCadences returns those that timetables give the replicas for the group of one replica's round.
func (l *timeline) recordedCadences(own *witness, t int64) map[*witness]cadence {
	cadences := map[*witness]cadence{}
	ours, hasOwn := own.lastTimetable(t, func(table timetable) bool { return table.has(t) })
	if hasOwn {
		cadences[own] = ours.cadence
	}
	for _, w := range l.witnesses {
		if w == own {
			continue
		}
		if hasOwn && w.hasRoundOf(ours.other, ours.round) {
			cadences[w] = ours.other
			continue
		}
		// Of three replicas, two may both name the third.
		theirs, found := w.lastTimetable(t, func(table timetable) bool { return table.other.has(t) || hasOwn && table.other.equals(ours.other) })
		if !found {
			continue
		}
		cadences[w] = theirs.cadence
		if !hasOwn {
			cadences[own] = theirs.other
		}
	}
	return cadences
}

// hasRoundOf reports whether the replica has made a round of a cadence in the two intervals up to a time.
func (w *witness) hasRoundOf(s cadence, t int64) bool {
	recent := w.beats[w.beatsThrough(t-2*s.interval-jitter-1):w.beatsThrough(t)]
	return slices.ContainsFunc(recent, func(b beat) bool { return s.has(b.t) })
}
