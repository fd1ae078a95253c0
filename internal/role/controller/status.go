package controller

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// examples is how many of a kind a status names.
const examples = 10

// oldRound is the age at which a shard's last round no longer says which of its agents are late.
const oldRound = time.Minute

// survey is the catalog and the reports at one moment.
type survey struct {
	*rules.State
	reports rules.Reports
	// serving has, for each shard, the report of its best aggregator among those that report on it.
	serving map[int]servedShard
}

type servedShard struct {
	by string
	controlapi.ShardReport
}

func (c *controller) survey(ctx context.Context, f func(survey)) error {
	return c.read(ctx, func(state *rules.State) error {
		s := survey{State: state, reports: c.reports.within(recent), serving: map[int]servedShard{}}
		shards := state.Catalog().Shards
		for _, id := range slices.Sorted(maps.Keys(s.reports)) {
			for _, r := range s.reports[id].Shards {
				if r.Shard < 0 || r.Shard >= len(shards) {
					continue
				}
				// One that is no longer asked for a shard falls behind on it.
				if best, ok := s.serving[r.Shard]; !ok || r.Lag < best.Lag {
					s.serving[r.Shard] = servedShard{id, r}
				}
			}
		}
		f(s)
		return nil
	})
}

// known reports whether a recent round says which of a shard's agents are late.
func (s survey) known(shard int) bool {
	served, ok := s.serving[shard]
	return ok && served.Lag < oldRound.Milliseconds()
}

func (s survey) shards() []admin.Shard {
	shards := make([]admin.Shard, len(s.Catalog().Shards))
	for i, shard := range s.Catalog().Shards {
		served := s.serving[i]
		members, sources := s.ShardSize(i)
		shards[i] = admin.Shard{
			Shard: i, Region: shard.Region, Aggregators: shard.Aggregators, ServedBy: served.by, LateAgents: served.Late,
			Tally: admin.Tally{Agents: members, Sources: sources, Late: len(served.Late), Shared: served.Shared, Lag: served.Lag},
		}
		if sources > 0 && !s.known(i) {
			shards[i].Unknown = 1
		}
	}
	return shards
}

func tally(a, b admin.Tally) admin.Tally {
	return admin.Tally{
		Agents: a.Agents + b.Agents, Sources: a.Sources + b.Sources, Late: a.Late + b.Late, Unknown: a.Unknown + b.Unknown,
		Shared: a.Shared + b.Shared, Lag: max(a.Lag, b.Lag),
	}
}

func (c *controller) fleet(ctx context.Context, r admin.FleetRequest) (admin.Fleet, error) {
	const defaultLimit, maxLimit = 100, 500
	if r.Offset < 0 || r.Limit < 0 || r.Limit > maxLimit {
		return admin.Fleet{}, wire.Errorf(wire.Invalid, "offset must not be negative, and limit must be from 1 to %d", maxLimit)
	}
	var shards []admin.Shard
	if err := c.survey(ctx, func(s survey) { shards = s.shards() }); err != nil {
		return admin.Fleet{}, err
	}
	fleet := admin.Fleet{Regions: []admin.Region{}}
	for _, shard := range shards {
		i, ok := slices.BinarySearchFunc(fleet.Regions, shard.Region, func(r admin.Region, name string) int { return cmp.Compare(r.Region, name) })
		if !ok {
			fleet.Regions = slices.Insert(fleet.Regions, i, admin.Region{Region: shard.Region})
		}
		fleet.Regions[i].Shards++
		fleet.Regions[i].Tally = tally(fleet.Regions[i].Tally, shard.Tally)
	}
	shards = slices.DeleteFunc(shards, func(s admin.Shard) bool { return r.Region != "" && s.Region != r.Region })
	slices.SortStableFunc(shards, func(a, b admin.Shard) int {
		return cmp.Or(cmp.Compare(b.Unknown, a.Unknown), cmp.Compare(b.Late, a.Late))
	})
	fleet.Total, shards = len(shards), shards[min(r.Offset, len(shards)):]
	fleet.Shards = append([]admin.Shard{}, shards[:min(cmp.Or(r.Limit, defaultLimit), len(shards))]...)
	return fleet, nil
}

