package collector

import (
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

const (
	// tile is the most history pulled at once. Engines cut at the same times, so aggregators' caches serve all copies.
	tile = time.Hour
	// coarseTile has as many coarse panes as a tile has panes on the default grid.
	coarseTile = 6 * tile
)

// pastLane pulls the panes behind the live ones: the history of a new summary, and repairs.
type pastLane struct {
	*lane
	// pace is that of the bundles that the lane pulls.
	pace pace
	// deep means that the last batch was from before the newest tile.
	deep bool
	// lastDeepEmpty means that the last deep batch was wholly empty. What lies before it most likely is too,
	// as on a new fleet, so the next is not cut at a tile.
	lastDeepEmpty bool
}

func (c *Collector) startPastLanes(g *generation, class pull.Class) {
	for pace := range paces {
		for _, age := range []age{history, coarse, coarse, fine, fine} { // One is evaluated while the other is merged.
			l := &pastLane{lane: c.newLane(g, class, age), pace: pace}
			c.lanes.Go(func() { l.run(g.pulling) })
		}
	}
}

func (l *pastLane) run(ctx context.Context) {
	for ctx.Err() == nil {
		var batch []bundleFetch
		waiting, cancel := ctx, func() {}
		if len(l.retryAt) > 0 || (l.age == fine && l.stage() == staged) {
			waiting, cancel = context.WithTimeout(ctx, RetryAfter)
		}
		err := l.awaitThrottled(waiting, func() bool { batch = l.pick(); return len(batch) > 0 })
		cancel()
		if err == nil {
			l.pull(ctx, batch)
		}
	}
}

// pick begins the fetches of the next batch: one tile of what the lane's summaries lack. The caller holds the lock.
func (l *pastLane) pick() []bundleFetch {
	if l.completed == 0 {
		return nil
	}
	stage := l.stage()
	l.endRests()
	if l.age == fine && stage == staged && time.Now().Before(l.generation.firstPassDue) {
		return nil
	}
	bundles := l.unfinishedOf(l.generation, l.class)
	needs := map[*ledger]pane.Spans{}
	var all, stale pane.Spans
	for _, b := range bundles {
		for _, ledger := range b.ledgers {
			if l.isResting(ledger) || b.pace != l.pace || l.awaitsNewest(ledger) {
				continue
			}
			if lacks := l.lacks(b, ledger, stage); len(lacks) > 0 {
				needs[ledger] = lacks
				all = all.Union(lacks)
				stale = stale.Union(lacks.Intersect(spansOf(ledger.stale)))
			} else if l.age >= coarse {
				ledger.problem[l.age] = nil // Another lane has brought the panes, and this one may never pull again.
			}
		}
	}
	if len(all) == 0 || l.holdsBack(l.priority()) {
		return nil
	}
	// A tile may cut the span of a pane whose time lies in the next, and so lack nothing itself.
	for len(all) > 0 {
		window := l.nextTile(all, stale, stage == staged || l.age != history)
		if batch := l.beginBatch(bundles, needs, window, l.batchBytes); len(batch) > 0 {
			return batch
		}
		all, stale = all.Subtract(pane.Set(window)), stale.Subtract(pane.Set(window))
	}
	return nil
}

// nextTile chooses the history to pull, of all that is lacking. Stale panes come first, and then the newest.
//
// But time and late samples keep adding to those, and on a large fleet faster than one batch goes round.
// So every other batch is from further back. A new generation's history does not grow, and is pulled straight back.
func (l *pastLane) nextTile(all, stale pane.Spans, straight bool) pane.Span {
	width := tile
	if l.age == coarse {
		width = coarseTile
	}
	tileOf := func(span pane.Span) pane.Span {
		return pane.Span{From: pane.Grid{width.Milliseconds()}.Floor(span.To-1) + 1, To: span.To}
	}
	newest := tileOf(pane.Span{To: l.through - pull.Recent.Milliseconds()})
	older := all.Intersect(pane.Set(pane.Span{From: all[0].From, To: newest.From - 1}))
	l.deep = len(older) > 0 && (straight || !l.deep || all.Hull().To < newest.From && len(stale) == 0)
	switch {
	case l.deep && l.lastDeepEmpty:
		return older.Hull()
	case l.deep:
		return tileOf(older.Hull())
	case len(stale) > 0:
		return tileOf(stale.Hull())
	}
	return tileOf(all.Hull())
}

// priority returns the priority of the lane's pulls. The history of a generation that serves matters more than
// that of a staged one, since queries already need it.
func (l *pastLane) priority() schedule.Priority {
	switch stage := l.stage(); {
	case l.generation.track == plan.Small: // An edit must not wait for a fold.
		return schedule.Repair
	case l.age == fine, l.generation.track == plan.Auto && stage != whole:
		return schedule.Background
	case stage == staged:
		return schedule.History
	}
	return schedule.Repair
}

// pull brings a batch in, and ends its fetches.
func (l *pastLane) pull(ctx context.Context, batch []bundleFetch) {
	began := time.Now()
	var reflected pull.Reflected
	l.bring(ctx, batch, l.priority(), &reflected)
	isEmpty := true
	l.mu.Lock()
	if l.age != fine {
		l.awaitFirstPass(time.Since(began))
	}
	for _, c := range batch {
		results := resultsOf(c.parts)
		c.bundle.pace = c.bundle.pace.after(results, l.deep)
		isEmpty = isEmpty && !slices.ContainsFunc(results, func(r pull.Result) bool { return !r.Empty() })
	}
	l.mu.Unlock()
	if l.deep {
		l.lastDeepEmpty = isEmpty
	}
	l.land(batch, reflected.Positions(), func(f *paneFetch) bool { return len(l.lacks(f.ledger.bundle, f.ledger, l.stage())) == 0 })
	l.store.Spill() // No lock is held, so live panes never wait for the disk.
}
