package replica

import (
	"cmp"
	"slices"
	"sort"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// copyOf is one replica's samples of a series.
type copyOf struct {
	replica string
	// line is that of its target. A series' copies share one, unless the labels that name targets were changed.
	line *timeline
	// acrossTargets is set if the series has no host or instance, and so may be a rule's sum over several targets.
	acrossTargets bool
	samples
}

// pick is a sample that is shown. Its copy is nil for a staleness marker that the merge adds.
type pick struct {
	series.Sample
	copy *copyOf
	// borrowed is set if only its value is that copy's.
	borrowed bool
}

// merge returns the samples that a series shows in a span. The copies are in order of name. Plain is what was stored
// with no replica, as by an earlier release. It needs the copies' samples in CopySpan, and the plain ones in the span.
func merge(copies []*copyOf, plain samples, span pane.Span) samples {
	if leader := steadyLeader(copies, widen(span, seriesReach, 0)); leader != nil && len(plain) == 0 {
		return leader.between(span.From, span.To)
	}
	return applyRules(copies, plain, span)
}

// steadyLeader returns a copy if no rule can change its samples in a span, as is usual. That spares most of a merge's work.
func steadyLeader(copies []*copyOf, span pane.Span) *copyOf {
	if len(copies) == 0 {
		return nil
	}
	line := copies[0].line
	terms := line.overlapping(span.From, span.To)
	if len(terms) != 1 {
		return nil
	}
	i := slices.IndexFunc(copies, func(c *copyOf) bool { return c.replica == terms[0].replica })
	if i < 0 {
		return nil
	}
	leader, newest := copies[i], span.From
	for _, c := range copies {
		own := c.between(span.From, span.To)
		unled := len(own) > 0 && (own[0].T < terms[0].from || own[len(own)-1].T >= terms[0].shownTo)
		if c.line != line || unled || c != leader && (c.acrossTargets || slices.ContainsFunc(own, series.Sample.Stale)) {
			return nil
		}
		if c != leader && !leader.keepUpWith(own) {
			return nil
		}
		if len(own) > 0 {
			newest = max(newest, own[len(own)-1].T)
		}
	}
	if len(copies) > 1 && !leader.fills(max(span.From, terms[0].from), newest) {
		return nil
	}
	return leader
}

func applyRules(copies []*copyOf, plain samples, span pane.Span) samples {
	var picks []pick
	for i, c := range copies {
		if !slices.ContainsFunc(copies[:i], func(earlier *copyOf) bool { return earlier.line == c.line }) {
			picks = union(picks, follow(copies, c.line, widen(span, seriesReach, 0)))
		}
	}
	picks = union(picks, fill(copies, samplesOf(picks)))
	picks = union(picks, endings(copies, picks))
	for _, c := range copies {
		if c.acrossTargets {
			borrow(picks, c)
		}
	}
	picks = union(hold(picks), unreplicated(plain, copies))
	return samplesOf(picks).between(span.From, span.To)
}

// CopySpan returns the times of the copies' samples that a merge of a span depends on.
func CopySpan(span pane.Span) pane.Span { return widen(span, seriesReach, backdate) }

// follow takes each leader's samples. Where a term begins, a marker ends a series that the new leader does not have.
func follow(copies []*copyOf, line *timeline, span pane.Span) []pick {
	var picks []pick
	for _, t := range line.overlapping(span.From, span.To) {
		leader := &copyOf{}
		if i := slices.IndexFunc(copies, func(c *copyOf) bool { return c.line == line && c.replica == t.replica }); i >= 0 {
			leader = copies[i]
		}
		if shownAt(picks, t.from) && !leader.continuesIn(t) {
			picks = append(picks, pick{Sample: marker(t.from)})
		}
		for _, s := range leader.between(t.from, t.to-1) {
			// A scrape that is one too many still ends series, and gives new ones the two samples that a rate needs.
			if s.T < t.shownTo || !isLive(s) || !shownAt(picks, s.T) || !shownAt(picks[:len(picks)-1], s.T) {
				picks = append(picks, pick{Sample: s, copy: leader})
			}
		}
	}
	return picks
}

// continuesIn reports whether a new leader has the series as its term begins. One that has only just started has
// some time in which to show it.
func (c *copyOf) continuesIn(t term) bool {
	known := c.between(max(t.since, t.from-lookback), t.from)
	if len(known) == 0 {
		return len(c.between(t.from, t.since+lag)) > 0
	}
	newest := known[len(known)-1]
	return newest.T == t.from || isLive(newest)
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
			last, found := lastAt(picks, s.T)
			if fills := last.copy == c && c.line.at(last.T).replica != c.replica; fills || !found {
				markers = append(markers, pick{Sample: s, copy: c})
				continue
			}
			due := s.T + lag
			if i > 0 && c.samples[i-1].T >= s.T-lookback {
				// A marker may come at any moment after the last sample, and the replicas' intervals may differ.
				interval := max(s.T-c.samples[i-1].T, c.samples[:i].intervalAt(s.T))
				if last.copy != nil {
					interval = cmp.Or(last.copy.intervalAt(s.T), interval)
				}
				patience := interval * 5 / 4
				if c.acrossTargets {
					patience = 2 * interval // After an empty disk, a rule waits for a scrape.
				}
				due = max(s.T, min(last.T+patience, s.T+interval*3/2))
			}
			if shownAt(picks, due) && !anyLive(copies, s.T, due) {
				markers = append(markers, pick{Sample: marker(due)})
			}
		}
	}
	return markers
}