func (c *controller) status(ctx context.Context, _ wire.Empty) (admin.Status, error) {
	status := admin.Status{Time: c.now(), Leader: c.node.ID, Generations: []admin.Generation{}, Nodes: []admin.Node{}, Problems: []admin.Problem{}}
	var replicas int
	storeIsDown := c.describeStore(&status)
	err := c.survey(ctx, func(s survey) {
		replicas = len(s.Replicas())
		status.Active, status.Staged = s.Basis().Active, s.Basis().Staged
		s.describeFleet(&status)
		s.describeNodes(&status)
		found := troubles{storeIsDown: storeIsDown}
		for _, g := range s.Catalog().Generations {
			s.describeGeneration(&status, g, &found)
		}
		s.diagnose(&status, found)
		c.describeCertificates(&status, s.reports)
		describeLosses(&status, s.Catalog().Losses)
		c.describeDirect(&status, s.State)
		c.describePlacement(&status, s.State)
	})
	if silent := c.peers.Load().silent; len(silent) > 0 {
		problem(&status, "controller_down", "Start each again on its machine. It needs no disk: it joins the others by itself.",
			"%d of %d controller replicas are not serving: %s", len(silent), replicas, some(silent))
		run(&status, admin.Restart)
	}
	c.describeServices(ctx, &status, replicas, storeIsDown)
	if failure := c.replanFailure.Load(); failure != nil {
		problem(&status, "replan_failed", "Add memory or nodes, or install fewer queries. The controller keeps trying.", "%s", *failure)
	}
	return status, err
}

func (s survey) describeFleet(status *admin.Status) {
	// An agent may write the sources of several shards.
	late := map[string]bool{}
	agents := admin.Tier{Tier: plan.Agent}
	for _, shard := range s.shards() {
		status.Shards++
		status.Fleet = tally(status.Fleet, shard.Tally)
		agents.Memory = max(agents.Memory, s.serving[shard.Shard].AgentMemory)
		agents.Process = agents.Process.Fuller(s.serving[shard.Shard].AgentProcess)
		for _, name := range shard.LateAgents {
			late[name] = true
		}
	}
	status.Fleet.Late, agents.Down = len(late), len(late)
	status.LateAgents = slices.Sorted(maps.Keys(late))[:min(len(late), examples)]
	agents.Nodes, agents.Budget = s.Agents(s.reports.Late())
	status.Tiers = append(status.Tiers, agents)
}

func (s survey) describeNodes(status *admin.Status) {
	firstFor, holds := map[string]int{}, map[string]int{}
	for _, shard := range s.Catalog().Shards {
		if len(shard.Aggregators) > 0 {
			firstFor[shard.Aggregators[0]]++
		}
	}
	for _, number := range []uint64{status.Active, status.Staged} {
		if g := s.Installed(number); g != nil {
			for held := range g.Plan.Held() {
				for _, id := range s.Catalog().Holders(held) {
					holds[id]++
				}
			}
		}
	}
	status.LagUnknown = true
	for _, kind := range []plan.Tier{plan.Aggregator, plan.Engine} {
		tier := admin.Tier{Tier: kind}
		for _, n := range s.Catalog().Nodes {
			if n.Tier != kind {
				continue
			}
			node := admin.Node{Node: n, Shards: firstFor[n.ID], Summaries: holds[n.ID], Silent: s.reports[n.ID] == nil}
			if r := s.reports[n.ID]; r != nil {
				node.Memory, node.Process, node.Lag, node.DiskUsed = r.Memory, r.Process, r.Lag, r.Disk
				tier.Process = tier.Process.Fuller(r.Process)
			}
			if kind == plan.Engine && !node.Silent {
				status.Lag, status.LagUnknown = max(status.Lag, node.Lag), false
			}
			if n.Down {
				tier.Down++
			}
			if tier.Nodes++; tier.Nodes == 1 || float64(node.Memory)*float64(tier.Budget) > float64(tier.Memory)*float64(n.Budget) {
				tier.Memory, tier.Budget = node.Memory, n.Budget
			}
			status.Nodes = append(status.Nodes, node)
		}
		status.Tiers = append(status.Tiers, tier)
	}
}

