package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// Agents are reminded of a loss every remindEvery, and their receipts are counted every countEvery.
	// Once it is overdue, both happen every overdueEvery. Readers wait for an unwatched one, which is counted every chaseEvery.
	chaseEvery, remindEvery, countEvery, overdueEvery = 200 * time.Millisecond, 5 * time.Second, time.Second, 30 * time.Second
	// overdueAfter is how long reads are refused for the sake of agents that may never come back.
	overdueAfter = 5 * time.Minute
	// unwatchedPatience is more than an idle agent takes to look at the embedded store.
	unwatchedPatience = 12 * time.Second
	// foreignLook is the same for another store.
	foreignLook = 75 * time.Second
	// warnFirst is how long engines have to hear of a warning before reads go on.
	warnFirst = 1500 * time.Millisecond
	// keepAliveEvery is less than how far back agents look for notices.
	keepAliveEvery = 10 * time.Minute
)

type lossID struct {
	ring int
	end  int64
}

type chased struct {
	// told is when this leader first reached all agents with the notice, or was refused that, or zero.
	told, reminded, counted, warned time.Time
	// before is how long earlier leaders had waited.
	before time.Duration
	// restored says that the controller's own markers have been mended.
	restored bool
	// reported says that a loss which only asks has been found to be a real one.
	reported bool
	receipts map[string]rawclient.Receipt
	// recalled has the nodes that have reported since a setback.
	recalled map[string]bool
	// failure is that of the last count.
	failure error
}

// chase tells the agents of each loss, and settles it once they have all answered or have had their time.
func (w *lossWatch) chase(ctx context.Context) error {
	var catalog *plan.Catalog
	replaced, waited := false, map[lossID]time.Duration{}
	if err := w.replica.peek(func(s *rules.State) {
		catalog, replaced = s.Catalog(), s.Replaced(len(w.rings))
		for _, loss := range catalog.Losses {
			waited[lossID{loss.Ring, loss.Arrived.To}] = s.Ring(loss.Ring).Waited[loss.Arrived.To]
		}
	}); err != nil || replaced {
		return err
	}
	current := map[lossID]*chased{}
	var failed error
	for _, loss := range catalog.Losses {
		if loss.State == plan.Lasting || loss.Ring >= len(w.rings) {
			if catalog.Retention > 0 && loss.Arrived.To < w.now()-catalog.Retention {
				failed = errors.Join(failed, w.do(ctx, func(ch *rules.Change) { ch.Settle(loss, 0, false) }))
			}
			continue
		}
		id := lossID{loss.Ring, loss.Arrived.To}
		if current[id] = w.chased[id]; current[id] == nil {
			current[id] = &chased{receipts: map[string]rawclient.Receipt{}, recalled: map[string]bool{}, before: waited[id]}
		}
		failed = errors.Join(failed, w.chaseOne(ctx, loss, current[id]))
	}
	w.chased = current
	if !w.pulsed.Syncs() && time.Since(w.keptAlive) >= keepAliveEvery {
		ctx, cancel := context.WithTimeout(ctx, rawTimeout)
		defer cancel()
		w.keptAlive = time.Now()
		_ = w.pulsed.KeepNoticesAlive(ctx, w.nextNotice(0)) // the probe reports a store that is down
	}
	return failed
}

