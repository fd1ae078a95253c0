package engine

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

const (
	waitPoll = 50 * time.Millisecond
	// longestSeal is the longest that wait stays for the pane that holds the newest sample.
	longestSeal = 20 * time.Second
	// adviceToWait is for a query's caller, and not for one who is already waiting.
	adviceToWait = "; try again shortly, or run terrace wait"
)

// Wait returns the newest generation once it is active on every engine that is up, and reflects every
// write acknowledged before the call.
func (e *Engine) Wait(ctx context.Context) (uint64, error) {
	for {
		engines := e.otherEngines()
		generations, err := e.waitOn(ctx, engines, waitRequest{})
		if err == nil {
			// Panes that were pulled apart can be read together only after a round has found them untouched.
			await.Sleep(ctx, waitPoll)
			_, err = e.waitOn(ctx, engines, waitRequest{RoundOnly: true})
		}
		if err != nil {
			return 0, err
		}
		newest := generations[len(engines)]
		if !slices.ContainsFunc(generations, func(g uint64) bool { return g != newest && g != 0 }) && slices.Equal(engines, e.otherEngines()) {
			return newest, e.checkCopies(newest)
		}
	}
}

type waitRequest struct {
	// RoundOnly asks for one round that begins after the call, and for no panes.
	RoundOnly bool
}

// waitOn waits on other engines and on this one, and returns their generations in that order.
func (e *Engine) waitOn(ctx context.Context, engines []string, request waitRequest) ([]uint64, error) {
	generations := make([]uint64, len(engines)+1)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) { generations[len(engines)], err = e.waitHere(ctx, request); return err })
	for i, id := range engines {
		group.Go(func() (err error) { generations[i], err = e.waitThere(ctx, id, request); return err })
	}
	return generations, group.Wait()
}

func (e *Engine) otherEngines() (ids []string) {
	for _, n := range e.follower.Catalog().Nodes {
		if n.Tier == plan.Engine && n.ID != e.id && !n.Down {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// checkCopies fails if all the holders of some summary were passed over as down.
func (e *Engine) checkCopies(generation uint64) error {
	up := append(e.otherEngines(), e.id)
	if p := e.follower.State().Plans[generation]; p != nil {
		for _, s := range p.Summaries {
			if !slices.ContainsFunc(s.Engines, func(id string) bool { return slices.Contains(up, id) }) {
				return fmt.Errorf("%s: %w", s.Input, errNoCopy)
			}
		}
	}
	return nil
}

// waitThere waits on another engine, for as long as the controller thinks that it is up.
func (e *Engine) waitThere(ctx context.Context, id string, request waitRequest) (uint64, error) {
	for {
		n, known := e.follower.Catalog().Node(id)
		if !known || n.Down {
			return 0, nil
		}
		generation, err := waitMethod.Call(ctx, e.peers, wire.Peer{ID: id, URL: n.URL}, request)
		if err == nil {
			return generation, nil
		}
		if !await.Sleep(ctx, retryAfter/4) {
			return 0, fmt.Errorf("engine %s: %w", id, err)
		}
	}
}

// waitHere waits for this engine alone.
func (e *Engine) waitHere(ctx context.Context, request waitRequest) (uint64, error) {
	e.mu.RLock()
	before := e.rounds
	e.mu.RUnlock()
	e.roundSoon()
	var goal goal
	pending := "no round has ended yet"
	for {
		now := e.clock.now().UnixMilli()
		state := e.follower.State()
		e.mu.Lock()
		if e.problem != nil {
			pending = e.problem.Error()
		}
		if goal.asOf == 0 && e.vouched > before {
			goal.asOf, goal.newest = e.asOf, min(e.written, e.asOf)
		}
		if goal.asOf != 0 && request.RoundOnly {
			pending = ""
		} else if goal.asOf != 0 {
			pending = e.pending(state.Catalog, goal, now)
		}
		e.mu.Unlock()
		if pending == "" {
			return state.Catalog.Generation(plan.Active), nil
		}
		if !await.Sleep(ctx, waitPoll) {
			return 0, wire.Errorf(wire.NotReady, "%s", pending)
		}
	}
}

// goal is what a wait must see reflected: writes before asOf, whose samples are no newer than newest.
type goal struct{ asOf, newest int64 }

// pending says what a wait still lacks, or nothing. The caller holds the lock.
func (c *collector) pending(catalog *plan.Catalog, goal goal, now int64) string {
	number := max(catalog.Generation(plan.Active), catalog.Generation(plan.Staged))
	if number == 0 {
		return ""
	}
	g := c.generations[number]
	if g == nil {
		return fmt.Sprintf("generation %d has not reached engine %s", number, c.id)
	}
	for _, l := range g.ledgers {
		if l == nil {
			continue
		}
		held, _ := c.holdingOf(l)
		// The newest samples show only in the pane after them, which is sealed early for this caller.
		last := l.summary.Grid.Next(goal.newest - 1)
		if last-goal.asOf > longestSeal.Milliseconds() {
			last = l.summary.Grid.Floor(goal.newest)
		}
		if c.through < last && last <= now && c.sealEarly < last {
			c.sealEarly = last
			c.roundSoon()
		}
		needed := l.history(c.through)
		needed.To = max(last, l.summary.Grid.Floor(min(c.through, goal.asOf)))
		if len(pane.Set(needed).Subtract(held.Coverage.Since(goal.asOf))) > 0 {
			if held.Coverage.Problem == "" {
				held.Coverage.Problem = "recent writes are being summarised"
			}
			return fmt.Sprintf("generation %d, %s: %s", number, l.summary.Input, strings.TrimSuffix(held.Coverage.Problem, adviceToWait))
		}
	}
	if catalog.Generation(plan.Active) != number {
		return fmt.Sprintf("generation %d is not active yet; see terrace status", number)
	}
	if catalog.Partial() == number {
		return fmt.Sprintf("generation %d does not serve every step yet; see terrace status", number)
	}
	return ""
}

// Fallbacks returns what fell to raw on all the engines that answer.
func (e *Engine) Fallbacks(ctx context.Context) []query.Fallback {
	all := e.Queries.Fallbacks()
	for _, id := range e.otherEngines() {
		n, _ := e.follower.Catalog().Node(id)
		theirs, err := fallbacksMethod.Call(ctx, e.peers, wire.Peer{ID: id, URL: n.URL}, wire.Empty{})
		if err != nil {
			e.log.Warn("an engine's fallbacks are left out", "engine", id, "err", err)
		}
		all = append(all, theirs...)
	}
	return all
}
