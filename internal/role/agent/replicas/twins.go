package replicas

import (
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// Replicas with the same rule files evaluate them at the same times, and get different values. A series has room for only one
// at each time, so a scrape that is begun cannot be completed once the other replica's twin of it has filled in.
// The twin therefore waits for the rest, for longer than a request can hang.

// twinOf returns another replica's scrape of the same time that is being stored, or nil. There is none for one that is being stored itself.
func (t *target) twinOf(s scrape, series labels.Labels) (by replica, twin *fate) {
	if t.twinned == 0 || t.isTaken(s, series) {
		return nobody, nil
	}
	by = t.group.termAt(s.at).Leader
	if i := slices.IndexFunc(t.logs, func(l *scrapeLog) bool { return t.isTaken(scrape{l.by, s.at}, series) }); i >= 0 {
		by = t.logs[i].by
	}
	if _, twin = t.before(scrape{by, s.at}); by == s.by {
		return nobody, nil
	}
	return by, twin
}

// noteDecided notes the samples of an entry that wait no longer.
func (t *target) noteDecided(e *entry, now time.Duration) {
	i := slices.IndexFunc(e.track.cadences, func(c cadence) bool { return c.replica == e.from })
	if i < 0 || !e.heeded || e.overdue {
		return
	}
	c := &e.track.cadences[i]
	for _, s := range e.sent {
		if s.T <= c.decided || e.waits != store && s.T >= e.waitsAt {
			continue
		}
		if c.decided = s.T; t.twinned != 0 {
			t.fateOf(scrape{e.from, s.T}, now).moved = now
		}
	}
}

// twinDue returns until when a sample waits for that of its scrape's twin, or 0.
func (h *hearing) twinDue(before point, s rawclient.Sample) time.Duration {
	by, twin := h.target.twinOf(scrape{h.from, s.T}, h.labels)
	if twin == nil || h.overdue || h.isStamped(s.T) {
		return 0
	}
	_, inFamily := familyOf(h.labels)
	since := max(twin.moved, h.group.failed) // While the store is down, the other replica is not at fault.
	theirs := h.track.cadenceOf(by)
	step := max(h.interval, int64(h.track.cadenceOf(h.from).gap)) // A young series' interval may be that of other rules.
	switch young := !goesOnFrom(before, s) || s.T-before.opened <= 2*h.interval; {
	case theirs.decided >= s.T:
		return 0
	case theirs.last >= s.T, !theirs.ended && s.T-theirs.last <= h.interval+overtakenHold.Milliseconds() && h.target.wentOn(scrape{by, theirs.last}, step):
		return since + overtakenHold
	case !young || !inFamily:
		return 0
	case h.target.twinLags(scrape{by, s.T}, h.interval):
		return since + overtakenHold
	}
	return since + patience // The series may be new to the twin too.
}

// wentOn reports whether a replica has made the evaluation after one. If it has not, it may have restarted, and ends none of its series.
func (t *target) wentOn(s scrape, interval int64) bool {
	earlier, _ := t.before(scrape{s.by, s.at + interval*3/2})
	return slices.ContainsFunc(earlier, func(f *fate) bool { return f.at > s.at && inPhase(f.at, s.at, interval) })
}

// twinLags reports whether a series of the same rules has yet to reach a scrape. Other rules have other moments.
func (t *target) twinLags(s scrape, interval int64) bool {
	earlier, _ := t.before(s)
	return slices.ContainsFunc(earlier, func(f *fate) bool {
		return f.open > 0 && s.at-f.at <= interval+overtakenHold.Milliseconds() && inPhase(f.at, s.at, interval)
	})
}

// awaitsTwin reports whether the leader has yet to begin the twin of a sample's scrape. A sample that goes on from the leader's waits anyway.
// Of the series that the leader may not have, only histograms wait: a request that is held also holds up the groups that its replica leads.
func (h *hearing) awaitsTwin(before point, s rawclient.Sample, after point) bool {
	t, leader := h.target, h.group.last().Leader
	if s.T-t.twinned > 3*h.interval || leader == h.from || h.overdue || after.T != never || h.track.waitedOut >= s.T ||
		h.group.frontier >= s.T+h.interval || t.known(scrape{leader, s.T}).heard != 0 || !t.up.IsEmpty() && !h.isRules() {
		return false
	}
	if theirs := h.track.cadenceOf(leader); s.Stale() && !theirs.ended && s.T-theirs.last <= h.interval*3/2 {
		return true
	}
	_, inFamily := familyOf(h.labels)
	return inFamily && (goesOnFrom(before, s) == s.Stale() || before.by == h.from && s.T-before.opened <= 2*h.interval)
}

// outvote returns a cut for a series that a rule may give one replica an evaluation before the leader. The series that it replaces
// cannot be ended then, since the twin's sample has that time. So this one ends a millisecond later, until the leader has it too.
func (h *hearing) outvote(before point, s rawclient.Sample) []postponed {
	if h.target.twinned == 0 || s.Stale() || goesOnFrom(before, s) || h.group.termAt(s.T).Leader == h.from || !isRecorded(h.labels) {
		return nil
	}
	if _, inFamily := familyOf(h.labels); inFamily {
		return nil
	}
	marker := rawclient.Series{Labels: h.labels, Samples: []rawclient.Sample{{T: s.T + 1, F: staleMarker}}}
	return []postponed{{sender: sender{cut: outvoted}, series: marker, due: h.now, target: h.target}}
}

// ripenOutvote is ripen for such a cut. A marker cannot be taken back, and a queue may be late by any time. But it keeps each series
// in order, so only the leader's own later beginning shows that its evaluation lacked this one. The caller holds mu.
func (f *Filter) ripenOutvote(p *postponed, now time.Duration) (due, needless bool) {
	t, series, at := p.target, f.tracks[p.series.Labels.Hash()], p.series.Samples[0].T-1
	if series == nil {
		return false, true
	}
	twin := scrape{t.group.termAt(at).Leader, at}
	theirs := series.cadenceOf(twin.by)
	if theirs.last < at {
		return false, now-p.due > time.Duration(t.group.Interval)*time.Millisecond+overtakenHold
	}
	isTaken := func(l *scrapeLog) bool { return l.by != twin.by && t.known(scrape{l.by, at}).whole }
	return true, at <= theirs.paused || theirs.since <= at || t.known(twin).heard == 0 || slices.ContainsFunc(t.logs, isTaken)
}

// displace returns a cut for a rule's marker whose time another replica's live sample has taken. It has the time of the next evaluation.
// That replica will end the series itself, unless it dies first.
func (h *hearing) displace(s rawclient.Sample, taken point) []postponed {
	if !s.Stale() || taken.Stale() || h.overdue || h.interval == 0 || !isRecorded(h.labels) {
		return nil
	}
	marker := rawclient.Series{Labels: h.labels, Samples: []rawclient.Sample{{T: s.T + h.interval, F: staleMarker}}}
	due := h.now + time.Duration(h.interval)*time.Millisecond + patience // That evaluation may have the series again.
	return []postponed{{sender: sender{cut: displaced}, series: marker, due: due, target: h.target, ender: h.from}}
}

// ripenDisplaced is ripen for such a cut. It is due once its sender leads that evaluation. The caller holds mu.
func (f *Filter) ripenDisplaced(p *postponed, now time.Duration) (due, needless bool) {
	series, at := f.tracks[p.series.Labels.Hash()], p.series.Samples[0].T
	if series == nil || series.newest.T >= at || series.newest.Stale() {
		return false, true
	}
	return p.target.group.termAt(at).Leader == p.ender, now-p.due > idleAfter
}

// isStamped reports whether the exporter has given the series a time. Both replicas then have the same value for it,
// but either may have it a scrape later, or never.
func (h *hearing) isStamped(at int64) bool {
	return !h.target.up.IsEmpty() && h.target.scraperAt(at) == nobody && !h.isRules()
}

// wasStamped is isStamped for a stored sample. The `up` of one from before this process went to another, so the store tells.
func (h *hearing) wasStamped(at int64) bool {
	if at > h.target.began {
		return h.isStamped(at)
	}
	return h.target.stamped[familyName(h.labels)] && !h.isRules()
}

// goesOnStamped reports whether a sample continues a stamped series. A time can pass for a stamp if its `up` is late or forgotten,
// and a stamp can fall on a scrape's. So unless the store has shown it, that takes a second sign.
// A gap of whole seconds may be that of a rule in which the replicas have yet to differ.
func (h *hearing) goesOnStamped(before point, s rawclient.Sample) bool {
	t, was, is := h.target, h.wasStamped(before.T), h.isStamped(s.T)
	if s.Stale() || t.several || !was && !is || (s.T-before.T)%time.Second.Milliseconds() == 0 {
		return false
	}
	offBeat := t.steady && !inPhase(0, int64(h.track.cadenceOf(h.from).gap), t.every())
	hasUp := slices.ContainsFunc(t.lately(scrape{h.from, s.T}), func(f *fate) bool { return f.reported })
	return was && (before.T <= t.began || is && hasUp) || h.track.shared != 0 || offBeat
}

// isRules reports whether a rule may have made the series.
func (h *hearing) isRules() bool {
	return isRecorded(h.labels) || h.target.plainRules != nil && h.target.plainRules[familyName(h.labels)]
}

// compareTwins takes in a sample whose time another replica's has.
func (h *hearing) compareTwins(s rawclient.Sample, twin point) {
	own, theirs := level(s), level(twin.Sample)
	if own == theirs && s.H == nil {
		h.track.agreed = s.T
	}
	if (own < theirs || own > theirs) && h.isStamped(s.T) { // Neither is so for a NaN.
		if h.target.plainRules == nil {
			h.target.plainRules = map[string]bool{}
		}
		h.target.plainRules[strings.Clone(familyName(h.labels))] = true
	}
}

// noteRulesInterval notes how often a rule's histogram is evaluated, which may be much less often than its target is scraped.
func (h *hearing) noteRulesInterval() {
	t, c := h.target, h.track.cadenceOf(h.from)
	if c.interval == 0 || !h.labels.Has(model.BucketLabel) || !h.isRules() {
		return
	}
	if name := h.labels.Get(model.MetricNameLabel); t.rulesIntervals[name] == 0 || c.steady() && !alike(int64(c.interval), t.rulesIntervals[name]) {
		if t.rulesIntervals == nil {
			t.rulesIntervals = map[string]int64{}
		}
		t.rulesIntervals[string([]byte(name))] = int64(c.interval)
	}
}

// useRulesInterval gives a young bucket the interval of the others of its name.
func (h *hearing) useRulesInterval() {
	if c := h.track.cadenceOf(h.from); len(h.target.rulesIntervals) > 0 && !c.steady() {
		if interval := h.target.rulesIntervals[h.labels.Get(model.MetricNameLabel)]; interval != 0 {
			h.interval = least(interval, int64(c.interval))
		}
	}
}

// isRecorded goes by the conventions for what rules make. The times that an exporter gives its samples say nothing of the interval.
func isRecorded(series labels.Labels) bool {
	name := series.Get(model.MetricNameLabel)
	return !series.Has(model.InstanceLabel) || strings.Contains(name, ":") || strings.HasPrefix(name, "ALERTS")
}
