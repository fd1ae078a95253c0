package ruler

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// Each group has a mender on the engine that runs it, and another for its alerts. In each turn it mends the group's new times, and those that
// headers show changed in its inputs or its output. That also covers torn writes, missed times, two runners and chains.
//
// An alert can page only for what its inputs show, so the recent times of the rules that alerts read are urgent.
// All other times wait while the engine's panes are late. Both kinds take turns at a few places, so that no backlog starts an overload.

const (
	mendEvery = time.Minute
	// urgentFor is the age up to which the times of a rule that an alert reads are urgent.
	urgentFor = 10 * time.Minute
	// unheardFor is how far back the urgent times count as changed while no round says what has.
	unheardFor = 3 * time.Minute
	// roundPatience is more than the time between two healthy rounds.
	roundPatience = 25 * time.Second
	// For each kind of mend, an engine has so many queries and so many reads under way.
	mendQueries, mendReads = 2, 4
)

var errPaused = errors.New("mends wait while the engine's panes are late")

// mends is what an engine's menders share.
type mends struct {
	urgent, ordinary mendLane
	losses           knownLosses
	sizes            mendSizes
	refills          refills
	// openSeries is the room of the series that evaluations end by themselves.
	openSeries room
	// menders are by the name of their lineage. Only Run changes it, under Ruler.mu.
	menders map[string]*mender
}

// mendLane bounds one kind of mend.
type mendLane struct {
	queries, reads await.Gate
	// bytes is what their reads have brought.
	bytes atomic.Int64
}

func newMends(account *memory.Account) *mends {
	m := &mends{losses: knownLosses{gate: await.NewGate(1)}, menders: map[string]*mender{}}
	m.refills.gate = await.NewGate(1)
	m.openSeries.limit = partOf(account, openSeriesShare)
	m.sizes.room, m.sizes.weights = partOf(account, mendShare), map[string]float64{}
	for _, lane := range []*mendLane{&m.urgent, &m.ordinary} {
		lane.queries, lane.reads = await.NewGate(mendQueries), await.NewGate(mendReads)
	}
	return m
}

// mender mends one group.
type mender struct {
	ruler   *Ruler
	lineage atomic.Pointer[lineage]
	// edited is sent when the group has a new version.
	edited await.Signal
	stop   context.CancelFunc
	// through is a time before which all were right for the writes before it, or 0.
	through atomic.Int64
	// tried is the same, but for the times whose queries have failed.
	tried atomic.Int64
	// clashes has errors by the id of their rule.
	clashes sync.Map

	// Only its own goroutine uses the rest. saved is the mark that the store has.
	backlog *mendBacklog
	saved   mendMark
	failure error
}

// tendMenders keeps one going for each group that falls to this engine, and that has times to mend.
func (r *Ruler) tendMenders(ctx context.Context, v view) {
	lineages := r.lineages()
	r.mends.sizes.prune(lineages)
	r.mu.Lock()
	defer r.mu.Unlock()
	unwanted := maps.Clone(r.mends.menders)
	for _, l := range lineages {
		if l.isOver(v.clock) || v.engineOf(l.key) != r.env.ID {
			continue
		}
		delete(unwanted, l.name())
		m := r.mends.menders[l.name()]
		if m == nil {
			r.mends.menders[l.name()] = r.startMender(ctx, l)
		} else if old := m.lineage.Swap(l); old != l && !slices.Equal(old.installs(), l.installs()) {
			m.edited.Send()
		}
	}
	for key, m := range unwanted {
		m.stop()
		delete(r.mends.menders, key)
	}
	var lag time.Duration
	for _, m := range r.mends.menders {
		if through := m.through.Load(); through != 0 && !m.lineage.Load().ofAlerts {
			lag = max(lag, v.clock.Sub(time.UnixMilli(through))-m.lineage.Load().newest().settle)
		}
	}
	r.metrics.mendLag.Set(lag.Seconds())
}

// stopMenders has the next ones go by what the store says.
func (r *Ruler) stopMenders() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range r.mends.menders {
		m.stop()
	}
	clear(r.mends.menders)
}

func (r *Ruler) startMender(ctx context.Context, l *lineage) *mender {
	ctx, stop := context.WithCancel(schedule.For(ctx, schedule.Client{Origin: mendsOrigin, User: l.owner}))
	m := &mender{ruler: r, edited: await.NewSignal(), stop: stop}
	m.lineage.Store(l)
	r.jobs.Go(func() { m.run(ctx) })
	return m
}

