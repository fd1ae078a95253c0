package replica

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// hold keeps a change of copy from showing a fall that the new copy has not had itself, which would pass for a counter's
// reset. While that copy may be catching up, its lower values read as the last one before the change.
func hold(picks []pick) []pick {
	held := slices.Clone(picks)
	for i := 1; i < len(picks); i++ {
		before, c := picks[i-1], picks[i].copy
		if c == nil || c == before.copy {
			continue
		}
		for j := i; j < len(picks) && picks[j].copy == c && picks[j].lagsBehind(before); j++ {
			held[j].F, held[j].H = before.F, before.H
		}
	}
	return held
}

// lagsBehind reports whether a pick seems to be an older value of a counter than an earlier pick of another copy.
func (p pick) lagsBehind(before pick) bool {
	if trendOf(before.Sample, p.Sample) != falling || p.T > before.T+lag && !p.awaitsScrape(before) {
		return false
	}
	c, since := p.copy, before.T-lag
	own, found := c.witness().beatAt(p.T)
	if found && c.line.at(p.T).replica == c.replica {
		since = max(since, own.since)
	}
	if before.borrowed && !before.copy.wasAbove(p.Sample) {
		since = before.T // The leader's own fall was not shown.
	}
	if !before.borrowed && before.copy != nil && !before.copy.between(since, before.T).onlyRise() {
		since = before.T // Both have had a reset, and it has been shown.
	}
	return c.between(since, p.T).onlyRise() && !before.wasSpike(p)
}

// awaitsScrape reports whether a pick may be a rule's record of a counter that was last scraped before an earlier pick.
func (p pick) awaitsScrape(before pick) bool {
	c := p.copy
	isRecorded := c.witness().scrapeAt(p.T) == nil
	if !isRecorded || p.T >= before.T+lookback || c.between(before.T+1, p.T).everRise() {
		return false
	}
	history := c.historyAt(p.T)
	return history.onlyRise() && (history.everRise() || before.copy != nil && before.copy.historyAt(before.T).everRise())
}

// historyAt returns the copy's live samples in the longest round up to a time. A marker is no reset: a rule has no result
// once its scrape is a lookback old, as happens in each round of a slow scrape and after an outage.
func (c *copyOf) historyAt(t int64) samples {
	return slices.DeleteFunc(slices.Clone(c.between(t-longestRound, t)), series.Sample.Stale)
}

// wasSpike reports whether a pick's own copy has come back down towards a later pick. A counter's reset would go below that.
func (p pick) wasSpike(later pick) bool {
	end := later.T
	if t := later.copy.line.at(later.T); t.replica == later.copy.replica && t.from > p.T {
		end = max(end, t.from+lag) // See awaitsSeries.
	}
	return slices.ContainsFunc(p.copy.between(p.T+1, end), func(s series.Sample) bool {
		return trendOf(p.Sample, s) == falling && trendOf(later.Sample, s) == rising
	})
}

// lowerToCopies does hold's job from the other side, where copies take over from plain samples. The last of those read no higher
// than the first of a new replica that is catching up with them. So a plain sample affects no other, and reads and writes
// without replicas need no wider span.
func lowerToCopies(plain []pick, copies []*copyOf) {
	for i := range plain {
		s := &plain[i].Sample
		for _, c := range copies {
			next := c.between(s.T, s.T+backdate)
			if next.catchUpWith(*s) && c.line.at(next[0].T).replica == c.replica && !c.line.settled(c.replica, next[0].T) {
				s.F, s.H = next[0].F, next[0].H
			}
		}
	}
}
