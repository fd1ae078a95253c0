package replica

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// account is what a Grader knows of one replica of a target.
type account struct {
	// beats are the labels of the replica's beats.
	beats labels.Labels
	// series has each that has not ended, by its hash.
	series map[uint64]entry
	// buckets counts those that the replica has sent of each classic histogram.
	buckets map[uint64]int
	// waiting counts the series that are at each turn.
	waiting map[turn]int
	// next has the time at which some series of a turn were next sampled. Any that still wait at that turn are due then.
	// It and rounds go back to the oldest turn at which a series is due.
	next   map[turn]int64
	rounds []tally
	// early is next for the samples that came too soon to be of a turn's next round, or after a turn that has no interval.
	early map[turn]int64
	// firstScrapes has the turns that an `up` series began at, for as long as they matter.
	firstScrapes map[turn]bool
	// newest is the time of the last round.
	newest int64
	// knownFrom is the time from which a recall read the target's samples.
	knownFrom int64
	// owed has the times of the rounds that a late series has yet to come for.
	owed []debt
	// holes has the times that some series have passed over, by their hashes, while samples may still come for those.
	holes map[uint64]debt
	// ups has the hashes of its `up` series.
	ups map[uint64]bool
	// scrapes is set once the replica has sent an `up` series.
	scrapes bool
	// awaited has the series that only other replicas have sent, and when they began.
	awaited map[uint64]int64
	// absences has the turns after which the replica may have missed a round.
	absences map[turn]*absence
	// gaps are by the turns before them, while another replica's samples may yet come for them.
	gaps map[turn]gap
	// substitutes are the times of those samples that take the place of a missed round, until they are graded.
	substitutes []int64
	// sweptAt is what newest was when abandoned series were last dropped, and bytes the size that the grader last counted.
	sweptAt, bytes int64
}

func newAccount(beats labels.Labels) *account {
	return &account{
		beats: beats, series: map[uint64]entry{}, buckets: map[uint64]int{}, waiting: map[turn]int{}, next: map[turn]int64{},
		holes: map[uint64]debt{}, awaited: map[uint64]int64{}, absences: map[turn]*absence{}, gaps: map[turn]gap{},
		early: map[turn]int64{}, firstScrapes: map[turn]bool{}, ups: map[uint64]bool{},
		newest: math.MinInt64, knownFrom: math.MinInt64,
	}
}

// turn is the time of a series' newest sample, and its interval in whole seconds, or 0 if it has had only one sample.
// The series that share a turn are of one scrape or group of rules.
type turn struct{ last, interval int64 }

// entry is the state of one series. The zero value is that of one with no sample.
type entry struct {
	turn
	// gap is how long after the sample before the newest was, or 0.
	gap int64
	// owedUntil is the last round that has been found short of the series, or 0.
	owedUntil int64
	// histogram is that of its arrivals.
	histogram uint64
	// isAwaited is set if the replica has yet to send the series. Its turn is then that of its scrape.
	isAwaited bool
	// isPresumed is set for a bucket that its histogram's first round lacks. Its turn is one before that round, and was never made.
	isPresumed bool
}

// after returns the state that follows with a sample. The interval is the shorter of the last two gaps, so a series that has
// missed a round has its siblings' turn again at once.
func (e entry) after(s series.Sample) entry {
	switch {
	case !isLive(s):
		return entry{}
	case e.turn == turn{}, e.isPresumed:
		return entry{turn: turn{last: s.T}}
	}
	gap := s.T - e.last
	interval := inSeconds(min(gap, cmp.Or(e.gap, gap)))
	return entry{turn: turn{last: s.T, interval: interval}, gap: gap, owedUntil: e.owedUntil}
}

// inSeconds rounds an interval to whole seconds, and at least one, so that jitter changes none.
func inSeconds(interval int64) int64 {
	const second = 1000
	return max((interval+second/2)/second, 1) * second
}

// debt is the times for which some series with one interval are overdue.
type debt struct {
	pane.Span
	interval int64
}

// tally is the state of one round.
type tally struct {
	t int64
	// intervals are those of its series.
	intervals []int64
	// earned is short or owing once a series is found overdue at the round, and given is the last grade that it got.
	earned, given grade
	// isLost is set once that series is no longer awaited.
	isLost bool
}

// lacks takes in that some series are overdue at the round. It is one of their own if it has their interval,
// or if it keeps to their schedule, since the series of a replica that misses rounds show a longer one.
func (t *tally) lacks(d debt) {
	if t.earned == short || slices.Contains(t.intervals, d.interval) || isWholeRounds(t.t-d.From+d.interval, d.interval) {
		t.earned = short
	} else {
		t.earned = owing
	}
}

