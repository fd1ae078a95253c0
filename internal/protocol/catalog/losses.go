package catalog

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// checkLife is how long a check of a ring is relied on. No machine is back from a loss of power so soon,
	// and one that is restarted faster gives itself away by a new connection.
	checkLife = 3 * time.Second
	// askTimeout leaves the leader time to answer after it has waited for a check.
	askTimeout = controlapi.CheckedPatience + 500*time.Millisecond
	// firstWait is how long after its start a node holds reads for a controller that may be starting too.
	firstWait = 5 * time.Second
	// pulseLife is an age at which no store has expired a pulse.
	pulseLife = 24 * time.Hour
)

// guardedStore is what a lossGuard needs of rawclient.Remote.
type guardedStore interface {
	Rings() int
	CheckWhole(rawclient.WholeCheck)
	LastPulse(ctx context.Context, ring int, upTo plan.Position) (plan.Position, error)
}

// lossGuard refuses the reads of a ring that may lack acknowledged samples. It refuses them for any range of time,
// since the lost writes may have held late samples.
//
// Knowing the catalog's losses is not enough. A ring that has just come back answers reads before the controller has
// looked at it. So a read is trusted only if the ring was checked a moment ago, and after the newest connection to it was made.
// Normally a poll keeps that true, and reads wait for nothing.
type lossGuard struct {
	store guardedStore
	ask   func(context.Context, controlapi.CheckedRequest) (controlapi.CheckedReply, error)
	// saved returns the losses in the node's copy of the catalog, which stand until the controller has answered.
	saved   func() []plan.Loss
	started time.Time
	// renewing lets reads of a ring share one check.
	renewing []await.Gate

	mu    sync.Mutex
	rings []ringCheck
	open  []plan.Loss
	// heard is when the controller last answered, and unanswered says that a later poll got none.
	heard      time.Time
	unanswered bool
}

type ringCheck struct {
	// at is when the last check began, or earlier.
	at    time.Time
	pulse plan.Position
	// mended is the last time at which the ring may still have had an open loss, once that is no longer known as open.
	mended time.Time
}

func newLossGuard(store guardedStore, saved func() []plan.Loss, ask func(context.Context, controlapi.CheckedRequest) (controlapi.CheckedReply, error)) *lossGuard {
	g := &lossGuard{store: store, ask: ask, saved: saved, started: time.Now(), rings: make([]ringCheck, store.Rings())}
	for range g.rings {
		g.renewing = append(g.renewing, await.NewGate(1))
	}
	store.CheckWhole(g.check)
	return g
}

func (g *lossGuard) run(ctx context.Context) {
	for ok := true; ok; ok = await.Sleep(ctx, pollEvery) {
		if !g.consult(ctx, controlapi.CheckedRequest{}) {
			g.mu.Lock()
			g.unanswered = true
			g.mu.Unlock()
		}
	}
}

// consult asks the controller, and reports whether it answered.
func (g *lossGuard) consult(ctx context.Context, request controlapi.CheckedRequest) bool {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	asked := time.Now()
	reply, err := g.ask(ctx, request)
	if err != nil {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	before := g.open
	if g.heard.IsZero() {
		before = g.saved()
	}
	for _, l := range before {
		if l.State == plan.Open && l.Ring < len(g.rings) {
			g.rings[l.Ring].mended = time.Now()
		}
	}
	// Of two replies that cross, either may know of the newer loss. One that is mended goes at the next poll.
	if crossed := asked.Before(g.heard); !crossed {
		g.open = nil
	}
	g.open = append(g.open, reply.Open...)
	g.heard, g.unanswered = time.Now(), false
	for i, check := range reply.Rings[:min(len(reply.Rings), len(g.rings))] {
		// The request arrived after it was sent, so this is no later than the check.
		if check.Before != nil && asked.Add(-*check.Before).After(g.rings[i].at) {
			g.rings[i].at = asked.Add(-*check.Before)
		}
		g.rings[i].pulse = max(g.rings[i].pulse, check.Pulse)
	}
	return true
}

// check is the rawclient.WholeCheck.
func (g *lossGuard) check(ctx context.Context, read rawclient.Read) error {
	after := time.Now().Add(-checkLife)
	if read.Connected.After(after) {
		after = read.Connected
	}
	if !g.ring(read.Ring).at.After(after) {
		if err := g.renew(ctx, read.Ring, after); err != nil {
			return err
		}
	}
	g.mu.Lock()
	losses, heard, mended := g.open, !g.heard.IsZero(), g.rings[read.Ring].mended
	g.mu.Unlock()
	if !heard {
		losses = g.saved()
	}
	if i := slices.IndexFunc(losses, func(l plan.Loss) bool { return l.State == plan.Open && l.Ring == read.Ring }); i >= 0 {
		return wire.Errorf(wire.Unavailable, "the raw store may have lost writes that it took after %s, and agents are sending them again; "+
			"retry in a minute. The controller waits 5 minutes for agents that do not answer", time.UnixMilli(losses[i].Arrived.From).UTC().Format(time.RFC3339))
	}
	// A slow read may have met the hole, though the hole is gone by the time that the read is answered.
	if read.Began.Before(mended) {
		return wire.Errorf(wire.Unavailable, "the raw store may have lost writes, which agents were still sending again when this read began; retry")
	}
	return nil
}

func (g *lossGuard) ring(i int) ringCheck {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rings[i]
}

// renew has a ring checked after a time. If the controller cannot do that, queries must still go on,
// so the node itself looks for the last pulse that it was told of.
func (g *lossGuard) renew(ctx context.Context, ring int, after time.Time) error {
	if err := g.renewing[ring].Enter(ctx); err != nil {
		return err
	}
	defer g.renewing[ring].Leave()
	for !g.ring(ring).at.After(after) {
		g.mu.Lock()
		starting, unanswered := g.heard.IsZero() && time.Since(g.started) < firstWait, g.unanswered
		g.mu.Unlock()
		if unanswered && !starting {
			break
		}
		if g.consult(ctx, controlapi.CheckedRequest{Ring: &ring, Within: time.Since(after) / 2}) || !starting {
			break
		}
		if !await.Sleep(ctx, pollEvery/10) {
			return ctx.Err()
		}
	}
	known, began := g.ring(ring), time.Now()
	if known.at.After(after) {
		return nil
	}
	if known.pulse > 0 && time.Since(time.UnixMilli(int64(known.pulse))) < pulseLife {
		kept, err := g.store.LastPulse(ctx, ring, known.pulse)
		if err != nil {
			return err
		}
		if kept < known.pulse {
			return wire.Errorf(wire.Unavailable, "the raw store has lost its latest writes, and no controller has yet had agents send them again; retry, and check the controllers")
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.rings[ring].at = began
	return nil
}
