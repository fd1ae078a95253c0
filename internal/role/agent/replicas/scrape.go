package replicas

import (
	"cmp"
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
// The store shows a later process which scrapes are taken (recall.go). The spares are only in memory. The contract holds without them,
// since another replica's sample stands for each.

const (
	// keptSpares is how many dropped samples of a series are kept. One replica's queues seldom drift further apart,
	// unless one of them is being held, or they send a backlog.
	keptSpares, mostSpares = 4, 32
	// spareFor is the time that they span at least, if the interval is short.
	spareFor = 3 * patience
	// regainWithin is how many scrapes the leader's queues may be apart as it regains a target.
	regainWithin = 3
)

// spare has one replica's last dropped samples of a series.
type spare struct {
	series rawclient.Series
	// family is that of the series, or 0. It is slow to work out for each spare, whenever a family is taken.
	family uint64
}

type spareKey struct {
	track *track
	from  replica
}

// extent is how much of its scrape a stored sample takes.
type extent int

const (
	itself extent = iota
	itsFamily
	// itsBeginning is itsFamily, or itsScrape if the target is new to the replica, or is back.
	itsBeginning
	itsScrape
)

// taking is a sample's claim on the scrape of a time. It counts once the sample is stored.
type taking struct {
	at int64
	extent
}

// extentOf returns what is taken with a sample, given the stored ones around it.
func (e *entry) extentOf(before point, s rawclient.Sample, after point) extent {
	g, t, this := e.group, e.track, scrape{e.from, s.T}
	switch {
	case !g.Paired, e.cut != 0:
		return itself
	case s.Stale():
		if g.leads(e.from, s.T) || e.target.known(this).answered {
			return itself
		}
		return itsFamily
	case e.isUp(s) && before.F == 0: // The target is back, or the other replica cannot reach it.
		return itsScrape
	case e.target.known(this).whole:
		return itself
	case g.leads(e.from, s.T), e.mayBeInDoubt(s): // Its other parts may come so late that another replica's samples have filled in for them.
		return itsScrape
	case !goesOnFrom(before, s):
		return itsBeginning
	case e.isSecond(before, s), e.target.isTaken(this, e.labels):
	case e.interval > 0 && before.isYoungAt(before.T, e.interval) && s.T-before.T > 2*e.interval: // The series has ended, by a marker that is yet to come.
	case after.Stale() && e.target.hasAnswered(scrape{after.by, after.T}): // So it has, by one that has come.
	case before.T < t.skewed && t.skewed < s.T: // The sample between them would have shown a false reset.
	case e.mayBeAnothers(before) && s.T-before.T < e.interval-e.interval/50: // It is stored only for a doubt of whose the other is.
	case before.by != e.from && !e.beganWithoutLeader(before), g.leads(e.from, before.T): // It begins to fill a gap.
		return itsScrape
	case t.ended.by == g.last().Leader:
		if e.target.mayBeRegaining(t.ended, s.T) {
			return itsScrape
		}
	case !t.otherSince(e.from, s.T-maxInterval): // Only this replica has the series.
		return itself
	case e.target.known(scrape{e.from, before.T}).whole, slices.Contains(e.takings, taking{before.T, itsScrape}): // It goes on filling one.
		return itsScrape
	}
	return itsFamily
}

// beganWithoutLeader reports whether a stored sample is a third replica's, of a series that the leader has ended and not sent since.
// The next sample then fills no gap of the leader's, any more than if both were one replica's.
func (e *entry) beganWithoutLeader(p point) bool {
	leader, ended := e.group.last().Leader, e.track.ended
	return leader != e.from && p.by != leader && p.by != nobody && ended.by == leader && ended.at < p.T
}

// mayBeRegaining reports whether a scrape has failed, and the replica's samples of a later time may yet follow for all series.
func (t *target) mayBeRegaining(failed scrape, at int64) bool {
	earlier, _ := t.before(scrape{failed.by, at})
	answered := 0
	for _, f := range slices.Backward(earlier) {
		if f.answered && f.at >= failed.at {
			answered++
		}
	}
	return !t.known(failed).answered && answered <= regainWithin
}

// conclude takes the scrapes of which a round has stored samples. If that changes a verdict, the group has another round at once.
func (f *Filter) conclude(entries []*entry, waits map[*group]wait) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := f.now()
	for _, e := range entries {
		e.target.noteDecided(e, now)
		for _, t := range e.takings {
			this := scrape{e.from, t.at}
			if t.extent == itsBeginning {
				e.target.fateOf(this, now).begins = true
			}
			if t.extent == itsScrape || t.extent == itsBeginning && e.target.isBack(this) {
				e.target.take(this, now)
			} else {
				e.target.takeFamily(this, e.labels, now)
			}
		}
	}
	for _, e := range entries {
		if e.target.owes {
			e.group.news++
			waits[e.group] = wait{until: 1}
			f.restore(e.target)
		}
	}
}

