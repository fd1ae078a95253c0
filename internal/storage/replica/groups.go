package replica

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// This file finds the rounds of one scrape or group of rules among a target's beats, on every replica.
// It looks at no series but `up`, so all the series of a group get the same result.

// group is one scrape or group of rules of a target, as it is known at some round. The zero value is none.
type group struct {
	interval int64
	// knownUntil is when a replica comes whose rounds of the group are not known.
	knownUntil int64
	*rota
}

// rota is all the rounds of a group.
type rota struct {
	// rounds has a copy for each replica, with a sample at each of its rounds.
	rounds []*copyOf
	// shown are those that a series with no edge would show.
	shown []pick
}

// groupCache lets a read merge each group's rounds once, however many of its series begin or end.
type groupCache struct {
	mu sync.Mutex
	// byRound has the result of groupAt.
	byRound map[roundKey]group
	// rotas are by what defines their rounds.
	rotas map[string]*rota
}

type roundKey struct {
	replica string
	t       int64
}

// groupAt returns the group of a replica's round. Only what was stored up to that round decides which group it is.
// There is none if that is unclear, or if its interval is too long for an election.
func (l *timeline) groupAt(replica string, t int64) (_ group, found bool) {
	cache := &l.groups
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if cache.byRound == nil {
		cache.byRound, cache.rotas = map[roundKey]group{}, map[string]*rota{}
	}
	g, isCached := cache.byRound[roundKey{replica, t}]
	if !isCached {
		g = l.findGroup(l.witness(replica), t)
		cache.byRound[roundKey{replica, t}] = g
	}
	return g, g.rota != nil && len(g.rounds) > 1
}

func (l *timeline) findGroup(own *witness, t int64) group {
	if _, isRound := own.beatAt(t); !isRound {
		return group{}
	}
	if i := slices.IndexFunc(own.ups, func(up samples) bool { return up.liveBetween(t, t) }); i >= 0 {
		return l.scrapeGroup(own.upNames[i], t)
	}
	for _, w := range l.witnesses {
		i := slices.IndexFunc(w.upNames, func(name uint64) bool { return l.isScrape(own, name, t) })
		switch {
		case i < 0:
		case own.isShortAt(t):
			return l.scrapeGroup(w.upNames[i], t)
		default:
			return group{} // It has come in part with no grade to say so, and must not pass for a round of rules that is just as near.
		}
	}
	return l.scheduledGroup(own, t)
}

// rotaOf returns the rota of some replicas' rounds, and merges those unless the cache has it by its key.
// They are merged by all the rules of a series that never ends, so such a series shows just the same rounds.
func (l *timeline) rotaOf(key string, members []*witness, isRound func(w *witness, t int64) bool) *rota {
	if r := l.groups.rotas[key]; r != nil {
		return r
	}
	r := new(rota)
	for _, w := range members {
		rounds := &copyOf{replica: w.replica, line: l}
		for _, b := range w.beats {
			switch {
			case !isRound(w, b.t):
			case w.isPassedOverIn(pane.Span{From: b.t, To: b.t}):
				rounds.spare = append(rounds.spare, series.Sample{T: b.t})
			default:
				rounds.samples = append(rounds.samples, series.Sample{T: b.t})
			}
		}
		r.rounds = append(r.rounds, rounds)
	}
	// A group never ends, and a marker between two picks would hide that they are of one round.
	r.shown = join(r.rounds, pane.Span{From: -farFuture, To: farFuture})
	r.shown = withoutRepeats(slices.DeleteFunc(r.shown, func(p pick) bool { return !isLive(p.Sample) }))
	r.shown = addRescues(r.shown, rescues(r.rounds, r.shown))
	l.groups.rotas[key] = r
	return r
}

// cadenceReach is for how long an `up` series or a timetable that has stopped still tells its group's rounds.
const cadenceReach = 2 * longestRound

