package controller

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// recent is how long a report counts as a node's present state.
const recent = 6 * time.Second

// reports is the last report of each node. Only the leader has them, and only in memory.
type reports struct {
	mu   sync.Mutex
	last map[string]heard
}

type heard struct {
	report *controlapi.NodeReport
	at     time.Time
}

func (r *reports) add(report *controlapi.NodeReport) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.last == nil {
		r.last = map[string]heard{}
	}
	r.last[report.Node.ID] = heard{report, time.Now()}
}

// within returns the reports that are at most so old.
func (r *reports) within(age time.Duration) rules.Reports {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.last, func(_ string, h heard) bool { return time.Since(h.at) > rules.DownAfter })
	fresh := rules.Reports{}
	for id, h := range r.last {
		if time.Since(h.at) <= age {
			fresh[id] = h.report
		}
	}
	return fresh
}

func (c *controller) report(ctx context.Context, r controlapi.NodeReport) (wire.Empty, error) {
	var known, staged bool
	err := c.replica.peek(func(s *rules.State) {
		known, staged = s.Knows(r.Node), s.Basis().Staged != 0 || s.Catalog().Partial() != 0
		if n, _ := s.Catalog().Node(r.Node.ID); n.Down && !n.Draining && n.Tier == plan.Aggregator && n.URL == r.Node.URL {
			_, known = downAggregators(s.Catalog()) // markReturned takes it from here
		}
	})
	if err == nil && !known {
		err = c.change(ctx, size{records: 1}, func(ch *rules.Change) error {
			if err := ch.Register(r.Node); err != nil {
				return err
			}
			c.reports.add(&r) // before the record shows, or the node could be found silent
			return nil
		})
	}
	if err != nil {
		return wire.Empty{}, err
	}
	c.reports.add(&r)
	if staged && r.Node.Tier == plan.Engine {
		c.reported.Send()
	}
	return wire.Empty{}, nil
}

// watchNodes is the duty that marks silent nodes as down, and activates the staged generation.
func (c *controller) watchNodes(ctx context.Context) {
	const every, stall = 500 * time.Millisecond, 3 * time.Second
	// Silence counts only while this replica has been leading without a break.
	var listening, last time.Time
	var back returning
	for {
		if !await.SleepUnless(ctx, every, c.reported) {
			return
		}
		var (
			catalog *plan.Catalog
			plans   = map[uint64]*rules.Installed{}
		)
		if c.lead(ctx, func(s *rules.State) {
			catalog = s.Catalog()
			for _, number := range catalog.InUse() {
				plans[number] = s.Installed(number)
			}
		}) != nil {
			continue
		}
		if time.Since(last) > stall {
			listening = time.Now()
		}
		last = time.Now()
		if time.Since(listening) > rules.DownAfter {
			c.warn(ctx, "Cannot mark nodes as down", c.markDown(ctx, catalog))
		}
		c.warn(ctx, "Cannot mark aggregators as up", c.markReturned(ctx, catalog, &back))
		assess := func(number uint64) rules.Assessment {
			return rules.Assess(plans[number].Plan, catalog, c.reports.within(recent))
		}
		if step := rules.Step(catalog, assess); step != nil {
			c.log.Info("Advancing the rollout", "staged", catalog.Generation(plan.Staged), "partial", catalog.Partial())
			c.warn(ctx, "Cannot advance the rollout", c.do(ctx, step))
		}
	}
}

func (c *controller) markDown(ctx context.Context, catalog *plan.Catalog) error {
	var silent []string
	reports := c.reports.within(rules.DownAfter)
	for _, n := range catalog.Nodes {
		if !n.Down && reports[n.ID] == nil {
			silent = append(silent, n.ID)
		}
	}
	if len(silent) == 0 {
		return nil
	}
	c.log.Warn("Nodes are down", "nodes", silent)
	return c.do(ctx, func(ch *rules.Change) {
		for _, id := range silent {
			ch.MarkDown(id)
		}
	})
}

func (c *controller) drain(ctx context.Context, r admin.DrainRequest) (wire.Empty, error) {
	err := c.change(ctx, size{records: 1}, func(ch *rules.Change) error {
		if _, isReplica := ch.Replicas()[r.Node]; isReplica {
			return wire.Errorf(wire.Invalid, "%s is a controller; to replace or remove one, change --cluster on the others, and restart them one at a time", r.Node)
		}
		switch r.Action {
		case "", admin.Drain, admin.Undrain:
			return ch.Drain(r.Node, r.Action != admin.Undrain)
		case admin.Remove:
			if _, listed := ch.Catalog().Node(r.Node); !listed {
				return ch.RemoveAgent(r.Node, c.reports.within(recent).Late())
			}
			return ch.Remove(r.Node)
		}
		return wire.Errorf(wire.Invalid, "the action %.20q is none of drain, undrain and remove", r.Action)
	})
	if err != nil {
		return wire.Empty{}, err
	}
	return wire.Empty{}, c.markDecisions(ctx)
}
