package replicas

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// A sender's queues deliver a scrape in parts, and what stands for one part may have come only after another was stored.
// So a scrape is taken as soon as one of its samples has to be stored. From then on all its parts are stored:
// those still to come as they come, and those that were dropped from the spares.
//
// All of this is only in memory. The contract holds without it, since another replica's sample stands for each spare.

const (
	// keptSpares is how many dropped samples of a series are kept. One replica's queues seldom drift further apart,
	// unless one of them is being held, or they send a backlog.
	keptSpares, mostSpares = 4, 32
	// mostFates bounds what a backlog, or an exporter that stamps each series, makes a group remember.
	mostFates = 128
	// mostTrailing is how many scrapes in a row are taken by itsScrapeToo. The leader may have ended a series for good.
	mostTrailing = 3
)

// scrape names the samples of a group that a replica has of one time.
type scrape struct {
	by replica
	at int64
}

// fate is what is known of a recent scrape.
type fate struct {
	// noted is when its first part came.
	noted time.Duration
	// answered means that it has a live sample of the target. Its staleness markers then end series, and do not tell of a failure.
	answered bool
	// doubted means that one of its markers was dropped before that was known.
	doubted bool
	// whole means that it is taken. If only some series began in it, their families are taken, and the rest is not:
	// a target whose series come and go would otherwise have both replicas stored.
	whole    bool
	families map[uint64]bool
	// trailing counts the scrapes up to this one that were taken by itsScrapeToo.
	trailing uint8
}

// spare has the last dropped samples of a series, which are one replica's.
type spare struct {
	from   replica
	series rawclient.Series
}

func (g *group) fateOf(s scrape, now time.Duration) *fate {
	f := g.fates[s]
	if f == nil {
		if f = (&fate{noted: now}); g.fates == nil {
			g.fates = map[scrape]*fate{}
		}
		if g.fates[s], g.noted = f, append(g.noted, s); len(g.noted) > mostFates {
			g.forgetFate()
		}
	}
	return f
}

// forgetFate forgets the scrape that was noted first.
func (g *group) forgetFate() {
	delete(g.fates, g.noted[0])
	g.noted = g.noted[1:]
}

// receive notes the scrapes of a series, and those that it shows to have been answered.
func (g *group) receive(from replica, series rawclient.Series, now time.Duration) {
	for _, s := range series.Samples {
		if f := g.fateOf(scrape{from, s.T}, now); !f.answered && !s.Stale() && !isReport(series.Labels) {
			f.answered, g.owes = true, g.owes || f.doubted
		}
	}
}

func (g *group) isAnswered(s scrape) bool { return g.fates[s] != nil && g.fates[s].answered }

// previous returns the fate of a replica's last answered scrape, or nil if it had none an interval before.
func (g *group) previous(s scrape) (last *fate) {
	after := s.at - cmp.Or(g.Interval, maxInterval)*3/2
	for other, f := range g.fates {
		if other.by == s.by && f.answered && after < other.at && other.at < s.at {
			last, after = f, other.at
		}
	}
	return last
}

// knowsEarlier reports whether this process has had an earlier scrape of the same replica.
func (g *group) knowsEarlier(s scrape) bool {
	for other := range g.fates {
		if other.by == s.by && other.at < s.at {
			return true
		}
	}
	return false
}

// extent is how much of its scrape a stored sample takes.
type extent int

const (
	itself extent = iota
	itsFamily
	itsScrape
	// itsScrapeToo is itsScrape, only because the scrape before was taken.
	itsScrapeToo
)

// taking is a sample's claim on the scrape of a time. It counts once the sample is stored.
type taking struct {
	at int64
	extent
}

// extentOf returns what is taken with a sample, given the stored one before it.
func (h *hearing) extentOf(before point, s rawclient.Sample) extent {
	g, t, this := h.group, h.track, scrape{h.from, s.T}
	goesOn, ended := goesOnFrom(before, s), t.endedBy == g.last().Leader
	switch {
	case s.Stale(), !g.Paired:
		return itself
	case h.isUp(s) && before.F == 0: // The target is back, or the other replica cannot reach it.
		return itsScrape
	case g.isTaken(this, h.labels):
		return itself
	case g.leads(h.from, s.T): // Its other parts may come so late that another replica's samples have filled in for them.
		return itsScrape
	case goesOn && before.by == h.from && !t.otherSince(h.from, s.T-maxInterval): // Only this replica has the series.
		return itself
	case goesOn && before.by == h.from && g.last().Leader != h.from && t.sentWithin(g.last().Leader, before.T, s.T): // The leader's would have shown a false reset.
		return itsFamily
	case goesOn && !ended: // It fills a gap.
		return itsScrape
	}
	switch last := g.previous(this); {
	case last == nil && (!g.inherited || g.knowsEarlier(this)): // The target is new to this replica, or is back.
		return itsScrape
	case last != nil && last.whole && last.trailing < mostTrailing && goesOn: // The leader may be regaining the target.
		return itsScrapeToo
	}
	return itsFamily
}

// conclude takes the scrapes of which a round has stored samples. If that changes a verdict, the group has another round at once.
func (f *Filter) conclude(entries []*entry, waits map[*group]wait) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := f.now()
	for _, e := range entries {
		for _, t := range e.takings {
			if this := (scrape{e.from, t.at}); t.extent == itsFamily {
				e.group.takeFamily(this, e.labels, now)
			} else {
				e.group.take(this, t.extent, now)
			}
		}
	}
	for _, e := range entries {
		if g := e.group; g.owes {
			g.news++
			waits[g] = wait{until: 1}
			f.restore(g)
		}
	}
}