// scrapeGroup returns the group of the scrapes that have some `up` series.
func (l *timeline) scrapeGroup(name uint64, t int64) group {
	interval := l.scrapeInterval(name, t)
	if interval == 0 {
		return group{}
	}
	g := group{interval: interval, knownUntil: farFuture}
	for _, w := range l.witnesses {
		if len(w.upNamed(name).between(t-cadenceReach, t)) > 0 || !w.hasRunThrough(t-interval, t) {
			continue
		}
		if slices.ContainsFunc(w.short.between(t-interval-jitter, t), func(round series.Sample) bool { return l.isScrape(w, name, round.T) }) {
			continue
		}
		// A replica that has long had no such `up` may be scraping all the same. That does not matter while it is short and does not lead.
		if w.failingAtLastBeat(t) == 0 || l.at(t).replica == w.replica {
			return group{}
		}
		later := l.overlapping(t, farFuture)
		if i := slices.IndexFunc(later, func(next term) bool { return next.replica == w.replica }); i >= 0 {
			g.knownUntil = min(g.knownUntil, later[i].from)
		}
	}
	g.rota = l.rotaOf(fmt.Sprint(name), l.witnesses, func(w *witness, t int64) bool { return l.isScrape(w, name, t) })
	return g
}

// isScrape reports whether a replica's beat is of the scrape that has some `up` series.
// That series may be in a late queue, so a beat that keeps to its last sample's cadence is a round too.
func (l *timeline) isScrape(w *witness, name uint64, t int64) bool {
	up := w.upNamed(name)
	if near := up.between(t-jitter, t+jitter); len(near) > 0 {
		return near.liveBetween(t, t) // Another group's beat may be just as near.
	}
	last, found := up.newest(t-cadenceReach, t)
	if found && !isLive(last) {
		return false
	}
	if interval := l.scrapeInterval(name, last.T); found && interval > 0 {
		return isSchedule(t-last.T) && w.isRoundOf(cadence{round: last.T, interval: interval}, t)
	}
	return w.isShortAt(t) && w.isOnlyShortRound(t, l.scrapeInterval(name, t))
}

// isOnlyShortRound reports whether a short round is the replica's only one in an interval that keeps to it, and has neither
// an `up` nor the offset of a group of rules. Such are the rounds of a scrape whose `up` has been late for too long to tell them.
func (w *witness) isOnlyShortRound(t, interval int64) bool {
	keepsInterval := func(round series.Sample) bool {
		before := round.T - interval
		return len(w.short.between(before-jitter, before+jitter)) > 0 && w.scrapeAt(round.T) == nil && len(w.offset.between(round.T, round.T)) == 0
	}
	return interval > 0 && keepsInterval(gradeAt(t)) && !slices.ContainsFunc(w.short.between(t-interval+jitter+1, t-1), keepsInterval)
}

// scrapeInterval returns the shortest interval that any replica's `up` series has lately shown, or 0.
func (l *timeline) scrapeInterval(name uint64, t int64) (shortest int64) {
	for _, w := range l.witnesses {
		up := w.upNamed(name)
		last, found := up.newest(t-longestRound, t)
		interval := up.intervalAt(last.T)
		if found && interval > 0 && t-last.T <= nearReach+interval {
			shortest = min(cmp.Or(shortest, farFuture), inSeconds(interval))
		}
	}
	return shortest
}

// upNamed returns the `up` series whose labels have some hash, or nil.
func (w *witness) upNamed(name uint64) samples {
	if i := slices.Index(w.upNames, name); i >= 0 {
		return w.ups[i]
	}
	return nil
}

// hasRunThrough reports whether the replica has had no break from one time to another.
func (w *witness) hasRunThrough(from, to int64) bool {
	n := w.beatsThrough(to)
	return n > 0 && w.beats[n-1].until() >= to && w.beats[n-1].since <= from
}

