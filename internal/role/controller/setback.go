package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/lineage"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// These are the ways in which a controller learns that its catalog may have gone back with the raw store. See rules/setback.go.

// noteCopy is a step of a replica's start. If the store has come back as a copy meanwhile, so may the catalog.
// That must be on record before the first reply, since an engine takes any catalog to have every claim.
func (w *lossWatch) noteCopy(ctx context.Context) error {
	if w.pulsed == nil || !w.pulsed.Syncs() || w.replica.trouble() == nil {
		return nil
	}
	store, copied := w.pulsed.Machines(ctx, 0, false)[0], false
	if store.Silent {
		return errors.New("the controller cannot check its catalog against the raw store, which does not say when it started")
	}
	if err := w.replica.peek(func(s *rules.State) { copied = store.Origin.IsCopyOf(s.Ring(0).Machines[store.Address].Origin) }); err != nil || !copied {
		return err
	}
	return w.commit(ctx, w.catchUp, func(ch *rules.Change) { ch.SetBack(0, 1) })
}

// witness records that a caller has seen a lost history, before that caller is told to forget it.
func (w *lossWatch) witness(ctx context.Context, theirs lineage.Mark) error {
	news := false
	if err := w.replica.peek(func(s *rules.State) { news = s.IsNews(theirs) }); err != nil || !news || len(w.rings) == 0 {
		return err
	}
	return w.commit(ctx, w.catchUp, func(ch *rules.Change) { ch.Witness(theirs, len(w.rings)) })
}

// adopt gives a catalog that has no pulse of a ring the last one of the catalog before it, and reports whether there was one.
// The store may have been restored as that catalog was lost.
func (w *lossWatch) adopt(ctx context.Context, ring *ringWatch, known *rules.Ring) (bool, error) {
	if known.Pulse > 0 || known.LastLoss > 0 {
		return false, nil
	}
	if ring.inherited == nil {
		ctx, cancel := context.WithTimeout(ctx, rawTimeout)
		defer cancel()
		last, err := w.pulsed.LastPulse(ctx, ring.index, plan.Position(w.now()))
		if err != nil {
			return false, fmt.Errorf("looking for an earlier catalog's pulses: %w", err)
		}
		ring.inherited = &last
	}
	known.Pulse = *ring.inherited
	return known.Pulse > 0, nil
}

// unfinished returns the start of the losses that a lost history of the catalog had yet to settle, or 0.
// Its last pulse says whether there were any, so that is read once, before the next is written.
func (w *lossWatch) unfinished(ctx context.Context, ring *ringWatch, known rules.Ring, adopted bool) (since plan.Position, _ error) {
	if ring.unfinished != nil {
		return *ring.unfinished, nil
	}
	ctx, cancel := context.WithTimeout(ctx, rawTimeout)
	defer cancel()
	last, err := w.pulsed.Verdict(ctx, ring.index, cmp.Or(known.Pulse, plan.Position(w.now())))
	if err != nil {
		return 0, err
	}
	lately := last.Position - plan.Position((overdueAfter + keepAliveEvery).Milliseconds())
	if last.Given && !last.Clear {
		_, notices, err := rawclient.ReadNotices(ctx, w.raw, plan.CatalogWriter, lately)
		if err != nil {
			return 0, err
		}
		for _, n := range notices {
			if from := plan.Position(max(n.Arrived.From, 1)); n.Ring == ring.index && !n.IsBlank() && !n.OnlyAsks() && n.Arrived.To > known.LastLoss {
				since = min(cmp.Or(since, from), from)
			}
		}
	}
	// A leader writes to a ring that has restarted before it has found out what that lacks, and gives notice later still.
	for _, m := range w.pulsed.Machines(ctx, ring.index, false) {
		if started := plan.Position(m.Started); adopted && last.Given && started > lately && started <= last.Position && m.Started > last.Started {
			before, err := w.pulsed.LastPulse(ctx, ring.index, started)
			if err != nil {
				return 0, err
			}
			since = min(cmp.Or(since, before), cmp.Or(before, since))
		}
	}
	ring.unfinished = &since
	return since, nil
}

