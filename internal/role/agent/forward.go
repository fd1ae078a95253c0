package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/steady"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// markerLife is how far from the clock a marker may be and still be sent again as it is.
const markerLife = int64(5 * time.Minute / time.Millisecond)

// maxRejections is how often in a row the raw store may reject a batch in doubt before that is given up.
const maxRejections = 3

// nothing is the span of a marker that only moves the position on.
var nothing = pane.Span{From: 0, To: -1}

// logMarkers issues markers for a batch, and syncs them to the log in r.
func (w *writer) logMarkers(b *batch, r record) error {
	// After a restart, a disk that knows the newest marker trusts the claims in its state file, and takes the marker's
	// position for the last time that they were good. So any doubt about a claim must reach the disk before the marker does.
	w.claims.touch(nil, 0)
	if err := w.claims.save(); err != nil {
		return err
	}
	found := w.claims.found(b.sources)
	spans := coarsen(b.touched(b.spans...).Union(found))
	b.onlyOwn = b.onlyOwn && len(found) == 0
	if len(spans) == 0 && len(b.spans) > 0 {
		spans = pane.Spans{nothing}
	}
	clock := w.clock(b)
	w.own.mu.Lock()
	r.Batch, r.Markers = b.number, w.own.sequence.issue(w.member, spans, clock)
	w.own.mu.Unlock()
	if err := w.log.append(r); err != nil {
		return err
	}
	b.markers, b.latest = append(b.markers, r.Markers...), r.Markers
	return nil
}

// forward is the first attempt at a batch.
func (w *writer) forward(ctx context.Context, b *batch) error {
	ctx, cancel := w.intake.attempt(ctx, timeoutFor(b.weight()))
	defer cancel()
	if err := w.intend(ctx, b, len(b.latest)); err != nil {
		return err
	}
	rest, err := w.raw.send(ctx, b, b.latest, w.issued())
	if errors.Is(err, rawclient.ErrNothingStored) {
		b.refuse(err)
		rest = b.latest // The log has them, so the store must too.
	} else if err != nil {
		b.doubted = true
		return err
	}
	b.stored = true
	return w.finish(ctx, b, rest)
}

// weight is how many floats would take as long to store as the batch.
func (b *batch) weight() (floats int) {
	for _, series := range b.series {
		for _, s := range series.Samples {
			floats += s.Bytes() / rawclient.FloatBytes
		}
	}
	return floats
}

// intend stores an intent for a batch that has old samples, unless an attempt with so many markers stores it all at once.
func (w *writer) intend(ctx context.Context, b *batch, markers int) error {
	if b.intended || b.again || len(b.markers) == 0 || len(b.series) == 0 || markers == 1 && !w.intake.shared {
		return nil
	}
	hull := rawclient.Hull(b.series)
	if hull.From > int64(b.markers[0].Position)-halfStored/2 {
		return nil
	}
	_, err := w.raw.Write(ctx, nil, &rawclient.Marker{Writer: rawclient.IntentWriter(w.member), Position: b.markers[0].Position, Changed: b.touched(hull).Hull()})
	if b.intended = err == nil || errors.Is(err, rawclient.ErrMarkerRefused); b.intended {
		return nil // A store at its limit on series must still take late samples of those that it has.
	}
	return err
}

// issued returns the position of an attempt. Any marker that is issued afterwards keeps that attempt out of the embedded store.
func (w *writer) issued() plan.Position {
	w.own.mu.Lock()
	defer w.own.mu.Unlock()
	return w.own.sequence.issued
}

// finish stores markers in order. It fails if the batch's claims have lapsed meanwhile, as they do in a long
// pause: readers may have stopped following the member, so those markers may have told nobody.
func (w *writer) finish(ctx context.Context, b *batch, markers []rawclient.Marker) error {
	for i := range markers {
		if _, err := w.raw.Write(ctx, nil, &markers[i]); err != nil {
			return err
		}
	}
	if len(w.claims.touch(b.sources, b.newest)) > 0 {
		b.latest = nil
		return errUnclaimed
	}
	if len(b.latest) > 0 {
		w.claims.marked(w.wall.now(), b.newest)
	}
	return nil
}