// scheduledGroup returns the group of a round that has no `up`. A timetable says when the other replicas run it.
// With none, they do so at the same times, if they keep those.
//
// Pairs of version 1 have no timetables. There two schedules are of one group if each is its replica's only one with that interval.
// That holds only up to a lag, since a slower schedule is proved too seldom for all of a group's edges to pair it alike.
func (l *timeline) scheduledGroup(own *witness, t int64) (g group) {
	all := make([][]cadence, len(l.witnesses))
	for r, w := range l.witnesses {
		all[r] = w.cadencesAt(t)
	}
	recorded := l.recordedCadences(own, t)
	ours, hasTimetable := recorded[own]
	if !hasTimetable {
		proved := slices.Concat(all...)
		first := slices.IndexFunc(proved, func(s cadence) bool { return s.has(t) && own.mayKeep(s, t) })
		if first < 0 {
			return group{}
		}
		ours = proved[first]
	}
	ours.round = t
	hasInterval := func(s cadence) bool { return s.interval == ours.interval }
	isOnlyOne := countFunc(all[slices.Index(l.witnesses, own)], hasInterval) == 1

	g.interval, g.knownUntil = ours.interval, farFuture
	var members []*witness
	cadences, key := map[*witness]cadence{}, ""
	for r, w := range l.witnesses {
		theirs, isRecorded := recorded[w]
		switch {
		case w != own && isRecorded && (w.hasRoundOf(theirs, t) || !w.keeps(ours, t)): // Otherwise it has come into phase since.
		case w == own || w.keeps(ours, t):
			theirs = ours
		case isOnlyOne && ours.interval <= lag && countFunc(all[r], hasInterval) == 1:
			theirs = all[r][slices.IndexFunc(all[r], hasInterval)]
		case w.beatsThrough(t) == w.beatsThrough(t-nearReach):
			g.knownUntil = min(g.knownUntil, w.beatAfter(t))
			continue
		case hasTimetable && !w.hasRunThrough(t-ours.interval, t):
			// It is just back, and has no timetable because it has yet to run the group.
			theirs, g.knownUntil = ours, min(g.knownUntil, w.beatAfter(t))
		default:
			return group{}
		}
		members, cadences[w] = append(members, w), theirs
		key += fmt.Sprintln(r, theirs.round%theirs.interval, theirs.interval)
	}
	g.rota = l.rotaOf(key, members, func(w *witness, t int64) bool { return w.isRoundOf(cadences[w], t) })
	return g
}

// beatAfter returns the time of the first beat after a time, or farFuture.
func (w *witness) beatAfter(t int64) int64 {
	if next := w.beatsThrough(t); next < len(w.beats) {
		return w.beats[next].t
	}
	return farFuture
}

// isRoundOf reports whether a beat is a round of a cadence. Another group's beat may be within the jitter too, and then the nearer one
// with no `up` is. A beat that is alone may have one, since the cadence may be that of a scrape whose `up` was lost for a while.
func (w *witness) isRoundOf(s cadence, t int64) bool {
	if !s.has(t) {
		return false
	}
	near := w.beats[w.beatsThrough(t-jitter-1):w.beatsThrough(t+jitter)]
	isNearer := func(b beat) bool { return s.distance(b.t) < s.distance(t) && w.scrapeAt(b.t) == nil }
	return len(near) == 1 || w.scrapeAt(t) == nil && !slices.ContainsFunc(near, isNearer)
}

// cadence is the times that are a whole number of intervals from a round.
type cadence struct{ round, interval int64 }

func (s cadence) has(t int64) bool { return s.distance(t) <= jitter }

// distance returns how far a time is from the nearest round.
func (s cadence) distance(t int64) int64 { return min(s.sinceRound(t), s.interval-s.sinceRound(t)) }

// sinceRound returns how long a time is after the last of the cadence's rounds up to it.
func (s cadence) sinceRound(t int64) int64 { return ((t-s.round)%s.interval + s.interval) % s.interval }

func (s cadence) equals(other cadence) bool {
	return s.interval == other.interval && s.has(other.round)
}

// keeps reports whether the replica has lately made two rounds of a cadence in a row, with no `up`.
func (w *witness) keeps(s cadence, t int64) bool {
	return slices.ContainsFunc(w.beats[w.beatsThrough(t-nearReach):w.beatsThrough(t)], func(b beat) bool {
		if !s.has(b.t) || w.scrapeAt(b.t) != nil {
			return false
		}
		_, follows := w.beatNear(b.t - s.interval)
		return follows
	})
}

// mayKeep reports whether the replica keeps a cadence at one of its beats, or has not been back for long enough to show that.
// Otherwise that beat is near another replica's round by chance.
func (w *witness) mayKeep(s cadence, t int64) bool {
	return !w.hasRunThrough(t-s.interval, t) || w.keeps(s, t)
}

// cadencesAt returns the cadences that the replica's beats with no `up` have lately kept to. An exporter's own stamps are of none.
func (w *witness) cadencesAt(t int64) (found []cadence) {
	for _, b := range slices.Backward(w.beats[w.beatsThrough(t-nearReach):w.beatsThrough(t)]) {
		isKnown := slices.ContainsFunc(found, func(s cadence) bool { return s.has(b.t) })
		if b.interval > 0 && isSchedule(b.interval) && !isKnown && w.scrapeAt(b.t) == nil {
			found = append(found, cadence{round: b.t, interval: inSeconds(b.interval)})
		}
	}
	return found
}

func countFunc[T any](all []T, counts func(T) bool) (n int) {
	for _, one := range all {
		if counts(one) {
			n++
		}
	}
	return n
}
