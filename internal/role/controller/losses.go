package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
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
	// saveEvery bounds how far back a new leader's knowledge of the rings is.
	saveEvery = 5 * time.Second
	// A leader whose looks at a ring began further apart than watchedWithin has not seen all that happened to it.
	watchedWithin = 4 * time.Second
	// latePulseEvery is for rings whose machines are not listed.
	latePulseEvery = 10 * time.Second
)

// pulsedStore is what watching for lost writes needs of rawclient.Remote.
type pulsedStore interface {
	Rings() int
	Syncs() bool
	Pulse(ctx context.Context, ring int, v rawclient.Verdict) error
	LastPulse(ctx context.Context, ring int, upTo plan.Position) (plan.Position, error)
	Verdict(ctx context.Context, ring int, near plan.Position) (rawclient.Verdict, error)
	LatePulse(ctx context.Context, ring int, at, acknowledged plan.Position) error
	LacksLatePulse(ctx context.Context, ring int, after plan.Position) (bool, error)
	FirstMissing(ctx context.Context, ring int, pulses []plan.Position) plan.Position
	Machines(ctx context.Context, ring int, afresh bool) []rawclient.Machine
	Tell(ctx context.Context, standing rawclient.Standing) error
	Restamp(ctx context.Context, ring int, at plan.Position) error
	Announce(ctx context.Context, loss plan.Loss, at plan.Position) error
	KeepNoticesAlive(ctx context.Context, at plan.Position) error
	SaveWarned(ctx context.Context, losses []pane.Span, at plan.Position) (plan.Position, error)
	Warned(ctx context.Context, ran plan.Position) ([]pane.Span, error)
	Writers(ctx context.Context, after plan.Position) (map[string]plan.Position, error)
	ReadWriters(ctx context.Context, after plan.Position) (map[string]plan.Position, error)
	Receipts(ctx context.Context, loss plan.Loss) (map[string]rawclient.Receipt, error)
}

// lossWatch finds out when the raw store may have lost acknowledged writes, and follows the agents as they send them again.
// Only the leader runs it. journal/lost-writes.md has the reasons for its design.
type lossWatch struct {
	*controller
	pulsed  pulsedStore
	rings   []*ringWatch
	writers writerLog

	// These belong to chase. announced is the position of the last notice.
	chased    map[lossID]*chased
	announced plan.Position
	keptAlive time.Time
	// warned is the list that the store has. The others belong to saveWarned: when it last stored one and last ran, and the position for the next.
	warned               atomic.Pointer[[]pane.Span]
	warnedAt, warnedSeen time.Time
	nextWarned           plan.Position
	// These belong to rebuild.
	rebuilt        time.Time
	rebuildFailure error

	// witnessed is the newest pulse that a reader knows of and this leader did not write: one before firstPulse.
	witnessed, firstPulse atomic.Int64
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
	// looked is when the last probe began. unwatched says that this leader has missed something since the last that got through.
	looked    time.Time
	unwatched bool
	// inherited is the last pulse that the ring had before this catalog's first, once that has been read.
	inherited *plan.Position
	// unfinished is the start of a loss that a lost history had yet to settle, or 0, from when that has been read until it is recorded.
	unfinished *plan.Position
	// latePulse is the last that the ring acknowledged to this leader, and lateLooked when one was last tried.
	latePulse  plan.Position
	lateLooked time.Time
	// reported, unless 0, is the start of a loss that an agent has found.
	reported atomic.Int64

	mu    sync.Mutex
	known rules.Ring
	// waited is what the next save is to have as Ring.Waited.
	waited map[int64]time.Duration
	// checked is when the last probe began that could read the ring. Any loss from before then is in the catalog.
	checked time.Time
	// probed is closed and replaced after each probe.
	probed chan struct{}
}

// newLossWatch watches no rings if the store is one in memory.
func newLossWatch(c *controller) *lossWatch {
	w := &lossWatch{controller: c}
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
		checks = append(checks, storeCheck{failure: "Cannot have lost writes sent again", every: chaseEvery, run: w.chase},
			storeCheck{failure: "Cannot list lasting losses in the raw store", every: pulseEvery, run: w.saveWarned},
			storeCheck{failure: "Cannot follow the raw store's writers", every: pulseEvery, run: w.followWriters},
			storeCheck{failure: "Cannot rebuild summaries after a loss", every: saveEvery, run: w.rebuild})
	}
	return checks
}

