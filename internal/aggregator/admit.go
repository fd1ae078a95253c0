package aggregator

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/plan"
	"github.com/pellucid-freight/terrace/internal/pull"
	"github.com/pellucid-freight/terrace/internal/summary"
	"github.com/pellucid-freight/terrace/internal/wire"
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

// measure merges the sizes of the contributors that can be measured in time. One that is left out can
// only make a reservation too small, which run-time caps then catch.
func (a *Aggregator) measure(ctx context.Context, request pull.ShardMeasureRequest) (pull.MeasureReply, error) {
	if err := a.follower.FetchRosters(ctx, request.Shards); err != nil {
		return pull.MeasureReply{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, measureTimeout)
	defer cancel()
	var mu sync.Mutex
	total := make([]summary.Size, len(request.Summaries))
	return pull.MeasureReply{Sizes: total}, each(ctx, len(request.Shards), func(ctx context.Context, i int) error {
		sizes, err := a.measureShard(ctx, request.Shards[i], request.Summaries)
		mu.Lock()
		defer mu.Unlock()
		for j, size := range sizes {
			total[j] = total[j].Merge(size.AsShard())
		}
		return err
	})
}

func (a *Aggregator) measureShard(ctx context.Context, shard int, summaries []*plan.Summary) ([]summary.Size, error) {
	contributors, err := a.contributors(ctx, []int{shard})
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	total, agents := make([]summary.Size, len(summaries)), &crowd{patience: measurePatience}
	return total, each(ctx, len(contributors), func(ctx context.Context, i int) error {
		sizes, err := a.measureOne(ctx, contributors[i], agents, summaries)
		if err != nil || len(sizes) != len(total) {
			a.log.Debug("left out of a measurement", "source", contributors[i].sources[0].Source, "err", err)
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		for j, size := range sizes {
			total[j] = total[j].Merge(size)
		}
		return nil
	})
}

const (
	vetoTimeout    = 4 * time.Second
	measureTimeout = 15 * time.Second
)

func (a *Aggregator) measureOne(ctx context.Context, c *contributor, agents *crowd, summaries []*plan.Summary) ([]summary.Size, error) {
	standIn := func(ctx context.Context) ([]summary.Size, error) {
		return a.standIns.measure(ctx, a.follower.Catalog().SourceLabels, c.sourceNames(), summaries, a.clock())
	}
	if c.owner == nil {
		return standIn(ctx)
	}
	sizes, v := firstOf(ctx, agents, c.owner.quiet, func(ctx context.Context) ([]summary.Size, error) {
		reply, err := pull.AgentMeasure.Call(ctx, a.agents, peerOf(c.owner.Member), pull.MeasureRequest{Summaries: summaries, Sources: c.sourceNames()})
		return reply.Sizes, err
	}, standIn)
	if !v.answered() {
		return nil, errors.Join(v.agent, v.standIn)
	}
	return sizes, nil
}