// clashOf returns the one that the last mend of a rule has found, if any.
func (r *Ruler) clashOf(key, id string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m := r.mends.menders[key]; m != nil {
		found, _ := m.clashes.Load(id)
		clash, _ := found.(error)
		return clash
	}
	return nil
}

// run takes a turn at once, at the group's own second of each minute, after an edit, and when series are due to end.
// Half way between two, it takes one for the urgent times that late samples have changed.
func (m *mender) run(ctx context.Context) {
	offset := time.Duration(xxhash.Sum64String(m.lineage.Load().key) % uint64(mendEvery))
	for isWhole := true; ctx.Err() == nil; {
		l, whole, half, began := m.lineage.Load(), nextTurn(mendEvery, offset), nextTurn(mendEvery/2, offset), m.ruler.env.Now()
		err := guard.Run(func() error { return m.turn(ctx, l, isWhole, half) })
		if isWhole && ctx.Err() == nil {
			m.report(l, err)
		}
		if end := l.nextEnd(began); !end.IsZero() {
			whole = earlier(whole, time.Now().Add(end.Sub(m.ruler.env.Now())))
		}
		if errors.Is(err, errOutOfTime) && half.Before(whole) { // The backlog goes on after the urgent times have had their turn.
			whole = half
		}
		await.SleepUnless(ctx, time.Until(earlier(whole, half)), m.edited)
		isWhole = !time.Now().Before(whole) || m.lineage.Load() != l && time.Now().Before(half)
	}
}

// nextTurn returns the next time that is some offset past a multiple of every. It has a monotonic reading, which Truncate drops.
func nextTurn(every, offset time.Duration) time.Time {
	now := time.Now()
	return now.Add(now.Add(-offset).Truncate(every).Add(offset + every).Sub(now))
}

func (m *mender) report(l *lineage, err error) {
	if err != nil && !isFault(err) {
		return
	}
	if err != nil && m.failure == nil {
		m.ruler.env.Log.Warn("some recorded points cannot be mended for now", "group", l.key, "err", err)
	}
	m.failure = err
}

var errOutOfTime = errors.New("the group's turn has ended")

// isFault is false for nil, and for the errors with which a mend only gives way.
func isFault(err error) bool {
	return err != nil && !errors.Is(err, errPaused) && !errors.Is(err, errOutOfTime) && !errors.Is(err, errOvertaken)
}

// turn mends what it can before a deadline, the newest times first. Unless it is whole, it takes only urgent times that were mended before.
func (m *mender) turn(ctx context.Context, l *lineage, isWhole bool, deadline time.Time) error {
	watched := slices.DeleteFunc(slices.Clone(l.recorders), func(r *recorder) bool { return !r.isWatched })
	if v := m.ruler.lastView.Load(); !v.reachesStore || len(watched) == 0 && m.ruler.env.History.PanesLate() {
		return errPaused
	}
	if !isWhole && (len(watched) == 0 || m.backlog == nil) {
		return nil
	}
	losses, hasInputs, err := m.collect(ctx, l, isWhole)
	if err != nil {
		return err
	}
	b, t := m.backlog, turn{mender: m, lineage: l, losses: losses, deadline: deadline}
	recent := pane.Span{From: b.horizon - urgentFor.Milliseconds(), To: b.horizon}
	if !isWhole || m.ruler.env.History.PanesLate() {
		return t.mendWithin(ctx, watched, recent, true)
	}
	older := pane.Span{To: b.horizon}
	if len(watched) > 0 {
		err = t.mendWithin(ctx, l.recorders, recent, true)
		older.To = recent.From - 1
	}
	err = cmp.Or(t.mendWithin(ctx, l.recorders, older, false), err)
	b.advanceReview(l, &m.ruler.mends.sizes)
	if isEmpty, isTried := b.state(); isTried && hasInputs {
		mark := b.mark()
		m.tried.Store(mark.through)
		if isEmpty {
			m.through.Store(mark.through)
			err = cmp.Or(err, m.saveMark(ctx, l, mark, losses))
		}
	}
	return err
}

