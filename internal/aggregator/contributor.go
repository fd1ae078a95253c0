package aggregator

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/pane"
	"github.com/pellucid-freight/terrace/internal/plan"
	"github.com/pellucid-freight/terrace/internal/pull"
	"github.com/pellucid-freight/terrace/internal/wire"
)

const (
	// livePatience is how long an agent that answers pings gets for live panes, before a stand-in takes over.
	livePatience = 8 * time.Second
	// lookAhead is how far ahead a stand-in evaluates a contributor that writes nothing. A pane is a function
	// of samples alone, so a future one is right until a marker says otherwise, and one read serves many.
	lookAhead = 2 * time.Minute
	// contributorShare divides the budget into the most that one contributor may send of several panes.
	contributorShare = 64
)

var errTooMany = wire.Errorf(wire.TooLarge, "one contributor has too much of these panes to hold at once; ask for fewer")

// fetchOf returns a contributor's pull.Fetch. The caller holds s.mu.
func (s *shard) fetchOf(c *contributor) pull.Fetch {
	ahead := c.quiet && (c.owner == nil || c.owner.late)
	fetch := func(ctx context.Context, p *plan.Plan, wants []pull.Want) []pull.Result {
		return s.evaluate(ctx, c, p, wants)
	}
	return func(ctx context.Context, p *plan.Plan, wants []pull.Want) []pull.Result {
		if !pull.Live(wants) {
			return fetch(ctx, p, wants)
		}
		if !ahead {
			return c.cache.Get(ctx, p, wants, fetch)
		}
		further := slices.Clone(wants)
		for i, want := range further {
			if summary := p.Summary(want.Key); summary.Parts == 1 {
				further[i].Span.To = summary.Grid.Floor(pane.Grid{lookAhead.Milliseconds()}.Next(want.Span.To))
			}
		}
		c.cache.Get(ctx, p, further, fetch)
		return c.cache.Get(ctx, p, wants, fetch)
	}
}

// evaluate gets panes from a contributor's owner, and from a stand-in those that the owner cannot give.
//
// The owner is asked even if it missed the last round, and again while stand-ins are busy. A stand-in costs
// a hundred times as much, so a queue of them that outlived its cause would make the aggregator miss more agents.
func (s *shard) evaluate(ctx context.Context, c *contributor, p *plan.Plan, wants []pull.Want) []pull.Result {
	results := pull.Failed(wants, wire.Errorf(wire.Unavailable, "no agent was asked"))
	// mend fetches what has failed so far. A summary that outgrew its reservation would do the same anywhere.
	mend := func(fetch pull.Fetch) (busy bool) {
		var rest []pull.Want
		var at []int
		for i, result := range results {
			if result.Err != nil && result.Err.Code != wire.OverBudget && result.Err.Code != wire.TooLarge {
				rest, at = append(rest, wants[i]), append(at, i)
			}
		}
		if len(rest) > 0 {
			for i, result := range s.halving(ctx, p, rest, fetch) {
				results[at[i]], busy = result, busy || result.Err == errBusy
			}
		}
		return busy
	}
	for {
		if c.owner != nil {
			s.mu.Lock()
			owner := *c.owner
			s.mu.Unlock()
			mend(func(ctx context.Context, p *plan.Plan, wants []pull.Want) []pull.Result {
				return s.askOwner(ctx, c, owner, p, wants)
			})
		}
		if !mend(s.standIns.panes(c.sourceNames(), &c.editions)) || ctx.Err() != nil {
			return results
		}
	}
}

func (s *shard) askOwner(ctx context.Context, c *contributor, owner writer, p *plan.Plan, wants []pull.Want) []pull.Result {
	if pull.Live(wants) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, livePatience)
		defer cancel()
	}
	peer := peerOf(owner.Member)
	request := pull.PanesRequest{Member: owner.Name, Floor: owner.position, Sources: c.sources, Wants: wants}
	reply, err := pull.AgentPanes.Call(ctx, s.agents, peer, request)
	if wire.Is(err, wire.UnknownPlan) {
		keep := slices.Sorted(maps.Keys(s.follower.State().Plans))
		if _, err = pull.AgentPrepare.Call(ctx, s.agents, peer, pull.PrepareRequest{Plan: p, Keep: keep}); err == nil {
			reply, err = pull.AgentPanes.Call(ctx, s.agents, peer, request)
		}
	}
	if err != nil {
		// Whatever the cause, even an agent with no room for the plan, a stand-in can do the work.
		return pull.Failed(wants, wire.Errorf(wire.Unavailable, "agent %s: %v", owner.Name, err))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !c.prepared[p.Generation] {
		plans := s.follower.State().Plans
		maps.DeleteFunc(c.prepared, func(generation uint64, _ bool) bool { return plans[generation] == nil })
		c.prepared[p.Generation] = true
	}
	return pull.Results(wants, reply, nil)
}

// halving fetches wants, and asks again in halves for those that are too large at once.
// It gives up on a want whose halves add up to more than this aggregator should hold of one contributor.
func (s *shard) halving(ctx context.Context, p *plan.Plan, wants []pull.Want, fetch pull.Fetch) []pull.Result {
	results := fetch(ctx, p, wants)
	for i, result := range results {
		if result.Err == nil || result.Err.Code != wire.TooLarge {
			continue
		}
		older, newer := wants[i], wants[i]
		if times := p.Summary(older.Key).Grid.Times(older.Span); len(times) > 1 {
			older.Span.To = times[len(times)/2-1]
			newer.Span.From = older.Span.To + 1
		} else if len(wants) > 1 {
			results[i] = s.halving(ctx, p, wants[i:i+1], fetch)[0]
			continue
		} else {
			results[i].Err = wire.Errorf(wire.OverBudget, "%v", result.Err)
			continue
		}
		results[i] = pull.Result{}
		for _, half := range []pull.Want{older, newer} {
			got := s.halving(ctx, p, []pull.Want{half}, fetch)[0]
			if results[i].Blocks = append(results[i].Blocks, got.Blocks...); got.Err != nil {
				results[i] = got
				break
			}
			if results[i].Bytes() > s.self.Budget/contributorShare {
				results[i] = pull.Result{Err: errTooMany}
				break
			}
		}
	}
	return results
}