func (w *lossWatch) chaseOne(ctx context.Context, loss plan.Loss, c *chased) error {
	if since := time.Since(c.counted); loss.State == plan.Overdue && !c.reported && since < overdueEvery || !loss.Unwatched && since < countEvery {
		return c.failure
	}
	ctx, cancel := context.WithTimeout(ctx, rawTimeout)
	defer cancel()
	c.failure = nil
	if time.Since(c.reminded) >= remindEvery {
		c.failure = w.remind(ctx, loss, c)
	}
	receipts, err := w.pulsed.Receipts(ctx, loss)
	c.counted, c.failure = time.Now(), errors.Join(c.failure, err)
	maps.Copy(c.receipts, receipts)
	// A store with a full disk takes no notice and no receipt. Agents that can read it still report what they miss.
	if loss.Unwatched && c.told.IsZero() && err == nil {
		c.told = time.Now()
	}
	var t debts
	if err := w.replica.peek(func(s *rules.State) { t = w.count(s, loss, c) }); err != nil || c.told.IsZero() {
		return errors.Join(c.failure, err)
	}
	if loss.Awaited() {
		w.rings[loss.Ring].noteWaited(loss, c.before+time.Since(c.told))
	}
	if loss.Unwatched && loss.State == plan.Open && !t.short {
		if t.short, err = w.isWitnessed(ctx, loss); err != nil {
			return err
		}
	}
	settle, patience := func(ch *rules.Change) { ch.Settle(loss, len(t.silent), t.short) }, max(overdueAfter-c.before, w.oneLook())
	if loss.Unwatched {
		patience = unwatchedPatience
	}
	switch waited := time.Since(c.told); {
	case loss.Unwatched && t.short && !t.superseded:
		c.reported = true
		w.rings[loss.Ring].reported.Store(max(loss.Arrived.From, 1))
		w.rings[loss.Ring].hurry.Send()
		return c.failure
	case loss.Unwatched && t.superseded:
		return w.do(ctx, func(ch *rules.Change) { ch.Settle(loss, 0, false) })
	case loss.Awaited() && t.awaited && waited < patience, loss.State == plan.Open && loss.Setback && waited < w.oneLook():
		return c.failure
	case loss.Lapses() || loss.Unwatched && len(t.silent) == 0:
		return w.do(ctx, settle)
	case loss.State == plan.Overdue && len(t.silent) == loss.Silent && t.short == loss.Short && !rules.Unmendable(loss, w.now()):
		return c.failure
	case loss.State == plan.Open && (len(t.silent) > 0 || t.short) && c.warned.IsZero():
		if err = w.do(ctx, func(ch *rules.Change) { ch.Warn(loss, len(t.silent), t.short) }); err == nil {
			c.warned = time.Now()
		}
		return err
	case time.Since(c.warned) < warnFirst:
		return c.failure
	case len(t.silent) > 0:
		w.log.Warn("Some agents have not sent the raw store again what it may have lost; they will if they come back",
			"ring", loss.Ring+1, "agents", len(t.silent), "such_as", slices.Min(t.silent))
	case t.short && loss.State != plan.Covered:
		w.log.Warn("The raw store may have lost writes of which no agent has a copy; answers that reach into them will say so", "ring", loss.Ring+1)
	default:
		w.log.Info("All agents have sent the raw store again what it may have lost", "ring", loss.Ring+1, "took", time.Duration(w.now()-loss.Noticed)*time.Millisecond)
	}
	defer w.rings[loss.Ring].hurry.Send() // Readers without a leader go by the last pulse, which still calls the loss open.
	return w.do(ctx, settle)
}

func (r *ringWatch) noteWaited(loss plan.Loss, waited time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waited == nil {
		r.waited = map[int64]time.Duration{}
	}
	r.waited[loss.Arrived.To] = waited
}

// waitedFor returns Ring.Waited for some losses, given what was last saved, and forgets all others.
func (r *ringWatch) waitedFor(losses []plan.Loss, saved map[int64]time.Duration) map[int64]time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	waited := map[int64]time.Duration{}
	for _, l := range losses {
		waited[l.Arrived.To] = max(r.waited[l.Arrived.To], saved[l.Arrived.To])
	}
	r.waited = maps.Clone(waited)
	return waited
}

// lost implements controlapi.Lost. The store has every pulse, or a loss would be known, so it has all that arrived before the last of them.
func (w *lossWatch) lost(ctx context.Context, marker plan.Position) (none wire.Empty, _ error) {
	if len(w.rings) != 1 || !w.pulsed.Syncs() {
		return none, nil
	}
	ring, known := w.rings[0], false
	ring.awaitProbe(ctx, time.Now())
	if err := w.replica.peek(func(s *rules.State) {
		known = slices.ContainsFunc(s.Catalog().Losses, func(l plan.Loss) bool { return !l.Unwatched && l.Arrived.Has(int64(marker)) })
	}); err != nil || known {
		return none, err
	}
	since, err := w.pulsed.LastPulse(ctx, 0, marker)
	if err != nil {
		return none, err
	}
	ring.reported.Store(int64(cmp.Or(since, marker)))
	ring.awaitProbe(ctx, time.Now())
	return none, nil
}

// isWitnessed reports whether some node that ran on knows that the store and the catalog have gone back together.
func (w *lossWatch) isWitnessed(ctx context.Context, loss plan.Loss) (bool, error) {
	pulse := plan.Position(w.witnessed.Load())
	if !loss.Arrived.Has(int64(pulse)) {
		return false, nil
	}
	kept, err := w.pulsed.LastPulse(ctx, loss.Ring, pulse)
	return err == nil && kept < pulse, err
}

// debts is what is still owed for a loss.
type debts struct {
	// silent are the debtors without a receipt that counts. awaited says that one of them may yet give it soon.
	silent  []string
	awaited bool
	short   bool
	// superseded says that a later loss asks for all that this one does.
	superseded bool
}

