package replicas

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// maxInterval is PromQL's look-back: no sample stands for another that is further away.
const maxInterval = int64(5 * time.Minute / time.Millisecond)

// mostReplicas bounds what is remembered of replicas whose names change.
const mostReplicas = 8

// never is the time of a sample that there is not. It is far from any other, and safe to subtract.
const never = math.MinInt64 / 4

// point is a sample in the raw store, or one that is about to be.
type point struct {
	rawclient.Sample
	// by is nobody if the sender is unknown.
	by replica
	// read means that it was found in the store. Then by goes by the group's terms, which overlook a sample that filled a gap.
	// And it may be left from a write that never finished: with no marker, and on too few of the store's machines.
	read bool
	// first means that it begins its series, or follows a staleness marker.
	first bool
	// opened is the time of the first sample of its run, or 0 if that is unknown.
	opened int64
}

// then returns the point of the sample that follows.
func (p point) then(s rawclient.Sample) point {
	next := point{Sample: s, opened: p.opened}
	if !s.Stale() && !goesOnFrom(p, s) {
		next.first, next.opened = true, s.T
	}
	return next
}

// isYoungAt reports whether a replica that scrapes at a time after a stored sample would have its series for the first time.
func (p point) isYoungAt(at, interval int64) bool {
	return p.first || !p.Stale() && at-p.opened < interval-ownJitter
}

// staleMarker is the value that ends a series.
var staleMarker = math.Float64frombits(value.StaleNaN)

var noPoint = point{Sample: rawclient.Sample{T: never}}

// cadence is how one replica sends a series.
type cadence struct {
	replica replica
	// last is the time of its newest sample, and gap the time before that, or 0.
	last int64
	gap  int32
	// interval is the least recent gap, or 0. A missed scrape does not stretch it, but a run of longer gaps does.
	// Once it is steady one short gap does not shrink it, since a scraper that was held up scrapes at once, and then on time.
	interval int32
	// kept counts the gaps that have kept to the interval. longer and shorter count those since that have not.
	kept, longer, shorter uint8
	// uneven means that the interval is not steady, and the last two gaps differ.
	// ended means that a staleness marker has followed last.
	// rose means that a sample has been above the one before.
	uneven, ended, rose bool
	// It has sent no live sample between paused and since, which is the time of its first after the last staleness marker.
	paused, since int64
	// level is that of its sample at last, and fell the time of the last that was below the one before.
	level float64
	fell  int64
	// decided is the time of its newest sample that has been stored or dropped.
	decided int64
	// counted is the time of its newest live sample that has been acknowledged.
	counted int64
	// open is the scrape of its newest sample, if that is live.
	open *fate
}

// runOfGaps is how many gaps show an interval. Fewer may be outages.
const runOfGaps = 3

func (c *cadence) add(t int64) {
	next := gap(c.last, t)
	switch recent := least(c.gap, next); {
	case alike(int64(next), int64(c.interval)):
		c.interval, c.kept, c.longer, c.shorter = min(next, c.interval+c.interval/100), min(c.kept+1, runOfGaps), 0, 0
	case next < c.interval && c.steady() && c.shorter == 0:
		c.shorter++
	case next > c.interval && c.interval > 0 && c.longer < runOfGaps:
		c.longer++
	default:
		c.interval, c.kept, c.longer, c.shorter = recent, 1, 0, 0
	}
	c.last, c.gap, c.uneven = t, next, !c.steady() && c.gap > 0 && !alike(int64(c.gap), int64(next))
}

func (c cadence) steady() bool { return c.kept == runOfGaps }

func alike(a, b int64) bool { return a > 0 && max(a-b, b-a) <= a/10 }

// track is what the agent remembers of one series. It belongs to the write whose turn it is.
type track struct {
	// turn and swept are guarded by the filter's mutex. turn is that of the last write to begin, until it ends.
	turn  chan struct{}
	swept uint32
	// known means that newest is so. inDoubt means that the last write failed.
	known, inDoubt bool
	// unled means that the leader has ended the series or has not sent it in time, and has sent none of it since.
	unled bool
	// falls means that one replica's samples have gone down. Unless its name says otherwise, the series is then a gauge.
	falls bool
	// cuts counts the times that it was cut off and may have gone on, since a second replica last had it.
	cuts uint8
	// ended is the scrape of the leader's last sample, if that was a staleness marker.
	ended scrape
	// skewed is the time of the last sample that was dropped because it would show a false reset.
	skewed int64

	tenure   tenure
	cadences []cadence
	// storedGap is the interval of the samples that were found in the store, or 0.
	storedGap int32
	// unknownFrom is what runOfUnknown made of the samples up to newest. adopted is the group's, as of then.
	unknownFrom int64
	adopted     bool
	// found is the time of the newest sample at the first look at the store, or 0 before that look.
	found int64

	newest point
	// began is the time of the newest sample that is known to be a first one.
	began int64
	// From since to newest all samples are live ones of newest.by, and none is further than widest from the next.
	// If newest is noPoint, the store has no neighbour for any sample from since on.
	since, widest int64
	// shared is the last time for which two replicas have both sent a sample, and agreed the last for which they sent the same.
	shared, agreed int64
	// waiting is when a sample of waiter began to wait for the leader. It outlasts a sender's retry.
	waiting time.Duration
	waiter  replica
	// waitedOut is the time of the last sample that waited for the leader's in vain.
	waitedOut int64
}

