package replica

import (
	"cmp"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// This file joins two copies of a series, so that the gap between them is from a half to one and a half of its interval.
// A term begins at one time for the whole target, but each of its scrapes and groups of rules has times of its own.
//
// A Watch sees only beats. So a choice may depend on a later sample of the series only up to a lag into a term. See awaitsSeries.

// copyIn returns a replica's copy, which is empty if it has none.
func copyIn(copies []*copyOf, line *timeline, replica string) *copyOf {
	i := slices.IndexFunc(copies, func(c *copyOf) bool { return c.line == line && c.replica == replica })
	if i < 0 {
		return &copyOf{replica: replica, line: line}
	}
	return copies[i]
}

// bridges returns the heirs' samples from just before their terms, where the former leader's next does not come in time.
func bridges(copies []*copyOf, line *timeline, span pane.Span) []pick {
	var picks []pick
	for _, t := range line.reachingInto(span) {
		heir := copyIn(copies, line, t.replica)
		for _, s := range heir.between(max(t.earliest, t.since), t.from-1) {
			former := copyIn(copies, line, line.at(s.T).replica)
			if isLive(s) && former.shortIntervalAt(s.T) > 0 && len(former.between(s.T, t.from-1)) == 0 && !line.isUndoneAt(t, s.T) {
				picks = append(picks, pick{Sample: s, copy: heir})
			}
		}
	}
	return picks
}

// isUndoneAt reports whether a further election has taken all of a term from its leader, soon enough to change an earlier time.
// No change of leader is then left to bridge there.
func (l *timeline) isUndoneAt(t term, at int64) bool {
	return slices.ContainsFunc(l.won, func(later term) bool {
		return later.replica != t.replica && t.wonAt < later.wonAt && later.wonAt <= at+backdate && later.from <= at
	})
}

// isOverturnedFor reports whether a further election has taken from the heir the sample that would replace a pick.
// The pick then stays, or its round would be lost. If that election comes too late to change the pick's time, the heir's sample fills in.
func (p pick) isOverturnedFor(t term, heir *copyOf) bool {
	replacement := t.from
	if next := p.successorsIn(t, heir); len(next) > 0 {
		replacement = next[0].T
	}
	return slices.ContainsFunc(heir.line.won, func(later term) bool {
		return later.replica != t.replica && t.wonAt < later.wonAt && later.wonAt <= p.T+backdate && later.from <= replacement
	})
}

// successorsIn returns the heir's first samples in a term, as far as they may decide whether a pick before it is shown.
func (p pick) successorsIn(t term, heir *copyOf) samples {
	return heir.between(t.from, min(t.from+lag, p.T+backdate))
}

// isReplacedIn reports whether a pick is of a former leader's round that may have come in part, and the heir has that round too.
// That happens where the heir is too new for its term to begin earlier.
func (p pick) isReplacedIn(t term, heir *copyOf) bool {
	if !isLive(p.Sample) || p.copy.replica == t.replica || p.T < max(t.earliest, t.doubtful) || p.T >= t.from {
		return false
	}
	interval := p.copy.shortIntervalAt(p.T)
	next := p.successorsIn(t, heir)
	if len(next) == 0 {
		goesOn := p.copy.liveBetween(t.partial+1, min(t.from+lag, p.T+backdate))
		return !goesOn && !heir.witness().owesAt(t.from) && interval <= lag && t.from-p.T < interval/2
	}
	return next[0].T-p.T < interval/2
}

// reachingInto returns the terms, as they were won, that may change what a span shows before their start.
func (l *timeline) reachingInto(span pane.Span) []term {
	var terms []term
	for _, t := range l.won {
		if t.earliest < t.from && t.earliest <= span.To && t.from > span.From {
			terms = append(terms, t)
		}
	}
	return terms
}

// isAboutToLose reports whether another replica's election may change what is shown of a replica at a time.
func (l *timeline) isAboutToLose(replica string, t int64) bool {
	return slices.ContainsFunc(l.reachingInto(pane.Span{From: t, To: t}), func(next term) bool { return next.replica != replica })
}

// withoutRepeats leaves out each pick that is of the same round as the one before it.
func withoutRepeats(picks []pick) []pick {
	kept := make([]pick, 0, len(picks))
	for i, p := range picks {
		if i == 0 || !p.repeats(picks[i-1]) {
			kept = append(kept, p)
		}
	}
	return kept
}

// repeats reports whether a pick follows one of another copy within half an interval.
func (p pick) repeats(before pick) bool {
	if p.aligned && before.aligned || p.copy == before.copy || !isLive(p.Sample) || !isLive(before.Sample) {
		return false
	}
	former, own := before.copy.intervalAt(before.T), p.copy.intervalAt(p.T)
	if former == 0 && own == 0 {
		own = p.copy.witness().intervalAt(p.T)
	}
	return p.T-before.T < min(cmp.Or(former, own), cmp.Or(own, former))/2
}