// settle forwards a batch that is in doubt until the raw store decides on it, or ctx ends.
//
// It stores the samples, and then fresh markers. The first markers would not do: a reader may have seen
// them already, and this attempt may store a sample that the first was refused, such as one from the future.
//
// Only a store that is unavailable may stall the writer. If it keeps rejecting the samples, and takes the markers,
// the batch is given up. Its senders have been told to retry, and a refill copies any part that the store has.
func (w *writer) settle(ctx context.Context, b *batch) error {
	w.intake.stall(errors.New("the agent is waiting for the raw store to decide on an earlier write; retry"))
	b.latest = nil
	if pause := w.intake.backOff(1); pause > 0 && !await.Sleep(ctx, pause) {
		return ctx.Err()
	}
	rejections := 0
	return w.intake.persist(ctx, b.weight(), func(ctx context.Context) (err error) {
		if len(w.claims.touch(b.sources, b.newest)) > 0 {
			// Another member may have written these sources meanwhile.
			b.stored, b.latest, b.unchecked = false, nil, b.sources
			if err := w.claim(ctx, b.sources, b.newest); err != nil {
				return err
			}
		}
		if b.stored {
			return w.markAgain(ctx, b)
		}
		// Markers that were tried for a batch that is to be given up may have been stored, and would not cover this attempt.
		b.latest, b.failure = nil, nil
		err = w.vet(ctx, b)
		if err == nil {
			_ = w.intend(ctx, b, 0) // Its position may be from a wrong clock, and never be taken.
			_, err = w.raw.send(ctx, b, nil, w.issued())
		}
		if err == nil {
			b.stored = true
			return w.markAgain(ctx, b)
		}
		b.doubted, err = true, fmt.Errorf("writing to the raw store: %w", err)
		// A hole must not stall the writer either: the agent that is to fill it may have such a batch too.
		if rejections++; !w.raw.rejects(err) && !errors.Is(err, errHole) {
			rejections = 0
		}
		if rejections < maxRejections || !w.answers(ctx) || w.markAgain(ctx, b) != nil {
			return err
		}
		w.logger.Warn("giving up a write that the raw store keeps rejecting, so that others go on", "err", err)
		b.refuse(err)
		return nil
	})
}

// answers reports whether the raw store takes a write of nothing. Trying with markers would log new ones each time.
func (w *writer) answers(ctx context.Context) bool {
	_, err := w.raw.Write(ctx, nil, nil)
	return err == nil
}

// markAgain stores markers for a batch whose samples the raw store has just taken.
// A store that then refuses a marker twice disagrees about the time, so the third try goes by the other clock.
func (w *writer) markAgain(ctx context.Context, b *batch) (err error) {
	for try := range 3 {
		if try == 2 {
			w.clockAhead, w.steady = !w.clockAhead, steady.Clock{} // a step that is still in doubt may have been right
		}
		if clock := plan.Position(w.clock(b)); len(b.latest) == 0 || int64(max(b.latest[0].Position-clock, clock-b.latest[0].Position)) > markerLife {
			if err := w.withdraw(ctx, b); err != nil {
				return fmt.Errorf("reading markers from the raw store: %w", err)
			}
			if err := w.logMarkers(b, record{}); err != nil {
				return fmt.Errorf("logging a marker: %w", err)
			}
		}
		err = w.finish(ctx, b, b.latest)
		// A marker that timed out may still arrive, so its position must not be withdrawn.
		if err == nil || ctx.Err() != nil || errors.Is(err, errUnclaimed) || w.intake.shared && rawclient.Unavailable(err) {
			break
		}
	}
	return err
}

// clock returns the time to issue a batch's positions at.
//
// A step of the wall clock counts once it has lasted, and the samples agree with it. A store on the same machine would take
// a position from the wrong time, and refuse the next ones once the clock is set right.
// A raw store refuses markers from its future, so an agent whose clock seems to be ahead goes by the samples, which the store took.
func (w *writer) clock(b *batch) int64 {
	wall, read := w.wall(), w.steady.Doubt
	if wall.Sub(time.UnixMilli(b.newest)).Abs() <= steady.Tolerance {
		read = w.steady.Read
	}
	now := read(wall).UnixMilli()
	if w.clockAhead {
		return min(now, b.newest)
	}
	return now
}

// withdraw takes back positions that were issued while the clock was far ahead, if the raw store never took
// them. A store that refuses markers from the future would otherwise block writes until that time came.
func (w *writer) withdraw(ctx context.Context, b *batch) error {
	w.own.mu.Lock()
	s := w.own.sequence
	w.own.mu.Unlock()
	last := s.issued
	for _, m := range b.markers { // Another batch from the log may have withdrawn its own before.
		last = max(last, m.Position)
	}
	if last <= max(s.published, plan.Position(w.clock(b)+markerLife)) {
		return nil
	}
	stored, err := w.raw.Markers(ctx, w.member, s.published)
	if err != nil {
		return err
	}
	newest := s.published
	if len(stored) > 0 {
		newest = stored[len(stored)-1].Position
	}
	b.markers = slices.DeleteFunc(b.markers, func(m rawclient.Marker) bool { return m.Position > newest })
	w.own.mu.Lock()
	defer w.own.mu.Unlock()
	w.own.sequence.issued = newest
	return nil
}

// mark stores markers for spans, in a batch of their own. Only ctx makes it give up.
func (w *writer) mark(ctx context.Context, spans ...pane.Span) error {
	b := &batch{spans: spans}
	if err := w.intake.persist(ctx, 0, func(context.Context) error { return w.open(b) }); err != nil {
		return err
	}
	if w.forward(ctx, b) != nil {
		if err := w.settle(ctx, b); err != nil {
			return err
		}
	}
	w.apply(b)
	return nil
}
