// Package whole keeps a node from relying on a raw store that may lack samples which it has acknowledged.
package whole

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	pollEvery = time.Second
	// checkLife is how long a check of a ring is relied on. No machine is back from a loss of power so soon,
	// and one that is restarted faster gives itself away by a new connection.
	checkLife = 3 * time.Second
	// askTimeout leaves the leader time to answer after it has waited for a check.
	askTimeout = controlapi.CheckedPatience + 500*time.Millisecond
	// firstWait is how long after its start a node holds reads for a controller that may be starting too.
	firstWait = 5 * time.Second
	// pulseLife is an age at which no store has expired a pulse.
	pulseLife = 24 * time.Hour
	// unwatchedWait is how long a read waits for agents to say that a start of the store has lost nothing.
	unwatchedWait = 15 * time.Second
	// maxMended bounds the losses that are remembered after they have gone.
	maxMended = 32
)

// Store is what a Guard needs of rawclient.Remote.
type Store interface {
	Rings() int
	CheckWhole(rawclient.WholeCheck)
	LastPulse(ctx context.Context, ring int, upTo plan.Position) (plan.Position, error)
	Verdict(ctx context.Context, ring int, near plan.Position) (rawclient.Verdict, error)
	Warned(ctx context.Context, ran plan.Position) ([]pane.Span, error)
	Machines(ctx context.Context, ring int, afresh bool) []rawclient.Machine
}

// Guard refuses the reads of a ring that may lack acknowledged samples. It refuses them for any range of time,
// since the lost writes may have held late samples.
//
// Knowing the catalog's losses is not enough. A ring that has just come back answers reads before the controller has
// looked at it. So a read is trusted only if the ring was checked a moment ago, and after the newest connection to it was made.
// Normally a poll keeps that true, and reads wait for nothing.
type Guard struct {
	store Store
	ask   func(context.Context, controlapi.CheckedRequest) (controlapi.CheckedReply, error)
	// saved returns the losses in the node's copy of the catalog, which stand until the controller has answered.
	saved   func() []plan.Loss
	started time.Time
	// renewing lets reads of a ring share one check.
	renewing []await.Gate

	mu    sync.Mutex
	rings []ringCheck
	open  []plan.Loss
	// warned are the losses that the controller last said to warn of, and mended those that have gone from there.
	warned, mended []plan.Loss
	// listed are those that the store itself has named since then.
	listed []plan.Loss
	// heard is when the controller last answered, and unanswered when a later call last got no answer.
	heard, unanswered time.Time
}

type ringCheck struct {
	// at is when the last check began, or earlier.
	at    time.Time
	pulse plan.Position
	// started is the start that the leader had checked when it named that pulse.
	started int64
	// mended is the last time at which the ring may still have had an open loss, once that is no longer known as open.
	mended time.Time
	// cleared is the newest pulse in which the node itself has read that the ring had no open loss.
	cleared plan.Position
}

// NewGuard is called before the store's client is used. From then on that refuses the reads that may lack samples.
func NewGuard(store Store, saved func() []plan.Loss, ask func(context.Context, controlapi.CheckedRequest) (controlapi.CheckedReply, error)) *Guard {
	g := &Guard{store: store, ask: ask, saved: saved, started: time.Now(), rings: make([]ringCheck, store.Rings())}
	for range g.rings {
		g.renewing = append(g.renewing, await.NewGate(1))
	}
	store.CheckWhole(g.check)
	return g
}

// Run polls the controller until ctx ends.
func (g *Guard) Run(ctx context.Context) {
	for ok := true; ok; ok = await.Sleep(ctx, pollEvery) {
		g.consult(ctx, controlapi.CheckedRequest{})
	}
}

