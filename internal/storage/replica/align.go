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
// That holds for a short round too, and for one that was left out and rescued. Only a series that it has nothing of may fill in.
// What is shown at a time depends on no later sample of the series than a join does, so a Watch needs to know nothing of this.

// edgeRounds is for how many intervals an edge is near. Another replica sees it within one, and a join can pass over two.
const edgeRounds = 3

// edge is the time just after a series begins or ends.
type edge struct {
	span pane.Span
	group
	copies []*copyOf
}

// edgeAt returns the edge at a time of a series that a pick shows, or none if that round's group is unknown.
func edgeAt(copies []*copyOf, round pick, t int64) []edge {
	g, found := round.copy.line.groupAt(round.copy.replica, round.T)
	if !found || t >= g.knownUntil {
		return nil
	}
	span := pane.Span{From: t, To: min(t+edgeRounds*min(g.interval, lookback), g.knownUntil-1)}
	return []edge{{span: span, group: g, copies: copies}}
}

// edgesOf returns those of a series at which its group is known, in order.
func edgesOf(copies []*copyOf, picks []pick) (edges []edge) {
	for _, c := range copies {
		sent := c.withSpare().samples
		for i, s := range sent {
			begins := i == 0 || !isLive(sent[i-1]) || sent[i-1].T < s.T-lookback
			if p := (pick{Sample: s, copy: c}); begins || !isLive(s) || p.isLastAtJoin(copies) {
				edges = append(edges, edgeAt(copies, p, s.T)...)
			}
		}
	}
	for i, p := range picks {
		if p.copy == nil && i > 0 && picks[i-1].copy != nil {
			edges = append(edges, edgeAt(copies, picks[i-1], p.T)...) // The merge has ended the series, perhaps with no replica's marker.
		}
	}
	slices.SortStableFunc(edges, func(a, b edge) int { return cmp.Compare(a.span.From, b.span.From) })
	return edges
}

// returnsOf returns an edge for each time that a replica comes back while a series is shown. It writes no marker if that has ended meanwhile.
func returnsOf(copies []*copyOf, picks []pick) (edges []edge) {
	line := copies[0].line
	for _, w := range line.witnesses {
		for _, t := range line.starts[w.replica] {
			if last, found := lastAt(picks, t); found && isLive(last.Sample) {
				edges = append(edges, edgeAt(copies, last, t)...)
			}
		}
	}
	return edges
}

// isLastAtJoin reports whether a pick is from just before a term whose leader lacks the series, or ends it at once.
// The join then cannot tell whether a later round takes the pick's place, so the series' edge is that pick.
func (p pick) isLastAtJoin(copies []*copyOf) bool {
	line := p.copy.line
	return slices.ContainsFunc(line.reachingInto(pane.Span{From: p.T, To: p.T}), func(next term) bool {
		later := p.successorsIn(next, copyIn(copies, line, next.replica))
		if next.replica == p.copy.replica {
			return len(later) > 0 && !isLive(later[0])
		}
		return len(later) == 0
	})
}

// withEnds aligns a series' picks, and adds the markers that end it.
func withEnds(copies []*copyOf, picks []pick) []pick {
	isOfOtherTarget := func(c *copyOf) bool { return c.line != copies[0].line }
	if len(copies) == 0 || len(copies[0].line.witnesses) < 2 || slices.ContainsFunc(copies, isOfOtherTarget) {
		return union(picks, endings(copies, picks))
	}
	for _, e := range edgesOf(copies, picks) {
		picks = e.removeOthers(e.addSamples(picks))
	}
	for _, e := range returnsOf(copies, picks) {
		picks = e.addMarker(picks)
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
		isPutOff := found && !isLive(p.Sample) && e.standsIn(last)
		if found && last.T == p.T && !isPutOff || p.copy != nil && !e.isRound(p) {
			return false
		}
		if isLive(p.Sample) {
			return !e.fillsInForShort(p)
		}
		if !found || p.T >= last.T+2*e.interval {
			return false
		}
		own, hasSample := e.sampleOf(last.copy, last.T)
		if !isPutOff && (!hasSample || !isLive(own.Sample)) {
			return false // It is late already.
		}
		ends = append(ends, p.T)
		return true
	})
	for _, t := range ends {
		if next := e.nextAfter(t); shownAt(picks, t) && (isLive(next.Sample) || shownAt(picks, next.T)) {
			picks = union(picks, []pick{next})
		}
	}
	return picks
}

