package collector

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// A pane has every record up to the cursors, and may have later ones. A restore can take back either. So the engine keeps
// positions that stand for them all, from before a pane is stored until a round has confirmed them with its cursor.
// If the store lacks one, nothing says which panes it was for, and they all go.

// trackPositions adds positions to those that the next round confirms. The caller holds the lock.
func (c *Collector) trackPositions(positions ...objectlog.Position) {
	for _, p := range positions {
		if !p.IsZero() && !slices.Contains(c.reflected, p) {
			c.reflected = append(c.reflected, p)
		}
	}
}

// positions returns the positions that the next round must confirm.
func (c *Collector) positions() []objectlog.Position {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.Clone(c.reflected)
}

// positionsIn is positions, for panes that were taken in some era. It returns false if those have been dropped since.
func (c *Collector) positionsIn(era uint64) ([]objectlog.Position, bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.Clone(c.reflected), c.era == era
}

// confirmPositions has the store confirm the kept positions together with a cursor. One or two for each log then stand for them all.
//
// Invariant 6 of docs/design.md: if a log lacks one, the round fails, and the engine drops its panes.
func (c *Collector) confirmPositions(ctx context.Context, headPositions storeapi.Positions) error {
	layout, err := c.raw.Layout(ctx)
	if err != nil {
		return err
	}
	c.trackLastReads()
	asked := c.positions()
	if slices.ContainsFunc(asked, func(p objectlog.Position) bool { return p.Store != layout.Store }) {
		return pull.ErrorOfVerdict(objectlog.OtherStore)
	}
	heads, err := pull.Confirm(ctx, c.raw, headPositions, asked)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reflected = slices.DeleteFunc(c.reflected, func(p objectlog.Position) bool { return slices.Contains(asked, p) })
	c.trackPositions(heads...)
	for log := range layout.Logs {
		c.trackPositions(headPositions[log])
	}
	return nil
}

// trackLastReads hands what reads have seen to the round. Otherwise the store would hear of a loss only at the next read,
// which may come long after an admin has cleared its gap.
func (c *Collector) trackLastReads() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for log, seen := range c.lastReads.Range {
		c.trackPositions(seen.(objectlog.Position))
		c.lastReads.CompareAndDelete(log, seen)
	}
}

// dropPanes makes the engine as one that has started on an empty disk. Only rounds call it.
func (c *Collector) dropPanes(cause error) {
	c.log.Warn("rebuilding all summaries, since the raw store lacks writes that they may reflect", "err", cause)
	c.update(func() {
		c.era++
		c.recentChanges = recentChanges{}
		c.eraBegan, c.completed = time.Now(), 0
	})
	for _, number := range slices.Sorted(maps.Keys(c.generations)) {
		c.discard(number)
	}
	c.store.Drop(func(uint64) bool { return false })
	c.puller.Received.Clear()
	c.update(func() { c.shards, c.reflected, c.restored, c.begun = map[int]*shard{}, nil, nil, false })
}

// ReadOptions are for a read of the store. They show it what this engine has seen, and note what the read sees.
func (c *Collector) ReadOptions() storeapi.ReadOptions {
	options := storeapi.ReadOptions{Observe: func(log int, view storeapi.View) { c.lastReads.Store(log, view.Position) }}
	for _, seen := range c.lastReads.Range {
		options.Shown = append(options.Shown, seen.(objectlog.Position))
	}
	options.Shown = append(options.Shown, c.positions()...) // These come second, since a round moves positions to them.
	return options
}
