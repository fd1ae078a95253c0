package replica

import "iter"

// This file is for targets that are scraped or evaluated so seldom that every round seems to follow a break. Silence then
// does not tell whether a replica is alive, but a count does: in one round, replicas that are alive have equally many beats.

// mostGroups is how many paths and groups of rules, each at times of its own, a slow target may have.
const mostGroups = 64

// isUneven reports whether the replica has lately had so many breaks that they may be a part of its schedule.
func (b beat) isUneven() bool { return b.breaks >= 3 }

// markSpares marks each beat that ends a slow round which a better replica has made too.
func markSpares(witnesses []*witness) {
	for _, w := range witnesses {
		for i := range w.beats {
			w.beats[i].spare = w.isSpare(i, witnesses) || w.isKeptPaceWith(i, witnesses)
		}
	}
}

func (w *witness) isSpare(i int, rivals []*witness) bool {
	for count, after := range w.slowRounds(i) {
		for _, rival := range rivals {
			if rival == w {
				continue
			}
			through := rival.beatsThrough(w.beats[i].t)
			if through-rival.beatsThrough(after) == count && rival.isBetter(through-1, w, i) {
				return true
			}
		}
	}
	return false
}

// slowRounds yields the stretches that end with a beat and may be one slow round: how many beats each has, and
// the time after which it begins. Either the beats are uneven, or the stretch has a break and under one beat for each lag.
func (w *witness) slowRounds(i int) iter.Seq2[int, int64] {
	return func(yield func(int, int64) bool) {
		b := w.beats[i]
		oldest := b.t - longestRound
		if i == 0 || w.beats[i-1].t < oldest {
			yield(1, oldest)
			return
		}
		if !b.isUneven() && w.beats[max(0, i-mostGroups)].t >= b.since {
			return
		}
		for count := 1; count <= min(i, mostGroups) && w.beats[i-count].t >= oldest; count++ {
			after := w.beats[i-count].t
			isSparse := after < b.since && b.t-after > int64(count)*lag
			if (isSparse || b.isUneven()) && !yield(count, after) {
				return
			}
		}
	}
}

// isBetter compares the beats of two replicas by their failing scrapes, and then by name.
func (w *witness) isBetter(i int, other *witness, j int) bool {
	own, others := w.failing(w.beats[i].t), other.failing(other.beats[j].t)
	return own < others || own == others && w.replica < other.replica
}