// fillsInForShort reports whether a pick continues its copy's series, after a round that is shown and does not tell of it.
func (e edge) fillsInForShort(p pick) bool {
	n := picksThrough(e.shown, p.T)
	return n > 0 && !e.tells(e.shown[n-1]) && p.copy.hasSentBetween(p.T-e.interval*3/2, p.T-1)
}

// isRound reports whether a pick is of one of the group's rounds. The marker of a target that was removed is not.
func (e edge) isRound(p pick) bool {
	return copyIn(e.rounds, p.copy.line, p.copy.replica).liveBetween(p.T, p.T)
}

// nextAfter returns what the series has at the first round that is shown after a time, and tells of it.
// If there is none for two intervals, the series ends then.
func (e edge) nextAfter(t int64) pick {
	last, _ := lastAt(e.shown, t)
	latest := min(last.T+2*e.interval, e.knownUntil)
	i := picksThrough(e.shown, t)
	for i < len(e.shown) && e.shown[i].T <= latest && (!e.tells(e.shown[i]) || e.standsIn(e.shown[i])) {
		i++
	}
	if i == len(e.shown) || e.shown[i].T > latest {
		return pick{Sample: marker(latest)}
	}
	if own, found := e.sampleOf(e.shown[i].copy, e.shown[i].T); found {
		return own
	}
	return pick{Sample: marker(e.shown[i].T)}
}

// decisive returns the rounds that are shown in the edge's span, and that may begin or end the series.
func (e edge) decisive() (rounds []pick) {
	for _, round := range e.shown[picksThrough(e.shown, e.span.From-1):picksThrough(e.shown, e.span.To)] {
		if !e.standsIn(round) && e.isAgreedAt(round.T) {
			rounds = append(rounds, round)
		}
	}
	return rounds
}

// standsIn reports whether a follower's short round is shown only because no other replica has made it.
// It then only continues series, since it could have a new label and lack the old one's marker.
func (e edge) standsIn(round pick) bool {
	c := round.copy
	hasMadeIt := func(other *copyOf) bool {
		return other != c && other.hasSentBetween(round.T-e.interval+1, round.T)
	}
	return round.rescued && c.witness().isShortAt(round.T) && c.line.at(round.T).replica != c.replica && !slices.ContainsFunc(e.rounds, hasMadeIt)
}

// tells reports whether a round tells whether the series is there. A short one that has nothing of it does not.
func (e edge) tells(round pick) bool {
	_, found := e.sampleOf(round.copy, round.T)
	return found || !round.copy.witness().isShortAt(round.T)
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
			sent := slices.Concat(c.between(e.span.From, round.T), c.spare.between(e.span.From, round.T))
			return slices.ContainsFunc(sent, series.Sample.Stale)
		}
		own := copyIn(e.copies, round.copy.line, round.copy.replica)
		neverHadIt := !own.hasSentBetween(round.T-lookback, round.T) && e.tells(round)
		if shownAt(picks, round.T) && (neverHadIt || slices.ContainsFunc(e.copies, hasEnded)) {
			picks = union(picks, []pick{{Sample: marker(round.T)}}) // A sample of that round goes before it.
		}
	}
	return picks
}

// sampleOf returns the series' sample or marker at a replica's round.
func (e edge) sampleOf(rounds *copyOf, t int64) (pick, bool) {
	c := copyIn(e.copies, rounds.line, rounds.replica)
	s, found := c.newest(t, t)
	if !found {
		s, found = c.spare.newest(t, t)
	}
	return pick{Sample: s, copy: c, aligned: true}, found
}

// isAgreedAt reports whether the replicas' last rounds up to a time differ only in when they saw the edge, and no scrape has failed.
// Otherwise the rules that fill in single series decide.
func (e edge) isAgreedAt(t int64) bool {
	recent := pane.Span{From: t - e.interval - (edgeRounds-1)*min(e.interval, lookback), To: t}
	having := pane.Span{From: math.MaxInt64, To: math.MinInt64}
	for _, c := range e.copies {
		if anyIn(c.partial, recent) {
			return false // The other buckets of its histogram decide.
		}
		for _, s := range c.between(recent.From, recent.To) {
			if !isLive(s) {
				continue
			}
			if !e.isRound(pick{Sample: s, copy: c}) && !c.witness().isShortAt(s.T) {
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
		case e.interval > lookback:
			return !c.liveBetween(round.T, round.T)
		case !found:
			return round.T > having.From+lag
		case !isLive(last) || last.T < b.since: // A replica that restarts writes no marker.
			return round.T < having.To-lag
		}
		return last.T < round.T
	})
}
