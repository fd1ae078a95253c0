package replicas

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// mostFates bounds what a backlog, or an exporter that stamps each series, makes a target remember of one replica.
const mostFates = 256

// target is what is remembered of the recent scrapes of one target in a group that has two replicas. The filter's mutex guards it.
type target struct {
	group *group
	// logs has one entry for each replica.
	logs []*scrapeLog
	// up is its `up` series, or empty. several means that the instance has more than one: see siblings.go.
	up       labels.Labels
	several  bool
	siblings siblings
	// among is set if it is a sibling.
	among *siblings
	// interval is that of its `up`, or 0. Unless it is steady it may be an outage.
	interval int64
	steady   bool
	// ranFrom is the time of the earliest live sample that has been read from the store, or 0.
	ranFrom int64
	// spares are described in scrape.go. owes means that some may have come to be wanted.
	spares map[spareKey]*spare
	owes   bool
	// changes is keyed by metric, and described in changes.go.
	changes map[string]*changes
	// twinned is the newest time of which two replicas have a scrape, or 0.
	twinned int64
	// plainRules has the metrics that are not named as a rule's, but whose twins have differed, and so were not stamped.
	plainRules map[string]bool
	// rulesIntervals has the interval of each histogram that a rule records, by name.
	rulesIntervals map[string]int64
	// heard is when a replica last sent some of it.
	heard time.Duration
	// cutting means that a cut waits for a scrape to be complete.
	cutting bool

	// The rest is described in recall.go. relics has the scrapes that earlier processes took, by time, and is nil until
	// the first read. began is the time of that read, and probe what it made of the target's `up`.
	recalls         map[replica]*recall
	relics          map[int64]*fate
	began           int64
	probe           *track
	changesRecalled bool
	// stamped has the metrics that the read found at other times than those of the scrapes.
	stamped map[string]bool
	// cutsDue is when the cuts of the times before began may be judged.
	cutsDue time.Duration
	// hasPast means that the read found scrapes of which no record tells.
	hasPast bool
}

// scrapeLog has the scrapes of one replica.
type scrapeLog struct {
	by replica
	// earliest is the time of the first that this process has had, which fates may have forgotten.
	earliest int64
	// fates are in order of time.
	fates []*fate
}

// scrape names the samples of a target that a replica has of one time.
type scrape struct {
	by replica
	at int64
}

// fate is what is known of a recent scrape.
type fate struct {
	at int64
	// heard is when its last part came, and moved when the last one that was not a retry was stored or dropped.
	heard, moved time.Duration
	// open counts the series of which it has the replica's newest sample, and a live one. Their queues have got no further.
	open int32
	// size is how many samples the target gave, if the sender has said so. done counts those that have been acknowledged.
	size, done int32
	// reported means that it has the target's `up`. The times that an exporter or a rule gives its samples do not.
	reported bool
	// answered means that it has a live sample of the target. Its staleness markers then end series, and do not tell of a failure.
	answered bool
	// failed means that its `up` is 0.
	failed bool
	// begins means that a series has begun with it.
	begins bool
	// doubted means that one of its markers was dropped before that was known.
	doubted bool
	// whole means that it is taken. If only some series began in it, their families are taken, and the rest is not:
	// a target whose series come and go would otherwise have both replicas stored.
	whole    bool
	families map[uint64]bool
}

// every returns the target's interval, or the group's until it has shown one.
func (t *target) every() int64 { return cmp.Or(t.interval, t.group.Interval) }

func (t *target) logOf(r replica) *scrapeLog {
	for _, l := range t.logs {
		if l.by == r {
			return l
		}
	}
	return nil
}

// before returns the fates of a replica's earlier scrapes, and that of the scrape itself or nil.
func (t *target) before(s scrape) (earlier []*fate, own *fate) {
	l := t.logOf(s.by)
	if l == nil {
		return nil, nil
	}
	i, found := slices.BinarySearchFunc(l.fates, s.at, func(f *fate, at int64) int { return cmp.Compare(f.at, at) })
	if found {
		own = l.fates[i]
	}
	return l.fates[:i], own
}