// consult asks the controller, and reports whether it answered.
func (g *Guard) consult(ctx context.Context, request controlapi.CheckedRequest) bool {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	asked := time.Now()
	request.Pulse = g.ring(0).pulse
	reply, err := g.ask(ctx, request)
	g.mu.Lock()
	defer g.mu.Unlock()
	if err != nil {
		g.unanswered = time.Now()
		return false
	}
	before, warned := g.open, g.warned
	if g.heard.IsZero() {
		before = g.saved()
		warned = slices.DeleteFunc(slices.Clone(before), func(l plan.Loss) bool { return !l.Warns() })
	}
	for _, l := range before {
		if l.State == plan.Open && l.Ring < len(g.rings) {
			g.rings[l.Ring].mended = time.Now()
		}
	}
	// Of two replies that cross, either may know of the newer loss. One that is mended goes at the next poll.
	if crossed := asked.Before(g.heard); !crossed {
		g.open, g.warned = nil, nil
		for _, l := range warned {
			if l.State == plan.Overdue && !slices.ContainsFunc(reply.Warned, l.Is) {
				l.State, l.Ended = plan.Mended, time.Now().UnixMilli()
				g.mended = append(g.mended[max(0, len(g.mended)-maxMended):], l)
			}
		}
	}
	g.open, g.warned = append(g.open, reply.Open...), append(g.warned, reply.Warned...)
	g.heard, g.unanswered, g.listed = time.Now(), time.Time{}, nil
	for i := range g.rings {
		g.rings[i].cleared = 0 // Pulses can run ahead of the clock by which a later loss is noticed.
	}
	for i, check := range reply.Rings[:min(len(reply.Rings), len(g.rings))] {
		// The request arrived after it was sent, so this is no later than the check.
		if check.Before != nil && asked.Add(-*check.Before).After(g.rings[i].at) {
			g.rings[i].at = asked.Add(-*check.Before)
		}
		if check.Pulse > g.rings[i].pulse {
			g.rings[i].pulse, g.rings[i].started = check.Pulse, check.Started
		}
	}
	return true
}

// Losses returns those of the raw store that answers may have to warn of.
func (g *Guard) Losses() []plan.Loss {
	listed := g.saved()
	g.mu.Lock()
	defer g.mu.Unlock()
	all := slices.Concat(g.warned, g.mended, g.open, listed)
	for i := range all {
		// Stand-ins that can reach the controller may be reading the hole by now.
		if all[i].State == plan.Open && !all[i].Lapses() && time.Since(g.heard) > checkLife && int64(g.cleared(all[i].Ring)) <= all[i].Noticed {
			all[i].Silent = max(all[i].Silent, 1)
		}
	}
	var warned []plan.Loss
	for _, l := range all {
		if l.Warns() && !slices.ContainsFunc(warned, l.Is) {
			warned = append(warned, l)
		}
	}
	for _, l := range g.listed {
		if !slices.ContainsFunc(warned, func(known plan.Loss) bool { return known.Arrived.To == l.Arrived.To }) {
			warned = append(warned, l)
		}
	}
	return warned
}

// cleared needs mu.
func (g *Guard) cleared(ring int) plan.Position {
	if ring >= len(g.rings) {
		return 0
	}
	return g.rings[ring].cleared
}

// check is the rawclient.WholeCheck.
func (g *Guard) check(ctx context.Context, read rawclient.Read) error {
	if err := g.await(ctx, read.Ring, read.Connected, math.MinInt64); err != nil {
		return err
	}
	// A slow read may have met the hole, though the hole is gone by the time that the read is answered.
	if read.Began.Before(g.ring(read.Ring).mended) {
		return fmt.Errorf("the raw store may have lost writes, which agents were still sending again when this read began; %w", rawclient.ErrReadAgain)
	}
	return nil
}

// await fails if a ring may lack writes that arrived at a time or later. It waits out a loss that is only unwatched.
func (g *Guard) await(ctx context.Context, ring int, connected time.Time, since int64) error {
	for began := time.Now(); ; {
		after := time.Now().Add(-checkLife)
		if connected.After(after) {
			after = connected
		}
		if !g.ring(ring).at.After(after) {
			if err := g.renew(ctx, ring, after); err != nil {
				return err
			}
		}
		g.mu.Lock()
		losses, heard, cleared := g.open, !g.heard.IsZero(), int64(g.cleared(ring))
		g.mu.Unlock()
		if !heard {
			losses = g.saved()
		}
		losses = slices.DeleteFunc(slices.Clone(losses), func(l plan.Loss) bool {
			return l.State != plan.Open || l.Ring != ring || l.Noticed < cleared || l.Arrived.To < since
		})
		if i := slices.IndexFunc(losses, func(l plan.Loss) bool { return !l.Unwatched }); i >= 0 {
			return wire.Errorf(wire.Unavailable, "the raw store may have lost writes that it took after %s, and agents are sending them again; "+
				"retry in a minute. The controller waits 5 minutes for agents that do not answer", time.UnixMilli(losses[i].Arrived.From).UTC().Format(time.RFC3339))
		} else if len(losses) == 0 {
			return nil
		}
		if time.Since(began) > unwatchedWait || !await.Sleep(ctx, pollEvery/10) {
			return wire.Errorf(wire.Unavailable, "the raw store has just started, and agents have yet to confirm that it has all their writes; retry")
		}
		g.hurry(ctx, ring)
	}
}

