package ruler

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/pellucid-freight/terrace/internal/platform/guard"
)

// A recorded point cannot be changed. So after a break a rule postpones the times for which it has laggards, and records
// them in order once those have caught up. A rule that a page depends on postpones only the series that they bear on.

const (
	// postponeFor is the longest that a time may wait. Until then a quick rule's last point is within the lookback.
	postponeFor = 3 * time.Minute
	// retryEvery is how often a slow group tries its postponed times between evaluations.
	retryEvery = 5 * time.Second
)

func (g *group) evaluateRecording(ctx context.Context, r *rule, out *batch, writers hindrances) error {
	if !g.paging[r.spec.id] {
		r.postponed = append(r.postponed, out.at)
		return g.recordPostponed(ctx, r, out, writers)
	}
	lagging := g.awaitedBy(ctx, r, out.at, writers)
	failure := g.recordPostponed(ctx, r, out, writers)
	if len(lagging) == 0 {
		return cmp.Or(g.record(ctx, r, out, nil), failure)
	}
	err := g.record(ctx, r, out, func(host Host) bool { return !lagging.bearOn(host) })
	if err != nil {
		return err
	}
	r.postponed, r.omitted[out.at.UnixMilli()] = append(r.postponed, out.at), lagging
	return failure
}

// mayCatchUp reports whether a rule may take up another postponed time. A group that is short of time catches up by
// at least one in each evaluation.
func (g *group) mayCatchUp(done int) bool {
	return done < 2 || g.ruler.env.Now().Sub(g.began) < g.interval/2
}

// recordPostponed goes on until some time has to wait. That of the present batch is added to it, and others are stored at once.
func (g *group) recordPostponed(ctx context.Context, r *rule, present *batch, writers hindrances) error {
	for done := 0; len(r.postponed) > 0 && g.mayCatchUp(done); done++ {
		at := r.postponed[0]
		isShort := len(g.findLaggards(ctx, r, at)) > 0 || g.readsPostponed(r, at, writers)
		r.impatient = isShort && (r.impatient || present.at.Sub(at) >= postponeFor)
		if isShort && !r.impatient {
			g.ruler.setOutcome(r, nil)
			return nil
		}
		r.postponed = r.postponed[1:]
		if at.Equal(present.at) {
			return g.record(ctx, r, present, nil)
		}
		err := g.recordPast(ctx, r, at)
		if err != nil {
			return err
		}
	}
	return nil
}

// recordPast stores what the rule has yet to for a time that it had postponed.
func (g *group) recordPast(ctx context.Context, r *rule, at time.Time) error {
	var isWanted func(Host) bool
	if lagging := r.omitted[at.UnixMilli()]; lagging != nil {
		isWanted = lagging.bearOn
	}
	delete(r.omitted, at.UnixMilli())
	g.writesBefore = later(g.writesBefore, g.ruler.env.Fleet.Census().Taken)
	if g.paging[r.spec.id] {
		// It has recorded a part of this time and of later ones. So a stored point does not show that the time is
		// whole, and a series that ends here may be open again.
		takenOver, open := r.takenOver, maps.Clone(r.written)
		r.takenOver = false
		defer func() {
			r.takenOver = takenOver
			maps.Copy(r.written, open)
		}()
	}
	out := newBatch(g.ruler, at)
	err := g.record(ctx, r, out, isWanted)
	out.flush(ctx)
	return err
}

// retryPostponed records what no longer has to wait, after the group's evaluation for a time.
func (g *group) retryPostponed(ctx context.Context, last, ableSince time.Time) {
	defer g.notePostponed()
	ctx, release := g.ruler.charged(g.scheduled(ctx))
	defer release()
	writers := g.awaitWriters(ctx, last, ableSince)
	present := newBatch(g.ruler, g.ruler.env.Now().Add(-g.settle))
	for _, r := range g.rules {
		if !r.owesPoints() {
			continue
		}
		err := guard.Run(func() error { return g.recordPostponed(ctx, r, present, writers) })
		if err != nil && ctx.Err() == nil {
			g.ruler.setOutcome(r, err)
		}
	}
	present.flush(ctx)
}

// owesPoints reports whether it is a recording rule with postponed times.
func (r *rule) owesPoints() bool { return r.alerting == nil && len(r.postponed) > 0 }

// record adds the rule's result to a batch: the series of the hosts that are wanted, or all if isWanted is nil.
func (g *group) record(ctx context.Context, r *rule, out *batch, isWanted func(Host) bool) error {
	at := out.at
	samples, err := r.Eval(ctx, 0, at, g.ruler.asker(g.definition, r.spec, g.writesBefore), nil, g.Limit)
	if err != nil {
		return err
	}
	isRecorded := r.takenOver && g.restoreWritten(ctx, r, at, samples)
	r.takenOver = false
	if isRecorded {
		g.ruler.setOutcome(r, nil)
		return nil
	}
	g.ruler.inheritSeries(ctx, r)
	if isWanted != nil {
		return g.addSome(ctx, r, out, samples, isWanted)
	}
	if len(samples) == 0 { // Only a note will show that this time has been evaluated.
		r.doneUntil = later(r.doneUntil, at)
	}
	out.add(r, samples, nil)
	return nil
}

// readsPostponed reports whether a rule reads another that has yet to record some time up to at.
func (g *group) readsPostponed(r *rule, at time.Time, writers hindrances) bool {
	for writer, first := range writers.postponed {
		if !first.After(at) && r.spec.mayRead(writer) {
			return true
		}
	}
	return slices.ContainsFunc(g.rules, func(other *rule) bool {
		return other != r && other.owesPoints() && !other.postponed[0].After(at) && r.spec.mayRead(other.spec)
	})
}

// addSome is batch.add, but neither continues nor ends the series of hosts that are not wanted.
func (g *group) addSome(ctx context.Context, r *rule, out *batch, samples promql.Vector, isWanted func(Host) bool) error {
	var names []labels.Labels
	for _, sample := range samples {
		names = append(names, sample.Metric)
	}
	for _, name := range r.written {
		names = append(names, name)
	}
	hosts, err := g.ruler.env.Fleet.HostsOf(ctx, names)
	if err != nil {
		return err
	}
	var wanted promql.Vector
	spared := seriesSet{}
	for i, host := range hosts {
		switch isGiven := i < len(samples); {
		case isGiven && isWanted(host):
			wanted = append(wanted, samples[i])
		case !isGiven && !isWanted(host):
			spared.add(names[i])
		}
	}
	out.addSparing(r, wanted, spared)
	return nil
}
