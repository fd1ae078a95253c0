package aggregator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// shares returns a shard's view at the log's head, and the share of each contributor that has samples which an agent would still keep.
func (a *Aggregator) shares(ctx context.Context, id int) (*shard, []share, error) {
	s, err := onShard(ctx, id, a.temporaryShard, func(s *shard) (*shard, error) {
		head, err := a.store.Head(ctx, s.history.log)
		if err != nil {
			return nil, err
		}
		return s, s.advance(ctx, head.Position)
	})
	if err != nil {
		return nil, nil, err
	}
	since := a.now().UnixMilli() - plan.AgentsKeep
	s.mu.Lock()
	defer s.mu.Unlock()
	var shares []share
	for _, c := range s.table.contributors {
		recent := slices.DeleteFunc(slices.Clone(c.sources), func(src *source) bool { return src.span.To < since })
		if len(recent) > 0 {
			shares = append(shares, share{agent: c.agent, cursor: c.cursor, sources: neededOf(recent), metrics: c.metrics})
		}
	}
	return s, shares, nil
}

// prepare lets each agent that answers veto a plan. One that does not is asked when it returns,
// and stood in for if it has no room.
func (a *Aggregator) prepare(ctx context.Context, request pull.ShardPrepareRequest) (wire.Empty, error) {
	if request.Plan == nil {
		return wire.Empty{}, wire.Errorf(wire.Invalid, "the request has no plan")
	}
	ofShards := make([][]share, len(request.Shards))
	err := each(ctx, len(request.Shards), func(ctx context.Context, i int) (err error) {
		_, ofShards[i], err = a.shares(ctx, request.Shards[i])
		return err
	})
	if err != nil {
		return wire.Empty{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, vetoTimeout)
	defer cancel()
	shares, index := byAgent(slices.Concat(ofShards...)), plan.NewIndex(request.Plan.Summaries)
	return wire.Empty{}, each(ctx, len(shares), func(ctx context.Context, i int) error {
		own := request.PrepareRequest
		own.Plan = own.Plan.Excerpt(index.Select(shares[i].metrics))
		return a.prepareAgent(ctx, shares[i].agent, own)
	})
}

// byAgent returns one share for each agent, with the metrics of all its shares.
func byAgent(shares []share) (joined []share) {
	places := map[address]int{}
	for _, sh := range shares {
		if sh.agent == nil {
			continue
		}
		place, known := places[sh.agent.address]
		if known {
			joined[place].metrics = unionOf(joined[place].metrics, sh.metrics)
		} else {
			places[sh.agent.address] = len(joined)
			joined = append(joined, sh)
		}
	}
	return joined
}

func (a *Aggregator) prepareAgent(ctx context.Context, asked *agent, request pull.PrepareRequest) error {
	_, err := pull.AgentPrepare.Call(ctx, a.agents, asked.peer(), request)
	if wire.Is(err, wire.OverBudget) {
		return wire.Errorf(wire.OverBudget, "agent %s: %v", asked.id, err)
	}
	return nil
}

// measure merges the sizes of the contributors that can be measured in time, and counts the rest. One that is
// left out can only make a reservation too small, which run-time caps then catch.
func (a *Aggregator) measure(ctx context.Context, request pull.ShardMeasureRequest) (pull.MeasureReply, error) {
	ctx, cancel := context.WithTimeout(ctx, request.Time())
	defer cancel()
	total, index := pull.NewMeasurement(len(request.Summaries)), plan.NewIndex(request.Summaries)
	err := each(ctx, len(request.Shards), func(ctx context.Context, i int) error {
		reply, err := a.measureShard(ctx, request.Shards[i], request.Summaries, index)
		for j, size := range reply.Sizes {
			reply.Sizes[j] = size.AsShard()
		}
		total.Add(reply)
		return err
	})
	return total.Reply(), err
}

func (a *Aggregator) measureShard(ctx context.Context, shard int, summaries []*plan.Summary, index *plan.Index) (pull.MeasureReply, error) {
	s, shares, err := a.shares(ctx, shard)
	if err != nil {
		return pull.MeasureReply{}, err
	}
	total, agents := pull.NewMeasurement(len(summaries)), &hedgeGroup{delay: measureHedgeDelay, yielding: s.standIns.gate(ctx, pull.Day)}
	err = each(ctx, len(shares), func(ctx context.Context, i int) error {
		total.Add(pull.MeasureReply{Profiles: shares[i].profile(index)})
		numbers := slices.Collect(index.Select(shares[i].metrics).All())
		reply, err := s.measureOne(ctx, shares[i], agents, pull.Pick(summaries, numbers))
		if err == nil && len(reply.Sizes) != len(numbers) {
			err = fmt.Errorf("it gave %d sizes for %d summaries", len(reply.Sizes), len(numbers))
		}
		if err != nil {
			total.Add(pull.MeasureReply{LeftOut: 1, Why: fmt.Sprintf("%.80q: %.400v", shares[i].sources[0].Source, err)})
		} else {
			total.AddSome(numbers, reply.Sizes)
			total.Add(pull.MeasureReply{AgentBudget: reply.AgentBudget})
		}
		return nil
	})
	return total.Reply(), err
}

// profile returns the share's plan.Profile, or none if the index names none of its metrics. A share with no agent counts as one, since it may get one.
func (sh share) profile(index *plan.Index) []plan.Profile {
	named := slices.DeleteFunc(slices.Clone(sh.metrics), func(metric pane.Metric) bool { return !index.Names(metric) })
	if len(named) == 0 && len(sh.metrics) > 0 {
		return nil
	}
	id := string(sh.sources[0].Source)
	if sh.agent != nil {
		id = sh.agent.id
	}
	return []plan.Profile{{Metrics: named, Agents: []uint64{xxhash.Sum64String(id)}}}
}

const (
	vetoTimeout = 4 * time.Second
	// An agent keeps its turn for measureTurn, and measureTurnEach for each summary. So hosts that share processors do not all measure at once.
	measureTurn, measureTurnEach = time.Second / 2, 2 * time.Millisecond
)

func (s *shard) measureOne(ctx context.Context, sh share, agents *hedgeGroup, summaries []*plan.Summary) (pull.MeasureReply, error) {
	sources := pull.SourcesOf(sh.sources)
	standIn := func(ctx context.Context) (pull.MeasureReply, error) {
		sizes, err := s.standIns.measure(ctx, s.scope(sh.cursor, sources), summaries, s.now())
		return pull.MeasureReply{Sizes: sizes}, err
	}
	if sh.agent == nil {
		return standIn(ctx)
	}
	turn, err := s.scheduler.Calls.Enter(ctx, otherCalls(ctx, 0))
	if err != nil {
		return pull.MeasureReply{}, err
	}
	// An agent that is slow or silent gives up its turn, so a few cannot keep the rest from being asked.
	defer turn.Leave()
	defer time.AfterFunc(measureTurn+time.Duration(len(summaries))*measureTurnEach, turn.Leave).Stop()
	reply, v := firstOf(ctx, agents, &sh.agent.quiet, func(ctx context.Context) (pull.MeasureReply, error) {
		return pull.AgentMeasure.Call(ctx, s.agents, sh.agent.peer(), pull.MeasureRequest{Summaries: summaries, Sources: sources})
	}, standIn)
	if !v.answered() {
		return reply, fmt.Errorf("neither the agent (%w) nor a stand-in (%w) measured it", v.agent, v.standIn)
	}
	return reply, nil
}