// known returns the fate of a scrape, which is blank if there is none.
func (t *target) known(s scrape) fate {
	if _, f := t.before(s); f != nil {
		return *f
	}
	return fate{}
}

// hasScrapeAt reports whether any replica has sent this process a scrape of a time.
func (t *target) hasScrapeAt(at int64) bool {
	return slices.ContainsFunc(t.logs, func(l *scrapeLog) bool { return t.known(scrape{l.by, at}).heard != 0 })
}

func (t *target) fateOf(s scrape, now time.Duration) *fate {
	earlier, f := t.before(s)
	if f != nil {
		return f
	}
	l := t.logOf(s.by)
	if l == nil {
		l = &scrapeLog{by: s.by, earliest: s.at}
		t.logs = append(t.logs, l)
	}
	if t.hasScrapeAt(s.at) {
		t.twinned = max(t.twinned, s.at)
	}
	f = &fate{at: s.at, heard: now, moved: now}
	t.resume(f)
	l.earliest, l.fates = min(l.earliest, s.at), slices.Insert(l.fates, len(earlier), f)
	if len(l.fates) > mostFates { // The furthest goes: a slow queue may be far behind the others.
		if len(earlier) > mostFates/2 {
			l.fates = l.fates[1:]
		} else {
			l.fates = l.fates[:mostFates]
		}
	}
	return f
}

// receive notes the scrapes of a series, and what it shows of them.
func (t *target) receive(from replica, series rawclient.Series, now time.Duration) {
	report, up := isReport(series.Labels), isUpSeries(series.Labels)
	size := report && series.Labels.Get(model.MetricNameLabel) == "scrape_samples_post_metric_relabeling"
	for _, s := range series.Samples {
		f := t.fateOf(scrape{from, s.T}, now)
		if up {
			f.reported, f.failed = true, s.F != 1
			if this := (scrape{from, s.T}); f.begins && t.isBack(this) {
				t.take(this, now)
			} else if f.failed {
				t.noteFailure(this)
			}
		} else if size && !s.Stale() {
			f.size = int32(s.F)
		}
		if f.heard = now; !f.answered && !s.Stale() && !report {
			f.answered, t.owes = true, t.owes || f.doubted
		}
	}
}

// noteFailure notes a scrape that failed, if another replica's last one did not.
func (t *target) noteFailure(s scrape) {
	for _, l := range t.logs {
		if g := t.group; l.by != s.by && t.previous(scrape{l.by, s.at}) != nil {
			if g.lost == nil {
				g.lost = map[replica]int64{}
			}
			g.lost[s.by] = max(g.lost[s.by], s.at)
		}
	}
}

// acknowledge counts the samples of a series that have been stored or dropped. It reports whether that completes a scrape.
func (t *target) acknowledge(e *entry) (completes bool) {
	i := slices.IndexFunc(e.track.cadences, func(c cadence) bool { return c.replica == e.from })
	if i < 0 || !t.group.Paired {
		return false
	}
	c, report := &e.track.cadences[i], isReport(e.labels)
	for _, s := range e.sent {
		if _, f := t.before(scrape{e.from, s.T}); f != nil {
			if s.T > c.counted && !s.Stale() && !report {
				c.counted, f.done = s.T, f.done+1
			}
			completes = completes || f.isDone()
		}
	}
	return completes
}

func (f *fate) isDone() bool { return f.size > 0 && f.done == f.size }

// lately returns a replica's scrapes in the interval and a half before one.
func (t *target) lately(s scrape) []*fate {
	earlier, _ := t.before(s)
	i, after := len(earlier), s.at-cmp.Or(t.every(), maxInterval)*3/2
	for i > 0 && earlier[i-1].at > after {
		i--
	}
	return earlier[i:]
}

// previous returns the fate of a replica's last answered scrape, or nil if it had none an interval before.
func (t *target) previous(s scrape) *fate {
	for _, f := range slices.Backward(t.lately(s)) {
		if f.answered {
			return f
		}
	}
	return nil
}

