package replica

import (
	"cmp"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// This file finds the rounds of one scrape or group of rules among a target's beats, on every replica.
// It looks at no series but `up`, so all the series of a group get the same result.

// group is one scrape or group of rules of a target.
type group struct {
	interval int64
	// rounds has a copy for each replica, with a sample at each of its rounds.
	rounds []*copyOf
	// knownUntil is when a replica comes whose rounds of the group are not known.
	knownUntil int64
}

// groupAt returns the group of a replica's round, with its rounds in a span. Only what was stored up to that round decides which
// group it is. There is none if that is unclear, or if its interval is over a lookback.
func (l *timeline) groupAt(replica string, t int64, span pane.Span) (g group, found bool) {
	own := l.witness(replica)
	if i := slices.IndexFunc(own.ups, func(up samples) bool { return up.liveBetween(t, t) }); i >= 0 {
		g = l.scrapeGroup(own.upNames[i], t, span)
	} else {
		g = l.scheduledGroup(own, t, span)
	}
	return g, g.interval > 0 && g.interval <= lookback && len(g.rounds) > 1
}

// scrapeGroup returns the group of the scrapes that have some `up` series.
// That series may be in a late queue, so a beat that keeps to its last sample's cadence is a round too.
func (l *timeline) scrapeGroup(name uint64, t int64, span pane.Span) (g group) {
	for _, w := range l.witnesses {
		if interval := w.upNamed(name).shortIntervalAt(t); interval > 0 {
			g.interval = min(cmp.Or(g.interval, interval), interval)
		}
	}
	if g.interval == 0 {
		return group{}
	}
	g.interval, g.knownUntil = inSeconds(g.interval), farFuture
	for _, w := range l.witnesses {
		up := w.upNamed(name)
		if up.last(t) < 0 && !w.isAwayAt(t) {
			return group{}
		}
		g.rounds = append(g.rounds, l.roundsOf(w, span, func(t int64) bool {
			if near := up.between(t-jitter, t+jitter); len(near) > 0 {
				return near.liveBetween(t, t) // Another group's beat may be just as near.
			}
			i := up.last(t)
			return i >= 0 && isLive(up[i]) && cadence{round: up[i].T, interval: g.interval}.has(t)
		}))
	}
	return g
}

// upNamed returns the `up` series whose labels have some hash, or nil.
func (w *witness) upNamed(name uint64) samples {
	if i := slices.Index(w.upNames, name); i >= 0 {
		return w.ups[i]
	}
	return nil
}

// isAwayAt reports whether the replica is silent at a time, or has yet to come.
func (w *witness) isAwayAt(t int64) bool {
	n := w.beatsThrough(t)
	return n == 0 || w.beats[n-1].until() < t
}

// scheduledGroup returns the group of a round that has no `up`. Replicas evaluate a rule at the same times.
// Failing that, two schedules are of one group if each is its replica's only one with that interval.
// That holds only up to a lag, since a slower schedule is proved too seldom for all of a group's edges to pair it alike.
func (l *timeline) scheduledGroup(own *witness, t int64, span pane.Span) (g group) {
	all := make([][]cadence, len(l.witnesses))
	for r, w := range l.witnesses {
		all[r] = w.cadencesAt(t)
	}
	known := slices.Concat(all...)
	first := slices.IndexFunc(known, func(s cadence) bool { return s.has(t) })
	if first < 0 {
		return group{}
	}
	ours := known[first]
	hasInterval := func(s cadence) bool { return s.interval == ours.interval }
	isOnlyOne := countFunc(all[slices.Index(l.witnesses, own)], hasInterval) == 1

	g.interval, g.knownUntil = ours.interval, farFuture
	for r, w := range l.witnesses {
		theirs := ours
		switch {
		case w == own || w.keeps(ours, t):
		case isOnlyOne && ours.interval <= lag && countFunc(all[r], hasInterval) == 1:
			theirs = all[r][slices.IndexFunc(all[r], hasInterval)]
		case w.beatsThrough(t) == w.beatsThrough(t-nearReach):
			if next := w.beatsThrough(t); next < len(w.beats) {
				g.knownUntil = min(g.knownUntil, w.beats[next].t)
			}
			continue
		default:
			return group{}
		}
		g.rounds = append(g.rounds, l.roundsOf(w, span, func(t int64) bool {
			// The cadence may be that of a scrape whose `up` was lost for a while, or a scrape may be just as near as the round.
			isAlone := w.beatsThrough(t+jitter)-w.beatsThrough(t-jitter-1) == 1
			return theirs.has(t) && (isAlone || w.scrapeAt(t) == nil)
		}))
	}
	return g
}

// roundsOf makes a copy of those of a replica's beats in a span that are a group's rounds. Like any other, it lacks those that are passed over.
func (l *timeline) roundsOf(w *witness, span pane.Span, isRound func(t int64) bool) *copyOf {
	rounds := &copyOf{replica: w.replica, line: l}
	for _, b := range w.beats[w.beatsThrough(span.From-1):w.beatsThrough(span.To)] {
		if isRound(b.t) && !w.isPassedOverIn(pane.Span{From: b.t, To: b.t}) {
			rounds.samples = append(rounds.samples, series.Sample{T: b.t})
		}
	}
	return rounds
}

// cadence is the times that are a whole number of intervals from a round.
type cadence struct{ round, interval int64 }

func (s cadence) has(t int64) bool {
	offset := max(t-s.round, s.round-t) % s.interval
	return min(offset, s.interval-offset) <= jitter
}

// keeps reports whether the replica has lately made two rounds of a cadence in a row, with no `up`.
func (w *witness) keeps(s cadence, t int64) bool {
	return slices.ContainsFunc(w.beats[w.beatsThrough(t-nearReach):w.beatsThrough(t)], func(b beat) bool {
		if !s.has(b.t) || w.scrapeAt(b.t) != nil {
			return false
		}
		_, follows := w.beatNear(b.t - s.interval)
		return follows
	})
}

// cadencesAt returns the cadences that the replica's beats with no `up` have lately kept to. An exporter's own stamps are of none.
func (w *witness) cadencesAt(t int64) (found []cadence) {
	for _, b := range slices.Backward(w.beats[w.beatsThrough(t-nearReach):w.beatsThrough(t)]) {
		isKnown := slices.ContainsFunc(found, func(s cadence) bool { return s.has(b.t) })
		if b.interval > 0 && isSchedule(b.interval) && !isKnown && w.scrapeAt(b.t) == nil {
			found = append(found, cadence{round: b.t, interval: inSeconds(b.interval)})
		}
	}
	return found
}

func countFunc[T any](all []T, counts func(T) bool) (n int) {
	for _, one := range all {
		if counts(one) {
			n++
		}
	}
	return n
}
