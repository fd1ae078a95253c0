package engine

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/protocol/catalog"
)

const (
	// linger is how long a retired generation stays readable, for engines that have not heard yet.
	linger = 10 * time.Second
	// mostGenerations is how many the planner leaves room for.
	mostGenerations = 2
)

// adopt lets go of the generations that state lacks, and then starts collecting those that are new.
// Only rounds change the set of generations, so they may read it without the lock.
func (c *collector) adopt(ctx context.Context, state catalog.State) {
	c.retire(state)
	for _, number := range slices.Sorted(maps.Keys(state.Plans)) {
		if c.generations[number] != nil {
			continue
		}
		g := &generation{plan: state.Plans[number], ledgers: make([]*ledger, len(state.Plans[number].Summaries))}
		for i, s := range g.plan.Summaries {
			if slices.Contains(s.Engines, c.id) {
				g.ledgers[i] = &ledger{summary: s, forgotten: state.Catalog.Forgotten, fresh: c.load(g.plan, s)}
				g.ledgers[i].panes = c.store.Pin(s.Key)
			}
		}
		var lanes context.Context
		lanes, g.stop = context.WithCancel(ctx)
		c.update(func() { c.generations[number] = g })
		c.startLanes(lanes, g)
	}
	c.update(func() {
		c.restored = nil
		for l := range c.ledgers {
			l.forgotten = state.Catalog.Forgotten
		}
	})
}

// retire stops the generations that state lacks. One lingers only while it takes no room from those that state has.
func (c *collector) retire(state catalog.State) {
	room := mostGenerations - len(state.Plans)
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(c.generations))) {
		g := c.generations[number]
		if state.Plans[number] != nil {
			continue
		}
		if g.retired.IsZero() {
			g.retired = time.Now()
			g.stop()
		}
		if room--; room < 0 || time.Since(g.retired) > linger {
			c.update(func() { delete(c.generations, number) })
		}
	}
	c.received.Keep(state.Plans)
	c.store.Drop(func(number uint64) bool { return c.generations[number] != nil || state.Plans[number] != nil })
}
