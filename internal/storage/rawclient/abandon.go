package rawclient

import (
	"context"
	"errors"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// A catalog that is abandoned may lack an agent altogether. Nobody calls that agent, and the store has lost nothing,
// so the controller leaves word in every ring. Summaries serve nothing for 10 minutes after an abandon, and an agent looks sooner.

const (
	abandonWriter = "@abandoned"
	abandonEvery  = 2 * time.Minute
	// AbandonLife is how far back an agent looks. One that has been silent for an hour asks the controller anyway.
	AbandonLife = 3 * time.Hour
)

// ErrAbandoned is what a Witness is told of a marker from before an abandon.
var ErrAbandoned = errors.New("the catalog has been abandoned since this agent made its claims")

// MarkAbandoned records that a catalog was abandoned at a position.
func (r *Remote) MarkAbandoned(ctx context.Context, at plan.Position) error {
	for _, one := range r.stores() {
		if _, err := one.Write(ctx, nil, &Marker{Writer: abandonWriter, Position: at, Changed: pane.Span{From: 1}}); err != nil {
			return err
		}
	}
	return nil
}

// lookForAbandon consults the witness if that is due. It goes by the wall clock, which does not stop in a suspended machine.
func (g *guard) lookForAbandon(ctx context.Context) error {
	due := func() bool { return time.Since(time.UnixMilli(g.abandonSought.Load())).Abs() >= abandonEvery }
	if g.witness == nil || !due() {
		return nil
	}
	if err := g.checking.Enter(ctx); err != nil {
		return err
	}
	defer g.checking.Leave()
	if !due() {
		return nil
	}
	began := time.Now()
	err := g.witness(ctx, func(ctx context.Context, at plan.Position) (bool, error) {
		ctx, cancel := context.WithTimeout(unguarded(ctx), routinePatience)
		defer cancel()
		// A read that fails stops nothing, or a slow read path would stop writes.
		if later, _ := readMarkers(ctx, g.remote.withMarkers(), abandonWriter, max(at, plan.Position(began.Add(-AbandonLife).UnixMilli()))); len(later) > 0 {
			return false, ErrAbandoned
		}
		return true, nil
	})
	if err == nil {
		g.abandonSought.Store(began.UnixMilli())
	}
	return err
}