// take has all of a scrape stored. No part of one that leads has been dropped.
func (g *group) take(s scrape, x extent, now time.Duration) {
	f := g.fateOf(s, now)
	if x == itsScrape {
		f.trailing = 0
	} else if !f.whole {
		f.trailing = cmp.Or(g.previous(s), f).trailing + 1
	}
	g.owes = g.owes || !f.whole && !g.leads(s.by, s.at)
	f.whole, f.families = true, nil
}

// takeFamily has the rest of a series' histogram or summary stored, as of one scrape.
func (g *group) takeFamily(s scrape, series labels.Labels, now time.Duration) {
	family, ok := familyOf(series)
	if !ok {
		return
	}
	if f := g.fateOf(s, now); !f.families[family] {
		if f.families == nil {
			f.families = map[uint64]bool{}
		}
		f.families[family], g.owes = true, true
	}
}

func (g *group) isWhole(s scrape) bool { return g.fates[s] != nil && g.fates[s].whole }

// isTaken reports whether a series' sample of a scrape is to be stored, whatever stands for it.
func (g *group) isTaken(s scrape, series labels.Labels) bool {
	f := g.fates[s]
	if f == nil || len(f.families) == 0 {
		return f != nil && f.whole
	}
	family, ok := familyOf(series)
	return ok && f.families[family]
}

// wants reports whether a sample that was dropped should be judged again.
func (g *group) wants(from replica, series labels.Labels, s rawclient.Sample) bool {
	this := scrape{from, s.T}
	return g.leads(from, s.T) || g.isTaken(this, series) || s.Stale() && g.isAnswered(this)
}

// familyOf returns what the series of one classic histogram or summary have in common.
func familyOf(series labels.Labels) (family uint64, ok bool) {
	name := series.Get(model.MetricNameLabel)
	if i := strings.LastIndexByte(name, '_'); i > 0 && slices.Contains([]string{"_bucket", "_count", "_sum"}, name[i:]) {
		name = name[:i]
	} else if !series.Has(model.QuantileLabel) {
		return 0, false
	}
	rest, _ := series.HashWithoutLabels(nil, model.BucketLabel, model.QuantileLabel)
	return rest ^ xxhash.Sum64String(name), true
}

// keepSpares keeps the samples of an entry that were dropped.
func (g *group) keepSpares(e *entry, now time.Duration) {
	kept := g.spares[e.track]
	if kept == nil || kept.from != e.from {
		kept = &spare{e.from, rawclient.Series{Labels: e.labels, Samples: make([]rawclient.Sample, 0, keptSpares)}}
	}
	if e.rest[0].T < e.fresh {
		g.driftsUntil = max(g.driftsUntil, now+patience)
	}
	run, most := kept.series.Samples, keptSpares
	if now < g.driftsUntil {
		most = mostSpares
	}
	for _, s := range e.rest[max(0, len(e.rest)-most):] {
		// A native histogram is large, and whole by itself.
		if s.H != nil && !s.Stale() || len(run) > 0 && s.T <= run[len(run)-1].T {
			continue
		}
		run = slices.Delete(run, 0, max(0, len(run)-most+1))
		// Another request may have changed its fate since it was judged.
		if run = append(run, s); g.wants(e.from, e.labels, s) {
			g.owes = true
		} else if s.Stale() {
			g.fateOf(scrape{e.from, s.T}, now).doubted = true
		}
	}
	if cap(run) > most {
		run = append(make([]rawclient.Sample, 0, most), run...)
	}
	if kept.series.Samples = run; len(run) > 0 {
		if g.spares == nil {
			g.spares = map[*track]*spare{}
		}
		g.spares[e.track] = kept
	}
}

// restore makes the spares due that are now wanted. The caller holds mu.
func (f *Filter) restore(g *group) {
	if !g.owes {
		return
	}
	g.owes = false
	for _, kept := range g.spares {
		wanted := rawclient.Series{Labels: kept.series.Labels}
		kept.series.Samples = slices.DeleteFunc(kept.series.Samples, func(s rawclient.Sample) bool {
			if !g.wants(kept.from, wanted.Labels, s) {
				return false
			}
			wanted.Samples = append(wanted.Samples, s)
			return true
		})
		if len(wanted.Samples) > 0 {
			f.postpone(postponed{sender: sender{from: kept.from}, series: wanted, due: f.now()})
		}
	}
}

// forgetOld forgets the scrapes of which no more parts are expected, and the spares of the series that are forgotten.
func (g *group) forgetOld(now time.Duration, isIdle func(*track) bool) {
	oldest := now - idleAfter - time.Duration(g.Interval)*time.Millisecond
	for len(g.noted) > 0 && g.fates[g.noted[0]].noted < oldest {
		g.forgetFate()
	}
	maps.DeleteFunc(g.changes, func(_ string, c *changes) bool { return c.forget(oldest) })
	if maps.DeleteFunc(g.spares, func(t *track, _ *spare) bool { return isIdle(t) }); len(g.spares)+len(g.fates)+len(g.changes) == 0 {
		g.spares, g.fates, g.noted, g.changes = nil, nil, nil, nil
	}
}
