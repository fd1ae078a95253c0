package aggregator

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

// An agent that has written since the last round evaluates a copy which only the store can vouch for. That is true of about
// four replies in ten, and the store may be far away. See journal/decisions/confirming-beside-the-calls.md.

// gather merges wants over the shard's contributors. History merges each reply at once, while the store confirms it.
// The newest panes are confirmed first, since each reply of those enters its contributor's cache.
//
// Invariant 9 of docs/design.md: a merge leaves here only once every copy in it is confirmed. Otherwise it is made again.
func (s *shard) gather(ctx context.Context, p *plan.Plan, wants []pull.Want, allAsked func()) []pull.Result {
	if schedule.PriorityOf(ctx).Newest() {
		return s.gatherOnce(ctx, p, wants, nil, allAsked)
	}
	pending := newConfirmations(ctx)
	results := s.gatherOnce(pending.ctx, p, wants, pending, allAsked)
	if pending.wait() == nil {
		return results
	}
	return s.gatherOnce(ctx, p, wants, nil, allAsked)
}

// confirmations are those that run beside one merge.
type confirmations struct {
	// ctx ends at the first that fails, so that no more agents work for a merge that will be thrown away.
	ctx   context.Context
	group *errgroup.Group

	mu sync.Mutex
	// isClosed is set once the merge has ended. The loser of a race may still be running then.
	isClosed bool
}

func newConfirmations(ctx context.Context) *confirmations {
	c := new(confirmations)
	c.group, c.ctx = errgroup.WithContext(ctx)
	return c
}

// start runs confirm beside the merge. On a nil receiver, or after the merge, it runs it at once and returns its error.
func (c *confirmations) start(ctx context.Context, confirm func(context.Context) error) error {
	if c == nil {
		return confirm(ctx)
	}
	c.mu.Lock()
	if c.isClosed {
		c.mu.Unlock()
		return confirm(ctx)
	}
	defer c.mu.Unlock()
	c.group.Go(func() error { return confirm(c.ctx) })
	return nil
}

// wait returns the first failure, once all that were started have ended.
func (c *confirmations) wait() error {
	c.mu.Lock()
	c.isClosed = true
	c.mu.Unlock()
	return c.group.Wait()
}

// acceptReply returns an agent's results, once the log is known to have all that it evaluated, and it all that the log has up to the cursor.
// If the assignment has pending confirmations, that is known only once those have ended.
//
// Invariant 5 of docs/design.md: the panes of a copy that lacks an acknowledged write never leave a shard.
func (s *shard) acceptReply(ctx context.Context, asked assignment, wants []pull.Want, reply pull.PanesReply, err error) []pull.Result {
	if err == nil {
		err = s.refuse(asked, reply.Declined)
	}
	if err == nil {
		err = s.checkCopies(ctx, asked, reply.Copies)
	}
	if err != nil {
		// Whatever the cause, even an agent with no room for the plan, a stand-in can do the work.
		return pull.Failed(wants, wire.Errorf(wire.Unavailable, "agent %s: %v", asked.agent.id, err))
	}
	if asked.joint != nil {
		asked.joint.results = reply.Along
	}
	return pull.Results(wants, reply, nil)
}

// checkBeatsHidden fails for a reply that may count the beats of HA pairs, as those of 0.5.0 do.
func checkBeatsHidden(p *plan.Plan, request pull.PanesRequest, reply pull.PanesReply) error {
	if len(reply.Copies) == 0 || reply.HidesBeats {
		return nil
	}
	isAtRisk := pull.AnyMaySelectBeats(p, request.Wants)
	for i, along := range request.Along[:min(len(request.Along), len(reply.Along))] {
		isAtRisk = isAtRisk || len(reply.Along[i]) > 0 && pull.AnyMaySelectBeats(p, along)
	}
	if isAtRisk {
		return pull.ErrCountsBeats
	}
	return nil
}

// checkCopies has the store confirm those of an assignment's copies that are not just as the cursor has them.
func (s *shard) checkCopies(ctx context.Context, asked assignment, copies []storeapi.Copy) error {
	describes := func(c storeapi.Copy, needed pull.Needed) bool { return c.Source == needed.Source }
	if !slices.EqualFunc(copies, asked.sources, describes) {
		return wire.Errorf(wire.Invalid, "it did not describe its copy of each source")
	}
	var doubtful []storeapi.Copy
	for i, c := range copies {
		if c.Whole != asked.sources[i].Newest || c.Newest != c.Whole {
			doubtful = append(doubtful, c)
		}
	}
	if len(doubtful) == 0 {
		return nil
	}
	return asked.pending.start(ctx, func(ctx context.Context) error {
		usable, err := s.history.usable(ctx, asked.cursor, doubtful)
		if err != nil {
			return err
		}
		var unusable []plan.Source
		for i, ok := range usable {
			if !ok {
				unusable = append(unusable, doubtful[i].Source)
			}
		}
		return s.refuse(asked, unusable)
	})
}

// refuse has others asked for some sources of an assignment, and returns why. It returns nil if there are none.
func (s *shard) refuse(asked assignment, sources []plan.Source) error {
	if len(sources) == 0 {
		return nil
	}
	s.declined(asked.agent, sources)
	return wire.Errorf(wire.NotReady, "its copy of %.200q is not that of the raw store", sources[0])
}