// takeIn moves some series on to their new turns. It leaves in each arrival the samples that are newer than any before.
func (a *account) takeIn(sent []arrival) {
	for i := range sent {
		sent[i].samples = a.fillHole(sent[i])
		e, known := a.series[sent[i].series]
		if known {
			sent[i].samples = samples(sent[i].samples).between(e.last+1, math.MaxInt64)
			a.remove(sent[i].series, e)
		}
		sent[i].before = e
		for _, s := range sent[i].samples {
			if isLive(s) {
				a.noteRound(e.turn, s.T)
			}
			e = e.after(s)
			if sent[i].isUp && isLive(s) && e.interval == 0 {
				a.firstScrapes[e.turn] = true
			}
		}
		if e.turn != (turn{}) {
			e.histogram = sent[i].histogram
			a.add(sent[i].series, e)
			if sent[i].isUp {
				a.ups[sent[i].series] = true
			}
		}
	}
}

func (a *account) add(hash uint64, e entry) {
	a.series[hash] = e
	a.waiting[e.turn]++
	a.buckets[e.histogram]++
}

func (a *account) remove(hash uint64, e entry) {
	delete(a.series, hash)
	delete(a.ups, hash)
	countDown(a.waiting, e.turn)
	countDown(a.buckets, e.histogram)
}

func countDown[Key comparable](counts map[Key]int, key Key) {
	counts[key]--
	if counts[key] == 0 {
		delete(counts, key)
	}
}

// expectBuckets has the replica owe the buckets that only another has, from its own histogram's turn on. A merge takes all the
// buckets from that other replica, whatever the cause, so the histogram's count and sum must come from there too.
func (a *account) expectBuckets(sent []arrival, all map[string]*account) {
	for _, other := range all {
		turns := map[uint64]turn{}
		for _, one := range sent {
			if one.histogram != 0 && other.buckets[one.histogram] > a.buckets[one.histogram] && a.series[one.series].turn != (turn{}) {
				turns[one.histogram] = a.series[one.series].turn
			}
		}
		if len(turns) == 0 {
			continue
		}
		for hash, e := range other.series {
			_, known := a.series[hash]
			if at, isLacking := turns[e.histogram]; isLacking && !known {
				a.expectBucket(hash, at, e)
			}
		}
	}
}

// expectBucket has the replica owe one bucket, given its histogram's turn and another replica's copy. A histogram's first round
// owes it too. That may be the first after an absence so long that the replica's series were forgotten.
func (a *account) expectBucket(hash uint64, at turn, elsewhere entry) {
	if at.interval > 0 || !elsewhere.keepsTime() {
		a.add(hash, entry{turn: at})
		return
	}
	before := turn{last: at.last - elsewhere.interval, interval: elsewhere.interval}
	a.add(hash, entry{turn: before, isPresumed: true})
	keepEarliest(a.next, before, at.last)
}

// noteRound takes in that a series which was at some turn has been sampled at a time.
func (a *account) noteRound(before turn, t int64) {
	switch {
	case before == turn{}:
	case before.interval > 0 && t-before.last > before.interval/2:
		keepEarliest(a.next, before, t)
	default:
		keepEarliest(a.early, before, t)
	}
	at, known := a.findRound(t)
	if !known {
		a.rounds = slices.Insert(a.rounds, at, tally{t: t})
	}
	if round := &a.rounds[at]; !slices.Contains(round.intervals, before.interval) {
		round.intervals = append(round.intervals, before.interval)
	}
	a.newest = max(a.newest, t)
}

func keepEarliest(times map[turn]int64, at turn, t int64) {
	if kept, known := times[at]; !known || t < kept {
		times[at] = t
	}
}

func (a *account) findRound(t int64) (int, bool) {
	return slices.BinarySearchFunc(a.rounds, t, func(r tally, t int64) int { return cmp.Compare(r.t, t) })
}

func (a *account) roundsIn(span pane.Span) []tally {
	from, _ := a.findRound(span.From)
	to, _ := a.findRound(span.To + 1)
	return a.rounds[from:max(from, to)]
}

// othersGoOn reports whether another replica has kept to a series' schedule past a time, and until when that speaks for the series.
func (a *account) othersGoOn(hash uint64, own entry, due int64, all map[string]*account) (until int64, found bool) {
	for _, other := range all {
		e := other.series[hash]
		if other != a && e.last >= due && e.interval == own.interval && e.keepsTime() && isSchedule(own.gap, due-own.last, e.gap) {
			until, found = max(until, e.last+max(2*e.gap, lookback)), true
		}
	}
	return until, found
}

// isSchedule reports whether most of some gaps are whole seconds, as those of scrapes and rules are unless a sender is held up.
// Other times are an exporter's own stamps. A replica has no duty to see each of those, and series share one only by chance.
func isSchedule(gaps ...int64) bool {
	whole := 0
	for _, gap := range gaps {
		if isNear(gap, inSeconds(gap)) {
			whole++
		}
	}
	return 2*whole > len(gaps)
}