// probe looks at a ring once, and records any loss.
func (w *lossWatch) probe(ctx context.Context, ring *ringWatch) error {
	if err := w.rebind(ctx); err != nil {
		return err
	}
	began, known := time.Now(), ring.known // only this goroutine changes it
	ring.unwatched, ring.looked = ring.unwatched || began.Sub(ring.looked) > watchedWithin, began
	var losses []plan.Loss
	var unfilled rules.Emptied
	var setback plan.Setback
	strays, setBack := false, false
	if err := w.replica.peek(func(s *rules.State) {
		saved := s.Ring(ring.index)
		unfilled = saved.Unfilled
		if saved.Pulse > known.Pulse || saved.LastLoss > known.LastLoss || ring.saved.IsZero() {
			known, ring.recent, ring.unwatched = saved, nil, true // another replica has led meanwhile, or the store was replaced
		}
		setback, setBack = s.Catalog().Setbacks[ring.index]
		known.Store, losses, strays = s.Binding().ID, s.Catalog().Losses, w.pulsed.Syncs() && known.Started() == 0 && len(s.OnceDirect()) > 0
	}); err != nil {
		return err
	}
	adopted, err := w.adopt(ctx, ring, &known)
	if err != nil {
		return err
	}
	if ring.index == 0 && (adopted || setBack) {
		if err := w.loadWarned(ctx, known.Pulse); err != nil {
			return err
		}
	}
	var unfinished plan.Position
	if adopted || setBack {
		if unfinished, err = w.unfinished(ctx, ring, known, adopted); err != nil {
			return fmt.Errorf("looking for an earlier catalog's losses: %w", err)
		}
	}
	unmended := slices.DeleteFunc(slices.Clone(losses), func(l plan.Loss) bool { return !l.Awaited() || l.Ring != ring.index })
	sighting, writeErr, readErr := w.look(ctx, ring, known, losses)
	// The store takes the pulse before it can be read, so only a look that gets through has seen what there is to see.
	if (adopted || setBack) && (readErr != nil || len(sighting.Machines) == 0 || isCutOff(sighting)) {
		return errors.Join(writeErr, readErr, errors.New("it does not say when it started"))
	}
	sighting.Unfilled = unfilled
	if sighting.Strays, sighting.Adopted, sighting.Setback = strays, adopted, setBack; len(unmended) > 0 {
		// A machine can lose more than rawclient.SyncDelay, as when its kernel writes back late or its log is damaged further up.
		// The last pulse does not show how much if the read happens to ask the replica that lost least.
		sighting.Missing = w.pulsed.FirstMissing(ctx, ring.index, ring.recent)
	}
	if sighting.Missing == 0 && sighting.Wrote > 0 && w.lacksLatePulse(ctx, ring, known) {
		sighting.Missing = plan.Position(sighting.Now) // agents go hours further back for late samples
	}
	reported := ring.reported.Load()
	for _, since := range []plan.Position{plan.Position(reported), plan.Position(setback.Since), unfinished} {
		if since > 0 {
			sighting.Missing = min(cmp.Or(sighting.Missing, since), since)
		}
	}
	next, loss := known.Observe(sighting, unmended)
	next.Waited = ring.waitedFor(unmended, known.Waited)
	if loss != nil && !loss.Unwatched {
		w.log.Warn("The raw store may have lost acknowledged writes; agents will send them again", "ring", ring.index+1,
			"since", time.UnixMilli(loss.Arrived.From).UTC(), "reads_refused", loss.State == plan.Open)
	}
	var writers controlapi.RecallRequest
	if adopted && loss != nil && loss.Copied {
		if writers, err = w.lastWriters(ctx, known.Pulse); err != nil {
			return err
		}
	}
	var imported int64
	if len(sighting.Machines) == 1 {
		imported = sighting.Machines[0].Oldest
	}
	news := imported > 0 || loss != nil || setBack || adopted || (w.pulsed.Syncs() || known.Started() == 0) && next.Started() != known.Started() || next.Direct > known.Direct+saveEvery.Milliseconds()
	if news || time.Since(ring.saved) >= saveEvery {
		err := w.do(ctx, func(ch *rules.Change) {
			if ch.Binding().ID != next.Store || ch.Ring(ring.index).LastLoss > next.LastLoss {
				return // the store was replaced meanwhile
			}
			if ch.SaveRing(ring.index, next); loss != nil {
				ch.RecordLoss(*loss)
				ch.RecallMembers(writers)
			}
			if ch.NoteImport(imported); setBack {
				ch.ClearSetback(ring.index, setback)
			}
		})
		if err != nil {
			return err // the next probe finds the same loss
		}
		if ring.saved = time.Now(); news {
			ring.hurry.Send() // the next look tells readers and the store
		}
	}
	ring.reported.CompareAndSwap(reported, 0)
	ring.unfinished = nil
	if loss != nil {
		ring.recent = slices.DeleteFunc(ring.recent, func(p plan.Position) bool { return loss.Arrived.Has(int64(p)) })
	} else if sighting.Wrote > 0 {
		ring.recent = append(ring.recent[max(0, len(ring.recent)-recentPulses):], sighting.Wrote)
	}
	ring.mu.Lock()
	defer ring.mu.Unlock()
	if ring.known = next; readErr == nil && !isCutOff(sighting) {
		ring.checked, ring.unwatched = began, false
	}
	close(ring.probed)
	ring.probed = make(chan struct{})
	return errors.Join(writeErr, readErr)
}

