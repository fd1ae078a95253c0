package whole

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// Gate keeps an agent from relying on a ring that may lack acknowledged samples, by the rule that a Guard has for all reads.
// It makes no poll, and leaves alone the reads that are not Guarded: an agent needs those to mend a loss.
type Gate struct {
	*rawclient.Remote
	guard *Guard
}

type guardedKey struct{}

// NewGate is called before the store's client is used.
func NewGate(controller *controlapi.Client, store *rawclient.Remote) *Gate {
	guard := NewGuard(store, func() []plan.Loss { return nil }, func(ctx context.Context, request controlapi.CheckedRequest) (controlapi.CheckedReply, error) {
		return controlapi.Ask(ctx, controller, controlapi.Checked, request)
	})
	guard.started = time.Time{} // No write waits for a controller that may be starting.
	store.CheckWhole(func(ctx context.Context, read rawclient.Read) error {
		if ctx.Value(guardedKey{}) == nil {
			return nil
		}
		return guard.check(ctx, read)
	})
	return &Gate{store, guard}
}

// Guarded returns a context whose reads fail unless their rings are whole.
func (*Gate) Guarded(ctx context.Context) context.Context {
	return context.WithValue(ctx, guardedKey{}, true)
}

// Whole fails if a ring may lack samples that arrived at a time or later.
func (g *Gate) Whole(ctx context.Context, ring int, since int64) error {
	return g.guard.await(ctx, ring, g.Connected(ring), since)
}
