package engine

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/serve/ruler"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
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
func (c *collector) noteForRules(changed pane.Changes) {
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

// ruleHistory implements ruler.StoreHistory.
type ruleHistory struct {
	*Engine
	// asking lets one group at a time ask the store, since its answer may do for the next.
	asking await.Gate
}

func (h ruleHistory) AsOf() int64 {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.asOf
}

func (h ruleHistory) PanesLate() bool { return h.livePanesLate() }

func (h ruleHistory) ChangesSince(ctx context.Context, since int64) (pane.Changes, int64, error) {
	changed, asOf, isWhole := h.keptSince(since)
	if isWhole {
		return changed, asOf, nil
	}
	err := h.asking.Enter(ctx)
	if err != nil {
		return nil, 0, err
	}
	defer h.asking.Leave()
	changed, asOf, isWhole = h.keptSince(since)
	if isWhole {
		return changed, asOf, nil
	}
	return h.askStore(ctx, since-changesMargin.Milliseconds())
}

// keptSince reports whether the engine has all changes from a moment on.
func (h ruleHistory) keptSince(since int64) (changed pane.Changes, asOf int64, isWhole bool) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	for _, d := range h.recentChanges.found {
		if d.time > since {
			changed = changed.Merge(d.Changes...)
		}
	}
	return changed, h.asOf, h.recentChanges.since != 0 && h.recentChanges.since <= since
}

// askStore works without rounds too. If there have been any, its answer extends theirs into the past.
func (h ruleHistory) askStore(ctx context.Context, since int64) (pane.Changes, int64, error) {
	h.mu.RLock()
	era, hasCursors, asOf := h.era, h.completed > 0, h.asOf
	h.mu.RUnlock()
	asked := h.Now()
	changed, err := h.raw.ChangedWithin(ctx, asked.Sub(time.UnixMilli(since))+changesMargin)
	if err != nil {
		return nil, 0, fmt.Errorf("the raw store did not say what has been written: %w", err)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if !hasCursors || h.era != era {
		return changed, asked.UnixMilli(), nil
	}
	recent := &h.recentChanges
	recent.found = append(recent.found, datedChanges{cmp.Or(recent.since, asked.UnixMilli()), changed})
	recent.since = since
	return changed, asOf, nil
}

func (h ruleHistory) Losses(ctx context.Context) (ruler.Losses, error) {
	logs, err := h.raw.Losses(ctx)
	return lossesOf(logs), err
}

// lossesOf takes samples of any age to be from the epoch on, so that arithmetic on their times does not overflow.
func lossesOf(logs []header.Losses) (all ruler.Losses) {
	for _, log := range logs {
		all.Final = all.Final.Union(pane.Set(pane.Span{To: max(0, log.ForgottenBefore) - 1}))
		for _, gap := range log.Gaps {
			span := pane.Span{From: max(0, gap.From), To: gap.To}
			all.Gaps = append(all.Gaps, ruler.Gap{ID: gap.ID, Span: span, Found: gap.Written})
			switch {
			case gap.Final: // A sample that was sent ahead of its time, and lost, is in no recorded point.
				all.Final = all.Final.Union(pane.Set(pane.Span{From: span.From, To: min(gap.To, gap.Written)}))
			case !gap.Mended:
				all.Unmended = all.Unmended.Union(pane.Set(span))
			}
		}
	}
	return all
}