func (w *lossWatch) count(s *rules.State, loss plan.Loss, c *chased) (t debts) {
	receipts := c.receipts
	// An agent that was gone before the loss is not waited for. It is still warned of, if the loss can reach its last late samples.
	exposed := loss.Arrived.From
	if !w.pulsed.Syncs() {
		exposed -= rawclient.LateSyncDelay.Milliseconds()
	}
	// One whose disk or id another member has signed with is waited for only as long as it would take to show that it runs.
	mayRun, signed := time.Since(c.told) < w.oneLook(), map[string]bool{}
	for member, receipt := range receipts {
		signed[rules.AgentOf(member)] = signed[rules.AgentOf(member)] || receipt != rawclient.Inherited
	}
	// One that was removed before the lost writes is taken at the operator's word, unless it has been seen to write since.
	stoppedBefore := func(member string) bool {
		at := plan.Position(s.Stopped(member))
		return at > 0 && int64(at) < exposed && !w.writers.between(member, at, math.MaxInt64) && !s.Writers().Between(member, at, math.MaxInt64)
	}
	for _, member := range s.Debtors(loss) {
		receipt := receipts[member]
		t.short = t.short || receipt == rawclient.Whole && (!loss.Unwatched && s.Outdated(member) || s.Blind(member, loss))
		if receipt == rawclient.Whole || receipt == rawclient.Short || s.LapsedBy(member, exposed) || stoppedBefore(member) ||
			receipt == rawclient.Inherited && (loss.Unwatched || s.Removed(member)) {
			continue
		}
		t.silent = append(t.silent, member)
		gone := !mayRun && (receipt != 0 || signed[rules.AgentOf(member)]) && !w.writers.between(member, plan.Position(loss.Noticed), math.MaxInt64)
		t.awaited = t.awaited || !gone && !s.LapsedBy(member, loss.Arrived.From) && !s.Removed(member)
	}
	if loss.Setback {
		for _, id := range w.unrecalled(s, c) {
			t.silent = append(t.silent, "those that only aggregator "+id+" knows of")
		}
	}
	t.short = t.short || loss.Short || (loss.Setback || !loss.Unwatched) && s.RecalledUnsent(exposed) || slices.Contains(slices.Collect(maps.Values(receipts)), rawclient.Short) ||
		loss.State == plan.Open && !w.pulsed.Syncs() && s.HadDirectWrites(loss) // The embedded store says when it was written so.
	t.superseded = slices.ContainsFunc(s.Catalog().Losses, func(l plan.Loss) bool {
		return !l.Unwatched && (l.Setback || !loss.Setback) && l.Ring == loss.Ring && l.Arrived.From <= loss.Arrived.From && l.Arrived.To > loss.Arrived.To
	})
	return t
}

// oneLook is more than a running agent takes to hear of a loss.
func (w *lossWatch) oneLook() time.Duration {
	if w.pulsed.Syncs() {
		return unwatchedPatience
	}
	return foreignLook
}

// nextNotice returns a position for a notice. Each leaves room for those of the kinds of receipt.
func (w *lossWatch) nextNotice(least int64) plan.Position {
	w.announced = max(w.announced+plan.Position(rawclient.Inherited), plan.Position(max(w.now(), least)))
	return w.announced
}

// remind announces a loss. The first time, it also mends the controller's own markers.
func (w *lossWatch) remind(ctx context.Context, loss plan.Loss, c *chased) error {
	at := w.nextNotice(loss.Noticed)
	if !c.restored {
		if err := w.pulsed.Restamp(ctx, loss.Ring, at); err != nil {
			return err
		}
		w.marks.forget()
		c.restored = true
	}
	err := w.pulsed.Announce(ctx, loss, at)
	// A store that refuses the notice, as at its limit on series, may do so for days.
	if c.told.IsZero() && (err == nil || errors.Is(err, rawclient.ErrMarkerRefused)) {
		c.told = time.Now()
	}
	if err == nil {
		c.reminded = time.Now()
	}
	return err
}

// rebuild stages the plan again if it is older than a lasting loss, since its panes may count samples that the store has lost.
func (w *lossWatch) rebuild(ctx context.Context) error {
	var stale *rules.Installed
	var reason string
	if err := w.replica.peek(func(s *rules.State) {
		catalog, newest := s.Catalog(), s.Basis().Newest()
		i := slices.IndexFunc(catalog.Generations, func(g plan.Generation) bool { return g.Number == newest })
		for _, loss := range catalog.Losses {
			if i >= 0 && loss.State == plan.Lasting && loss.Ended > catalog.Generations[i].Installed && loss.Ended <= w.now() {
				stale, reason = s.Installed(newest), fmt.Sprintf("the raw store may have lost samples for good that generation %d counts", newest)
			}
		}
	}); err != nil || stale == nil {
		return err
	}
	if w.rebuildFailure == nil || time.Since(w.rebuilt) >= time.Minute { // planning measures the fleet
		w.rebuildFailure, w.rebuilt = w.replan(ctx, stale, reason, nil, nil), time.Now()
	}
	return w.rebuildFailure
}

// forget has keepMarked write the catalog's markers again.
func (m *marks) forget() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.newest = 0
	m.generation.Store(0)
}
