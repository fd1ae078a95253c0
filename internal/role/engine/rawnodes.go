package engine

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/execution/query/raw"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// RawNodes implements query.Pushdown.
func (e *Engine) RawNodes(ctx context.Context, selectors [][]*labels.Matcher) (raw.Fleet, error) {
	layout, err := e.raw.Layout(ctx)
	if err != nil {
		return raw.Fleet{}, err
	}
	options := e.readOptions()
	nodes := &pull.RawNodes{Store: e.raw, Room: e.room, Logs: layout.LogsOf(selectors), Shown: options.Shown, Observe: options.Observe}
	fleet := raw.Fleet{RawNodes: nodes, SourceLabels: layout.SourceLabels, Notice: e.pastRetention, Agents: e.countAgents(), TakeAgentTime: e.takeAgentTime}
	fleet.OpenGaps = func(context.Context) (gaps []query.Gap, _ error) {
		for _, gap := range nodes.Gaps() {
			gaps = append(gaps, query.Gap{Gap: gap})
		}
		return gaps, nil
	}
	return fleet, nil
}

// countAgents returns about how many there were at the last round.
func (c *collector) countAgents() (agents int) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, s := range c.shards {
		agents += s.agents
	}
	return agents
}

// agentsShare is the part of a core that all engines together may ask of each agent, for queries that the raw nodes could serve.
// It is under half of what an agent allows by default. The rest is for the requests that the plan gives it.
const agentsShare = 0.02

// takeAgentTime implements raw.Fleet.TakeAgentTime. An engine may use a minute of its share at once.
func (c *collector) takeAgentTime(each time.Duration) bool {
	engines := 0
	for _, n := range c.follower.Catalog().Nodes {
		if n.Tier == plan.Engine {
			engines++
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	debt := max(time.Until(c.agentTimeRepaid), 0) + time.Duration(float64(each)*float64(max(engines, 1))/agentsShare)
	if debt > time.Minute {
		return false
	}
	c.agentTimeRepaid = time.Now().Add(debt)
	return true
}
