package collector

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

const (
	// changesKept is how long the changes of a round are kept for the ruler. The store is asked for older ones.
	changesKept = 10 * time.Minute
	// changesMargin allows for the clocks of the logs' owners, and lets one call to them serve many groups.
	changesMargin = time.Minute
)

// recentChanges is what the last rounds have found.
type recentChanges struct {
	// It has all writes from since on. That is 0 until a round has set the cursors.
	since int64
	found []datedChanges
}

// datedChanges has writes that no as_of before a time reflects.
type datedChanges struct {
	time int64
	pane.Changes
}

// noteForRules keeps what a round has found. The caller holds the lock.
func (c *Collector) noteForRules(changed pane.Changes) {
	recent := &c.recentChanges
	recent.found = append(recent.found, datedChanges{max(c.roundBegan, c.asOf+1), changed})
	recent.found = slices.DeleteFunc(recent.found, func(d datedChanges) bool {
		isOld := d.time < c.roundBegan-changesKept.Milliseconds()
		if isOld && recent.since != 0 {
			recent.since = max(recent.since, d.time)
		}
		return isOld
	})
}

// ChangesSince returns what has been written from a moment on, and the as_of up to which that is complete.
func (c *Collector) ChangesSince(ctx context.Context, since int64) (pane.Changes, int64, error) {
	changed, asOf, isWhole := c.keptSince(since)
	if isWhole {
		return changed, asOf, nil
	}
	err := c.askingForChanges.Enter(ctx)
	if err != nil {
		return nil, 0, err
	}
	defer c.askingForChanges.Leave()
	changed, asOf, isWhole = c.keptSince(since)
	if isWhole {
		return changed, asOf, nil
	}
	return c.askStore(ctx, since-changesMargin.Milliseconds())
}

// keptSince reports whether the engine has all changes from a moment on.
func (c *Collector) keptSince(since int64) (changed pane.Changes, asOf int64, isWhole bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, d := range c.recentChanges.found {
		if d.time > since {
			changed = changed.Merge(d.Changes...)
		}
	}
	return changed, c.asOf, c.recentChanges.since != 0 && c.recentChanges.since <= since
}

// askStore works without rounds too. If there have been any, its answer extends theirs into the past.
func (c *Collector) askStore(ctx context.Context, since int64) (pane.Changes, int64, error) {
	c.mu.RLock()
	era, hasCursors, asOf := c.era, c.completed > 0, c.asOf
	c.mu.RUnlock()
	asked := c.clock.Now()
	changed, err := c.raw.ChangedWithin(ctx, asked.Sub(time.UnixMilli(since))+changesMargin)
	if err != nil {
		return nil, 0, fmt.Errorf("the raw store did not say what has been written: %w", err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !hasCursors || c.era != era {
		return changed, asked.UnixMilli(), nil
	}
	recent := &c.recentChanges
	recent.found = append(recent.found, datedChanges{cmp.Or(recent.since, asked.UnixMilli()), changed})
	recent.since = since
	return changed, asOf, nil
}