// lastWriters names the members that had last written when a copy of the store was made, for a catalog that has begun on that copy.
// No other node may be left to name them.
func (w *lossWatch) lastWriters(ctx context.Context, pulse plan.Position) (controlapi.RecallRequest, error) {
	ctx, cancel := context.WithTimeout(ctx, rawTimeout)
	defer cancel()
	var newest map[string]plan.Position
	var err error
	// It goes back in steps, so that no read has more than one step of a busy fleet's markers.
	for back := writersReach.Milliseconds(); len(newest) == 0 && err == nil && back <= plan.AgentsKeep; back += writersReach.Milliseconds() {
		newest, err = w.pulsed.ReadWriters(ctx, pulse-plan.Position(back))
	}
	r := controlapi.RecallRequest{Members: map[string]int64{}, Position: pulse}
	for member := range newest {
		r.Members[member] = 0
	}
	return r, err
}

// recall implements controlapi.Recall.
func (w *lossWatch) recall(ctx context.Context, r controlapi.RecallRequest) (_ wire.Empty, err error) {
	members := map[string]int64{}
	if maps.Copy(members, r.Members); w.pulsed != nil && w.pulsed.Syncs() { // That store says when it was written so. Claims outlast that.
		if members[plan.DirectWriter] = r.Direct; r.Direct == 0 {
			delete(members, plan.DirectWriter)
		}
	}
	r.Members = members
	if err := w.change(ctx, size{records: batchRecords}, func(ch *rules.Change) error {
		if !ch.Recall(r, len(w.rings)) {
			return wire.Errorf(wire.Busy, "the controller has yet to look at the raw store")
		}
		return nil
	}); err != nil {
		return wire.Empty{}, err
	}
	var lost []controlapi.EnrolRequest
	err = w.replica.peek(func(s *rules.State) { lost = s.LostOfOutdated(r.Held) })
	for i := 0; i < len(lost) && err == nil; i++ {
		err = w.changeEach(ctx, lost[i].Claim, func(ch *rules.Change, some []plan.Source) { ch.Reclaim(lost[i], some) })
	}
	return wire.Empty{}, err
}

// unrecalled returns the aggregators that may still know of agents which a setback has taken from the catalog.
func (w *lossWatch) unrecalled(s *rules.State, c *chased) (ids []string) {
	reports := w.reports.within(recent)
	for _, n := range s.Catalog().Nodes {
		if c.recalled[n.ID] = c.recalled[n.ID] || reports[n.ID] != nil; n.Tier == plan.Aggregator && !n.Draining && !c.recalled[n.ID] {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// saveWarned keeps a list of the losses that are warned of in the store, where it outlasts the catalog, and reaches readers that are cut off.
func (w *lossWatch) saveWarned(ctx context.Context) error {
	var spans []pane.Span
	loaded := false
	if err := w.replica.peek(func(s *rules.State) {
		loaded = s.Ring(0).Pulse > 0 && len(s.Catalog().Setbacks) == 0
		for _, l := range s.Catalog().Losses {
			if l.Warns() {
				spans = append(spans, l.Arrived)
			}
		}
	}); err != nil || !loaded {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, rawTimeout)
	defer cancel()
	if time.Since(w.warnedSeen) > watchedWithin { // another replica may have led meanwhile
		if err := w.readListed(ctx); err != nil {
			return err
		}
	}
	if w.warnedSeen = time.Now(); slices.Equal(spans, w.listed()) && (len(spans) == 0 || time.Since(w.warnedAt) < rawclient.WarnedEvery) {
		return nil
	}
	var err error
	if w.nextWarned, err = w.pulsed.SaveWarned(ctx, spans, max(w.nextWarned, plan.Position(w.now()))); err == nil {
		w.warned.Store(&spans)
		w.warnedAt = time.Now()
	}
	return err
}

// readListed learns which list the store has, unless that changes meanwhile.
func (w *lossWatch) readListed(ctx context.Context) error {
	before := w.warned.Load()
	stored, err := w.pulsed.Warned(ctx, plan.Position(w.now()))
	if err == nil {
		w.warned.CompareAndSwap(before, &stored)
	}
	return err
}

func (w *lossWatch) listed() []pane.Span {
	if spans := w.warned.Load(); spans != nil {
		return *spans
	}
	return nil
}

// loadWarned takes over the list of a lost catalog that wrote a pulse.
func (w *lossWatch) loadWarned(ctx context.Context, pulse plan.Position) error {
	limited, cancel := context.WithTimeout(ctx, rawTimeout)
	defer cancel()
	spans, err := w.pulsed.Warned(limited, pulse)
	if err != nil || len(spans) == 0 {
		return err
	}
	return w.do(ctx, func(ch *rules.Change) { ch.Inherit(spans) })
}
