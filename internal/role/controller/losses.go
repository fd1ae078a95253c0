package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	pulseEvery = time.Second
	// recentPulses is how many are remembered, which is about an hour's.
	recentPulses = 3600
	// saveEvery bounds how far back a new leader's knowledge of the rings is. A restore that takes the store back by less
	// than this, while no controller runs, is left to the agents' own markers.
	saveEvery = 5 * time.Second
	// Agents are reminded of a loss every remindEvery, and their receipts are counted every countEvery.
	// Once it is overdue, both happen every overdueEvery.
	remindEvery, countEvery, overdueEvery = 5 * time.Second, time.Second, 30 * time.Second
	// overdueAfter is how long reads are refused for the sake of agents that may never come back.
	overdueAfter = 5 * time.Minute
)

// pulsedStore is what watching for lost writes needs of rawclient.Remote.
type pulsedStore interface {
	Rings() int
	Syncs() bool
	Pulse(ctx context.Context, ring int, at plan.Position) error
	LastPulse(ctx context.Context, ring int, upTo plan.Position) (plan.Position, error)
	FirstMissing(ctx context.Context, ring int, pulses []plan.Position) plan.Position
	Machines(ctx context.Context, ring int, afresh bool) []rawclient.Machine
	Restamp(ctx context.Context, ring int, at plan.Position) error
	Announce(ctx context.Context, loss plan.Loss, at plan.Position) error
	Receipts(ctx context.Context, loss plan.Loss) (map[string]bool, error)
}

// lossWatch finds out when the raw store may have lost acknowledged writes, and follows the agents as they send them again.
// Only the leader runs it. journal/lost-writes.md has the reasons for its design.
type lossWatch struct {
	*controller
	pulsed pulsedStore
	rings  []*ringWatch

	// These belong to chase. announced is the position of the last notice.
	chased    map[plan.Loss]*chased
	announced plan.Position
}

type ringWatch struct {
	index int
	// hurry starts the next probe at once.
	hurry await.Signal
	// These belong to the probe. tried is the newest pulse that was sent, and failed says that the last probe did not get through.
	saved  time.Time
	tried  plan.Position
	failed bool
	// recent are the last pulses that the ring acknowledged to this leader, less those of the spans that agents send again anyway.
	recent []plan.Position

	mu    sync.Mutex
	known rules.Ring
	// checked is when the last probe began that could read the ring. Any loss from before then is in the catalog.
	checked time.Time
	// probed is closed and replaced after each probe.
	probed chan struct{}
}

type chased struct {
	// told is when this leader first reached all agents with the notice, or zero.
	told, reminded, counted time.Time
	confirmed               map[string]bool
}

// newLossWatch watches no rings if the store is one in memory.
func newLossWatch(c *controller) *lossWatch {
	w := &lossWatch{controller: c, chased: map[plan.Loss]*chased{}}
	if store, ok := c.raw.(pulsedStore); ok {
		w.pulsed = store
		for i := range store.Rings() {
			w.rings = append(w.rings, &ringWatch{index: i, hurry: await.NewSignal(), probed: make(chan struct{})})
		}
	}
	return w
}

func (w *lossWatch) checks() (checks []storeCheck) {
	for _, ring := range w.rings {
		checks = append(checks, storeCheck{
			failure: "Cannot check the raw store for lost writes", every: pulseEvery, hurry: ring.hurry,
			run: func(ctx context.Context) error { return w.probe(ctx, ring) },
		})
	}
	if len(w.rings) > 0 {
		checks = append(checks, storeCheck{failure: "Cannot have lost writes sent again", every: countEvery, run: w.chase})
	}
	return checks
}

