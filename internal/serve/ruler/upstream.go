package ruler

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// mendInputs mends the recorded points that a rule reads in a span, whichever engines run their groups.
// A page waits for this, so it takes no turn among the other mends, and is never paused.
func (r *Ruler) mendInputs(ctx context.Context, d *definition, s *spec, span pane.Span) error {
	inputs := d.lineage.outputs.recordersReadBy(s)
	if len(inputs) == 0 {
		return nil
	}
	tasks := r.tasksFor(ctx, d.lineage.outputs.needs(s, span, inputs), inputs)
	if len(tasks) == 0 {
		return nil
	}
	losses, err := r.lossesAfter(ctx, time.Now().Add(-tick))
	if err != nil {
		return err
	}
	var failure error
	err = r.mends.sizes.inParts(tasks, func(part mendPart) error {
		ctx, release := r.charged(ctx)
		defer release()
		m, err := r.beginMend(ctx, part, losses)
		if err != nil {
			return err
		}
		for _, t := range part.tasks {
			m.prepare(ctx, t)
			m.evaluate(ctx, t)
		}
		m.finish(ctx)
		for _, t := range part.tasks {
			failure = cmp.Or(failure, t.err, t.hindrance)
		}
		return nil
	})
	return cmp.Or(err, failure)
}

// need is the times of a recording rule that an alert reads.
type need struct {
	// all reaches back as far as the windows on the way do. From newest on, it has the last point before each time that is judged.
	all    pane.Span
	newest int64
}

// needs returns those of a rule's inputs, which come in the order of recordersReadBy.
func (o outputs) needs(reader *spec, span pane.Span, inputs []*recorder) map[*recorder]need {
	needs := map[*recorder]need{}
	passOn := func(s *spec, own need) {
		for _, w := range o.recordersOf(s) {
			_, longest := w.intervals()
			known, isKnown := needs[w]
			if !isKnown {
				known = own
			}
			known.all.From, known.newest = min(known.all.From, own.all.From-s.reach), min(known.newest, own.newest-longest)
			needs[w] = known
		}
	}
	passOn(reader, need{span, span.From})
	for _, w := range slices.Backward(inputs) {
		for _, v := range w.versions {
			passOn(v.spec, needs[w])
		}
	}
	return needs
}

// tasksFor always takes the newest times of each need, since no round may have told of their samples yet.
// It takes the older ones only if their own group has yet to mend them.
func (r *Ruler) tasksFor(ctx context.Context, needs map[*recorder]need, inputs []*recorder) (tasks []*task) {
	groups := map[*definition]time.Time{}
	for _, w := range inputs {
		groups[w.newest()] = time.Time{}
	}
	progress, mended := r.askProgress(ctx, groups), int64(math.MaxInt64)
	for _, w := range inputs {
		mended = min(mended, progress[w.key].Mended)
	}
	changed := pane.OfAll(pane.Span{To: r.env.Now().UnixMilli()})
	if mended > 0 {
		if known, _, err := r.env.History.ChangesSince(ctx, mended); err == nil {
			changed = known
		}
	}
	for _, w := range inputs {
		shortest, _ := w.intervals()
		horizon, n := r.env.Now().Add(-w.newest().settle).UnixMilli(), needs[w]
		stale := w.reading(changed).Union(pane.Set(pane.Span{From: min(mended, n.newest), To: horizon}))
		stale = stale.Union(w.approximate(w.exactFrom(mended)))
		oldest := max(w.since(), min(n.newest, max(n.all.From, n.all.To-mendSteps*shortest)))
		stale = stale.Intersect(pane.Set(pane.Span{From: oldest, To: min(n.all.To, horizon, w.until())}))
		if len(stale) > 0 {
			tasks = append(tasks, &task{recorder: w, span: stale.Hull(), horizon: horizon, isAwaited: true})
			changed = append(slices.Clip(changed), pane.Change{Spans: stale, Metrics: pane.MetricsOf(w.metric)})
		}
	}
	return tasks
}