// hurry asks the controller between polls, for all the reads that are waiting.
func (g *Guard) hurry(ctx context.Context, ring int) {
	if g.renewing[ring].Enter(ctx) != nil {
		return
	}
	defer g.renewing[ring].Leave()
	g.mu.Lock()
	due := time.Since(g.heard) > pollEvery/10 && time.Since(g.unanswered) > checkLife
	g.mu.Unlock()
	if due {
		g.consult(ctx, controlapi.CheckedRequest{})
	}
}

func (g *Guard) ring(i int) ringCheck {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rings[i]
}

// renew has a ring checked after a time. If the controller cannot do that, queries must still go on,
// so the node goes by what the controller last wrote in the ring.
func (g *Guard) renew(ctx context.Context, ring int, after time.Time) error {
	if err := g.renewing[ring].Enter(ctx); err != nil {
		return err
	}
	defer g.renewing[ring].Leave()
	for !g.ring(ring).at.After(after) {
		g.mu.Lock()
		starting, unanswered := g.heard.IsZero() && time.Since(g.started) < firstWait, time.Since(g.unanswered) < checkLife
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
	machines := make(chan []rawclient.Machine, 1)
	go func() { machines <- g.store.Machines(ctx, ring, false) }()
	if known.pulse > 0 && time.Since(time.UnixMilli(int64(known.pulse))) < pulseLife {
		kept, err := g.store.LastPulse(ctx, ring, known.pulse)
		if err != nil {
			return err
		}
		if kept < known.pulse {
			return wire.Errorf(wire.Unavailable, "the raw store has lost its latest writes, and no controller has yet had agents send them again; retry, and check the controllers")
		}
	}
	verdict, err := g.store.Verdict(ctx, ring, cmp.Or(max(known.cleared, known.pulse), plan.Position(began.UnixMilli())))
	if err != nil {
		return err
	}
	// The leader has named its open losses since it wrote such a pulse, and may have died before it wrote the next.
	judged := verdict
	if !verdict.Clear && verdict.Position <= known.pulse {
		judged.Clear, judged.Started = true, known.started
	}
	if why := doubt(judged, <-machines); why != "" {
		return wire.Errorf(wire.Unavailable, "the raw store may have lost writes: %s; retry, and check it and the controllers", why)
	}
	// A ring is clear once agents have had their time, too. The store then lists what answers must warn of.
	var listed []plan.Loss
	if verdict.Given {
		spans, err := g.store.Warned(ctx, verdict.Position)
		if err != nil {
			return err
		}
		for _, span := range spans {
			listed = append(listed, plan.Loss{Arrived: span, State: plan.Lasting})
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.listed = listed
	if g.rings[ring].at = began; verdict.Clear {
		g.rings[ring].cleared = verdict.Position
	}
	return nil
}

// doubt says why a ring cannot be trusted, given its last verdict and how its machines are now.
func doubt(verdict rawclient.Verdict, machines []rawclient.Machine) string {
	silent, unchecked := 0, 0
	for _, m := range machines {
		// The embedded store has no address. A balancer may show an old process that the leader has not met.
		own, old := m.Address == "", m.Uptime > time.Since(time.UnixMilli(int64(verdict.Position)))+time.Minute
		if m.Silent {
			silent++
		} else if verdict.Given && m.Started != 0 && (own && m.Started != verdict.Started || !own && m.Started > verdict.Started && !old) {
			unchecked++
		}
	}
	spare := 0
	if len(machines) >= rawclient.Replicated {
		spare = 1
	}
	switch {
	case verdict.Given && !verdict.Clear:
		return "agents have yet to send them again"
	case silent > 1:
		return "several machines of a ring do not answer"
	case unchecked > 0 && unchecked+silent > spare, silent == 1 && machines[0].Address == "":
		return "it has restarted, and no controller has checked it since"
	}
	return ""
}
