package replica

import "slices"

// This file is for slow targets whose groups have different intervals. They have no common round, so counts do not tell whether
// a replica is alive, and a lookback is too short to tell a break from a pause of the schedule. But all replicas have the same
// schedule, so a replica's own pauses of the last hour show how long another's may be.

// fastBeats in a lookback are more than a slow target has. It bounds the work for one beat.
const fastBeats = 128

// fastPause is less than a slow target usually pauses, and more than one does that has rules beside its scrapes.
const fastPause = 14_000

// A target whose pauses have fewLengths, of aboutAMinute at most, has few groups. Its replicas' longest pauses differ only by jitter.
const aboutAMinute, fewLengths, jitter = 61_000, 8, 1000

// isKeptPaceWith reports whether a beat is of a slow and irregular schedule, which a better replica has kept to as well.
func (w *witness) isKeptPaceWith(i int, rivals []*witness) bool {
	now := w.beats[i].t
	if i >= fastBeats && w.beats[i-fastBeats].t >= now-longestSilence {
		return false
	}
	for _, rival := range rivals {
		newest := rival.beatsThrough(now) - 1
		if rival == w || newest < 0 || !rival.isBetter(newest, w, i) {
			continue
		}
		// One that is of age wins the vote anyway.
		b := rival.beats[newest]
		isOfAge := b.until >= now && b.since <= ofAgeAt(now) && !b.isUneven()
		if !isOfAge && keepsPace(rival.lastRound(now), w.lastRound(now)) {
			return true
		}
	}
	return false
}

// lastRound returns the beats of the longest round up to a time.
func (w *witness) lastRound(t int64) []beat {
	return w.beats[w.beatsThrough(t-longestRound-1):w.beatsThrough(t)]
}

// pausesOf returns the times between some beats, shortest first.
func pausesOf(beats []beat) []int64 {
	pauses := make([]int64, 0, len(beats))
	for i := 1; i < len(beats); i++ {
		pauses = append(pauses, beats[i].t-beats[i-1].t)
	}
	slices.Sort(pauses)
	return pauses
}

// keepsPace reports whether own beats are irregular, and a rival's have no pause that is much longer than theirs.
func keepsPace(rival, own []beat) bool {
	pauses := pausesOf(own)
	if len(pauses) < 2 || len(rival) == 0 || hasAllTimes(own, rival) {
		return false
	}
	// Of many, the longest two may be outages.
	usual := pauses[len(pauses)-1-min(len(pauses)/10, 2)]
	if pauses[0] > usual-flush || usual <= fastPause {
		return false
	}
	longest := slices.Max(append(pausesOf(rival), usual, rival[0].t-own[0].t))
	silence := own[len(own)-1].t - rival[len(rival)-1].t
	lengths := slices.CompactFunc(pauses, func(a, b int64) bool { return (a+jitter/2)/jitter == (b+jitter/2)/jitter })
	if usual <= aboutAMinute && len(lengths) <= fewLengths {
		// A lookback holds enough of any shorter pause for breaks to be sound.
		return usual > aboutAMinute*3/4 && max(longest, silence) <= usual+jitter
	}
	return longest <= longestPause(usual) && silence <= longest*3/2
}

// hasAllTimes reports whether own beats include each of a rival's. Such replicas are in phase, so a beat that one lacks was missed.
func hasAllTimes(own, rival []beat) bool {
	for _, b := range own {
		if len(rival) > 0 && rival[0].t == b.t {
			rival = rival[1:]
		}
	}
	return len(rival) == 0
}

// longestPause returns how long a healthy replica may pause, if another usually does for up to some time.
func longestPause(usual int64) int64 {
	if usual <= aboutAMinute {
		return usual * 2
	}
	return usual * 3
}

// mayBeKeptPaceWith reports whether a rival could make a leader's beats spare in the lookback after a time, were they irregular.
func (w *witness) mayBeKeptPaceWith(t int64, rivals []*witness) bool {
	pauses := pausesOf(w.beats[w.beatsThrough(t-longestRound-1):])
	silence := longestPause(slices.Max(append(pauses, lag))) * 3 / 2
	return slices.ContainsFunc(rivals, func(rival *witness) bool {
		return rival.replica < w.replica && len(rival.beats) > rival.beatsThrough(t-silence-1)
	})
}
