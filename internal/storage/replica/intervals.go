package replica

import "math"

// This file finds when a series is due if its own samples do not show its interval. One sample shows none,
// and the samples of a replica that has been missing rounds show a multiple of it. Another replica's copy shows the true one.

// reckon returns when a series is due, if any that shared its turn has moved on. The state that it returns has another replica's
// interval, if that is shorter and both the series' own interval and its siblings' next round keep to it.
func (a *account) reckon(hash uint64, own entry, all map[string]*account) (_ entry, due int64, isDue bool) {
	moved, hasMoved := a.firstMove(own.turn)
	if !hasMoved {
		return own, 0, false
	}
	shortest := int64(math.MaxInt64)
	for _, other := range all {
		e := other.series[hash]
		if other != a && a.mayHaveInterval(own, e) && isWholeRounds(moved-own.last, e.interval) {
			shortest = min(shortest, e.interval)
		}
	}
	if shortest == math.MaxInt64 {
		due, isDue = a.next[own.turn]
		return own, due, isDue
	}
	own.interval = shortest
	return own, moved, true
}

// mayHaveInterval reports whether a series may have the interval of another replica's copy in place of its own.
//
// One with a single sample must be a bucket, or be of the first round of a scrape. Any other may be a recorded label that
// was gone after a restart, and that the other replica still records after one of its own.
func (a *account) mayHaveInterval(own, elsewhere entry) bool {
	switch {
	case !elsewhere.keepsTime():
		return false
	case own.interval == 0:
		return elsewhere.histogram != 0 || a.firstScrapes[own.turn]
	}
	return own.interval > elsewhere.interval && own.interval%elsewhere.interval == 0
}

// firstMove returns the first time at which a series that was at some turn was sampled again.
func (a *account) firstMove(at turn) (t int64, found bool) {
	if t, found := a.early[at]; found {
		return t, true
	}
	t, found = a.next[at]
	return t, found
}

// keepsTime reports whether a series' last gap was its interval.
func (e entry) keepsTime() bool { return e.interval > 0 && inSeconds(e.gap) == e.interval }

// isWholeRounds reports whether a time is one interval or several.
func isWholeRounds(elapsed, interval int64) bool {
	rounds := (elapsed + interval/2) / interval
	return rounds > 0 && isNear(elapsed, rounds*interval)
}