// collect brings the backlog up to date. Only a whole turn adds the new times.
// hasInputs is unset if the groups that this one reads may lack points that a gap has taken.
func (m *mender) collect(ctx context.Context, l *lineage, isWhole bool) (_ Losses, hasInputs bool, _ error) {
	r := m.ruler
	losses, err := r.lossesAfter(ctx, time.Now().Add(-goneAfter))
	if err != nil {
		return losses, false, err
	}
	if m.backlog == nil {
		m.saved, err = r.loadMark(ctx, l)
		if err != nil {
			return losses, false, err
		}
		m.backlog = newMendBacklog(m.saved, losses)
		m.through.Store(m.saved.through)
	}
	inputsSince, hasInputs := m.awaitInputs(ctx, l, losses)
	if inputsSince != 0 { // It has waited.
		losses, err = r.lossesAfter(ctx, time.Now().Add(-goneAfter))
		if err != nil {
			return losses, false, err
		}
	}
	horizon := m.backlog.horizon
	switch {
	case l.ofAlerts:
		horizon = m.collectClosed(l)
	case isWhole:
		horizon = r.horizonOf(l)
	}
	changed, asOf, err := r.env.History.ChangesSince(ctx, m.backlog.asOf)
	if err != nil {
		return losses, false, err
	}
	if now := r.env.Now(); now.Sub(time.UnixMilli(asOf)) > roundPatience {
		changed = changed.Merge(pane.OfAll(pane.Span{From: horizon - unheardFor.Milliseconds(), To: horizon})...)
	}
	m.backlog.collect(l, changed, losses, asOf, horizon)
	return losses, hasInputs && asOf >= inputsSince, nil
}

// horizonOf returns the last time that a group's evaluations have left to its mends.
func (r *Ruler) horizonOf(l *lineage) int64 {
	d := l.newest()
	horizon := r.env.Now().Add(-d.settle).UnixMilli()
	r.mu.Lock()
	defer r.mu.Unlock()
	if g := r.running[l.key]; g != nil && !d.hasEnded() {
		// An evaluation that is more than a turn late is not waited for.
		return min(horizon, max(g.finished.Load()+g.interval.Milliseconds()-1, horizon-mendEvery.Milliseconds()))
	}
	return horizon
}

// turn is one of a mender's.
type turn struct {
	*mender
	lineage  *lineage
	losses   Losses
	deadline time.Time
}

// mendWithin takes the stale times of some rules in a span. If those are recent, the ones of rules that alerts read are urgent.
func (t turn) mendWithin(ctx context.Context, rules []*recorder, within pane.Span, isRecent bool) error {
	b, again := t.backlog, mendAgenda{}
	for _, r := range rules {
		again[r] = b.of(r).hindered.Intersect(pane.Set(within))
	}
	first := b.agendaFor(rules, within, t.losses)
	err := t.mendAll(ctx, first, isRecent)
	// The times that an earlier turn found hindered get another try once all others have had theirs.
	for r := range again {
		own := b.of(r)
		if rest, isListed := first[r]; !isListed || len(rest) > 0 {
			delete(again, r)
			continue
		}
		again[r] = again[r].Intersect(own.hindered).Subtract(r.reaching(t.losses.Unmended))
		own.hindered = own.hindered.Subtract(again[r])
	}
	return cmp.Or(t.mendAll(ctx, again, isRecent), err)
}

// mendAll works through an agenda. A rule leaves it if a mend fails, or if two learn nothing.
func (t turn) mendAll(ctx context.Context, agenda mendAgenda, isRecent bool) (failure error) {
	fruitless := map[string]int{}
	for {
		tasks := t.backlog.nextTasks(t.lineage, agenda, &t.ruler.mends.sizes)
		if len(tasks) == 0 {
			return failure
		}
		for _, one := range tasks {
			one.isUrgent = isRecent && one.isWatched
		}
		urgent, ordinary := byUrgency(tasks)
		var done []*task
		err := t.ruler.mends.sizes.inParts(slices.Concat(urgent, ordinary), func(part mendPart) error {
			err := t.mendOnce(ctx, part)
			if err == nil {
				done = append(done, part.tasks...)
			}
			return err
		})
		if err != nil {
			return err
		}
		for _, one := range done {
			failure = cmp.Or(failure, one.err, one.hindrance, one.refusal)
			if one.hindrance != nil && !one.hasDecided {
				fruitless[one.id]++
			}
			r := t.lineage.byID[one.id]
			if times, isListed := agenda[r]; isListed {
				agenda[r] = times.Union(one.untried.Intersect(pane.Spans{one.span}))
			}
			if one.err != nil || fruitless[one.id] >= 2 || errors.Is(one.hindrance, errPaused) {
				delete(agenda, r)
			}
		}
	}
}