// isCutOff reports whether too many machines are silent. Those that are cut off from two others may take themselves for the whole ring.
func isCutOff(s rules.Sighting) bool {
	silent := len(slices.DeleteFunc(slices.Clone(s.Machines), func(m rawclient.Machine) bool { return !m.Silent }))
	return silent > 1 || silent == 1 && s.Syncs
}

// rebind opens a loss on every ring if the store has replaced another.
func (w *lossWatch) rebind(ctx context.Context) error {
	replaced := false
	if err := w.replica.peek(func(s *rules.State) { replaced = s.Replaced(len(w.rings)) }); err != nil || !replaced {
		return err
	}
	// A replica with another list of rings must change nothing. The store's client refuses this read for it.
	if _, err := w.pulsed.LastPulse(ctx, 0, plan.Position(w.now())); err != nil {
		return err
	}
	return w.do(ctx, func(ch *rules.Change) { ch.Rebind(len(w.rings)) })
}

// look writes a new pulse before it reads the last one. The other way round, a loss between the two would be hidden for good.
// It reads even if it cannot write, since a store with a full disk still answers queries.
//
// The pulse has the verdict of the look before, which names the start that was checked then. So it vouches for no later one.
func (w *lossWatch) look(ctx context.Context, ring *ringWatch, known rules.Ring, losses []plan.Loss) (s rules.Sighting, writeErr, readErr error) {
	last, syncs := known.Pulse, w.pulsed.Syncs()
	s = rules.Sighting{Ring: ring.index, Kept: last, Syncs: syncs}
	limited, cancel := context.WithTimeout(ctx, rawTimeout)
	defer cancel()
	if syncs {
		_ = w.pulsed.Tell(limited, rawclient.Standing{Started: known.Started(), Losses: losses, DirectKnown: known.Machines[""].DirectKnown}) // each look tells it anew
		// It is the pulse that clears a start of this store, so the start is read first.
		s.Machines = w.pulsed.Machines(ctx, ring.index, false)
	} else {
		s.SyncDelay = rawclient.SyncDelay
	}
	ring.tried = max(plan.Position(w.now()), last+1, ring.tried+1)
	if writeErr = w.pulsed.Pulse(limited, ring.index, rawclient.Verdict{Clear: w.isClear(limited, ring, losses), Started: known.Started(), Position: ring.tried}); writeErr == nil {
		s.Wrote = ring.tried
		if ring.index == 0 {
			w.firstPulse.CompareAndSwap(0, int64(ring.tried))
		}
	} else {
		ring.tried = last // a clock that was far ahead must not block pulses until that time
	}
	if last > 0 {
		var kept plan.Position
		if kept, readErr = w.pulsed.LastPulse(limited, ring.index, last); readErr == nil {
			s.Kept = kept
		} else if s.Wrote = 0; syncs { // the last pulse is still to be looked for
			s.Machines = nil
		}
	}
	failed := writeErr != nil || readErr != nil
	if !syncs {
		s.Machines = w.pulsed.Machines(ctx, ring.index, ring.failed && !failed)
	}
	s.Now, s.Unwatched, ring.failed = w.now(), ring.unwatched, failed
	return s, writeErr, readErr
}

// isClear reports whether a reader that is cut off may read a ring. It can warn only of the losses that the store lists.
func (w *lossWatch) isClear(ctx context.Context, ring *ringWatch, losses []plan.Loss) bool {
	unlisted := func(l plan.Loss) bool {
		return l.Ring == ring.index && !l.Awaited() && !slices.Contains(w.listed(), l.Arrived)
	}
	if ring.unwatched && slices.ContainsFunc(losses, unlisted) { // an earlier leader may have listed it
		ctx, cancel := context.WithTimeout(ctx, watchedWithin/2)
		defer cancel()
		_ = w.readListed(ctx) // saveWarned reports a failure
	}
	return !slices.ContainsFunc(losses, func(l plan.Loss) bool { return l.Ring == ring.index && l.State == plan.Open || unlisted(l) })
}

