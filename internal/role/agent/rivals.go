package agent

import (
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// writersEvery bounds how much more an agent sends again because it cannot reach the controller, or has just got a rival.
const writersEvery = 10 * time.Minute

// watchWriters keeps the arrivals true of series that another agent writes too, as behind a load balancer.
//
// An owner is not told when a second member claims its source. It would go on judging order by its own copy, and take a sample
// for live that reached the store behind the other's. So it asks now and then, and always before it mends a loss. Unless
// the answer is that it is alone, all that it wrote since the last answer counts as late. It also gives up its holding of
// each shared source, so from then on the writer reads those samples back, which shows their true order.
//
// It reports whether the controller has answered, so that the claims now say which sources the member owns.
func (r *resender) watchWriters(ctx context.Context, mending bool) bool {
	if r.opts.Owns == nil || !mending && time.Since(r.askedWriters) < writersEvery {
		return false
	}
	r.askedWriters = time.Now()
	asked := r.wall.now()
	r.claims.mu.Lock()
	written := r.claims.where(func(_ plan.Source, cl claim) bool { return cl.Status != released })
	r.claims.mu.Unlock()
	var held []controlapi.Epoch
	r.mu.Lock()
	for _, source := range written {
		if h, ok := r.holdings.Sources[source]; ok { // any other is read back already
			held = append(held, controlapi.Epoch{Source: source, Number: h.Epoch})
		}
	}
	r.mu.Unlock()
	shared, err := r.sharedOf(ctx, held)

	r.claims.mu.Lock()
	defer r.claims.mu.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range shared {
		if r.holdings.Sources[e.Source].Epoch == e.Number { // a reader may just have begun a later one
			delete(r.holdings.Sources, e.Source)
			r.claims.update([]plan.Source{e.Source}, func(cl *claim) { cl.Epoch = 0 })
		}
	}
	if now := r.wall.now(); len(shared) > 0 || err != nil && mending {
		since := max(min(r.arrivals.Alone, now), now-r.exposure.late.Milliseconds())
		r.arrivals.addLate(now/latePeriod, pane.Set(liveAt(pane.Span{From: since, To: now})))
	} else if err != nil {
		return false
	}
	r.arrivals.Alone = asked
	return err == nil
}

// sharedOf returns the epochs that the member no longer has to itself. The controller answers for a whole list, so it halves that.
func (r *resender) sharedOf(ctx context.Context, epochs []controlapi.Epoch) ([]controlapi.Epoch, error) {
	if len(epochs) == 0 {
		return nil, nil
	}
	limited, cancel := context.WithTimeout(ctx, enrolTimeout)
	defer cancel()
	if alone, err := r.opts.Owns(limited, controlapi.OwnsRequest{Member: r.member, Epochs: epochs, OrDeputy: true}); alone || err != nil {
		return nil, err
	} else if len(epochs) == 1 {
		return epochs, nil
	}
	first, err := r.sharedOf(ctx, epochs[:len(epochs)/2])
	if err != nil {
		return first, err
	}
	second, err := r.sharedOf(ctx, epochs[len(epochs)/2:])
	return slices.Concat(first, second), err
}
