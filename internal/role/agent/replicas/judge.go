package replicas

import (
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// While the interval is unknown, two replicas' clocks are taken to differ by less than these, in milliseconds.
const assumedSkew, assumedCounterSkew = 1000, 20_000

// longestRuleLag is Prometheus's default scrape interval. A rule's counter that is behind another replica's for longer lacks some of its input.
const longestRuleLag = 60_000

// verdict is what becomes of a sample.
type verdict int

const (
	store verdict = iota
	// drop acknowledges the sample, since another replica's stands for it.
	drop
	// postpone drops a staleness marker for now. It is stored later unless the leader goes on with the series.
	postpone
	// hold waits for the leader's sample. If none comes, this one is stored alone.
	hold
	// holdLonger is hold, for as long as the leader's next scrape may take.
	holdLonger
	// holdForPartner waits for any other replica to show itself. If none does, this one has no partner, and loses nothing.
	holdForPartner
	// holdForTwin waits for another replica's sample of the same time: see twins.go.
	holdForTwin
	// challenge waits too. If none comes, the group passes to the sender.
	challenge
	// usurp passes the group to the sender at once.
	usurp
)

// hearing is one replica's samples of one series.
type hearing struct {
	from   replica
	group  *group
	target *target
	track  *track
	labels labels.Labels
	// interval is 0 if it is unknown.
	interval int64
	// longestScrape is the filter's.
	longestScrape int64
	// now is the moment of the round, and partnersDue the filter's.
	now, partnersDue time.Duration
	// twinUntil goes with holdForTwin.
	twinUntil time.Duration
	// fresh is the time up to which a leader that keeps up has sent its samples.
	fresh int64
	// retry means that the last holder of the group may have had the request too.
	retry bool
	// overdue and cut are the share's.
	overdue bool
	cut     certainty
}

// judge decides on a sample, given the stored ones just before and after it. With drop or postpone it returns
// the one that stands for it, which is always within an interval.
func (h *hearing) judge(before point, s rawclient.Sample, after point) (verdict, point) {
	for _, p := range [...]point{before, after} {
		if h.showsFalseReset(p, s) {
			h.track.skewed = s.T
			return drop, p
		}
	}
	g, this := h.group, scrape{h.from, s.T}
	leads := g.leads(h.from, s.T)
	switch h.twinUntil = h.twinDue(before, s); {
	case h.now < h.twinUntil:
		return holdForTwin, noPoint
	case h.awaitsTwin(before, s, after):
		return hold, noPoint
	case !leads && h.isUp(s) && before.F == 0 && h.covers(before, s, before): // The other replica failed to scrape the target.
		last := h.target.previous(this)
		if last != nil && last.whole && g.frontier-s.T < h.interval+patience.Milliseconds() && g.last().Leader != h.from && s.T-g.lost[h.from] > 3*h.interval {
			return usurp, noPoint
		}
		return store, noPoint
	case h.interval > 0 && h.target.isTaken(this, h.labels), h.mayBeInDoubt(s):
		return store, noPoint
	case h.isSecond(before, s):
		// Each replica's first sample of a series is stored, whichever comes first. So the parts of a histogram agree
		// though a restart comes between them, and the store shows which scrapes have had a new series (changes.go).
		return store, noPoint
	case h.straddles(before, after) && (!s.Stale() || !leads && !h.target.known(this).answered):
		return drop, before
	case h.now < h.partnersDue && !g.Paired && before.by == nobody && after.by == nobody && h.liesWithinRun(before, after):
		return holdForPartner, noPoint
	case leads && s.F == 0 && isUpSeries(h.labels) && before.F == 1 && h.covers(before, s, before) && s.T-g.lost[before.by] <= 3*h.interval:
		return drop, before // The other replica reaches the target, but has lost another, and so does not take the lead.
	case leads:
		return store, noPoint
	}
	begins := !goesOnFrom(before, s)
	// A replica that has restarted cannot end the series that it knew before. So what begins or ends in its first scrape is left to the leader.
	if s.Stale() != begins && h.target.followsBreak(this) {
		switch {
		case h.covers(after, s, before) && after.Stale() == s.Stale():
			return postpone, after // What seems a break may be a queue that is behind.
		case after.T == never && h.interval > 0 && s.T-h.group.frontier < h.interval && h.group.frontier < s.T+h.interval &&
			!h.track.unled && !h.overdue && h.group.last().Leader != h.from:
			return holdLonger, noPoint
		}
	}
	if s.Stale() {
		return h.judgeMarker(before, s, after)
	}
	// The replica that first sees a series begin is believed, like the one that first sees it end.
	// So a label that changes leaves neither two series nor none.
	switch {
	case after.T != never && after.T-before.T > 2*h.interval && after.T-s.T <= h.interval+skewWithin(h.interval):
		// The replica's next sample may show a false reset, and then only this one can close the gap.
	case !begins && h.covers(before, s, before):
		return drop, before
	case before.first && before.by == h.from && h.target.previous(scrape{g.last().Leader, s.T}) != nil:
		// The leader's scrape between the two has not had the series.
	case before.read && h.target.relics == nil && !h.target.wouldKnow(this) && inPhase(before.T, s.T, h.interval) && !g.leads(h.from, before.T) &&
		after.T-before.T > h.interval+h.interval/10:
		// It goes on filling a gap. With no target to read (recall.go), an earlier process may have stored other parts of its scrape.
	case !begins && !after.Stale() && h.covers(after, s, before) && after.T-before.T <= 2*h.interval:
		return drop, after
	}
	return h.uncovered(before, s, after), noPoint
}

// judgeMarker decides on a staleness marker of a replica that does not lead. The series may have ended,
// or that replica alone may have lost the target.
func (h *hearing) judgeMarker(before point, s rawclient.Sample, after point) (verdict, point) {
	cover := before
	if !h.covers(before, s, before) {
		cover = after
	}
	goesOn := after.T != never && after.T-s.T <= 2*h.interval
	switch {
	case !before.Stale() && h.target.known(scrape{h.from, s.T}).answered: // The target answered, without the series.
		return store, noPoint
	case !before.Stale() && before.by == h.from:
		if leader := h.group.last().Leader; leader != h.from && !h.overdue && after.T == never && h.track.waitedOut < s.T &&
			h.track.otherSince(h.from, s.T-maxInterval) && !h.target.hasFailed(leader, before.T, s.T) &&
			(!h.track.unled || h.target.mayBeRegaining(h.track.ended, s.T)) {
			return hold, noPoint // The leader's sample may come between the two, as it may have for other series.
		}
		return store, noPoint
	case !h.covers(cover, s, before):
		return h.uncovered(before, s, after), noPoint
	case !before.Stale() && goesOn && !after.Stale() && after.by == h.from && !h.overdue: // The leader's sample between them may be a marker too.
		return postpone, cover
	case before.Stale(), goesOn && !after.Stale():
		return drop, cover
	case h.overdue, after.T != never, h.track.unled && h.group.last().Leader != h.from:
		return store, noPoint
	case s.T+h.interval >= h.fresh, h.group.last().Leader == h.from: // The leader's next scrape is not yet due.
		return postpone, cover
	}
	return hold, noPoint
}

// uncovered decides on a sample of a replica that does not lead, for which no stored one stands.
func (h *hearing) uncovered(before point, s rawclient.Sample, after point) verdict {
	g, t := h.group, h.track
	term := g.last()
	ours := goesOnFrom(before, s)
	led := ours && (before.by == term.Leader || before.by == nobody)
	switch {
	case h.overdue, term.Leader == h.from, s.T < term.From, after.T != never && after.T-s.T <= maxInterval:
		return store // It fills a gap that the leader has left behind.
	case h.interval == 0 && led:
		return usurp // Nothing tells how long to wait. A new term keeps this scrape whole, and the next will tell.
	case led && before.first && h.target.interval == 0 && !h.target.up.IsEmpty() && !h.isRules():
		return store // A new target may be slower than its group. Then the leader's next scrape is yet to be made.
	case h.interval > 0 && s.T-g.frontier >= max(h.interval, g.Interval, h.target.interval):
		return challenge // No part of the leader's scrape has come.
	case !ours, t.unled:
		return store // The leader does not have the series.
	case led && before.T != t.shared && !h.wasStamped(before.T) && !t.cadenceOf(h.from).uneven && !t.cadenceOf(term.Leader).uneven:
		return challenge // The leader's scrape has come in part.
	}
	return hold
}

// isSecond reports whether a sample follows another replica's, with which its series began while the target went on.
func (h *hearing) isSecond(before point, s rawclient.Sample) bool {
	if !before.isYoungAt(s.T, h.interval) || s.Stale() || !h.covers(before, s, before) {
		return false
	}
	t, this := h.target, scrape{h.from, s.T}
	if last := t.previous(this); last != nil {
		return !t.followsBreak(scrape{h.from, last.at}) // Otherwise it may have had the series then, and been dropped.
	}
	return !t.wouldKnow(this) && t.ranFrom < before.T && before.T-t.ranFrom <= 2*maxInterval
}

// goesOnFrom reports whether a stored sample keeps its series live until s.
func goesOnFrom(before point, s rawclient.Sample) bool {
	return !before.Stale() && s.T-before.T <= maxInterval
}

// isUp reports whether a sample says that its scrape succeeded.
func (h *hearing) isUp(s rawclient.Sample) bool {
	return s.F == 1 && isUpSeries(h.labels)
}

func isUpSeries(series labels.Labels) bool { return series.Get(model.MetricNameLabel) == "up" }

// covers reports whether a stored sample is known to be another replica's, and is near enough to stand for s.
func (h *hearing) covers(p point, s rawclient.Sample, before point) bool {
	reach := h.interval
	switch {
	case p.by == nobody || p.by == h.from:
		return false
	case before.T == h.track.shared:
		// The exporter stamps its own samples, or a rule made them. The gaps are then no scrape interval, and each time is a point of its own.
		reach /= 10
	case p.read && !h.target.mayHaveSent(p.by, p.T):
		reach -= reach / 10 // It may be this replica's own last one, which filled a gap.
	}
	return distance(p, s) < reach
}

// straddles reports whether two stored samples may be another replica's, and leave no room for this one's.
func (h *hearing) straddles(before, after point) bool {
	return h.mayBeAnothers(before) && h.mayBeAnothers(after) && h.liesWithinRun(before, after)
}

// liesWithinRun reports whether two stored samples are too close together for a scrape to have been missed between them.
func (h *hearing) liesWithinRun(before, after point) bool {
	return after.T != never && !before.Stale() && (!after.Stale() || before.by == nobody) && after.T-before.T <= h.interval+h.interval/50
}

// showsFalseReset reports whether a counter would seem to go back between s and what may be another replica's sample,
// only because their clocks differ. That would add the counter's whole value to its rate.
func (h *hearing) showsFalseReset(p point, s rawclient.Sample) bool {
	if p.T == never || p.T < s.T && !(level(s) < level(p.Sample)) || p.T > s.T && !(level(p.Sample) < level(s)) {
		return false
	}
	counter, skew := isCounter(h.labels, s), skewWithin(h.interval)
	if skew == 0 {
		if skew = assumedSkew; counter {
			skew = assumedCounterSkew
		}
	}
	own := h.track.cadenceOf(h.from)
	if onlyRose := own.rose && own.fell == 0; (counter || onlyRose) && isRecorded(h.labels) && own.since <= p.T && own.fell < min(p.T, s.T)-longestRuleLag {
		// A rule's value rests on each replica's last scrapes, which are up to an interval apart. The sender's own has not fallen.
		skew = max(skew, min(h.longestScrape, longestRuleLag))
		if h.longestScrape > 0 && s.T-own.since <= runOfGaps*longestRuleLag { // Its inputs may have yet to show their interval.
			skew = max(skew, longestRuleLag)
		}
	}
	anothers := h.group.Paired && (p.by != h.from || p.read && counter) || p.by == nobody && counter
	return anothers && distance(p, s) <= skew && (counter || !h.track.falls && !isReport(h.labels))
}

// skewWithin is a little more than the third of an interval by which the replicas' clocks may differ.
func skewWithin(interval int64) int64 { return interval * 7 / 20 }

// mayBeAnothers reports whether another replica may have sent a stored sample.
func (h *hearing) mayBeAnothers(p point) bool { return h.group.Paired && (p.by != h.from || p.read) }

func distance(p point, s rawclient.Sample) int64 { return max(p.T-s.T, s.T-p.T) }

// isCounter goes by the conventions for names, since senders seldom give the type.
func isCounter(series labels.Labels, s rawclient.Sample) bool {
	name := strings.TrimSuffix(series.Get(model.MetricNameLabel), ":sum")
	return s.H != nil || slices.Contains([]string{"_total", "_count", "_sum", "_bucket"}, name[max(strings.LastIndexByte(name, '_'), 0):])
}

// isReport reports whether a scraper writes a series even when the scrape fails.
func isReport(series labels.Labels) bool {
	name := series.Get(model.MetricNameLabel)
	return name == "up" || strings.HasPrefix(name, "scrape_")
}
