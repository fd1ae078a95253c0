package replica

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// This file rebuilds a grader's accounts from the store, as when a log has a new owner.
//
// Accounts remember two of the longest rounds, and reading that much of every series would make a takeover slow.
// A target's beats and grades show how much is needed, which for a healthy pair is the last lookback.

// remembered is how long a grader keeps a series that is neither sent nor owed, and a replica that is silent.
const remembered = 2 * longestRound

// recallReach is how far back a recall reads a slow target. The oldest series that is remembered needs two more samples to show its interval.
const recallReach = remembered + 2*longestRound

// Recall reads from a store what the grader lacks in order to grade a write. It reads nothing if it knows the write's replicas.
// The write must have its beats, and the store must have all earlier writes of its targets, and lack this one.
// After an error the grader is of no more use.
func (g *Grader) Recall(ctx context.Context, store storage.Queryable, write []series.Series) (err error) {
	recalls, oldest := g.recallsFor(write)
	if len(recalls) == 0 {
		return nil
	}
	span := widen(pane.Span{From: oldest, To: farFuture}, recallReach, 0)
	q, err := store.Querier(span.From, span.To)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, q.Close()) }()

	err = recalls.readVotes(ctx, q, span)
	if err != nil {
		return err
	}
	err = recalls.readCopies(ctx, q)
	if err != nil {
		return err
	}
	err = recalls.widenUnexplained().readCopies(ctx, q)
	if err != nil {
		return err
	}
	for key, r := range recalls {
		r.finish()
		g.replace(key, r.accounts)
	}
	return nil
}

// recallsFor returns the targets of a write that need a recall, and the time of their oldest beat in it.
func (g *Grader) recallsFor(write []series.Series) (_ recallSet, oldest int64) {
	recalls := recallSet{}
	oldest = math.MaxInt64
	for _, s := range write {
		if !IsPlainBeat(s.Labels) {
			continue
		}
		target := TargetOf(s.Labels)
		key := keyOf(target)
		if g.accounts[key][s.Labels.Get(Label)] != nil || knowAll(g.accounts[key]) {
			continue
		}
		if recalls[key] == nil {
			recalls[key] = &recall{target: target, stored: s.Labels}
		}
		recalls[key].senders = append(recalls[key].senders, replicaOf(s.Labels))
		oldest = min(oldest, s.Samples[0].T)
	}
	return recalls, oldest
}

// knowAll reports whether a target has accounts, and they have all that a grader remembers. Then a further replica needs no recall.
func knowAll(accounts map[string]*account) bool {
	for _, a := range accounts {
		if a.knownFrom > a.newest-remembered {
			return false
		}
	}
	return len(accounts) > 0
}

func (g *Grader) replace(target string, accounts map[string]*account) {
	current := g.accountsOf(target)
	for _, a := range current {
		g.bytes -= a.bytes
	}
	clear(current)
	for name, a := range accounts {
		current[name] = a
		g.bytes += a.recount()
	}
}

// recall is the rebuilding of one target's accounts.
type recall struct {
	target labels.Labels
	// stored is the labels of any of its copies, and senders names those of the write's replicas that had no account.
	stored  labels.Labels
	senders []string

	witnesses []*witness
	// horizon is the oldest time that can matter to a grader, and from is the time from which the copies are read.
	horizon, from int64

	posting
	// histories has what each account's samples showed besides its state.
	histories map[*account]*history
}

// history is what a recall notes of one replica's samples.
type history struct {
	// latest has the time of each series' newest sample or marker.
	latest map[uint64]int64
	// holes are the times that some series passed over.
	holes map[pane.Span]bool
	// began has the time of each series' first sample since its last marker.
	began map[uint64]int64
	// ups are its `up` series, and groups has the samples of the longest series at each turn.
	ups    []arrival
	groups map[turn]samples
}

// recallSet has recalls by their targets' keys.
type recallSet map[string]*recall

func (s recallSet) matchers() []*labels.Matcher {
	targets := targetSet{}
	for key, r := range s {
		targets[key] = r.target
	}
	return targets.matchers()
}

// readVotes reads the beats and grades in a span, and decides how far back to read each target. It drops the targets that have none.
func (s recallSet) readVotes(ctx context.Context, q storage.Querier, span pane.Span) error {
	votes := selectVotes(ctx, q, span, s.matchers())
	defer votes.Release()
	err := votes.load()
	if err != nil {
		return err
	}
	for key, r := range s {
		witnesses, err := votes.of(r.stored).witnesses(span)
		if err != nil {
			return err
		}
		r.witnesses = slices.DeleteFunc(witnesses, func(w *witness) bool { return len(w.beats) == 0 })
		if len(r.witnesses) == 0 {
			delete(s, key)
			continue
		}
		r.chooseStart(span.From)
	}
	return nil
}