// take has all of a scrape stored. No part of one that leads has been dropped.
func (t *target) take(s scrape, now time.Duration) {
	f := t.fateOf(s, now)
	t.owes = t.owes || !f.whole && !t.group.leads(s.by, s.at)
	f.whole, f.families = true, nil
}

// takeFamily has the rest of a series' histogram or summary stored, as of one scrape.
func (t *target) takeFamily(s scrape, series labels.Labels, now time.Duration) {
	family, ok := familyOf(series)
	if !ok {
		return
	}
	t.owes = t.fateOf(s, now).takeFamily(family) || t.owes
}

// takeFamily reports whether the family had not been taken.
func (f *fate) takeFamily(family uint64) bool {
	if f.whole || f.families[family] {
		return false
	}
	if f.families == nil {
		f.families = map[uint64]bool{}
	}
	f.families[family] = true
	return true
}

// isTaken reports whether a series' sample of a scrape is to be stored, whatever stands for it.
func (t *target) isTaken(s scrape, series labels.Labels) bool {
	f := t.known(s)
	if f.whole || len(f.families) == 0 {
		return f.whole
	}
	family, ok := familyOf(series)
	return ok && f.families[family]
}

// wants reports whether a sample that was dropped should be judged again.
func (t *target) wants(from replica, family uint64, s rawclient.Sample) bool {
	_, f := t.before(scrape{from, s.T})
	return t.group.leads(from, s.T) || f != nil && (f.whole || f.families[family] || s.Stale() && f.answered)
}

// familyOf returns what the series of one classic histogram or summary have in common.
func familyOf(series labels.Labels) (family uint64, ok bool) {
	name := familyName(series)
	if name == series.Get(model.MetricNameLabel) && !series.Has(model.QuantileLabel) && !series.Has(model.BucketLabel) {
		return 0, false
	}
	rest, _ := series.HashWithoutLabels(nil, model.BucketLabel, model.QuantileLabel)
	return rest ^ xxhash.Sum64String(name), true
}

// familyName is a series' name, less the suffix of a part of a histogram or summary.
func familyName(series labels.Labels) string {
	name := series.Get(model.MetricNameLabel)
	if i := strings.LastIndexByte(name, '_'); i > 0 && slices.Contains([]string{"_bucket", "_count", "_sum"}, name[i:]) {
		return name[:i]
	}
	return name
}

// keepSpares keeps the samples of an entry that were dropped.
func (t *target) keepSpares(e *entry, now time.Duration) {
	g, kept := t.group, t.spares[spareKey{e.track, e.from}]
	if kept == nil {
		kept = &spare{series: rawclient.Series{Labels: e.labels, Samples: make([]rawclient.Sample, 0, keptSpares)}}
		kept.family, _ = familyOf(e.labels)
	}
	if e.rest[0].T < e.fresh {
		g.driftsUntil = max(g.driftsUntil, now+patience)
	}
	run, most := kept.series.Samples, min(max(keptSpares, int(spareFor.Milliseconds()/cmp.Or(e.interval, maxInterval))), mostSpares)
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
		if run = append(run, s); t.wants(e.from, kept.family, s) {
			t.owes = true
		} else if s.Stale() {
			t.fateOf(scrape{e.from, s.T}, now).doubted = true
		}
	}
	if cap(run) > most {
		run = append(make([]rawclient.Sample, 0, most), run...)
	}
	if kept.series.Samples = run; len(run) > 0 {
		if t.spares == nil {
			t.spares = map[spareKey]*spare{}
		}
		t.spares[spareKey{e.track, e.from}] = kept
	}
}

// hasSpare reports whether a series' sample of a time was dropped.
func (t *target) hasSpare(series *track, at int64) bool {
	return slices.ContainsFunc(t.logs, func(l *scrapeLog) bool {
		kept := t.spares[spareKey{series, l.by}]
		return kept != nil && slices.ContainsFunc(kept.series.Samples, func(s rawclient.Sample) bool { return s.T == at && !s.Stale() })
	})
}

// restore makes the spares due that are now wanted. The caller holds mu.
func (f *Filter) restore(t *target) {
	if !t.owes {
		return
	}
	t.owes = false
	for key, kept := range t.spares {
		wanted := rawclient.Series{Labels: kept.series.Labels}
		kept.series.Samples = slices.DeleteFunc(kept.series.Samples, func(s rawclient.Sample) bool {
			if !t.wants(key.from, kept.family, s) {
				return false
			}
			wanted.Samples = append(wanted.Samples, s)
			return true
		})
		if len(wanted.Samples) > 0 {
			f.postpone(postponed{sender: sender{from: key.from}, series: wanted, due: f.now()})
		}
	}
}
