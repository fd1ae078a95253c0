package collector

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/execution/query/raw"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/internal/storage/storewatch"
)

// takeoverWait is how long into an outage of the store a query still waits for its heads. A takeover has usually ended by then.
const takeoverWait = 20 * time.Second

// Fleet returns the way to the agents for one query, which must have arrived before the call.
func (c *Collector) Fleet(ctx context.Context) (raw.Fleet, error) {
	err := c.follower.Ready()
	if err != nil {
		return raw.Fleet{}, err
	}
	ctx, cancel := c.untilTakeover(ctx)
	defer cancel()
	heads, err := c.readHeads(ctx)
	if err != nil {
		return raw.Fleet{}, wire.Errorf(wire.Unavailable, "%v", err)
	}
	err = c.checkHeadsContainPositions(ctx, heads)
	if err != nil {
		return raw.Fleet{}, err
	}
	layout, err := c.raw.Layout(ctx)
	fleet := c.puller.Fleet(c.raw, heads, c.Known())
	return raw.Fleet{
		Asker: fleet, SourceLabels: layout.SourceLabels, ForgottenBefore: fleet.ForgottenBefore, Agents: fleet.Agents,
		Gaps: GapsOf(heads), OpenGaps: c.openGaps,
	}, err
}

// untilTakeover ends a query's calls for heads once a takeover should have ended.
func (c *Collector) untilTakeover(ctx context.Context) (context.Context, context.CancelFunc) {
	return c.raw.WithTimeout(ctx, max(takeoverWait-c.StoreSilence(), storewatch.ProbeEvery))
}

// openGaps implements raw.Fleet.OpenGaps.
func (c *Collector) openGaps(ctx context.Context) ([]query.Gap, error) {
	ctx, cancel := c.untilTakeover(ctx)
	defer cancel()
	heads, err := c.readHeads(ctx)
	if err != nil {
		return nil, wire.Errorf(wire.Unavailable, "%v", err)
	}
	return GapsOf(heads), nil
}

// checkHeadsContainPositions fails if some heads lack what this engine has seen. They then lack the gap too, which this call has
// the store write. A round may not have come since the store went back to a snapshot.
func (c *Collector) checkHeadsContainPositions(ctx context.Context, heads []header.Head) error {
	_, err := pull.Confirm(ctx, c.raw, storeapi.PositionsOf(heads), c.positions())
	if pull.IsLost(err) {
		c.RoundSoon()
	}
	return err
}

// CountAgents returns about how many there were at the last round.
func (c *Collector) CountAgents() (agents int) {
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

// TakeAgentTime implements raw.Fleet.TakeAgentTime. An engine may use a minute of its share at once.
func (c *Collector) TakeAgentTime(each time.Duration) bool {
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