// findLate marks the rounds for which some series are overdue. A healthy sender's queues are a few seconds apart, so a series is
// overdue once the replica's own rounds have moved on by more, or another's by a lag.
func (a *account) findLate(all map[string]*account) {
	overdueBefore := a.newest - shortestSilence
	for _, other := range all {
		overdueBefore = max(overdueBefore, other.newest-lag)
	}
	oldest, anyIsDue := a.oldestDue()
	if !anyIsDue || oldest >= overdueBefore && !slices.ContainsFunc(a.rounds, tally.isOpen) {
		return
	}
	owed := map[debt]bool{}
	for hash, stored := range a.series {
		e, due, isDue := a.reckon(hash, stored, all)
		if !isDue {
			continue
		}
		if until, found := a.othersGoOn(hash, e, e.provenFrom(due), all); found && due < overdueBefore {
			e.owedUntil = max(e.owedUntil, min(until, a.newest))
			a.series[hash] = e
			if e.turn != stored.turn {
				// The debt must outlast the other replica's copy, so the series keeps the interval that it was judged by.
				countDown(a.waiting, stored.turn)
				a.waiting[e.turn]++
				keepEarliest(a.next, e.turn, due)
			}
		}
		if e.owedUntil >= due {
			owed[debt{Span: pane.Span{From: due, To: e.owedUntil}, interval: e.interval}] = true
		}
	}
	a.owed = slices.Collect(maps.Keys(owed))
	for _, d := range a.owed {
		a.findLacking(d)
	}
}

func (a *account) findLacking(d debt) {
	lacking := a.roundsIn(d.Span)
	for i := range lacking {
		lacking[i].lacks(d)
	}
}

// isOpen reports whether the round has been graded, and may yet be completed.
func (t tally) isOpen() bool { return t.given != "" && t.given != completed && !t.isLost }

// oldestDue returns the earliest time at which a series may be due.
func (a *account) oldestDue() (oldest int64, found bool) {
	for at := range a.waiting {
		if due, isDue := a.firstMove(at); isDue && (!found || due < oldest) {
			oldest, found = due, true
		}
	}
	return oldest, found
}

// settle returns the grades that the rounds have yet to get.
func (a *account) settle(newest int64) (grades []series.Series) {
	given, owed := map[grade][]int64{}, slices.Concat(a.owed, a.openHoles())
	for i := range a.rounds {
		r := &a.rounds[i]
		switch {
		case r.given != r.earned && r.given != completed:
			r.given = r.earned
		case r.isOpen() && !slices.ContainsFunc(owed, func(d debt) bool { return d.Has(r.t) }):
			r.given = completed
		default:
			continue
		}
		given[r.given] = append(given[r.given], r.t)
	}
	given[missed], a.substitutes = a.substitutes, nil
	a.settleAbsences(newest, given)
	for _, v := range allGrades {
		if len(given[v]) > 0 {
			grades = append(grades, v.on(a.beats, given[v]))
		}
	}
	a.owed = nil
	return grades
}

// keptRounds bounds an account's memory while a series stays due. It is over eight hours of rounds 15 s apart.
// An older round that is short stays so, and reads go on showing another replica's.
const keptRounds = 2048

// forgetRounds drops those that no series is due for.
func (a *account) forgetRounds() {
	keptFrom := int64(math.MaxInt64)
	if oldest, found := a.oldestDue(); found {
		keptFrom = oldest
	}
	for _, hole := range a.holes {
		keptFrom = min(keptFrom, hole.From)
	}
	for at := range a.gaps {
		keptFrom = min(keptFrom, at.last)
	}
	if len(a.rounds) > keptRounds {
		keptFrom = max(keptFrom, a.rounds[len(a.rounds)-keptRounds].t)
	}
	isPast := func(at turn, t int64) bool { return t < keptFrom && a.waiting[at] == 0 }
	maps.DeleteFunc(a.next, isPast)
	maps.DeleteFunc(a.early, isPast)
	maps.DeleteFunc(a.firstScrapes, func(at turn, _ bool) bool { return isPast(at, a.early[at]) })
	first, _ := a.findRound(keptFrom)
	a.rounds = slices.Delete(a.rounds, 0, first)
}

// forgetAbandoned drops, once in each lookback, the series that have been neither sampled nor owed for two of the longest rounds.
// A sender that restarts does not end the series that it no longer has, and some senders never do.
func (a *account) forgetAbandoned() {
	if a.newest < a.sweptAt+lookback {
		return
	}
	a.sweptAt = a.newest
	for hash, e := range a.series {
		moved, hasMoved := a.firstMove(e.turn)
		mayBeOwed := hasMoved && moved >= a.newest-longestRound // Another replica's next round will tell.
		if mayBeOwed || max(e.last, e.owedUntil) >= a.newest-remembered {
			continue
		}
		if due, isDue := a.next[e.turn]; isDue {
			a.giveUp(pane.Span{From: due, To: e.owedUntil})
		}
		a.remove(hash, e)
	}
}

// recount returns by how much the account's memory has grown since the last call. Maps are at times half empty.
func (a *account) recount() int64 {
	const accountBytes, seriesBytes, turnBytes, roundBytes = 1024, 128, 48, 80
	before := a.bytes
	a.bytes = int64(accountBytes + seriesBytes*len(a.series) + turnBytes*(len(a.waiting)+len(a.next)+len(a.early)+len(a.firstScrapes)+len(a.buckets)+len(a.holes)+len(a.awaited)+len(a.absences)+len(a.gaps)) + roundBytes*cap(a.rounds))
	return a.bytes - before
}
