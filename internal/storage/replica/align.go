package replica

import (
	"cmp"
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// This file has a series begin and end at the rounds that are shown of its group.
//
// The rules that join two copies go by the series' own samples, of which one that begins or ends has too few. So near such an edge
// the group's rounds are merged as if they were a series that never ends, and the series shows what it has in just those rounds.
// What is shown at a time depends on no later sample of the series, so a Watch needs to know nothing of this.

// edgeRounds is for how many intervals an edge is near. Another replica sees it within one, and a join can pass over two.
const edgeRounds = 3

// edge is the time just after a series begins or ends.
type edge struct {
	span pane.Span
	group
	// shown are the group's rounds that a series with no edge would show.
	shown  []pick
	copies []*copyOf
}

// edgesOf returns those of a series at which its group is known, in order.
func edgesOf(copies []*copyOf, picks []pick) (edges []edge) {
	isOrdinary := func(c *copyOf) bool { return c.line == copies[0].line && len(c.hidden) == 0 }
	if len(copies) == 0 || len(copies[0].line.witnesses) < 2 || countFunc(copies, isOrdinary) < len(copies) {
		return nil
	}
	add := func(c *copyOf, round, t int64) {
		if e, found := edgeAt(c, round, t); found {
			e.copies = copies
			edges = append(edges, e)
		}
	}
	for _, c := range copies {
		for i, s := range c.samples {
			if i == 0 || !isLive(s) || !isLive(c.samples[i-1]) || c.samples[i-1].T < s.T-lookback {
				add(c, s.T, s.T)
			}
		}
	}
	for i, p := range picks {
		if p.copy == nil && i > 0 && picks[i-1].copy != nil {
			add(picks[i-1].copy, picks[i-1].T, p.T) // The merge has ended the series, perhaps with no replica's marker.
		}
	}
	slices.SortStableFunc(edges, func(a, b edge) int { return cmp.Compare(a.span.From, b.span.From) })
	return edges
}

// edgeAt returns the edge at a time of a series that a copy has at some round.
func edgeAt(c *copyOf, round, t int64) (edge, bool) {
	needed := widen(pane.Span{From: t, To: t}, nearReach, edgeRounds*lookback+backdate)
	if _, isRound := c.witness().beatAt(round); !isRound {
		return edge{}, false
	}
	g, found := c.line.groupAt(c.replica, round, needed)
	if !found {
		return edge{}, false
	}
	shown := withoutRepeats(join(g.rounds, needed))
	shown = slices.DeleteFunc(shown, func(p pick) bool { return !isLive(p.Sample) })
	return edge{span: pane.Span{From: t, To: min(t+edgeRounds*g.interval, g.knownUntil-1)}, group: g, shown: shown}, true
}

// withEnds aligns a series' picks, and adds the markers that end it.
func withEnds(copies []*copyOf, picks []pick) []pick {
	for _, e := range edgesOf(copies, picks) {
		picks = e.removeOthers(e.addSamples(picks))
	}
	// Which markers are needed depends on what is shown, and those then need aligning too.
	picks = union(picks, endings(copies, picks))
	for _, e := range edgesOf(copies, picks) {
		picks = e.removeOthers(e.addMarker(picks))
	}
	return picks
}

// removeOthers leaves out the picks of rounds that are not shown. A marker among them moves to the next round that is.
func (e edge) removeOthers(picks []pick) []pick {
	var ends []int64
	picks = slices.DeleteFunc(picks, func(p pick) bool {
		if !e.span.Has(p.T) || !e.isAgreedAt(p.T) {
			return false
		}
		last, found := lastAt(e.shown, p.T)
		if !found || last.T == p.T || p.T >= last.T+2*e.interval || p.copy != nil && !e.isRound(p) {
			return false
		}
		if isLive(p.Sample) {
			return true
		}
		own, hasSample := e.sampleOf(last.copy, last.T)
		if !hasSample || !isLive(own.Sample) {
			return false // It is late already.
		}
		ends = append(ends, p.T)
		return true
	})
	for _, t := range ends {
		if shownAt(picks, t) {
			picks = union(picks, []pick{e.nextAfter(t)})
		}
	}
	return picks
}

// isRound reports whether a pick is of one of the group's rounds. The marker of a target that was removed is not.
func (e edge) isRound(p pick) bool {
	return copyIn(e.rounds, p.copy.line, p.copy.replica).liveBetween(p.T, p.T)
}

// nextAfter returns what the series has at the first round that is shown after a time.
// If there is none for two intervals, the series ends then.
func (e edge) nextAfter(t int64) pick {
	last, _ := lastAt(e.shown, t)
	latest := min(last.T+2*e.interval, e.knownUntil)
	i := slices.IndexFunc(e.shown, func(round pick) bool { return round.T > t })
	if i < 0 || e.shown[i].T > latest {
		return pick{Sample: marker(latest)}
	}
	if own, found := e.sampleOf(e.shown[i].copy, e.shown[i].T); found {
		return own
	}
	return pick{Sample: marker(e.shown[i].T)}
}

// decisive returns the rounds that are shown in the edge's span, and that tell whether the series is there.
func (e edge) decisive() (rounds []pick) {
	for _, round := range e.shown {
		if e.span.Has(round.T) && !round.copy.witness().isShortAt(round.T) && e.isAgreedAt(round.T) {
			rounds = append(rounds, round)
		}
	}
	return rounds
}

// addSamples adds the series' samples of the rounds that are shown.
func (e edge) addSamples(picks []pick) []pick {
	var added []pick
	for _, round := range e.decisive() {
		if own, found := e.sampleOf(round.copy, round.T); found && isLive(own.Sample) {
			added = append(added, own)
		}
	}
	if len(added) == 0 {
		return picks
	}
	return union(added, picks)
}

// addMarker ends the series at a round that is shown without it, if some replica has just ended it,
// or if only another replica has had it.
func (e edge) addMarker(picks []pick) []pick {
	for _, round := range e.decisive() {
		hasEnded := func(c *copyOf) bool {
			return slices.ContainsFunc(c.between(e.span.From, round.T), series.Sample.Stale)
		}
		own := copyIn(e.copies, round.copy.line, round.copy.replica)
		hasHadIt := own.liveBetween(round.T-lookback, round.T)
		if shownAt(picks, round.T) && (!hasHadIt || slices.ContainsFunc(e.copies, hasEnded)) {
			picks = union(picks, []pick{{Sample: marker(round.T)}}) // A sample of that round goes before it.
		}
	}
	return picks
}

// sampleOf returns the series' sample or marker at a replica's round.
func (e edge) sampleOf(rounds *copyOf, t int64) (pick, bool) {
	c := copyIn(e.copies, rounds.line, rounds.replica)
	s, found := c.newest(t, t)
	return pick{Sample: s, copy: c}, found
}

// isAgreedAt reports whether the replicas' last rounds up to a time differ only in when they saw the edge, and no scrape has failed.
// Otherwise the rules that fill in single series decide.
func (e edge) isAgreedAt(t int64) bool {
	recent := pane.Span{From: t - edgeRounds*e.interval, To: t}
	having := pane.Span{From: math.MaxInt64, To: math.MinInt64}
	for _, c := range e.copies {
		for _, s := range c.between(recent.From, recent.To) {
			if !isLive(s) {
				continue
			}
			if !e.isRound(pick{Sample: s, copy: c}) {
				return false // The series is not of this group after all.
			}
			having = pane.Span{From: min(having.From, s.T), To: max(having.To, s.T)}
		}
	}
	for _, rounds := range e.rounds {
		hasFailed := func(up samples) bool { return up.between(recent.From, recent.To).fail() }
		if slices.ContainsFunc(rounds.witness().ups, hasFailed) || e.omits(rounds, having) {
			return false
		}
	}
	return true
}

// omits reports whether a replica has a whole round without the series, between times at which some replica has it.
// It may see the series begin a lag later than another, or end a lag earlier.
func (e edge) omits(rounds *copyOf, having pane.Span) bool {
	if having.Empty() {
		return false
	}
	c := copyIn(e.copies, rounds.line, rounds.replica)
	return slices.ContainsFunc(rounds.between(having.From+1, having.To-1), func(round series.Sample) bool {
		last, found := c.newest(round.T-lookback, round.T)
		b, _ := rounds.witness().beatAt(round.T)
		switch {
		case rounds.witness().isShortAt(round.T):
			return false
		case !found:
			return round.T > having.From+lag
		case !isLive(last) || last.T < b.since: // A replica that restarts writes no marker.
			return round.T < having.To-lag
		}
		return last.T < round.T
	})
}