// probe looks at a ring once, and records any loss.
func (w *lossWatch) probe(ctx context.Context, ring *ringWatch) error {
	began, known := time.Now(), ring.known // only this goroutine changes it
	var unmended []plan.Loss
	if err := w.replica.peek(func(s *rules.State) {
		if saved := s.Ring(ring.index); saved.Pulse > known.Pulse || saved.LastLoss > known.LastLoss || ring.saved.IsZero() {
			known = saved // another replica has led meanwhile
		}
		unmended = slices.DeleteFunc(slices.Clone(s.Catalog().Losses), func(l plan.Loss) bool { return !l.Awaited() })
	}); err != nil {
		return err
	}
	sighting, writeErr, readErr := w.look(ctx, ring, known.Pulse)
	if slices.ContainsFunc(unmended, func(l plan.Loss) bool { return l.Ring == ring.index }) {
		// A machine can lose more than rawclient.SyncDelay, as when its kernel writes back late or its log is damaged further up.
		// The last pulse does not show how much if the read happens to ask the replica that lost least.
		sighting.Missing = w.pulsed.FirstMissing(ctx, ring.index, ring.recent)
	}
	next, loss := known.Observe(sighting, unmended)
	if loss != nil {
		w.log.Warn("The raw store may have lost acknowledged writes; agents will send them again", "ring", ring.index+1,
			"since", time.UnixMilli(loss.Arrived.From).UTC(), "reads_refused", loss.State == plan.Open)
	}
	if loss != nil || time.Since(ring.saved) >= saveEvery {
		err := w.do(ctx, func(ch *rules.Change) {
			if ch.SaveRing(ring.index, next); loss != nil {
				ch.RecordLoss(*loss)
			}
		})
		if err != nil {
			return err // the next probe finds the same loss
		}
		ring.saved = time.Now()
	}
	if loss != nil {
		ring.recent = slices.DeleteFunc(ring.recent, func(p plan.Position) bool { return loss.Arrived.Has(int64(p)) })
	} else if sighting.Wrote > 0 {
		ring.recent = append(ring.recent[max(0, len(ring.recent)-recentPulses):], sighting.Wrote)
	}
	ring.mu.Lock()
	defer ring.mu.Unlock()
	if ring.known = next; readErr == nil {
		ring.checked = began
	}
	close(ring.probed)
	ring.probed = make(chan struct{})
	return errors.Join(writeErr, readErr)
}

// look writes a new pulse before it reads the last one. The other way round, a loss between the two would be hidden for good.
// It reads even if it cannot write, since a store with a full disk still answers queries.
func (w *lossWatch) look(ctx context.Context, ring *ringWatch, last plan.Position) (s rules.Sighting, writeErr, readErr error) {
	s = rules.Sighting{Ring: ring.index, Kept: last}
	if !w.pulsed.Syncs() {
		s.SyncDelay = rawclient.SyncDelay
	}
	limited, cancel := context.WithTimeout(ctx, rawTimeout)
	defer cancel()
	ring.tried = max(plan.Position(w.now()), last+1, ring.tried+1)
	if writeErr = w.pulsed.Pulse(limited, ring.index, ring.tried); writeErr == nil {
		s.Wrote = ring.tried
	} else {
		ring.tried = last // a clock that was far ahead must not block pulses until that time
	}
	if last > 0 {
		var kept plan.Position
		if kept, readErr = w.pulsed.LastPulse(limited, ring.index, last); readErr == nil {
			s.Kept = kept
		} else {
			s.Wrote = 0 // the last pulse is still to be looked for
		}
	}
	failed := writeErr != nil || readErr != nil
	s.Machines = w.pulsed.Machines(ctx, ring.index, ring.failed && !failed)
	s.Now, ring.failed = w.now(), failed
	return s, writeErr, readErr
}

// chase tells the agents of each loss, and settles it once they have all answered or have had their time.
func (w *lossWatch) chase(ctx context.Context) error {
	var losses []plan.Loss
	var retention int64
	if err := w.replica.peek(func(s *rules.State) { losses, retention = s.Catalog().Losses, s.Catalog().Retention }); err != nil {
		return err
	}
	current := map[plan.Loss]*chased{}
	var failed error
	for _, loss := range losses {
		if loss.State == plan.Lasting {
			if retention > 0 && loss.Arrived.To < w.now()-retention {
				failed = errors.Join(failed, w.do(ctx, func(ch *rules.Change) { ch.Settle(loss, 0) }))
			}
			continue
		}
		if current[loss] = w.chased[loss]; current[loss] == nil {
			current[loss] = &chased{confirmed: map[string]bool{}}
		}
		failed = errors.Join(failed, w.chaseOne(ctx, loss, current[loss]))
	}
	w.chased = current
	return failed
}