// wouldKnow reports whether this process would have had the replica's scrape before one.
func (t *target) wouldKnow(s scrape) bool {
	l := t.logOf(s.by)
	return !t.group.inheritedPair && !t.hasPast || l != nil && l.earliest < s.at
}

// resumes reports whether a scrape is the replica's first of the target, or follows a failure or a break.
// The replica then has no series that it could end.
func (t *target) resumes(s scrape) bool { return t.previous(s) == nil && t.wouldKnow(s) }

// isBack reports whether a scrape is the replica's first of the target, or its first since some that failed.
// Unlike resumes, it is not misled by queues that are scrapes apart.
func (t *target) isBack(s scrape) bool {
	earlier, _ := t.before(s)
	if len(earlier) == 0 {
		return t.wouldKnow(s)
	}
	return earlier[len(earlier)-1].failed && !t.several // That scrape may be another target's.
}

// followsBreak is resumes, but not after a failure.
func (t *target) followsBreak(s scrape) bool { return len(t.lately(s)) == 0 && t.wouldKnow(s) }

// hasFailed reports whether a replica has failed to scrape the target between two times.
func (t *target) hasFailed(r replica, from, to int64) bool {
	return slices.ContainsFunc(t.lately(scrape{r, to}), func(f *fate) bool { return f.failed && f.at > from })
}

// lags reports whether one of a replica's queues has yet to reach a scrape.
func (t *target) lags(s scrape) bool {
	earlier, _ := t.before(s)
	next := s.at
	for _, f := range slices.Backward(earlier) {
		if next-f.at > t.every()*3/2 { // What was open before a break stays so.
			break
		}
		if next = f.at; f.open > 0 {
			return true
		}
	}
	return false
}

// mayHaveSent reports whether a replica has a scrape of a time. Of the times before this process, the phase tells.
func (t *target) mayHaveSent(r replica, at int64) bool {
	earlier, own := t.before(scrape{r, at})
	l := t.logOf(r)
	return own != nil || len(earlier) == 0 && l != nil && len(l.fates) > 0 && inPhase(at, l.fates[0].at, t.every())
}

// inPhase reports whether two times are a whole number of intervals apart.
func inPhase(a, b, interval int64) bool {
	return interval != 0 && offPhase(a, b, interval) <= interval/50
}

func offPhase(a, b, interval int64) int64 {
	off := max(a-b, b-a) % interval
	return min(off, interval-off)
}

// senderAt returns whose a stored sample of a time is, unless it filled a gap that is no longer remembered.
func (t *target) senderAt(at int64) replica {
	leader := t.group.termAt(at).Leader
	if !t.mayHaveSent(leader, at) {
		for _, l := range t.logs {
			if t.known(scrape{l.by, at}).heard != 0 || t.logOf(leader) != nil && t.mayHaveSent(l.by, at) {
				return l.by
			}
		}
	}
	return leader
}

// forgetOld forgets the scrapes of which no more parts are expected, and the spares of the series that are forgotten.
// It reports whether nothing is left.
func (t *target) forgetOld(oldest time.Duration, isIdle func(*track) bool) bool {
	left := 0
	for _, l := range t.logs {
		l.fates = slices.DeleteFunc(l.fates, func(f *fate) bool { return f.heard < oldest })
		left += len(l.fates)
	}
	if len(t.logs) > mostReplicas {
		t.logs = slices.DeleteFunc(t.logs, func(l *scrapeLog) bool { return len(l.fates) == 0 })
	}
	maps.DeleteFunc(t.changes, func(_ string, c *changes) bool { return c.forget(oldest) })
	isGone := func(r replica) bool { return left > 0 && (t.logOf(r) == nil || len(t.logOf(r).fates) == 0) }
	maps.DeleteFunc(t.spares, func(k spareKey, _ *spare) bool { return isIdle(k.track) || isGone(k.from) })
	if len(t.recalls) > mostReplicas {
		maps.DeleteFunc(t.recalls, func(r replica, _ *recall) bool { return t.logOf(r) == nil })
	}
	maps.DeleteFunc(t.relics, func(_ int64, f *fate) bool { return f.heard < oldest })
	return left+len(t.changes)+len(t.spares) == 0 && t.heard < oldest
}