// forget leaves only what a failed write cannot have made untrue.
func (t *track) forget() { t.known = false }

// reset forgets all, since another agent may have written the series.
func (t *track) reset(to tenure) {
	t.known, t.unled, t.ended, t.tenure, t.found, t.waiting = false, false, scrape{}, to, 0, 0
}

// pace notes the times at which a replica has sent the series.
func (t *track) pace(r replica, sent []rawclient.Sample, of *target) {
	i := slices.IndexFunc(t.cadences, func(c cadence) bool { return c.replica == r })
	if i < 0 {
		if len(t.cadences) == mostReplicas {
			oldest := slices.MinFunc(t.cadences, func(a, b cadence) int { return cmp.Compare(a.last, b.last) })
			t.cadences = slices.DeleteFunc(t.cadences, func(c cadence) bool { return c == oldest })
		}
		i, t.cadences = len(t.cadences), append(t.cadences, cadence{replica: r, since: sent[0].T, last: sent[0].T, ended: sent[0].Stale(), level: level(sent[0])})
	}
	c := &t.cadences[i]
	for _, s := range sent {
		if s.T > c.last && !s.Stale() {
			if level(s) < c.level {
				c.fell = s.T
			}
			c.level, c.rose = level(s), c.rose || level(s) > c.level
		}
		// Some senders stamp a marker with the moment at which the target went.
		switch {
		case s.T <= c.last:
		case s.Stale():
			c.ended = true
		case c.ended:
			c.paused, c.since, c.last, c.gap, c.ended = c.last, s.T, s.T, 0, false
		default:
			c.add(s.T)
		}
	}
	if last := sent[len(sent)-1]; last.T >= c.last {
		if c.open != nil {
			c.open.open--
		}
		if _, c.open = of.before(scrape{r, last.T}); last.Stale() || c.open == nil {
			c.open = nil
		} else {
			c.open.open++
		}
	}
	if t.cuts > 0 && (sent[len(sent)-1].Stale() || t.otherSince(r, sent[0].T-of.every())) {
		t.cuts = 0
	}
}

// noteFirst takes in whether a stored sample is a first one.
func (t *track) noteFirst(p point) {
	if p.T == t.newest.T {
		t.newest.first, t.newest.opened = p.first, p.opened
	}
	if p.first {
		t.began = max(t.began, p.T)
	}
}

func (t *track) cadenceOf(r replica) cadence {
	if i := slices.IndexFunc(t.cadences, func(c cadence) bool { return c.replica == r }); i >= 0 {
		return t.cadences[i]
	}
	return cadence{}
}

// otherSince reports whether a replica other than r has sent a live sample of a time or later.
func (t *track) otherSince(r replica, from int64) bool {
	return slices.ContainsFunc(t.cadences, func(c cadence) bool { return c.replica != r && c.last >= from })
}

// interval returns the series' scrape interval, or 0 if it is unknown.
//
// Remote Write does not carry it. The lesser of the sender's and the leader's serves, since too short a guess only holds
// a sample that could have been dropped.
func (t *track) interval(r replica, of *target, sent []rawclient.Sample) int64 {
	g := of.group
	own, leaders := t.cadenceOf(r), t.cadenceOf(g.last().Leader)
	interval := int64(least(own.interval, leaders.interval))
	differs := func(c cadence) bool { return c.kept >= runOfGaps-1 && !alike(int64(c.interval), of.interval) }
	if of.steady && (!own.steady() || !leaders.steady()) && alike(of.interval, cmp.Or(int64(t.storedGap), of.interval)) && !differs(own) && !differs(leaders) {
		return least(of.interval, int64(t.storedGap)) // One short gap may follow a scrape that was held up.
	}
	if own.steady() || leaders.steady() {
		return interval
	}
	for i := 1; i < len(sent); i++ {
		if !sent[i].Stale() {
			interval = least(interval, int64(gap(sent[i-1].T, sent[i].T)))
		}
	}
	return least(interval, cmp.Or(int64(t.storedGap), of.every()))
}

