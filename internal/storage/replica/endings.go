package replica

import (
	"cmp"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// This file has the staleness markers that a merge adds, so that a series does not count beside its successor.

// continuesIn reports whether a new leader has the series as its term begins. One that has only just started has
// some time in which to show it. A bucket whose rounds are left out goes on, with another replica's.
// So does any series if the leader owes some, since this may be one of those.
func (c *copyOf) continuesIn(t term) bool {
	start := max(t.since, t.from-lookback)
	known := c.between(start, t.from)
	if len(known) == 0 {
		return len(c.between(t.from, t.since+lag)) > 0 || c.hidesAny(start, t.from+lag) || c.witness().owesAt(t.from)
	}
	newest := known[len(known)-1]
	return newest.T == t.from || isLive(newest)
}

// endIn returns the marker that ends a series after its last pick, unless a new leader has it in its first round.
func (c *copyOf) endIn(t term, last pick) []pick {
	leader := last.copy.line.witness(t.replica)
	first, _ := leader.beatAt(t.from)
	interval := cmp.Or(last.copy.shortIntervalAt(last.T), first.period)
	end := max(t.from, c.firstRoundIn(t, last))
	if end >= min(t.to, last.T+lookback) || c.liveBetween(t.from, max(end, t.from+min(interval, lag)-1)) {
		return nil
	}
	return []pick{{Sample: marker(end)}}
}

// firstRoundIn returns when a new leader would first sample a series that it lacks, and so shows any successor.
// That is the start of its term, if nothing tells.
func (c *copyOf) firstRoundIn(t term, last pick) int64 {
	known := c.between(t.since, t.from)
	if n := len(known); n > 1 {
		ended, interval := pick{Sample: known[n-1], copy: c}, known[n-1].T-known[n-2].T
		if ended.T+interval+jitter > t.from+lag {
			return ended.T + interval // A beat so late may not decide what is shown at the term's start.
		}
		if next, made := ended.nextRound(interval); made {
			return next
		}
	}
	if next := last.copy.between(t.from, t.from+lag); len(next) > 0 {
		if _, inPhase := last.copy.line.witness(t.replica).beatAt(next[0].T); inPhase {
			return next[0].T
		}
	}
	if interval := last.copy.intervalAt(last.T); interval > lag && !slices.ContainsFunc(known, series.Sample.Stale) {
		return t.since + interval
	}
	return t.from
}

// endings returns the markers that end a series which is still shown. The marker of a copy that fills in counts at once,
// and so does any if no copy is shown, for the sake of plain samples. Another copy's counts once all have been silent
// for an interval and a half, or the leader's sample is overdue, since a leader that restarts forgets which series it had.
func endings(copies []*copyOf, picks []pick) []pick {
	var markers []pick
	for _, c := range copies {
		for i, s := range c.samples {
			if isLive(s) {
				continue
			}
			if end, found := c.endsAtOmittedRound(i, copies); found && shownAt(picks, end) {
				markers = append(markers, pick{Sample: marker(end)})
				if last, _ := lastAt(picks, s.T); last.T < end {
					continue
				}
			}
			last, found := lastAt(picks, s.T)
			if fills := last.copy == c && c.line.at(last.T).replica != c.replica; fills || !found {
				markers = append(markers, pick{Sample: s, copy: c})
				continue
			}
			due := c.markerCountsAt(i, last)
			if shownAt(picks, due) && !anyLive(copies, s.T, due) {
				markers = append(markers, pick{Sample: marker(due)})
			}
		}
	}
	return markers
}

// markerCountsAt returns when the copy's marker with an index ends a series that nobody has had since, given the last pick before it.
func (c *copyOf) markerCountsAt(i int, last pick) int64 {
	end := c.samples[i].T
	if i == 0 || c.samples[i-1].T < end-lookback {
		return end + lag
	}
	// A marker may come at any moment after the last sample, and the replicas' intervals may differ.
	interval := max(end-c.samples[i-1].T, c.samples[:i].intervalAt(end))
	if last.copy != nil {
		interval = cmp.Or(last.copy.intervalAt(end), interval)
	}
	due := last.T + interval*5/4
	if next, made := last.nextRound(interval); made {
		due = next
	}
	switch {
	case c.acrossTargets:
		due = last.T + 2*interval // After an empty disk, a rule waits for a scrape.
	case interval > lag:
		due = min(due, max(end, last.T+flush)+interval) // Any successor fills in at the copy's next round.
	}
	return max(end, min(due, end+interval*3/2))
}

// endsAtOmittedRound returns the time of the leader's round between the copy's marker with an index and its sample before,
// if that round has neither a sample of the series nor a marker. The leader has then forgotten the series in a restart,
// or its queue is late, and the same round shows any successor.
func (c *copyOf) endsAtOmittedRound(i int, copies []*copyOf) (t int64, found bool) {
	if i == 0 || !isLive(c.samples[i-1]) || c.samples[i-1].T < c.samples[i].T-lookback {
		return 0, false
	}
	last, end := c.samples[i-1].T, c.samples[i].T
	for _, leader := range copyOfEach(c.line, copies) {
		if leader == c {
			continue
		}
		t, found := leader.omittedRound(c, last, end-last)
		isOmitted := found && len(leader.spare.between(t, t)) == 0 // A round that is left out may have the series.
		if isOmitted && t > last && t >= end-backdate && t < end && c.line.at(t).replica == leader.replica {
			return t, true
		}
	}
	return 0, false
}

// copyOfEach returns a copy for each replica of a target. It is empty if the replica lacks the series.
func copyOfEach(line *timeline, copies []*copyOf) []*copyOf {
	var all []*copyOf
	for _, w := range line.witnesses {
		all = append(all, copyIn(copies, line, w.replica))
	}
	return all
}

// omittedRound returns the time of the replica's first round of the series after a follower's last, if the copy has nothing of it.
func (c *copyOf) omittedRound(follower *copyOf, last, interval int64) (t int64, found bool) {
	w, followers := c.witness(), follower.between(last-lookback, last).intervalAt(last)
	own, known := c.newest(last-max(interval, lag), last)
	switch {
	case known && !isLive(own):
		return 0, false
	case known && own.T >= last-interval:
		t, found = w.beatNear(own.T + interval)
		// A marker that is stamped between two rounds tells no interval. The samples of a replica that missed a round show a multiple of it.
		isRegular := isNear(interval, cmp.Or(c.shortIntervalAt(last), followers, interval))
		if g, isKnown := c.line.groupAt(c.replica, own.T); isKnown {
			isRegular = isRegular || isNear(interval, g.interval) && copyIn(g.rounds, c.line, c.replica).liveBetween(t, t)
		}
		return t, found && isRegular && len(c.between(last+1, own.T+interval+jitter)) == 0
	default:
		t, found = c.roundAfter(follower, last, interval)
		if !found && known && own.T >= last-2*interval && isNear(interval, c.shortIntervalAt(last)) {
			t, found = w.beatNear(own.T + 2*interval) // It missed the round before, in a restart that was too short for a break.
		}
		return t, found && isNear(interval, followers) && len(c.between(last+1, t+jitter)) == 0
	}
}

// roundAfter returns the replica's first round of a series' group within an interval after a follower's.
// There is none if the replicas make their rounds at the same times.
func (c *copyOf) roundAfter(follower *copyOf, last, interval int64) (t int64, found bool) {
	g, isKnown := c.line.groupAt(follower.replica, last)
	if _, isInPhase := c.witness().beatAt(last); isInPhase || !isKnown {
		return c.witness().roundAfter(last, interval)
	}
	later := copyIn(g.rounds, c.line, c.replica).between(last+1, last+interval)
	switch {
	case len(later) > 0:
		return later[0].T, true
	case c.witness().owesAtLastBeat(last):
		return c.witness().roundAfter(last, interval) // Its `up` may have been late for too long to tell its rounds.
	}
	return 0, false
}

// isNear reports whether two intervals differ only by jitter. An unknown one is 0.
func isNear(interval, other int64) bool {
	return other > 0 && max(interval-other, other-interval) <= 2*jitter
}

// nextRound returns the time of the beat that a pick's replica has an interval after it, if there is one and it leads then.
func (p pick) nextRound(interval int64) (t int64, made bool) {
	if p.copy == nil {
		return 0, false
	}
	w := p.copy.witness()
	i := w.beatsThrough(p.T + max(interval-jitter-1, 0))
	if i == len(w.beats) || w.beats[i].t > p.T+interval+jitter {
		return 0, false
	}
	return w.beats[i].t, p.copy.line.at(w.beats[i].t).replica == w.replica
}
