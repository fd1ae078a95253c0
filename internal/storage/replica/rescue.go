package replica

import (
	"cmp"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// The rules that join, fill in and leave out rounds expect a sound leader. Where it is short, a round that they choose
// may lack a series which the round that they pass by has. This file keeps an invariant whatever they chose:
// near graded rounds, a series that one replica goes on sending never lacks a sample for two intervals.
//
// So a sample is shown if its series has had none since that copy's sample before. It waits only for another replica's
// round that is whole and due within half an interval, and a grade ends the wait if that round comes short or not at all.
//
// It is a merge's last step. It looks as far ahead as a write may revise, so no earlier sample may depend on it.

// withRescued adds to a series the samples that it would otherwise lose, and the markers that end those.
func withRescued(copies []*copyOf, picks []pick) []pick {
	rescued := slices.DeleteFunc(rescues(copies, picks), func(p pick) bool { return p.isLeftToGroup(copies, picks) })
	if len(rescued) == 0 {
		return picks
	}
	picks = addRescues(picks, rescued)
	ended := withEnds(copies, slices.Clone(picks))
	var markers []pick
	for _, p := range ended {
		if last, found := lastAt(picks, p.T); found && last.rescued && !isLive(p.Sample) {
			markers = append(markers, p)
		}
	}
	return union(picks, markers)
}

// addRescues adds some picks. Of two that are of one round the first stays, as in withoutRepeats.
func addRescues(picks, rescued []pick) []pick {
	picks = union(picks, rescued)
	kept := make([]pick, 0, len(picks))
	for i, p := range picks {
		if i == 0 || !p.rescued && !picks[i-1].rescued || !p.repeats(picks[i-1]) {
			kept = append(kept, p)
		}
	}
	return kept
}

// rescues returns the samples that some picks lose, of any round.
func rescues(copies []*copyOf, picks []pick) (rescued []pick) {
	isGraded := func(w *witness) bool { return len(w.short)+len(w.owing) > 0 }
	if !slices.ContainsFunc(copies, func(c *copyOf) bool { return slices.ContainsFunc(c.line.witnesses, isGraded) }) {
		return nil
	}
	all := make([]*copyOf, len(copies))
	for n, c := range copies {
		all[n] = c.withSpare()
	}
	for n, c := range all {
		for i, s := range c.samples {
			if r, continues := c.rescueOf(i); continues && r.isNeeded(all, n, picks) {
				rescued = append(rescued, pick{Sample: s, copy: copies[n], rescued: true})
			}
		}
	}
	return rescued
}

// isLeftToGroup reports whether a series has the last round that is shown of its group, and other replicas have it too.
// The group's rounds have had their own rescue, and a second would put the series out of step with them.
func (p pick) isLeftToGroup(copies []*copyOf, picks []pick) bool {
	g, isKnown := p.copy.line.groupAt(p.copy.replica, p.T)
	if !isKnown || p.T >= g.knownUntil {
		return false
	}
	hasIt := func(c *copyOf) bool {
		return c != p.copy && c.hasSentBetween(p.T-g.interval+1, p.T)
	}
	rounds, own := picksThrough(g.shown, p.T), picksThrough(picks, p.T)
	return rounds > 0 && own > 0 && g.shown[rounds-1].T == picks[own-1].T && slices.ContainsFunc(copies, hasIt)
}

// rescue is a copy's sample that continues its series, and so may be needed.
type rescue struct {
	copy *copyOf
	// round is from just after the copy's sample before, up to this one.
	round pane.Span
}

// rescueOf returns that of the copy's sample with an index, if it continues the series.
func (c *copyOf) rescueOf(i int) (_ rescue, continues bool) {
	if i <= 0 || !isLive(c.samples[i]) || !isLive(c.samples[i-1]) {
		return rescue{}, false
	}
	round := pane.Span{From: c.samples[i-1].T + 1, To: c.samples[i].T}
	isTorn := anyIn(c.partial, pane.Span{From: round.To, To: round.To})
	return rescue{copy: c, round: round}, round.To-round.From < longestRound && !isTorn
}

// isNeeded reports whether some picks need the sample. Its copy has the index n among all.
func (r rescue) isNeeded(all []*copyOf, n int, picks []pick) bool {
	c, w, t := r.copy, r.copy.witness(), r.round.To
	isLastChance := w.owesAt(t) && c.line.isReplacedByShort(w, t)
	if c.line.hasSubstituteIn(w, pane.Span{From: t, To: t}) || isLastChance && !anyLive(all[:n], r.round.From, t) {
		return c.isLostIn(r.secondHalf(), picks) // No later round will serve, so only one that this repeats can.
	}
	otherOwes := slices.ContainsFunc(c.line.witnesses, func(other *witness) bool { return other != w && other.owesAtLastBeat(t) })
	isNearGrades := isLastChance || r.isShort() || otherOwes && c.isInDoubtAt(t)
	if !isNearGrades || !c.isLostIn(r.round, picks) {
		return false
	}
	for m, other := range all {
		rival, continues := other.rescueOf(other.last(t))
		if m == n || !continues || !r.round.Has(rival.round.To) {
			continue
		}
		goesFirst := m < n
		if r.isShort() != rival.isShort() {
			goesFirst = r.isShort()
		}
		isDueSoon := !isLastChance && !r.secondHalf().Has(rival.round.To)
		isAwaited := isDueSoon && (goesFirst || r.isShort() && c.line.at(t).replica == other.replica)
		if isAwaited || goesFirst && other.isLostIn(rival.round, picks) {
			return false
		}
	}
	return true
}

func (r rescue) isShort() bool { return r.copy.witness().isShortAt(r.round.To) }

func (r rescue) secondHalf() pane.Span {
	return pane.Span{From: r.round.From + (r.round.To-r.round.From)/2, To: r.round.To}
}

// hasSubstituteIn reports whether a graded round of a replica in a span takes the place of one that another has missed.
func (l *timeline) hasSubstituteIn(w *witness, span pane.Span) bool {
	return slices.ContainsFunc(l.witnesses, func(other *witness) bool {
		isOpen := func(round series.Sample) bool {
			return w.owesAt(round.T) && len(other.completed.between(round.T, round.T)) == 0
		}
		return other != w && slices.ContainsFunc(other.missed.between(span.From, span.To), isOpen)
	})
}

// isInDoubtAt reports whether the copy's round at a time is graded, or a round that may be shown in its place is.
// That is the leader's last, or the first of an heir whose election reaches back to then.
func (c *copyOf) isInDoubtAt(t int64) bool {
	beginsOwing := func(next term) bool { return c.line.witness(next.replica).owesAt(next.from) }
	return c.witness().owesAt(t) || c.line.witness(c.line.at(t).replica).owesAtLastBeat(t) ||
		slices.ContainsFunc(c.line.reachingInto(pane.Span{From: t, To: t}), beginsOwing)
}

// hasSentBetween is liveBetween with the rounds that are left out too.
func (c *copyOf) hasSentBetween(from, to int64) bool {
	return c.liveBetween(from, to) || c.spare.liveBetween(from, to)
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

// isLostIn reports whether a series has no pick in a span, though it has not ended. One that has not been shown for a longest round
// must have lasted as long as any that fills in.
func (c *copyOf) isLostIn(span pane.Span, picks []pick) bool {
	n := picksThrough(picks, span.To)
	if n == 0 || picks[n-1].T < span.To-longestRound {
		return c.liveBetween(span.To-longestRound, span.To-lookback-lag)
	}
	return picks[n-1].T < span.From && isLive(picks[n-1].Sample)
}

// isReplacedByShort reports whether another replica has a short round of the same interval or scrape just after one of a replica's.
// Two groups' beats can seem to keep a shorter interval together.
func (l *timeline) isReplacedByShort(w *witness, t int64) bool {
	round, _ := w.beatAt(t)
	until := t + min(cmp.Or(round.interval, backdate), backdate)
	for _, other := range l.witnesses {
		for _, later := range other.short.between(t+1, until) {
			if other == w || !other.isShortAt(later.T) {
				continue
			}
			b, _ := other.beatAt(later.T)
			isOfScrape := func(name uint64) bool { return l.isScrape(w, name, t) && l.isScrape(other, name, later.T) }
			if b.interval == round.interval || isNear(b.interval, round.interval) || slices.ContainsFunc(w.upNames, isOfScrape) {
				return true
			}
		}
	}
	return false
}

// mayBeRescuedIn reports whether the copy has a sample in a span that withRescued may add.
func (c *copyOf) mayBeRescuedIn(span pane.Span) bool {
	return len(c.spare.between(span.From, span.To)) > 0 || c.line.hasSubstituteIn(c.witness(), span)
}