func byUrgency(tasks []*task) (urgent, ordinary []*task) {
	for _, one := range tasks {
		if one.isUrgent {
			urgent = append(urgent, one)
		} else {
			ordinary = append(ordinary, one)
		}
	}
	return urgent, ordinary
}

// mendOnce reads the store once for a part. It fails if that does, and otherwise each task has its own outcome.
func (t turn) mendOnce(ctx context.Context, part mendPart) error {
	r, lane := t.ruler, &t.ruler.mends.ordinary
	urgent, ordinary := byUrgency(part.tasks)
	if len(urgent) > 0 {
		lane = &r.mends.urgent
	}
	ctx, release := r.charged(ctx)
	defer release()
	m, err := t.read(ctx, lane, part)
	if err != nil {
		return err
	}
	lane.bytes.Add(m.readBytes)
	defer lane.bytes.Add(-m.readBytes)

	unsettled := slices.DeleteFunc(slices.Clone(part.tasks), func(one *task) bool { return m.unsettled(one).Empty() })
	// A large mend asks for a round if it needs one. With a wait for each part, it would fall behind its group's new times.
	if isSmall := part.isWhole && m.readBytes < r.mends.sizes.room/4; isSmall && len(unsettled) > 0 {
		r.awaitRound(ctx, m.read)
	}
	t.evaluate(schedule.With(ctx, schedule.Live), m, &r.mends.urgent, urgent)
	t.evaluate(schedule.With(ctx, schedule.Background), m, &r.mends.ordinary, ordinary)
	for _, one := range part.tasks {
		t.backlog.of(one.recorder).wasPassedOver = errors.Is(one.err, errOutOfTime)
		if one.err != nil {
			continue
		}
		t.backlog.complete(one, m.stored)
		if slices.Contains(unsettled, one) && one.span.To == one.horizon {
			t.clashes.Store(one.id, one.clash)
		}
	}
	return nil
}

// read waits for a place and for room, and begins a mend.
func (t turn) read(ctx context.Context, lane *mendLane, part mendPart) (*mend, error) {
	err := t.enter(ctx, lane, lane.reads)
	if err != nil {
		return nil, err
	}
	defer lane.reads.Leave()
	for lane.bytes.Load() > t.ruler.mends.sizes.room {
		if !await.Sleep(ctx, step) || time.Now().After(t.deadline) {
			return nil, errOutOfTime
		}
	}
	return t.ruler.beginMend(ctx, part, t.losses)
}

// evaluate gives up its place after each task, so that groups take turns.
func (t turn) evaluate(ctx context.Context, m *mend, lane *mendLane, tasks []*task) {
	for _, one := range tasks {
		m.prepare(ctx, one) // A log that is slow to take writes must not keep the place.
		one.err = t.enter(ctx, lane, lane.queries)
		if one.err == nil {
			func() {
				defer lane.queries.Leave()
				m.evaluate(ctx, one)
			}()
		}
		if lane == &t.ruler.mends.ordinary && t.ruler.env.History.PanesLate() { // Its query may have given way.
			one.blame(errPaused)
		}
	}
	m.finish(ctx)
}

// enter waits for a place at one of a lane's gates.
func (t turn) enter(ctx context.Context, lane *mendLane, gate await.Gate) error {
	if lane == &t.ruler.mends.urgent {
		return gate.Enter(ctx)
	}
	ctx, cancel := context.WithDeadline(ctx, t.deadline)
	defer cancel()
	if ctx.Err() != nil || gate.Enter(ctx) != nil {
		return errOutOfTime
	}
	if t.ruler.env.History.PanesLate() {
		gate.Leave()
		return errPaused
	}
	return nil
}

// awaitRound waits for a regular round to begin after a moment, so that a mend's queries need none of their own.
func (r *Ruler) awaitRound(ctx context.Context, after time.Time) {
	for {
		asOf := time.UnixMilli(r.env.History.AsOf())
		if !asOf.Before(after) || r.env.Now().Sub(asOf).Abs() > roundPatience || !await.Sleep(ctx, step) {
			return
		}
	}
}