func (s survey) describeGeneration(status *admin.Status, record plan.Generation, found *troubles) {
	installed := s.Installed(record.Number)
	g := admin.Generation{Generation: record, Queries: len(installed.Queries), Summaries: len(installed.Plan.Summaries)}
	if record.State == plan.Active || record.State == plan.Staged {
		assessment := rules.Assess(installed.Plan, s.Catalog(), s.reports)
		g.Progress = 1
		for _, summary := range assessment.Summaries {
			if g.Progress -= (1 - summary.Progress) / float64(g.Summaries); summary.Ready() {
				g.ReadySummaries++
			}
		}
		g.Progress = max(g.Progress, 0)
		g.Readiness = []admin.Readiness{s.readyAgents(record), s.readyAggregators(record), s.readyEngines(installed.Plan, assessment)}
		found.add(installed, assessment)
		listSummaries(status, s.Catalog(), installed, assessment)
	}
	status.Generations = append(status.Generations, g)
}

// readyAgents counts the agents that own sources and answer for them. For a staged generation each must also have delivered panes.
// An active one is complete even if it never had to ask, as when the agents are idle, and they get its plan with the first question.
func (s survey) readyAgents(g plan.Generation) admin.Readiness {
	r := admin.Readiness{Tier: plan.Agent}
	for _, shard := range s.shards() {
		if shard.Unknown > 0 {
			r.Unknown, r.Total = r.Unknown+shard.Agents, r.Total+shard.Agents
			continue
		}
		served := s.serving[shard.Shard]
		ready := served.Agents - shard.Late
		if g.State == plan.Staged {
			ready = min(ready, served.Prepared[g.Number])
		}
		r.Ready, r.Late, r.Total = r.Ready+ready, r.Late+shard.Late, r.Total+served.Agents
	}
	return r
}

// readyAggregators goes by the same rule. A quick rollout ends before their next reports name the generation.
func (s survey) readyAggregators(g plan.Generation) admin.Readiness {
	r := admin.Readiness{Tier: plan.Aggregator}
	for _, n := range s.Catalog().Nodes {
		if n.Tier != plan.Aggregator || n.Draining {
			continue
		}
		if r.Total++; s.reports.Generation(n.ID, g.Number) != nil || g.State == plan.Active && s.reports[n.ID] != nil {
			r.Ready++
		}
	}
	return r
}

// readyEngines counts the holders of a plan, those that are down among them.
func (s survey) readyEngines(p *plan.Plan, assessment rules.Assessment) admin.Readiness {
	holders := map[string]bool{}
	for held := range p.Held() {
		for _, id := range s.Catalog().Holders(held) {
			holders[id] = true
		}
	}
	r := admin.Readiness{Tier: plan.Engine, Total: len(holders)}
	for id := range holders {
		if assessment.Engines[id] {
			r.Ready++
		}
	}
	return r
}

func (c *controller) plans(ctx context.Context, _ wire.Empty) (plans admin.Plans, err error) {
	err = c.read(ctx, func(s *rules.State) error {
		if g := s.Installed(s.Basis().Active); g != nil {
			plans.Active = new(planned(g))
		}
		if g := s.Installed(s.Basis().Staged); g != nil {
			plans.Staged = new(planned(g))
		}
		return nil
	})
	return plans, err
}

func planned(g *rules.Installed) admin.Planned {
	return admin.Planned{Fits: true, Generation: g.Plan.Generation, Report: g.Report, Text: g.Text}
}
