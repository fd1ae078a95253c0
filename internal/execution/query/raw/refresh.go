package raw

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// A panel that refreshes asks for nearly the same panes again. They are kept with a mark of the writes that they reflect, and
// the next request asks the shards what has changed since. So it still has no lag, and evaluates only what is new or changed.
// That call fails if the store has lost a write that the mark stands for, and then no pane is used again.

const (
	// minCachedPanes is the number of panes below which evaluating them costs no more than asking what has changed.
	minCachedPanes = 16
	// minCachedPaneAge is how old a pane must be for samples that are on time not to change it. Newer ones are not kept, so they
	// are asked for while the changes are, and most refreshes take one round trip.
	minCachedPaneAge = minute
	// changesWait is how long a refresh waits for the changes once it has the new panes. A newly paused agent can hold them up for seconds.
	changesWait = 250 * time.Millisecond
)

// cachedPanes is the panes of an earlier fleetQuery. It is immutable.
type cachedPanes struct {
	mark  pull.Mark
	panes []summary.Unstored
	via   Via
	most  int64
}

// cachedPanesOf returns what is kept of q, if that is most of it.
func (f *fleetEvaluation) cachedPanesOf(q *fleetQuery) *cachedPanes {
	k, ok := f.attempt.router.paneCache.Get(q.name)
	if !ok || f.onlySources != nil || 2*q.missingFrom(k).Length() > q.times().Length() {
		return nil
	}
	return k
}

// missingFrom returns the times at which k lacks a pane that q needs.
func (q *fleetQuery) missingFrom(k *cachedPanes) pane.Spans {
	var missing []pane.Span
	for i, s := range q.plan.Summaries {
		for _, t := range s.Grid.Times(q.needs[i]) {
			if k.panes[i][t].Block == nil {
				missing = append(missing, q.timesOf(i, s.Grid.Snap(pane.Span{From: t, To: t})))
			}
		}
	}
	return pane.Set(missing...)
}

// refresh fills q with its new panes and with those of k that still hold. It returns the times that are left to ask for.
func (f *fleetEvaluation) refresh(ctx context.Context, q *fleetQuery, k *cachedPanes, charged *memory.Charge) (pane.Spans, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	touched, fleet := make(chan pane.Spans, 1), f.fleet.marker()
	go func() {
		changes, err := fleet.ChangedSince(ctx, k.mark)
		var times pane.Spans
		for i, s := range q.plan.Summaries {
			for _, span := range s.Touched(changes) {
				times = times.Union(pane.Set(q.timesOf(i, span.Intersect(q.needs[i]))))
			}
		}
		if err != nil {
			times = q.times()
		}
		touched <- times
	}()
	fresh := q.missingFrom(k)
	q.most = k.most
	if err := f.ask(ctx, q, fresh, charged); err != nil {
		return nil, err
	}
	stale := q.times()
	select {
	case stale = <-touched:
	case <-time.After(changesWait):
	}
	for _, span := range q.times().Subtract(fresh).Subtract(stale) {
		for i, s := range q.plan.Summaries {
			for _, t := range s.Grid.Times(q.within(i, span)) {
				q.panes[i][t], q.via = k.panes[i][t], q.via|k.via
				f.result.Stats.Reused++
			}
		}
	}
	return stale.Subtract(fresh), nil
}

// cachePanes remembers the panes of q that are past minCachedPaneAge. Those of only some agents are not kept: a later request may know of more that hold its series.
func (f *fleetEvaluation) cachePanes(q *fleetQuery) {
	if f.onlySources != nil {
		return
	}
	const entryBytes = 48
	k, blocks := &cachedPanes{mark: f.fleet.marker().Mark(), via: q.via, most: q.most}, map[*summary.Block]bool{}
	bytes, panes := int64(256+len(q.name)), 0
	for i, s := range q.plan.Summaries {
		k.panes = append(k.panes, summary.Unstored{})
		for t, held := range q.panes[i] {
			if t-s.Shift > f.query.Arrival-minCachedPaneAge {
				continue
			}
			k.panes[i][t], panes = held, panes+1
			if !blocks[held.Block] {
				blocks[held.Block], bytes = true, bytes+held.Block.Bytes()
			}
		}
	}
	bytes += int64(entryBytes * panes)
	if panes >= minCachedPanes && bytes <= int64(f.attempt.router.limits.CacheBytes/2) {
		f.attempt.router.paneCache.Put(q.name, k, int(bytes))
	}
}
