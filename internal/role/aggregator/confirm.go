package aggregator

import (
	"context"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

// acceptReply returns an agent's results, once the log is known to have all that it evaluated, and it all that the log has up to the cursor.
//
// Invariant 5 of docs/design.md: the panes of a copy that lacks an acknowledged write never leave a shard.
// Invariant 9 of docs/design.md: a reply is merged only once it is confirmed. So a refusal costs no other agent a call.
func (s *shard) acceptReply(ctx context.Context, asked assignment, wants []pull.Want, reply pull.PanesReply, err error) []pull.Result {
	if err == nil {
		err = s.refuse(asked, reply.Declined)
	}
	if err == nil {
		err = s.checkCopies(ctx, asked, reply)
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
func (s *shard) checkCopies(ctx context.Context, asked assignment, reply pull.PanesReply) error {
	copies := reply.Copies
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
	usable, err := s.judgeCopies(ctx, asked, doubtful, reply.Results)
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
}

// judgeCopies asks the store whether the copies behind some results are usable. History waits for a store that does not answer,
// since a stand-in would need that too, and a merge that fails has all its agents called again.
func (s *shard) judgeCopies(ctx context.Context, asked assignment, copies []storeapi.Copy, results []pull.Result) ([]bool, error) {
	if !asked.place.isOfHistory() {
		return s.history.usable(ctx, asked.cursor, copies)
	}
	var bytes int64
	for _, r := range results {
		bytes += r.Bytes()
	}
	asked.place.stepAside(bytes)
	for {
		usable, err := s.history.usable(ctx, asked.cursor, copies)
		if err == nil || s.history.err() != nil || wire.Is(err, wire.Invalid) || !await.Sleep(ctx, raceRetryAfter) {
			return usable, err
		}
	}
}

// refuse has others asked for some sources of an assignment, and returns why. It returns nil if there are none.
func (s *shard) refuse(asked assignment, sources []plan.Source) error {
	if len(sources) == 0 {
		return nil
	}
	s.declined(asked.agent, sources)
	return wire.Errorf(wire.NotReady, "its copy of %.200q is not that of the raw store", sources[0])
}
