package ruler

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// A gap takes recorded points as well as samples. They return only after the samples have, and so after the gap's own warning.
// A group's mark passes a gap once the group, and all that it reads, have been mended for it. Until then every engine warns.

// isPassed reports whether the mends that took in all before some moment have dealt with the gap. They may have heard of it late.
func (g Gap) isPassed(mended int64) bool {
	return mended > g.Found+(goneAfter+clocksWithin).Milliseconds()
}

// hasPassed reports whether the group's mark has passed a gap. The mark trails the present by the group's offset.
func (l *lineage) hasPassed(gap Gap, mended int64) bool {
	return gap.isPassed(mended + l.newest().settle.Milliseconds())
}

// gapsAfter returns the gaps that may have taken points of the group, and that the mends up to some moment have not dealt with.
func (l *lineage) gapsAfter(mended int64, losses Losses, now time.Time) []Gap {
	return slices.DeleteFunc(slices.Clone(losses.Gaps), func(gap Gap) bool {
		isSpared := gap.Found < l.versions[0].installed.Since || l.newest().hasEnded() && l.newest().installed.Until+l.lookback() < l.takenBy(gap).From
		return isSpared || l.hasPassed(gap, mended) || now.Sub(time.UnixMilli(gap.Found)) > rulegroup.MendedFor
	})
}

// awaitInputs returns a moment by which the groups that this one reads had their points back. It is false if they are yet to.
func (m *mender) awaitInputs(ctx context.Context, l *lineage, losses Losses) (since int64, areBack bool) {
	r, inputs := m.ruler, map[*definition]time.Time{}
	for _, w := range l.newest().writers {
		if w.depth < l.newest().depth && len(w.lineage.recorders) > 0 { // One group of a cycle goes first.
			inputs[w] = time.Time{}
		}
	}
	if l.ofAlerts || len(inputs) == 0 || len(l.gapsAfter(m.through.Load(), losses, r.env.Now())) == 0 {
		return 0, true
	}
	progress := r.askProgress(ctx, inputs)
	now := r.env.Now()
	for w := range inputs {
		if len(w.lineage.gapsAfter(progress[w.key].tried(), losses, now)) > 0 {
			return 0, false
		}
	}
	r.awaitRound(ctx, now)
	return now.UnixMilli(), true
}

// refills is what an engine knows of all groups' return from gaps.
type refills struct {
	holes atomic.Pointer[[]query.Hole]
	// gate guards best, which has the furthest that each group is known to have come, by key.
	gate await.Gate
	best map[string]progress
}

// Holes returns the recorded points that gaps may have taken, and that are not known to be back.
func (r *Ruler) Holes() []query.Hole {
	if holes := r.mends.refills.holes.Load(); holes != nil {
		return *holes
	}
	return nil
}

// followRefills keeps Holes up to date until ctx ends. While all is well, it asks the store only once a minute.
func (r *Ruler) followRefills(ctx context.Context) {
	var asked, ableSince time.Time
	for await.Sleep(ctx, tick) {
		v := r.currentView()
		if r.unmendedGap() == "" && len(r.Holes()) == 0 && v.ableSince.Equal(ableSince) && time.Since(asked) < mendEvery {
			continue
		}
		_, err := r.findHoles(ctx, goneAfter)
		if err == nil {
			asked, ableSince = time.Now(), v.ableSince
		}
	}
}

// Refilling says which group is yet to record again the points that a gap has taken, or returns "".
// It leaves out the times whose queries keep failing.
func (r *Ruler) Refilling(ctx context.Context) string {
	awaited, err := r.findHoles(ctx, 0)
	switch {
	case err != nil:
		return fmt.Sprintf("the raw store does not say whether it has lost recorded points: %v", err)
	case len(awaited) > 0:
		return fmt.Sprintf("the rule group %q and %d others are yet to record again the points that a gap has taken", awaited[0].newest().Name, len(awaited)-1)
	}
	return ""
}

// findHoles sets Holes, by the store's losses of up to some age. It returns the groups that have times yet to try.
func (r *Ruler) findHoles(ctx context.Context, age time.Duration) (awaited []*lineage, _ error) {
	known, now := &r.mends.refills, r.env.Now()
	lineages := slices.DeleteFunc(slices.Clone(r.lineages()), func(l *lineage) bool { return l.ofAlerts || l.isOver(now) })
	if len(lineages) == 0 {
		known.holes.Store(nil)
		return nil, nil
	}
	err := known.gate.Enter(ctx)
	if err != nil {
		return nil, err
	}
	defer known.gate.Leave()
	losses, err := r.lossesAfter(ctx, time.Now().Add(-age))
	if err != nil {
		return nil, err
	}
	behind, best := map[*definition]time.Time{}, map[string]progress{}
	for _, l := range lineages {
		best[l.key] = known.best[l.key]
		if len(l.gapsAfter(best[l.key].Mended, losses, now)) > 0 {
			behind[l.newest()] = time.Time{}
		}
	}
	for key, told := range r.askProgress(ctx, behind) {
		best[key] = progress{Mended: max(best[key].Mended, told.Mended), Tried: max(best[key].Tried, told.Tried)}
	}
	byMetric := map[string]query.Hole{}
	for _, l := range lineages {
		for _, gap := range l.gapsAfter(best[l.key].Mended, losses, now) {
			l.addHoles(byMetric, gap)
		}
		if len(l.gapsAfter(best[l.key].tried(), losses, now)) > 0 {
			awaited = append(awaited, l)
		}
	}
	known.best = best
	known.holes.Store(new(slices.Collect(maps.Values(byMetric))))
	return awaited, nil
}

// addHoles widens the hole of each of the group's metrics to cover a gap.
func (l *lineage) addHoles(byMetric map[string]query.Hole, gap Gap) {
	for _, r := range l.recorders {
		times := l.takenBy(gap).Intersect(pane.Span{From: r.since(), To: r.until()})
		if times.Empty() {
			continue
		}
		if other, isKnown := byMetric[r.metric]; isKnown {
			times = pane.Set(times, other.Span).Hull()
		}
		byMetric[r.metric] = query.Hole{Metric: r.metric, Span: times}
	}
}
