package replicas

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// A replica ends only the series that it has seen. Say b alone sees state="draining", and a's next scrape has "running" again.
// Both would be live until b's next scrape. So a scrape that begins a series of a metric also cuts off the others that it lacks,
// with a staleness marker that the filter makes.
//
// The store tells which it lacks, and not memory, so the result depends neither on the order in which the parts come nor on
// which process got them. A scrape that is taken has all its samples there. Any other has those of the series that have just begun (judge.go).
// Memory only says where to look: at a series that begins or ends within an interval of such a scrape. recall.go rebuilds that.

// mostCuts is how often in a row a series is cut off and goes on. Past that, one replica alone has it for good.
const mostCuts = 3

// changes are the recent beginnings and ends of the series of one metric of a target.
type changes struct {
	// begins has the times of the scrapes that began a series.
	begins []beginning
	// edges has the series that such a scrape may lack.
	edges []edge
}

type moment struct {
	at    int64
	noted time.Duration
}

type beginning struct {
	moment
	// scraped means that the time is known to be that of a scrape. One that an exporter gave a sample says nothing of other series.
	scraped bool
}

// edge is the first or the last live sample of a series.
type edge struct {
	series labels.Labels
	moment
	// until is the time of the next stored sample, or of the next scrape.
	until int64
	// short means that it is the last, and that some replica may not have had the series.
	short bool
	// guesses counts its cuts at times that may be no scrapes of its target.
	guesses uint8
}

// forget forgets what was noted before a moment, and reports whether nothing is left.
func (c *changes) forget(oldest time.Duration) bool {
	c.begins = slices.DeleteFunc(c.begins, func(b beginning) bool { return b.noted < oldest })
	c.edges = slices.DeleteFunc(c.edges, func(e edge) bool { return e.noted < oldest })
	return len(c.begins)+len(c.edges) == 0
}

// noteChange takes in a sample that is stored between two others, and returns the cuts that are to be considered.
func (t *target) noteChange(series labels.Labels, before point, s rawclient.Sample, after point, now time.Duration) (cuts []postponed) {
	live := goesOnFrom(before, s)
	if !t.group.Paired || live != s.Stale() || isReport(series) {
		return nil
	}
	name := familyName(series)
	c := t.changes[name]
	if c == nil {
		if c = new(changes); t.changes == nil {
			t.changes = map[string]*changes{}
		}
		t.changes[string([]byte(name))] = c
	}
	noteEdge := func(at, until int64, short bool) {
		c.edges = append(c.edges, edge{series: series, moment: moment{at, now}, until: min(until, at+t.every()), short: short})
		for _, b := range c.begins {
			cuts = t.consider(cuts, &c.edges[len(c.edges)-1], b, now)
		}
	}
	noteBeginning := func(at int64) {
		if noteEdge(at, rawclient.EndOfTime, false); slices.ContainsFunc(c.begins, func(b beginning) bool { return b.at == at }) {
			return
		}
		b := beginning{moment{at, now}, t.isScrape(at)}
		c.begins = append(c.begins[max(0, len(c.begins)-mostFates+1):], b)
		for i := range c.edges {
			cuts = t.consider(cuts, &c.edges[i], b, now)
		}
	}
	if !live {
		if noteBeginning(s.T); after.T != never && after.Stale() {
			noteEdge(s.T, after.T, true)
		}
		return cuts
	}
	if noteEdge(before.T, s.T, before.isYoungAt(before.T, t.every())); after.T != never && !after.Stale() && after.T-s.T <= maxInterval {
		noteBeginning(after.T)
	}
	return cuts
}

// consider adds a marker, if a beginning may call for one. That is judged once the rest of its scrape has come.
// An edge has a few at most, however many times the series of its metric begin at.
func (t *target) consider(cuts []postponed, e *edge, b beginning, now time.Duration) []postponed {
	if b.at <= e.at || e.until <= b.at {
		return cuts
	}
	if !b.scraped {
		if !e.short || e.guesses == mostCuts || !t.up.IsEmpty() && !t.several || t.senderAt(e.at) == t.senderAt(b.at) {
			return cuts
		}
		e.guesses++
	}
	marker := rawclient.Series{Labels: e.series, Samples: []rawclient.Sample{{T: b.at, F: staleMarker}}}
	if b.at < t.began {
		now = max(now, t.cutsDue)
	}
	return append(cuts, postponed{sender: sender{cut: likely}, series: marker, due: now, target: t, short: e.short})
}

func (t *target) isScrape(at int64) bool { return !t.several && t.scraperAt(at) != nobody }

// reconsider returns the cuts of the beginnings that an `up` has now shown to be scrapes.
func (t *target) reconsider(now time.Duration) (cuts []postponed) {
	for _, c := range t.changes {
		for k := range c.begins {
			if b := &c.begins[k]; !b.scraped && t.isScrape(b.at) {
				b.scraped = true
				for i := range c.edges {
					cuts = t.consider(cuts, &c.edges[i], *b, now)
				}
			}
		}
	}
	return cuts
}

// scraperAt returns the replica that scraped the target at a time, or nobody. Until its `up` has come, and of the times before this process, the phase tells.
func (t *target) scraperAt(at int64) replica {
	for _, l := range t.logs {
		if t.known(scrape{l.by, at}).reported {
			return l.by
		}
	}
	for _, l := range t.logs {
		i := slices.IndexFunc(l.fates, func(f *fate) bool { return f.reported })
		if i < 0 || !inPhase(at, l.fates[i].at, t.every()) {
			continue
		}
		if t.group.inherited && at < l.fates[i].at || t.known(scrape{l.by, at}).heard != 0 && offPhase(at, l.fates[i].at, t.every()) <= ownJitter {
			return l.by
		}
	}
	return nobody
}

// showsAll reports whether the store has each series of a scrape, once that is complete.
func (t *target) showsAll(s scrape) bool {
	if relic := t.relics[s.at]; t.known(s).whole || relic != nil && relic.whole {
		return true
	}
	return s.at >= t.began && (t.group.leads(s.by, s.at) || t.resumes(s))
}

// judgeCut decides on a marker that the filter made.
func (h *hearing) judgeCut(before point, s rawclient.Sample, after point) verdict {
	t := h.target
	if !goesOnFrom(before, s) || after.T == s.T || t.hasSpare(h.track, s.T) {
		return drop
	}
	ends, young := after.T != never && after.Stale(), before.isYoungAt(s.T, t.every())
	switch {
	case h.cut == outvoted && ends: // The cut may put off a beginning, but not hide all of a firing.
		return drop
	case h.cut == displaced && after.T != never:
		return drop
	case h.cut == outvoted, h.cut == displaced:
		return store
	}
	this, owner := scrape{t.scraperAt(s.T), s.T}, t.scraperAt(before.T)
	if t.several || this.by == nobody || owner == nobody {
		// The scrape may be of another target. Then both replicas have the series, unless it was too short for one.
		if by := t.senderAt(before.T); ends && before.first && by != t.senderAt(s.T) && !h.track.otherSince(by, before.T-t.every()) {
			return store
		}
		return drop
	}
	switch {
	case ends && (young || t.showsAll(this)):
		return store
	case young && !t.resumes(this) && h.cut == certain && h.track.cuts < mostCuts:
		h.track.cuts++
		return store
	}
	return drop
}