// chooseStart goes back a lookback from the oldest time at which any replica that still sends was last known to be whole.
func (r *recall) chooseStart(readFrom int64) {
	newest := int64(math.MinInt64)
	for _, w := range r.witnesses {
		newest = max(newest, w.newestBeat())
	}
	r.horizon = max(readFrom, newest-remembered)
	from := newest
	for _, w := range r.witnesses {
		if w.newestBeat() <= newest-lookback && !slices.Contains(r.senders, w.replica) {
			continue // If it comes back, it will bring a recall of its own.
		}
		from = min(from, w.lastWhole(newest-lookback))
		if w.hasSlowRounds() {
			from = longAgo
			r.horizon = max(readFrom, newest-recallReach)
		}
	}
	for _, sender := range r.senders {
		if len(r.witnessOf(sender).beats) == 0 {
			from = longAgo // A new replica may have any series that another has stopped sending.
		}
	}
	r.from = max(from-lookback, r.horizon)
}

// longAgo is earlier than any sample.
const longAgo = -farFuture

func (w *witness) newestBeat() int64 { return w.beats[len(w.beats)-1].t }

// lastWhole returns a time at which the replica owed no series, and could show that another owed none. That is its last beat,
// unless it was away at a recent time or has lately lacked a series.
func (w *witness) lastWhole(recent int64) int64 {
	through := len(w.beats)
	if n := w.beatsThrough(recent); n == 0 || w.beats[n-1].t < recent-lag {
		through = n
	}
	if w.owesFrom(w.newestBeat() - lookback) {
		through = min(through, slices.IndexFunc(w.beats, func(b beat) bool { return w.owesAt(b.t) }))
	}
	if through <= 0 {
		return longAgo
	}
	return w.beats[through-1].t
}

// hasSlowRounds reports whether any beat is of no schedule with an interval of up to a lag.
// A lookback is too short to show the interval of such a round's series, or whether one of them is late.
func (w *witness) hasSlowRounds() bool {
	last := len(w.beats) - 1
	isFast := make([]bool, len(w.beats))
	for i := last; i >= 0 && w.beats[i].t >= w.beats[last].t-lookback; i-- {
		if isFast[i] {
			continue
		}
		interval := intervalEnding(w.beats[:i+1])
		if interval == 0 || interval > lag {
			continue
		}
		interval = inSeconds(interval)
		for t := w.beats[i].t + (w.beats[last].t-w.beats[i].t+jitter)/interval*interval; t >= w.beats[0].t-jitter; t -= interval {
			isFast[w.nearestBeat(t)] = true
		}
	}
	return slices.Contains(isFast, false)
}

// nearestBeat returns the index of the beat that is nearest to a time.
func (w *witness) nearestBeat(t int64) int {
	next := w.beatsThrough(t)
	if next == len(w.beats) || next > 0 && t-w.beats[next-1].t <= w.beats[next].t-t {
		return next - 1
	}
	return next
}

// readCopies takes in the targets' series one at a time, so that it needs the memory of only one.
func (s recallSet) readCopies(ctx context.Context, q storage.Querier) error {
	if len(s) == 0 {
		return nil
	}
	hints := &storage.SelectHints{Start: farFuture, End: farFuture}
	for _, r := range s {
		hints.Start = min(hints.Start, r.from)
		r.posting = posting{accounts: map[string]*account{}, sent: map[*account][]arrival{}}
		r.histories = map[*account]*history{}
	}
	var (
		keys keyer
		it   chunkenc.Iterator
		read samples
	)
	set := q.Select(ctx, false, hints, and(s.matchers(), onlyCopies, noBeats)...)
	for set.Next() {
		stored := set.At().Labels()
		r := s[string(keys.targetOf(stored))]
		if r == nil || !IsCopy(stored) {
			continue
		}
		it, read = set.At().Iterator(it), read[:0]
		for kind := it.Seek(r.from); kind != chunkenc.ValNone; kind = it.Next() {
			read = append(read, sampleAt(it, kind))
		}
		err := it.Err()
		if err != nil {
			return err
		}
		if len(read) > 0 {
			r.takeIn(r.accountOf(stored), keys.arrivalOf(stored, read))
		}
	}
	return set.Err()
}

