package aggregator

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

const (
	// lookAhead is how far ahead a stand-in evaluates a contributor that writes nothing. A pane is a function
	// of samples alone, so a future one is right until a marker says otherwise, and one read serves many.
	lookAhead = 2 * time.Minute
	// contributorShare divides the budget into the most that one contributor may send of several panes.
	contributorShare = 64
)

var errTooMany = wire.Errorf(wire.TooLarge, "one contributor has too much of these panes to hold at once; ask for fewer")

// fetchOf returns a contributor's pull.Fetch. The caller holds s.mu.
func (s *shard) fetchOf(c *contributor, agents *crowd) pull.Fetch {
	ahead := c.idle && (c.owner == nil || c.owner.late)
	fetch := func(ctx context.Context, p *plan.Plan, wants []pull.Want) []pull.Result {
		return s.evaluate(ctx, c, agents, p, wants)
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

// evaluate gets each of wants from a contributor's owner or from a stand-in, whichever gives it first.
func (s *shard) evaluate(ctx context.Context, c *contributor, agents *crowd, p *plan.Plan, wants []pull.Want) []pull.Result {
	standIn := s.standIns.panes(c.sourceNames(), &c.editions)
	if c.owner == nil {
		return s.halving(ctx, p, wants, standIn)
	}
	// The stand-in of a silent agent has a queue of its own.
	if agents.background && !c.owner.quiet.lasted(0) {
		if err := s.backlog.enter(ctx, agents.began); err != nil {
			return pull.Failed(wants, err)
		}
		defer s.backlog.leave()
	}
	var mu sync.Mutex
	results := pull.Failed(wants, wire.Errorf(wire.Unavailable, "neither the agent of %s nor the raw store has answered", c.sources[0].Source))
	// mend fetches what has failed so far.
	mend := func(fetch pull.Fetch) attempt {
		return func(ctx context.Context) bool {
			var rest []pull.Want
			var at []int
			mu.Lock()
			for i, result := range results {
				if mendable(result) {
					rest, at = append(rest, wants[i]), append(at, i)
				}
			}
			mu.Unlock()
			if len(rest) == 0 {
				return true
			}
			got := s.halving(ctx, p, rest, fetch)
			mu.Lock()
			defer mu.Unlock()
			for i, result := range got {
				if mendable(results[at[i]]) {
					results[at[i]] = result
				}
			}
			return !slices.ContainsFunc(results, mendable)
		}
	}
	agents.race(ctx, c.owner.quiet, mend(func(ctx context.Context, p *plan.Plan, wants []pull.Want) []pull.Result {
		return s.askOwner(ctx, c, p, wants)
	}), mend(standIn))
	mu.Lock()
	defer mu.Unlock()
	return slices.Clone(results)
}

// mendable reports whether another try could do better. A summary that outgrew its reservation would do so anywhere.
func mendable(r pull.Result) bool {
	return r.Err != nil && r.Err.Code != wire.OverBudget && r.Err.Code != wire.TooLarge
}

func (s *shard) askOwner(ctx context.Context, c *contributor, p *plan.Plan, wants []pull.Want) []pull.Result {
	s.mu.Lock()
	owner := *c.owner
	s.mu.Unlock()
	peer := peerOf(owner.Member)
	request := pull.PanesRequest{Member: owner.Name, Floor: owner.position, Sources: c.sources, Wants: wants}
	reply, err := pull.AgentPanes.Call(ctx, s.agents, peer, request)
	if wire.Is(err, wire.UnknownPlan) {
		sent := c.preparing.DoChan(strconv.FormatUint(p.Generation, 10), func() (any, error) {
			return pull.AgentPrepare.Call(ctx, s.agents, peer, pull.PrepareRequest{Plan: p, Keep: slices.Sorted(maps.Keys(s.follower.State().Plans))})
		})
		if err = (<-sent).Err; err == nil {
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
			results[i].Blank = results[i].Blank.Union(got.Blank)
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