// least returns the lesser of two intervals, either of which may be unknown.
func least[T int32 | int64](a, b T) T { return min(cmp.Or(a, b), cmp.Or(b, a)) }

func gap(from, to int64) int32 { return int32(max(0, min(to-from, maxInterval))) }

// recalls reports whether samples from a time on can be judged without a look at the store.
func (t *track) recalls(r replica, g *group, from, interval int64) bool {
	switch {
	case !t.known:
		return false
	case !g.Paired && (g.inherited || from > t.found+maxInterval):
		return true
	case t.newest.T == never:
		return from >= t.since
	case from >= t.newest.T:
		return true
	default:
		return !t.newest.read && from >= t.since && (t.newest.by == r || t.widest < 2*interval)
	}
}

// learn takes in what a read for samples from a time on found, in order of time, and returns it with the senders.
func (t *track) learn(of *target, from int64, found []rawclient.Sample) []point {
	g, every := of.group, of.every()
	if t.found == 0 {
		if t.found = never; len(found) > 0 {
			t.found = found[len(found)-1].T
		}
	}
	points, flaps := make([]point, len(found)), slices.ContainsFunc(found, rawclient.Sample.Stale)
	for i, s := range found {
		switch points[i] = (point{Sample: s, read: true}); {
		case t.known && t.newest.by != nobody && !t.newest.read && s.T >= t.since:
			points[i].by, points[i].read = t.newest.by, false
		case s.T > t.found && (!g.Paired || s.T >= g.Terms[0].From), g.inherited && s.T >= g.Terms[0].From && (g.doubtFrom == 0 || s.T < g.doubtFrom):
			points[i].by = of.senderAt(s.T)
		}
		if i > 0 {
			points[i].first = !s.Stale() && found[i-1].Stale()
		} else { // The read began maxInterval before.
			points[i].first = !s.Stale() && every > 0 && s.T-(from-maxInterval) > every*3/2
		}
		if !s.Stale() {
			of.ranFrom = min(cmp.Or(of.ranFrom, s.T), s.T)
		}
		if points[i].first {
			t.began, points[i].opened = max(t.began, s.T), s.T
		} else if i > 0 {
			points[i].opened = points[i-1].opened
		}
		// One scrape of another replica can halve two gaps, and a series that comes and goes has many.
		if i > 1 && alike(s.T-found[i-1].T, found[i-1].T-found[i-2].T) && (every == 0 || i > 2 && !flaps && !points[i-3].isYoungAt(points[i-3].T, every) && alike(s.T-found[i-1].T, found[i-2].T-found[i-3].T)) {
			t.storedGap = min(gap(found[i-1].T, s.T), gap(found[i-2].T, found[i-1].T))
		}
	}
	if !t.known {
		t.known, t.inDoubt, t.newest, t.since, t.widest = true, false, noPoint, from, 0
		if len(points) > 0 {
			t.newest, t.since = points[len(points)-1], points[len(points)-1].T
		}
		t.unknownFrom, t.adopted = runOfUnknown(points, cmp.Or(int64(t.storedGap), every)), g.adopted
		g.frontier = max(g.frontier, t.newest.T)
	}
	return points
}

// keep notes that a replica's sample is to be stored.
func (t *track) keep(r replica, s rawclient.Sample, interval int64) {
	step := s.T - t.newest.T
	t.falls = t.falls || step > 0 && r == t.newest.by && !t.newest.read && level(s) < level(t.newest.Sample)
	switch {
	case step < 0 && s.T >= t.since && (r != t.newest.by || s.Stale()):
		t.since, t.widest = t.newest.T, 0
		return
	case step <= 0:
		return
	case r != t.newest.by || t.newest.read || t.newest.Stale() || s.Stale() || step >= 2*cmp.Or(interval, maxInterval):
		t.since, t.widest = s.T, 0
	case t.widest >= 2*cmp.Or(interval, maxInterval): // The interval has turned out shorter.
		t.since, t.widest = t.newest.T, step
	default:
		t.widest = max(t.widest, step)
	}
	t.newest, t.waiting = point{Sample: rawclient.Sample{T: s.T, F: level(s)}, by: r}, 0
}

// level is the part of a sample that only rises if the series is a counter.
func level(s rawclient.Sample) float64 {
	switch {
	case s.Stale():
		return staleMarker
	case s.H != nil:
		return s.H.Count
	default:
		return s.F
	}
}
