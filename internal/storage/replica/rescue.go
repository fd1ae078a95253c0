package replica

import (
	"cmp"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// The rules that join, fill in and leave out rounds expect a sound leader. Where it is short, a round that they choose
// may lack a series which the round that they pass by has. This file shows such samples, so that a series loses no round.
// It is a merge's last step. It looks as far ahead as a write may revise, so no earlier sample may depend on it.

// withRescued adds the samples that continue a series near graded rounds, where it would otherwise have none for an interval.
// Of several copies that could give one, the first by name does.
func withRescued(copies []*copyOf, picks []pick) []pick {
	isGraded := func(w *witness) bool { return len(w.short)+len(w.owing) > 0 }
	if !slices.ContainsFunc(copies, func(c *copyOf) bool { return slices.ContainsFunc(c.line.witnesses, isGraded) }) {
		return picks
	}
	all := make([]*copyOf, len(copies))
	for n, c := range copies {
		all[n] = c.withSpare()
	}
	var rescued []pick
	for n, c := range all {
		for i, s := range c.samples {
			if i == 0 || !isLive(s) || !isLive(c.samples[i-1]) || !c.isInDoubtAt(s.T) {
				continue
			}
			round := pane.Span{From: c.samples[i-1].T + 1, To: s.T}
			if s.T-round.From < longestRound && c.isNeededIn(round, all, picks) && !anyLive(all[:n], round.From, s.T) {
				rescued = append(rescued, pick{Sample: s, copy: copies[n]})
			}
		}
	}
	if len(rescued) == 0 {
		return picks
	}
	return withoutRepeats(union(picks, rescued))
}

// isInDoubtAt reports whether the copy's round at a time is graded, or a round that may be shown in its place is.
// That is the leader's last, or the first of an heir whose election reaches back to then.
func (c *copyOf) isInDoubtAt(t int64) bool {
	beginsOwing := func(next term) bool { return c.line.witness(next.replica).owesAt(next.from) }
	return c.witness().owesAt(t) || c.line.witness(c.line.at(t).replica).owesAtLastBeat(t) ||
		slices.ContainsFunc(c.line.reachingInto(pane.Span{From: t, To: t}), beginsOwing)
}

// withSpare returns the copy with its samples of the rounds that are left out.
func (c *copyOf) withSpare() *copyOf {
	whole := *c
	if len(c.spare) > 0 {
		whole.samples = slices.Concat(c.samples, c.spare)
		slices.SortFunc(whole.samples, func(a, b series.Sample) int { return cmp.Compare(a.T, b.T) })
	}
	return &whole
}

// isNeededIn reports whether the copy's sample at the end of a round is needed, given the time since its sample before.
func (c *copyOf) isNeededIn(round pane.Span, all []*copyOf, picks []pick) bool {
	if c.witness().owesAt(round.To) && c.line.isReplacedByShort(c.witness(), round.To) {
		round.From += (round.To - round.From) / 2 // No later round will serve, so only one that this repeats can.
		return c.isLostIn(round, picks)
	}
	owes := func(w *witness) bool { return w.replica != c.replica && w.owesAtLastBeat(round.To) }
	isInWholeRound := func(other *copyOf) bool {
		last, found := other.newest(round.From, round.To)
		return other != c && found && !other.witness().isShortAt(last.T)
	}
	return slices.ContainsFunc(c.line.witnesses, owes) && !slices.ContainsFunc(all, isInWholeRound) && c.isLostIn(round, picks)
}

// isLostIn reports whether a series has no pick in a span, though it has not ended. One that has not been shown for a longest round
// must have lasted as long as any that fills in.
func (c *copyOf) isLostIn(span pane.Span, picks []pick) bool {
	n := picksThrough(picks, span.To)
	if n == 0 || picks[n-1].T < span.To-longestRound {
		return c.liveBetween(span.To-longestRound, span.To-lookback-lag)
	}
	return picks[n-1].T < span.From && isLive(picks[n-1].Sample)
}

// isReplacedByShort reports whether another replica has a short round with the same interval just after one of a replica's.
func (l *timeline) isReplacedByShort(w *witness, t int64) bool {
	round, _ := w.beatAt(t)
	until := t + min(cmp.Or(round.interval, backdate), backdate)
	for _, other := range l.witnesses {
		for _, later := range other.short.between(t+1, until) {
			b, _ := other.beatAt(later.T)
			if other != w && other.isShortAt(later.T) && (b.interval == round.interval || isNear(b.interval, round.interval)) {
				return true
			}
		}
	}
	return false
}

// mayBeRescuedIn reports whether the copy has a sample in a span that withRescued may add.
func (c *copyOf) mayBeRescuedIn(span pane.Span) bool {
	return len(c.spare.between(span.From, span.To)) > 0
}