// lacksLatePulse reports whether a ring has lost late samples. Behind a balancer, its replicas can do so one by one with no other sign.
func (w *lossWatch) lacksLatePulse(ctx context.Context, ring *ringWatch, known rules.Ring) bool {
	if w.pulsed.Syncs() || len(known.Machines) >= rawclient.Replicated || time.Since(ring.lateLooked) < latePulseEvery {
		return false
	}
	ring.lateLooked = time.Now()
	ctx, cancel := context.WithTimeout(ctx, rawTimeout)
	defer cancel()
	at := plan.Position(w.now() / 1000 * 1000)
	if w.pulsed.LatePulse(ctx, ring.index, at, ring.latePulse) == nil {
		ring.latePulse = at
	}
	lacks, err := w.pulsed.LacksLatePulse(ctx, ring.index, plan.Position(max(known.LastLoss, w.now()-rawclient.LateSyncDelay.Milliseconds())))
	return lacks && err == nil
}

// checked implements controlapi.Checked.
func (w *lossWatch) checked(ctx context.Context, r controlapi.CheckedRequest) (reply controlapi.CheckedReply, err error) {
	checks := false
	if err := w.replica.peek(func(s *rules.State) { checks = s.Upgraded() || len(w.unexamined(s)) > 0 }); err != nil || !checks {
		return reply, err
	}
	if first := w.firstPulse.Load(); int64(r.Pulse) > w.witnessed.Load() && (first == 0 || int64(r.Pulse) < first) {
		w.witnessed.Store(int64(r.Pulse))
	}
	asked := time.Now()
	if r.Ring != nil && *r.Ring >= 0 && *r.Ring < len(w.rings) {
		w.rings[*r.Ring].awaitProbe(ctx, asked.Add(-r.Within))
	}
	for _, ring := range w.rings {
		ring.mu.Lock()
		check := controlapi.RingCheck{Pulse: ring.known.Pulse, Started: ring.known.Started()}
		if !ring.checked.IsZero() {
			check.Before = new(asked.Sub(ring.checked))
		}
		ring.mu.Unlock()
		reply.Rings = append(reply.Rings, check)
	}
	// The catalog is read last, so it has whatever those probes found.
	err = w.replica.peek(func(s *rules.State) {
		reply.Open = slices.DeleteFunc(slices.Clone(s.Catalog().Losses), func(l plan.Loss) bool { return l.State != plan.Open })
		reply.Warned = slices.DeleteFunc(slices.Clone(s.Catalog().Losses), func(l plan.Loss) bool { return !l.Warns() })
		if s.Replaced(len(w.rings)) {
			clear(reply.Rings)
		}
		for ring, setback := range w.unexamined(s) {
			reply.Open = append(reply.Open, plan.Loss{Ring: ring, Arrived: pane.Span{From: setback.Since, To: w.now()}, Noticed: w.now(), State: plan.Open, Unwatched: true})
		}
	})
	return reply, err
}

// unexamined returns the rings that reads must wait for, though no loss is on record yet. A setback lasts until the next look.
// A catalog of the first release can record no loss, so a store that replaces its own waits until it is upgraded and bound.
func (w *lossWatch) unexamined(s *rules.State) map[int]plan.Setback {
	if w.options.ReplaceStore != unstamped || s.Binding().ID != "" || s.Catalog().Position == 0 {
		return s.Catalog().Setbacks
	}
	all := map[int]plan.Setback{}
	for _, ring := range w.rings {
		all[ring.index] = plan.Setback{}
	}
	return all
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
			if loss.Unwatched {
				continue
			}
			problem(status, "raw_loss", "Wait. Agents are sending them again.", "%s, and its reads are refused", what)
		case plan.Overdue:
			problem(status, "raw_loss", "Start them on their own disks. If one has only moved, remove its former self with terrace node remove. The controller's log names one.", "%s, and %d agents have not sent them again", what, loss.Silent)
		case plan.Lasting:
			problem(status, "raw_loss_lasting", "Load that time again if you have it elsewhere. The warning ends with the store's retention.",
				"%s and before %s, which no agent can send again, so answers that reach into them warn", what, time.UnixMilli(loss.Arrived.To).UTC().Format(time.RFC3339))
		case plan.Covered, plan.Mended: // there is nothing to do
		}
	}
}