// borrow gives a copy's values to the picks that are below what it had a lag before, if it has only risen for a counterSpan.
// A leader that cannot reach some targets records smaller sums, and its beats do not show that.
//
// A replica that has restarted may have targets in its sums that are gone. So it counts only if the leader has not fallen.
func borrow(picks []pick, c *copyOf) {
	for i, p := range picks {
		if p.copy == c || p.copy == nil || !c.wasAbove(p.Sample) {
			continue
		}
		recent := c.between(p.T-counterSpan, p.T)
		if n := len(recent) - 1; n > 0 && recent[n].T == c.line.at(p.T).partial {
			recent = recent[:n]
		}
		newest := recent[len(recent)-1]
		hasRisen := recent.onlyRise() && trendOf(newest, recent[0]) == falling
		if hasRisen && !recent.overdue(p.T) && (c.line.settled(c.replica, p.T) || p.copy.between(p.T-lookback, p.T).onlyRise()) {
			picks[i] = pick{Sample: series.Sample{T: p.T, F: newest.F, H: newest.H}, copy: c, borrowed: true}
		}
	}
}

// hold keeps a change of copy from showing a fall that the new copy has not had itself, which would pass for a counter's
// reset. For up to a lag, its lower values read as the last one before the change.
func hold(picks []pick) []pick {
	held := slices.Clone(picks)
	for i := 1; i < len(picks); i++ {
		before, c := picks[i-1], picks[i].copy
		if c == nil || c == before.copy {
			continue
		}
		for j := i; j < len(picks) && picks[j].copy == c && picks[j].T <= before.T+lag; j++ {
			since := before.T - lag
			own, found := c.line.witness(c.replica).beatAt(picks[j].T)
			if found && c.line.at(own.t).replica == c.replica {
				since = max(since, own.since)
			}
			if before.borrowed && !before.copy.wasAbove(picks[j].Sample) {
				since = before.T // The leader's own fall was not shown.
			}
			if trendOf(before.Sample, picks[j].Sample) != falling || !c.between(since, picks[j].T).onlyRise() {
				break
			}
			held[j].F, held[j].H = before.F, before.H
		}
	}
	return held
}

// unreplicated returns the plain samples at which no copy has had the series for a lag.
//
// Where copies take over, it does hold's job from the other side: the last plain samples read no higher than the first
// of a new replica that is catching up with them. So a plain sample affects no other, and reads and writes without replicas need no wider span.
func unreplicated(plain samples, copies []*copyOf) []pick {
	var picks []pick
	for _, s := range plain {
		if anyLive(copies, s.T-lag, s.T) {
			continue
		}
		for _, c := range copies {
			next := c.between(s.T, s.T+backdate)
			if next.catchUpWith(s) && c.line.at(next[0].T).replica == c.replica && !c.line.settled(c.replica, next[0].T) {
				s.F, s.H = next[0].F, next[0].H
			}
		}
		picks = append(picks, pick{Sample: s})
	}
	return picks
}

// shownAt reports whether PromQL would find a sample at a time.
func shownAt(picks []pick, t int64) bool {
	last, found := lastAt(picks, t)
	return found && isLive(last.Sample)
}

// lastAt returns the newest pick in the lookback of a time, if there is one.
func lastAt(picks []pick, t int64) (pick, bool) {
	next := sort.Search(len(picks), func(i int) bool { return picks[i].T > t })
	if next == 0 {
		return pick{}, false
	}
	last := picks[next-1]
	return last, last.T > t-lookback
}

func anyLive(copies []*copyOf, from, to int64) bool {
	return slices.ContainsFunc(copies, func(c *copyOf) bool { return c.liveBetween(from, to) })
}

// union adds picks to those in order of time. Of several at one time, the first stays.
func union(picks, more []pick) []pick {
	if len(more) == 0 {
		return picks
	}
	picks = append(picks, more...)
	slices.SortStableFunc(picks, func(a, b pick) int { return cmp.Compare(a.T, b.T) })
	return slices.CompactFunc(picks, func(a, b pick) bool { return a.T == b.T })
}

func samplesOf(picks []pick) samples {
	shown := make(samples, len(picks))
	for i, p := range picks {
		shown[i] = p.Sample
	}
	return shown
}