func (r *recall) takeIn(a *account, one arrival) {
	if r.histories[a] == nil {
		r.histories[a] = &history{latest: map[uint64]int64{}, holes: map[pane.Span]bool{}, began: map[uint64]int64{}, groups: map[turn]samples{}}
	}
	h := r.histories[a]
	h.latest[one.series] = one.samples[len(one.samples)-1].T
	var e entry
	for _, s := range one.samples {
		if e.interval > 0 && s.T-e.last > e.interval*3/2 {
			h.holes[pane.Span{From: e.last + e.interval - jitter, To: s.T - 1}] = true
		}
		if e.turn == (turn{}) {
			h.began[one.series] = s.T
		}
		e = e.after(s)
	}
	if len(one.samples) > len(h.groups[e.turn]) {
		h.groups[e.turn] = slices.Clone(one.samples)
	}
	if one.isUp {
		h.ups = append(h.ups, arrival{series: one.series, isUp: true, samples: slices.Clone(one.samples)})
	}
	a.takeIn([]arrival{one})
	if one.histogram != 0 {
		one.samples = nil
		r.sent[a] = append(r.sent[a], one)
	}
}

// widenUnexplained returns the targets of which a replica lacks a series for a reason that is older than what was read.
// It has them read as far back as can matter. Grades need not show such a series, since there may have been none for a while.
func (s recallSet) widenUnexplained() recallSet {
	widened := recallSet{}
	for key, r := range s {
		if r.from == r.horizon || len(r.accounts) > mostVoters {
			continue
		}
		for _, a := range r.accounts {
			if len(r.unexplained(a)) > 0 {
				r.from, widened[key] = r.horizon, r
				break
			}
		}
	}
	return widened
}

// unexplained returns the series that another replica has, and that one has neither ended nor sent after their first interval
// in the time that was read. Each has the state that it would have with the other replica's interval.
func (r *recall) unexplained(a *account) map[uint64]entry {
	lacking := map[uint64]entry{}
	for _, other := range r.accounts {
		for hash, e := range other.series {
			latest, hasSent := r.histories[a].latest[hash]
			if !hasSent {
				latest = r.from - 1
			}
			own, isKnown := a.series[hash]
			hasEnded := hasSent && !isKnown
			if e.interval > 0 && own.interval == 0 && !hasEnded && latest < r.from+e.interval {
				lacking[hash] = entry{turn: turn{last: latest, interval: e.interval}, gap: e.interval, histogram: e.histogram}
			}
		}
	}
	return lacking
}

// finish works out what the accounts owe. The grades that they earn by that are given with the next write.
func (r *recall) finish() {
	for name, a := range r.accounts {
		if len(a.rounds) == 0 {
			delete(r.accounts, name) // It has only markers.
		}
	}
	for _, a := range r.accounts {
		a.knownFrom = r.from
		a.takeGrades(r.witnessOf(replicaOf(a.beats)))
		if r.from == r.horizon && len(r.accounts) <= mostVoters {
			r.expectLongOwed(a)
		}
		if len(r.accounts) <= mostVoters {
			r.findAbsences(a)
			r.awaitNewcomers(a)
		}
		a.expectBuckets(r.sent[a], r.accounts)
	}
	for _, a := range r.accounts {
		if len(r.accounts) <= mostVoters {
			a.findLate(r.accounts)
		}
		for hole := range r.histories[a].holes {
			a.giveUp(hole)
		}
		for i := range a.rounds {
			// What such a round lacks is not known, so nothing may complete it.
			if round := &a.rounds[i]; round.isOpen() && !slices.ContainsFunc(a.owed, func(d debt) bool { return d.Has(round.t) }) {
				round.isLost = true
			}
		}
	}
}

func (r *recall) witnessOf(replica string) *witness {
	line := timeline{witnesses: r.witnesses}
	return line.witness(replica)
}

// takeGrades gives the rounds the grades that are stored.
func (a *account) takeGrades(w *witness) {
	for i := range a.rounds {
		round := &a.rounds[i]
		switch {
		case len(w.completed.between(round.t, round.t)) > 0:
			round.given = completed
		case w.isShortAt(round.t):
			round.given = short
		case w.owesAt(round.t):
			round.given = owing
		}
		round.earned = round.given
	}
}

// expectLongOwed has a replica owe the series that it has lacked for all the time that was read, if it was short then already.
// Those may include one that it never sent, and the other replica then leads with a whole target.
func (r *recall) expectLongOwed(a *account) {
	for hash, e := range r.unexplained(a) {
		lacking := a.roundsIn(pane.Span{From: e.last + e.interval - jitter, To: farFuture})
		if len(lacking) == 0 || !lacking[0].isOpen() {
			continue
		}
		if own, isKnown := a.series[hash]; isKnown {
			a.remove(hash, own)
		}
		a.add(hash, e)
		a.next[e.turn] = lacking[0].t
	}
}
