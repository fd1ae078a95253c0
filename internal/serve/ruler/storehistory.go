package ruler

import (
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// StoreHistory says what has become of the store's samples. Its times are Unix milliseconds.
type StoreHistory interface {
	// AsOf returns the moment up to which the engine has heard of all writes, or 0.
	AsOf() int64
	// ChangesSince returns what has been written from a moment on, and an AsOf up to which that is all.
	ChangesSince(ctx context.Context, since int64) (_ pane.Changes, asOf int64, _ error)
	// Losses asks the store.
	Losses(context.Context) (Losses, error)
	// PanesLate reports whether the engine is behind with the panes that dashboards and rules wait for.
	PanesLate() bool
}

// Losses are the times of the samples that the store may once have had, and lacks.
type Losses struct {
	// Final has those that will not return: retention has deleted them, or a block was damaged.
	Final pane.Spans
	// Unmended has those that agents are still to resend.
	Unmended pane.Spans
	// Gaps has the events that took any, even if they are all back.
	Gaps []Gap
	// finalSince is a moment since which Final has not changed. Later times were evaluated without those samples.
	finalSince int64
}

// Gap is an event that may have taken samples and recorded points of some times.
type Gap struct {
	ID string
	pane.Span
	// Found is when the store learnt of it.
	Found int64
	// KeptUntil is a moment before which it took no write, or 0.
	KeptUntil int64
	// IsGivenUp is set if it was cleared before all agents had resent their samples.
	IsGivenUp bool
}

func (l Losses) equal(other Losses) bool {
	return slices.Equal(l.Final, other.Final) && slices.Equal(l.Unmended, other.Unmended) && slices.Equal(l.Gaps, other.Gaps)
}

// knownLosses lets all mends of an engine share their calls for the store's losses.
type knownLosses struct {
	// gate guards the rest.
	gate  await.Gate
	asked time.Time
	last  Losses
}

// lossesAfter returns the store's losses as they stood at some moment after a given one.
func (r *Ruler) lossesAfter(ctx context.Context, moment time.Time) (Losses, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	known := &r.mends.losses
	err := known.gate.Enter(ctx)
	if err != nil {
		return Losses{}, err
	}
	defer known.gate.Leave()
	if !known.asked.After(moment) {
		asked := time.Now()
		losses, err := r.env.History.Losses(ctx)
		if err != nil {
			return Losses{}, err
		}
		losses.finalSince = known.last.finalSince
		if known.asked.IsZero() || !slices.Equal(losses.Final, known.last.Final) {
			losses.finalSince = r.env.Now().UnixMilli()
		}
		known.asked, known.last = asked, losses
	}
	return known.last, nil
}
