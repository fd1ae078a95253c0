package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// halfStored is how far from the end of an earlier life a batch that it stored but never marked is looked for.
const halfStored = int64(10 * time.Minute / time.Millisecond)

// note is synced with the sample store, and says what that store can be trusted for after a crash.
type note struct {
	Member string
	// Batch and Position are the last that Holdings accounts for.
	Batch    uint64
	Position plan.Position
	Holdings holdings
	Arrivals arrivals
}

// identify opens the disk. Only a disk that does not say who the agent is, or that was written elsewhere, needs the controller.
func (a *Agent) identify(ctx context.Context) (err error) {
	disk := a.opts.Disk
	if a.log, err = openLog(disk); err != nil {
		return err
	}
	file, err := disk.Read(stateFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s, err := unseal[state](file)
	if err != nil || s.Agent != a.opts.ID || len(s.SourceLabels) == 0 {
		s = state{}
	}
	origin, err := disk.Origin()
	if err != nil {
		a.opts.Log.Warn("cannot tell the data folder from a copy", "err", err)
	}
	if origin.IsCopyOf(s.Origin) {
		s.Restored, s.WithStore, s.MayHaveTwin = a.wall.now(), false, true
	}
	if s.Origin.Folder != "" && (origin.Boot != s.Origin.Boot || origin.Device != s.Origin.Device) && len(a.machine().Hardware) == 0 {
		s.MayBeSnapshot = true
	}
	if !a.isAt(s.Place) {
		if s, err = a.takeName(ctx, s, origin); err != nil {
			return err
		}
	}
	s.Origin = origin
	a.member, a.sourceLabels, a.claims = s.Member, s.SourceLabels, newClaims(disk, a.wall, s)

	store, err := disk.OpenSamples(a.sourceLabels)
	wiped := errors.Is(err, samples.ErrCorrupt)
	if wiped {
		store, err = a.wipeSamples(err)
	}
	if err != nil {
		return fmt.Errorf("opening the sample store: %w", err)
	}
	a.local = &local{users: semaphore.NewWeighted(allUsers), store: store, mend: a.chores}
	if oldest := store.Oldest(); s.Began == 0 && oldest > 0 && oldest < a.wall.now() {
		a.claims.mu.Lock()
		a.claims.Began = oldest
		a.claims.mu.Unlock()
	}
	n, err := unseal[note](store.Note())
	a.mu.Lock()
	defer a.mu.Unlock()
	a.arrivals.Complete, a.holdings.Lacked, a.holdings.Debt = true, n.Holdings.Lacked, n.Holdings.Debt
	if err == nil && n.Member == a.member {
		a.holdings.Sources, a.holdings.Retention, a.holdings.Stragglers = n.Holdings.Sources, n.Holdings.Retention, n.Holdings.Stragglers
		a.holdings.Unsure, a.holdings.Older, a.arrivals = n.Holdings.Unsure, n.Holdings.Older, n.Arrivals
		a.sequence = sequence{issued: n.Position, published: n.Position, recentAfter: n.Position, applied: n.Batch}
	} else if err == nil { // the note of the member that had this disk before; see takeName
		a.arrivals, a.sequence.applied = n.Arrivals, n.Batch
		a.arrivals.Expected = nil
		a.arrivals.addFormer(n.Member, n.Position, a.wall.now())
		if !a.arrivals.Complete {
			a.arrivals.addCopied(a.wall.now(), pane.Set(a.holdings.wanted()))
			a.arrivals.Complete = true
		}
	}
	if err == nil && a.arrivals.Trimmed == 0 {
		a.arrivals.Trimmed = a.holdings.resendable()[0].From
	}
	if err == nil && !n.Arrivals.Complete {
		for _, held := range n.Holdings.Sources {
			a.arrivals.addCopied(a.wall.now(), held.Copied)
		}
	}
	if s.Relabelled {
		a.holdings.Sources = nil
	}
	if err != nil && (wiped || s.Emptied) {
		a.holdings.lack(a.holdings.resendable())
	}
	for source, cl := range s.Claims { // some may be newer than the note
		if cl.Status == confirmed && cl.Epoch > 0 {
			a.holdings.use(source, cl.Epoch)
		}
	}
	return nil
}

func (a *Agent) wipeSamples(cause error) (Samples, error) {
	a.opts.Log.Error("deleting the sample store, which will be refilled from the raw store", "err", cause)
	a.metrics.wipes.Inc()
	if err := a.opts.Disk.RemoveSamples(); err != nil {
		return nil, err
	}
	return a.opts.Disk.OpenSamples(a.sourceLabels)
}

// recover brings the agent level with its markers. It reads no history: what the sample store lacks is
// only struck from the holdings, so writes resume at once. Only ctx makes it give up.
func (w *writer) recover(ctx context.Context) error {
	synced := w.own.sequence // the writer is the only one to change it
	w.batches = synced.applied
	var own, decided []rawclient.Marker
	var inDoubt []*batch
	damaged, _ := w.log.read(func(l logged) error { // only a visit can fail it
		w.batches = max(w.batches, l.number)
		// The markers of the member that had this disk before are no part of this one's sequence.
		inherited := len(l.markers) > 0 && l.markers[len(l.markers)-1].Writer != w.member
		if inherited && l.number > synced.applied {
			last := l.markers[len(l.markers)-1]
			w.own.arrivals.addFormer(last.Writer, last.Position, w.wall.now())
		}
		switch {
		case l.number <= synced.applied:
			return nil
		case l.decided && inherited:
			w.own.store(without(l.series, l.refusals))
			w.own.arrivals.Late = noted(w.own.arrivals.Late, int64(l.markers[0].Position), clusters(l.series))
			return nil
		case l.decided:
			w.own.store(without(l.series, l.refusals))
			w.raw.noteRefusals(l.refusals)
			w.own.holdings.loseRefused(w.sourceLabels, l.series, l.refusals, w.raw.fences()) // The log does not say whether it was in doubt.
			// The log does not say which samples were in order. No other goroutine uses the arrivals yet.
			w.own.arrivals.add(clusters(l.series), clusters(l.series), l.markers)
			decided = append(decided, l.markers...)
		default:
			b := new(batch)
			r := &request{series: l.series}
			r.sources, r.newest = describe(w.sourceLabels, l.series)
			for _, m := range l.markers {
				r.mark = append(r.mark, m.Changed)
			}
			b.add(r)
			b.body = remotewrite.Encode(b.series)
			l.markers = slices.DeleteFunc(l.markers, func(m rawclient.Marker) bool { return m.Writer != w.member })
			b.number, b.markers, b.requests, b.unchecked, b.doubted = l.number, l.markers, nil, b.sources, true
			b.unconfirmed, b.vetted = l.unconfirmed, !l.unconfirmed // Any other may have been acknowledged, and be the only copy.
			inDoubt = append(inDoubt, b)
		}
		own = append(own, l.markers...)
		return nil
	})

	var stored []rawclient.Marker
	err := w.intake.persist(ctx, 0, func(ctx context.Context) (err error) {
		if stored, err = w.raw.Markers(ctx, w.member, synced.published); err != nil {
			return fmt.Errorf("reading markers from the raw store: %w", err)
		}
		return w.completeArrivals(ctx, synced.published)
	})
	if err != nil {
		return err
	}
	slices.SortStableFunc(own, byPosition)
	w.checkDropped(synced.published, slices.Concat(own, stored))
	unknown := slices.DeleteFunc(slices.Clone(stored), func(m rawclient.Marker) bool {
		_, known := slices.BinarySearchFunc(own, m, byPosition)
		return known
	})

	// Nobody is answered before recovery ends, so the position may run ahead of the batches in doubt.
	w.own.mu.Lock()
	w.own.sequence.publish(slices.SortedStableFunc(slices.Values(slices.Concat(decided, stored)), byPosition))
	if len(own) > 0 {
		w.own.sequence.issued = max(w.own.sequence.issued, own[len(own)-1].Position)
	}
	last := w.own.sequence.published
	w.own.sequence.known = w.own.sequence.issued
	w.own.mu.Unlock()
	w.claims.marked(int64(last), 0)
	var unmarked pane.Spans
	if len(unknown) > 0 || damaged {
		var intended pane.Spans
		if err := w.intake.persist(ctx, 0, func(ctx context.Context) (err error) {
			intended, err = w.lastIntent(ctx, last)
			return err
		}); err != nil {
			return err
		}
		unmarked = w.fallBehind(unknown, last, intended)
	}

	for _, b := range inDoubt {
		w.metrics.inDoubt.Inc()
		if err := w.settle(ctx, b); err != nil {
			return err
		}
		if w.apply(b); b.failure != nil && !b.unconfirmed {
			w.own.mu.Lock()
			w.own.holdings.lack(clusters(b.series)) // It may have been acknowledged.
			w.own.mu.Unlock()
		}
	}
	if len(unmarked) > 0 {
		if err := w.mark(ctx, unmarked...); err != nil {
			return err
		}
	}
	w.own.mu.Lock()
	w.own.sequence.applied = w.batches
	w.own.mu.Unlock()
	return nil
}

// checkDropped acts on batches that a full disk dropped from the log after the note's position, given the markers that are left anywhere.
// If the raw store lacks them too, the disk is like a backup that was restored with it.
func (w *writer) checkDropped(noted plan.Position, left []rawclient.Marker) {
	for _, position := range w.log.dropped { // no other goroutine uses the log or the arrivals yet
		if position <= noted || slices.ContainsFunc(left, func(m rawclient.Marker) bool { return m.Position == position }) {
			continue
		}
		w.claims.mu.Lock()
		w.claims.Restored, w.claims.WithStore, w.claims.dirty = w.wall.now(), true, true
		w.claims.mu.Unlock()
		if noted > 0 || len(w.own.arrivals.Former) == 0 { // It may be a former member's otherwise.
			w.own.arrivals.add(nil, nil, []rawclient.Marker{{Position: position}})
		}
	}
}

// completeArrivals makes up for the note of an earlier release, which has a position. The member's markers say what arrived when.
// Taking all for late would be simpler, but after an upgrade one replica's restart would have a whole fleet send two days again.
func (w *writer) completeArrivals(ctx context.Context, position plan.Position) error {
	a, now := &w.own.arrivals, w.wall.now() // no other goroutine uses them yet
	if a.Complete {
		return nil
	}
	from := plan.Position(now - accepted - retentionMargin)
	markers, err := w.raw.Markers(ctx, w.member, from)
	if err != nil {
		return fmt.Errorf("reading markers from the raw store: %w", err)
	}
	for _, m := range markers {
		a.addCopied(int64(m.Position), pane.Set(m.Changed).Subtract(pane.Set(liveAt(pane.Span{From: int64(m.Position), To: int64(m.Position)}))))
	}
	if position > from {
		a.add(nil, nil, []rawclient.Marker{{Position: position}})
	}
	if position > from && !rawclient.HasMarker(markers, position) || w.mayHaveHole(ctx) {
		a.addCopied(now, pane.Set(pane.Span{From: int64(from), To: now}))
	}
	a.Complete = true
	return nil
}

// mayHaveHole reports whether the member's markers may be incomplete, though the last is there: an earlier release writes on after a loss.
func (w *writer) mayHaveHole(ctx context.Context) bool {
	if !w.intake.shared { // Most of a foreign store's notices are of one replica, which hides nothing.
		_, notices, err := rawclient.ReadNotices(ctx, w.store, w.member, plan.Position(w.wall.now()-noticeAge))
		if err != nil || slices.ContainsFunc(notices, func(n rawclient.Notice) bool { return !n.IsBlank() }) {
			return true
		}
	}
	return w.gate != nil && w.gate.Whole(ctx, rawclient.RingOf(w.store, w.member), 0) != nil // A notice comes some time after its loss.
}

func byPosition(a, b rawclient.Marker) int { return cmp.Compare(a.Position, b.Position) }

// lastIntent returns the times of the old samples that the member was storing at about its last marker, if it was.
func (w *writer) lastIntent(ctx context.Context, last plan.Position) (pane.Spans, error) {
	intents, err := w.raw.Markers(ctx, rawclient.IntentWriter(w.member), max(last-plan.Position(retentionMargin), 0))
	if err != nil {
		return nil, fmt.Errorf("reading markers from the raw store: %w", err)
	}
	return changedBy(intents[max(len(intents)-1, 0):]), nil
}

// fallBehind gives up what the disk cannot vouch for, given markers that it did not know, the last one of all, and the last intent.
// It returns the times at which a lost life may have stored a batch without a marker.
func (w *writer) fallBehind(unknown []rawclient.Marker, last plan.Position, intended pane.Spans) pane.Spans {
	unmarked := intended.Union(pane.Set(pane.Span{From: w.wall.now() - halfStored, To: w.wall.now()}))
	if last > 0 {
		around := pane.Span{From: int64(last) - halfStored, To: int64(last) + halfStored}
		around.To = min(w.wall.now(), replica.Touched(around).To)
		unmarked = unmarked.Union(pane.Set(around))
	}
	if len(unknown) > 0 {
		w.logger.Warn("the disk is behind the raw store, and will be refilled", "markers", len(unknown))
		w.metrics.catchUps.Inc()
		w.claims.forget(unknown[len(unknown)-1].Position)
	}
	w.own.mu.Lock()
	defer w.own.mu.Unlock()
	lost := coarsen(changedBy(unknown).Union(unmarked))
	if len(unknown) > 0 {
		w.own.holdings.lack(lost)
		w.own.arrivals.addMarked(unknown)
	}
	w.own.holdings.lose(lost)
	w.own.holdings.distrust(pane.Set(pane.Span{From: 0, To: w.wall.now()})) // an unmarked batch may have been history
	w.own.chores.Send()
	return unmarked
}

// catchUp runs when a reader names a position that this process never issued, as after a machine is
// restored from a snapshot of its memory. If it fails, the next such reader starts it again.
func (w *writer) catchUp(ctx context.Context) {
	w.own.mu.Lock()
	s := w.own.sequence
	w.own.mu.Unlock()
	if s.claimed <= s.published {
		return
	}
	limited, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	unknown, err := w.raw.Markers(limited, w.member, s.published)
	if err != nil {
		return
	}
	last := s.published
	if len(unknown) > 0 {
		last = unknown[len(unknown)-1].Position
	}
	intended, err := w.lastIntent(limited, last)
	if err != nil {
		return
	}
	unmarked := w.fallBehind(unknown, last, intended)
	w.own.mu.Lock()
	w.own.sequence.publish(unknown)
	// The raw store may have lost or expired the marker that the reader saw. The next one must still pass it.
	if int64(s.claimed) < w.wall.now()+markerLife {
		w.own.sequence.issued = max(w.own.sequence.issued, s.claimed)
	}
	w.own.sequence.claimed = 0
	w.own.mu.Unlock()
	_ = w.mark(ctx, unmarked...) // it fails only when ctx ends
}
