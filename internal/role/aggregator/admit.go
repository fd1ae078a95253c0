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

// assignments returns a shard's view at the log's head, and the assignment of each contributor that has samples which an agent would still keep.
func (a *Aggregator) assignments(ctx context.Context, id int) (*shard, []assignment, error) {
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
	var assignments []assignment
	for _, c := range s.table.contributors {
		recent := slices.DeleteFunc(slices.Clone(c.sources), func(src *source) bool { return src.span.To < since })
		if len(recent) > 0 {
			assignments = append(assignments, assignment{agent: c.agent, cursor: c.cursor, sources: neededOf(recent), metrics: c.metrics})
		}
	}
	return s, assignments, nil
}

// prepare lets each agent that answers veto a plan. One that does not is asked when it returns,
// and stood in for if it has no room.
func (a *Aggregator) prepare(ctx context.Context, request pull.ShardPrepareRequest) (wire.Empty, error) {
	if request.Plan == nil {
		return wire.Empty{}, wire.Errorf(wire.Invalid, "the request has no plan")
	}
	ofShards := make([][]assignment, len(request.Shards))
	err := each(ctx, len(request.Shards), func(ctx context.Context, i int) (err error) {
		_, ofShards[i], err = a.assignments(ctx, request.Shards[i])
		return err
	})
	if err != nil {
		return wire.Empty{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, vetoTimeout)
	defer cancel()
	assignments, index := byAgent(slices.Concat(ofShards...)), plan.NewIndex(request.Plan.Summaries)
	return wire.Empty{}, each(ctx, len(assignments), func(ctx context.Context, i int) error {
		own := request.PrepareRequest
		own.Plan = own.Plan.Excerpt(index.Select(assignments[i].metrics))
		return a.prepareAgent(ctx, assignments[i].agent, own)
	})
}

// byAgent returns one assignment for each agent, with the metrics of all its assignments.
func byAgent(assignments []assignment) (joined []assignment) {
	places := map[address]int{}
	for _, asked := range assignments {
		if asked.agent == nil {
			continue
		}
		place, known := places[asked.agent.address]
		if known {
			joined[place].metrics = unionOf(joined[place].metrics, asked.metrics)
		} else {
			places[asked.agent.address] = len(joined)
			joined = append(joined, asked)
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

// measure merges the sizes of the contributors that can be measured in time, and counts the rest. The controller allows for those.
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
	s, assignments, err := a.assignments(ctx, shard)
	if err != nil {
		return pull.MeasureReply{}, err
	}
	total, agents := pull.NewMeasurement(len(summaries)), &hedgeGroup{delay: measureHedgeDelay, yielding: s.standIns.gate(ctx, pull.Day)}
	err = each(ctx, len(assignments), func(ctx context.Context, i int) error {
		total.Add(pull.MeasureReply{Profiles: assignments[i].profile(index)})
		numbers := slices.Collect(index.Select(assignments[i].metrics).All())
		reply, err := s.measureOne(ctx, assignments[i], agents, pull.Pick(summaries, numbers))
		if err == nil && len(reply.Sizes) != len(numbers) {
			err = fmt.Errorf("it gave %d sizes for %d summaries", len(reply.Sizes), len(numbers))
		}
		if err != nil {
			total.Add(pull.MeasureReply{LeftOut: 1, Why: fmt.Sprintf("%.80q: %.400v", assignments[i].sources[0].Source, err)})
		} else {
			total.AddSome(numbers, reply.Sizes)
			total.Add(pull.MeasureReply{AgentBudget: reply.AgentBudget})
		}
		return nil
	})
	return total.Reply(), err
}

// profile returns the assignment's plan.Profile, or none if the index names none of its metrics. An assignment with no agent counts as one, since it may get one.
func (asked assignment) profile(index *plan.Index) []plan.Profile {
	named := slices.DeleteFunc(slices.Clone(asked.metrics), func(metric pane.Metric) bool { return !index.Names(metric) })
	if len(named) == 0 && len(asked.metrics) > 0 {
		return nil
	}
	id := string(asked.sources[0].Source)
	if asked.agent != nil {
		id = asked.agent.id
	}
	return []plan.Profile{{Metrics: named, Agents: []uint64{xxhash.Sum64String(id)}}}
}

const (
	vetoTimeout = 4 * time.Second
	// An agent keeps its turn for measureTurn, and measureTurnEach for each summary. So hosts that share processors do not all measure at once.
	measureTurn, measureTurnEach = time.Second / 2, 2 * time.Millisecond
)

func (s *shard) measureOne(ctx context.Context, asked assignment, agents *hedgeGroup, summaries []*plan.Summary) (pull.MeasureReply, error) {
	sources := pull.SourcesOf(asked.sources)
	standIn := func(ctx context.Context) (pull.MeasureReply, error) {
		sizes, err := s.standIns.measure(ctx, s.scope(asked.cursor, sources), summaries, s.now())
		return pull.MeasureReply{Sizes: sizes}, err
	}
	if asked.agent == nil {
		return standIn(ctx)
	}
	turn, err := s.scheduler.Calls.Enter(ctx, otherCalls(ctx, 0))
	if err != nil {
		return pull.MeasureReply{}, err
	}
	// An agent that is slow or silent gives up its turn, so a few cannot keep the rest from being asked.
	defer turn.Leave()
	defer time.AfterFunc(measureTurn+time.Duration(len(summaries))*measureTurnEach, turn.Leave).Stop()
	reply, v := firstOf(ctx, agents, &asked.agent.quiet, func(ctx context.Context) (pull.MeasureReply, error) {
		return pull.AgentMeasure.Call(ctx, s.agents, asked.agent.peer(), pull.MeasureRequest{Summaries: summaries, Sources: sources})
	}, standIn)
	if !v.answered() {
		return reply, fmt.Errorf("neither the agent (%w) nor a stand-in (%w) measured it", v.agent, v.standIn)
	}
	return reply, nil
}
