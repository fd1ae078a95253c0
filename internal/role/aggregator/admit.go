package aggregator

import (
	"context"
	"fmt"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/summary"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// contributors returns those of the shards' current rosters. They are the caller's own.
func (a *Aggregator) contributors(ctx context.Context, shards []int) ([]*contributor, error) {
	if err := a.follower.FetchRosters(ctx, shards); err != nil {
		return nil, err
	}
	var all []*contributor
	for _, id := range shards {
		roster, err := a.follower.Roster(ctx, id, 0)
		if err != nil {
			return nil, err
		}
		all = append(all, newView(roster, view{}, a.recent).contributors...)
	}
	return all, nil
}

// prepare lets each agent that answers veto a plan. One that does not is asked when it returns,
// and stood in for if it has no room.
func (a *Aggregator) prepare(ctx context.Context, request pull.ShardPrepareRequest) (wire.Empty, error) {
	contributors, err := a.contributors(ctx, request.Shards)
	if err != nil {
		return wire.Empty{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, vetoTimeout)
	defer cancel()
	return wire.Empty{}, each(ctx, len(contributors), func(ctx context.Context, i int) error {
		if owner := contributors[i].owner; owner != nil {
			if _, err := pull.AgentPrepare.Call(ctx, a.agents, peerOf(owner.Member), request.PrepareRequest); wire.Is(err, wire.OverBudget) {
				return wire.Errorf(wire.OverBudget, "agent %s: %v", owner.Name, err)
			}
		}
		return nil
	})
}

// measure merges the sizes of the contributors that can be measured in time, and counts the rest. One that is
// left out can only make a reservation too small, which run-time caps then catch.
func (a *Aggregator) measure(ctx context.Context, request pull.ShardMeasureRequest) (pull.MeasureReply, error) {
	ctx, cancel := context.WithTimeout(ctx, request.Time())
	defer cancel()
	total := pull.NewMeasurement(len(request.Summaries))
	err := each(ctx, len(request.Shards), func(ctx context.Context, i int) error {
		reply, err := a.measureShard(ctx, request.Shards[i], request.Summaries)
		for j, size := range reply.Sizes {
			reply.Sizes[j] = size.AsShard()
		}
		total.Add(reply)
		return err
	})
	return total.Reply(), err
}

func (a *Aggregator) measureShard(ctx context.Context, shard int, summaries []*plan.Summary) (pull.MeasureReply, error) {
	contributors, err := a.contributors(ctx, []int{shard})
	if err != nil {
		return pull.MeasureReply{}, err
	}
	total, agents := pull.NewMeasurement(len(summaries)), &crowd{patience: measurePatience}
	err = each(ctx, len(contributors), func(ctx context.Context, i int) error {
		sizes, err := a.measureOne(ctx, contributors[i], agents, summaries)
		if err == nil && len(sizes) != len(summaries) {
			err = fmt.Errorf("it gave %d sizes for %d summaries", len(sizes), len(summaries))
		}
		if err != nil {
			total.Add(pull.MeasureReply{LeftOut: 1, Why: fmt.Sprintf("%.80q: %.400v", contributors[i].sources[0].Source, err)})
		} else {
			total.Add(pull.MeasureReply{Sizes: sizes})
		}
		return nil
	})
	return total.Reply(), err
}

const vetoTimeout = 4 * time.Second

func (a *Aggregator) measureOne(ctx context.Context, c *contributor, agents *crowd, summaries []*plan.Summary) ([]summary.Size, error) {
	standIn := func(ctx context.Context) ([]summary.Size, error) {
		return a.standIns.measure(ctx, a.follower.Catalog().SourceLabels, c.sourceNames(), summaries, a.now())
	}
	if c.owner == nil {
		return standIn(ctx)
	}
	turn, err := a.scheduler.Calls.Enter(ctx, schedule.Work{})
	if err != nil {
		return nil, err
	}
	// An agent that is slow or silent gives up its turn, so a few cannot keep the rest from being asked.
	defer turn.Leave()
	defer time.AfterFunc(time.Second/2, turn.Leave).Stop()
	sizes, v := firstOf(ctx, agents, c.owner.quiet, func(ctx context.Context) ([]summary.Size, error) {
		reply, err := pull.AgentMeasure.Call(ctx, a.agents, peerOf(c.owner.Member), pull.MeasureRequest{Summaries: summaries, Sources: c.sourceNames()})
		return reply.Sizes, err
	}, standIn)
	if !v.answered() {
		return nil, fmt.Errorf("neither the agent (%w) nor a stand-in (%w) measured it", v.agent, v.standIn)
	}
	return sizes, nil
}
