package replica

import (
	"cmp"
	"slices"
)

// This file tells a replica's breaks from the pauses of its schedule.
//
// A target's beats are a mix of schedules, one for each scrape and group of rules. A healthy replica never pauses for longer
// than the shortest of their intervals, its period. Where the beats show no period, the pauses of the longest round stand in.
// A wrong verdict only changes which replica is shown, since fill.go and handover.go give each series every round once.

// beat is a time at which a replica has a sample of a target.
type beat struct {
	t int64
	// since is the first beat after the replica's last break.
	since int64
	// due is the last time at which the next beat follows no break.
	due int64
	// period is the shortest interval that the replica has kept to in the longest round before, or 0.
	period int64
	// interval is that of the schedule which it is a round of, or 0 if the beats before it show none.
	interval int64
}

// until returns the last time at which the replica is not silent. Its next beat may be in a queue for a while after it is due.
func (b beat) until() int64 { return max(b.due, b.t+shortestSilence) }

const (
	// shortestSilence keeps a sender's batching from passing for silence.
	shortestSilence = 2 * flush
	// longestPeriod is a lookback, and some slack.
	longestPeriod = lookback + flush
	// jitter is how far from its schedule a sender usually stamps a sample.
	jitter = 25
	// proofRounds is how many equal intervals in a row are no chance.
	proofRounds = 4
	// mostGroups bounds the search for a period. A target with more beats in each round has none.
	mostGroups = 64
)

// beatsAt returns the beats at the times of some samples. Each is due as soon as it can be, which markBreaks may put off:
// after half as long again as the second longest pause in the lookback before it. The longest may itself have been a break.
func beatsAt(stored samples) []beat {
	beats := make([]beat, len(stored))
	var pauses largest
	for i, s := range stored {
		if i > 0 {
			pauses.add(stored[i-1].T, s.T-stored[i-1].T)
		}
		longest, usual := pauses.since(s.T - longestPeriod)
		beats[i] = beat{t: s.T, due: s.T + min(max(cmp.Or(usual, longest, lookback)*3/2, flush), longestPeriod)}
	}
	return beats
}

// markBreaks completes the beats of a target's witnesses.
func markBreaks(witnesses []*witness) {
	for _, w := range witnesses {
		w.findPeriods()
	}
	for _, w := range witnesses {
		var pauses largest
		for i := range w.beats {
			b := &w.beats[i]
			b.since = b.t
			if i > 0 {
				previous := w.beats[i-1]
				pauses.add(previous.t, b.t-previous.t)
				if b.t <= previous.due {
					b.since = previous.since
				}
			}
			longest, _ := pauses.since(b.t - longestRound)
			if b.period > 0 {
				b.due = b.dueAt(b.period)
			} else {
				b.due = w.dueWithoutPeriod(i, longest, witnesses)
			}
		}
	}
}

// dueAt returns when the next beat is due at some period.
func (b beat) dueAt(period int64) int64 { return max(b.due, b.t+period+min(period/2, flush)) }

// dueWithoutPeriod is for a replica that is slow, irregular or new. It may pause twice as long as it has in the longest round,
// unless another replica's beats show the target's period meanwhile.
func (w *witness) dueWithoutPeriod(i int, longestPause int64, witnesses []*witness) int64 {
	b := w.beats[i]
	start := b.t - longestRound
	firstPause := w.beats[w.beatsThrough(start-1)].t - start
	due := max(b.due, b.t+min(2*max(firstPause, longestPause), longestRound))
	end := due
	if i+1 < len(w.beats) {
		end = min(end, w.beats[i+1].t)
	}
	for _, rival := range witnesses {
		meanwhile := rival.beats[rival.beatsThrough(b.t):rival.beatsThrough(end-1)]
		proof := slices.IndexFunc(meanwhile, func(other beat) bool { return other.period > 0 && other.t > b.dueAt(other.period) })
		if proof >= 0 {
			due = min(due, meanwhile[proof].t-1)
		}
	}
	return due
}

func (w *witness) findPeriods() {
	var negated largest
	for i, b := range w.beats {
		if interval := intervalEnding(w.beats[:i+1]); interval > 0 {
			negated.add(b.t, -interval)
			w.beats[i].interval = interval
		}
		shortest, _ := negated.since(b.t - longestRound + proofRounds*longestPeriod)
		w.beats[i].period = -shortest
	}
}

// intervalEnding returns the interval of the schedule that the last of some beats belongs to, or 0 if they show none.
func intervalEnding(beats []beat) int64 {
	last := len(beats) - 1
	// found has, for each number of rounds back, how far the search has come. It only moves back, as the intervals grow.
	var found [proofRounds + 1]int
	for rounds := range found {
		found[rounds] = last
	}
	for i := last - 1; i >= max(0, last-mostGroups) && beats[last].t-beats[i].t <= longestPeriod; i-- {
		interval, isKept := beats[last].t-beats[i].t, true
		for rounds := 2; rounds <= proofRounds && isKept; rounds++ {
			t := beats[last].t - int64(rounds)*interval
			for found[rounds] >= 0 && beats[found[rounds]].t > t+jitter {
				found[rounds]--
			}
			isKept = found[rounds] >= 0 && beats[found[rounds]].t >= t-jitter
		}
		if isKept && interval > 2*jitter {
			return interval
		}
	}
	return 0
}