func (w *lossWatch) chaseOne(ctx context.Context, loss plan.Loss, c *chased) error {
	if loss.State == plan.Overdue && time.Since(c.counted) < overdueEvery {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rawTimeout)
	defer cancel()
	var errs []error
	if time.Since(c.reminded) >= remindEvery {
		errs = append(errs, w.remind(ctx, loss, c))
	}
	confirmed, err := w.pulsed.Receipts(ctx, loss)
	c.counted = time.Now()
	for member := range confirmed {
		c.confirmed[member] = true
	}
	var silent []string
	// An agent that was gone before the loss is not waited for. It is still warned of, if the loss can reach its last late samples.
	allGone, exposed := false, loss.Arrived.From
	if !w.pulsed.Syncs() {
		exposed -= rawclient.LateSyncDelay.Milliseconds()
	}
	if err := w.replica.peek(func(s *rules.State) {
		silent = slices.DeleteFunc(s.Debtors(loss), func(member string) bool { return c.confirmed[member] || s.LapsedBy(member, exposed) })
		allGone = !slices.ContainsFunc(silent, func(member string) bool { return !s.LapsedBy(member, loss.Arrived.From) })
	}); err != nil {
		return err
	}
	switch {
	case c.told.IsZero():
		return errors.Join(append(errs, err)...)
	case len(silent) == 0:
		w.log.Info("All agents have sent the raw store again what it may have lost", "ring", loss.Ring+1, "took", time.Duration(w.now()-loss.Noticed)*time.Millisecond)
	case loss.Awaited() && (allGone || time.Since(c.told) >= overdueAfter):
		w.log.Warn("Some agents have not sent the raw store again what it may have lost; they will if they come back",
			"ring", loss.Ring+1, "agents", len(silent), "such_as", slices.Min(silent))
	case loss.Awaited() || len(silent) == loss.Silent:
		return errors.Join(append(errs, err)...)
	}
	return w.do(ctx, func(ch *rules.Change) { ch.Settle(loss, len(silent)) })
}

// remind announces a loss. The first time, it also mends the controller's own markers.
func (w *lossWatch) remind(ctx context.Context, loss plan.Loss, c *chased) error {
	w.announced = max(w.announced+1, plan.Position(max(w.now(), loss.Noticed)))
	if c.told.IsZero() {
		if err := w.pulsed.Restamp(ctx, loss.Ring, w.announced); err != nil {
			return err
		}
		w.marks.forget()
	}
	if err := w.pulsed.Announce(ctx, loss, w.announced); err != nil {
		return err
	}
	if c.reminded = time.Now(); c.told.IsZero() {
		c.told = c.reminded
	}
	return nil
}

// forget has keepMarked write the catalog's markers again.
func (m *marks) forget() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.newest = 0
	m.generation.Store(0)
}

// checked implements controlapi.Checked.
func (w *lossWatch) checked(ctx context.Context, r controlapi.CheckedRequest) (reply controlapi.CheckedReply, err error) {
	upgraded := false
	if err := w.replica.peek(func(s *rules.State) { upgraded = s.Upgraded() }); err != nil || !upgraded {
		return reply, err
	}
	asked := time.Now()
	if r.Ring != nil && *r.Ring >= 0 && *r.Ring < len(w.rings) {
		w.rings[*r.Ring].awaitProbe(ctx, asked.Add(-r.Within))
	}
	for _, ring := range w.rings {
		ring.mu.Lock()
		check := controlapi.RingCheck{Pulse: ring.known.Pulse}
		if !ring.checked.IsZero() {
			check.Before = new(asked.Sub(ring.checked))
		}
		ring.mu.Unlock()
		reply.Rings = append(reply.Rings, check)
	}
	// The catalog is read last, so it has whatever those probes found.
	err = w.replica.peek(func(s *rules.State) {
		reply.Open = slices.DeleteFunc(slices.Clone(s.Catalog().Losses), func(l plan.Loss) bool { return l.State != plan.Open })
	})
	return reply, err
}

// awaitProbe waits for a probe that began after a time. The one under way may be older, so it waits for two at most.
func (r *ringWatch) awaitProbe(ctx context.Context, after time.Time) {
	for range 2 {
		r.mu.Lock()
		done, probed := r.checked.After(after), r.probed
		r.mu.Unlock()
		if done {
			return
		}
		r.hurry.Send()
		if !await.SleepUnless(ctx, controlapi.CheckedPatience/2, probed) {
			return
		}
	}
}

// describeLosses reports those that reads are refused for, or that answers warn of.
func describeLosses(status *admin.Status, losses []plan.Loss) {
	for _, loss := range losses {
		what := fmt.Sprintf("ring %d of the raw store may have lost writes that it took after %s", loss.Ring+1, time.UnixMilli(loss.Arrived.From).UTC().Format(time.RFC3339))
		switch loss.State {
		case plan.Open:
			problem(status, "raw_loss", "Wait. Agents are sending them again.", "%s, and its reads are refused", what)
		case plan.Overdue:
			problem(status, "raw_loss", "Start them on their own disks. The controller's log names one.", "%s, and %d agents have not sent them again", what, loss.Silent)
		case plan.Covered, plan.Lasting: // there is nothing to do
		}
	}
}
