package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// ownsTimeout is how long a write waits for the controller to say who owns its sources.
	ownsTimeout = 2 * time.Second
	// ownsPause is how long a controller that failed to answer is left alone.
	ownsPause = 30 * time.Second
)

// Gate says whether the raw store has all that it has acknowledged. See whole.Gate.
type Gate interface {
	// Guarded returns a context whose reads fail unless it has.
	Guarded(context.Context) context.Context
	// Whole fails if a ring may lack samples that arrived at a time or later.
	Whole(ctx context.Context, ring int, since int64) error
	// Connected returns the last time at which a ring may have restarted.
	Connected(ring int) time.Time
}

// guarded returns a context whose reads fail unless the raw store is whole.
func (a *Agent) guarded(ctx context.Context) context.Context {
	if a.opts.Gate == nil {
		return ctx
	}
	return a.opts.Gate.Guarded(ctx)
}

var errHole = errors.New("the raw store cannot be checked for conflicts with these samples")

// vet fails if a hole in the raw store could hide a conflict with a batch.
//
// Say that agent A has acknowledged a sample, and a restore takes it. Until A has sent it again, the store would take another
// value from agent B, and that would replace an acknowledged one. What an agent wrote itself is in its own copy, so a source
// with one writer never waits. Without a controller, an agent that last heard that it was the only one goes by that.
func (w *writer) vet(ctx context.Context, b *batch) error {
	if w.gate == nil || b.again || b.vetted {
		return nil
	}
	oldest := map[int]int64{} // by ring
	for _, s := range b.series {
		if isEmpty(s) {
			continue
		}
		ring := rawclient.RingOf(w.store, rawclient.Origin(s.Labels))
		if t, ok := oldest[ring]; !ok || s.Samples[0].T < t {
			oldest[ring] = s.Samples[0].T
		}
	}
	for ring, t := range oldest {
		// A sample that is stamped after the ring's last start can have been taken before it, if it was stamped ahead.
		// That needs one check for each start, and not one for each batch.
		began, connected := time.Now(), w.gate.Connected(ring)
		started := w.wall.now() - max(began.Sub(connected).Milliseconds(), 0)
		live := t > started && t > w.wall.now()-oldAge
		if live && (t > started+maxAhead+oldAge || w.foundWhole[ring].After(connected)) {
			continue
		}
		if !live {
			connected = began
		}
		if w.isAlone(ctx, b, connected) {
			if b.vetted = !live; b.vetted {
				return nil
			}
			continue
		}
		ctx, cancel := w.intake.attempt(ctx, attemptTimeout)
		err := w.gate.Whole(ctx, ring, t-maxAhead-oldAge)
		cancel()
		if err != nil {
			return fmt.Errorf("%w; retry: %v", errHole, err) //nolint:errorlint // its status would pass for the answer to the write
		}
		w.foundWhole[ring] = began
	}
	return nil
}

// isAlone reports whether the agent's copy has all that was acknowledged at a batch's times, up to some moment.
func (w *writer) isAlone(ctx context.Context, b *batch, upTo time.Time) bool {
	w.own.mu.Lock()
	epochs := w.own.holdings.held(b.sources, clusters(b.series))
	w.own.mu.Unlock()
	if epochs == nil {
		return false
	}
	if w.claims.alone(b.sources) && w.claims.checkedAfter(b.sources, upTo) {
		return true
	}
	began := time.Now()
	owns, answered := w.ownership.of(ctx, b, epochs)
	w.claims.check(b.sources, began)
	return owns || !answered && w.claims.alone(b.sources)
}

// ownership asks the controller whether the member still has sources to itself, since news of a second writer may not reach it.
type ownership struct {
	member string
	claims *claims
	// owns is Options.Owns.
	owns func(context.Context, controlapi.OwnsRequest) (bool, error)
	// failed is when the controller last gave no answer.
	failed time.Time
}

// of asks for a batch's sources, unless it has just done so.
func (o *ownership) of(ctx context.Context, b *batch, epochs []controlapi.Epoch) (owns, answered bool) {
	if time.Since(b.owned) < time.Second {
		return true, true
	} else if o.owns == nil || time.Since(o.failed) < ownsPause {
		return false, false
	}
	ctx, cancel := context.WithTimeout(ctx, ownsTimeout)
	defer cancel()
	o.claims.mu.Lock()
	shares := o.claims.shares
	o.claims.mu.Unlock()
	owns, err := o.owns(ctx, controlapi.OwnsRequest{Member: o.member, Epochs: epochs})
	if err != nil {
		o.failed = time.Now()
		return false, false
	}
	if o.claims.heard(epochs, owns, shares); owns {
		b.owned = time.Now()
	}
	return owns, true
}
