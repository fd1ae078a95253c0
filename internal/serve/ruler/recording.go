package ruler

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

// A recorded point cannot be changed. So after a break a rule postpones the times for which it has laggards, and records
// them in order once those have caught up. A rule that a page depends on cannot afford that.

// postponeFor is the longest that a time may wait. Until then a rule's last point is within the lookback.
const postponeFor = 3 * time.Minute

func (g *group) evaluateRecording(ctx context.Context, r *rule, out *batch, writers hindrances) error {
	if g.paging[r.spec.id] || g.interval > quickInterval {
		r.impatient = true
	}
	r.postponed = append(r.postponed, out.at)
	// A group that is short of time catches up by one point in each evaluation.
	for done := 0; len(r.postponed) > 0 && (done < 2 || g.paging[r.spec.id] || g.ruler.env.Now().Sub(g.began) < g.interval/2); done++ {
		at, to := r.postponed[0], out
		if !at.Equal(out.at) {
			to = newBatch(g.ruler, at)
			g.writesBefore = later(g.writesBefore, g.ruler.env.Fleet.Census().Taken)
		}
		if out.at.Sub(at) >= postponeFor {
			r.impatient = true
		}
		waits, err := g.record(ctx, r, to, writers)
		if waits {
			g.ruler.setOutcome(r, nil)
			return nil
		}
		r.postponed = r.postponed[1:]
		if err != nil {
			return err
		}
		if to != out {
			to.flush(ctx)
		}
	}
	return nil
}

// record adds the rule's result to a batch, unless its time is to wait.
func (g *group) record(ctx context.Context, r *rule, out *batch, writers hindrances) (waits bool, _ error) {
	at := out.at
	lagging := g.findLaggards(ctx, r, at)
	isShort := len(lagging) > 0 || g.readsPostponed(r, at, writers)
	if isShort && !r.impatient {
		return true, nil
	}
	samples, err := r.Eval(ctx, 0, at, g.ruler.asker(g.definition, r.spec, g.writesBefore), nil, g.Limit)
	if err != nil {
		return false, err
	}
	r.impatient = isShort
	isRecorded := r.takenOver && g.restoreWritten(ctx, r, at, samples)
	r.takenOver = false
	if isRecorded {
		g.ruler.setOutcome(r, nil)
		return false, nil
	}
	g.ruler.inheritSeries(ctx, r)
	if len(lagging) > 0 && g.interval <= quickInterval {
		return false, g.addUnaffected(ctx, r, out, samples, lagging)
	}
	if len(samples) == 0 { // Only a note will show that this time has been evaluated.
		r.doneUntil = at
	}
	out.add(r, samples, nil)
	return false, nil
}

// readsPostponed reports whether a rule reads another that has yet to record some time up to at.
func (g *group) readsPostponed(r *rule, at time.Time, writers hindrances) bool {
	for writer, first := range writers.postponed {
		if !first.After(at) && r.spec.mayRead(writer) {
			return true
		}
	}
	return slices.ContainsFunc(g.rules, func(other *rule) bool {
		return other != r && len(other.postponed) > 0 && !other.postponed[0].After(at) && r.spec.mayRead(other.spec)
	})
}

// addUnaffected is batch.add, but neither continues nor ends the series that some laggards bear on.
func (g *group) addUnaffected(ctx context.Context, r *rule, out *batch, samples promql.Vector, lagging laggards) error {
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
	var unaffected promql.Vector
	spared := seriesSet{}
	for i, host := range hosts {
		switch isGiven := i < len(samples); {
		case isGiven && !lagging.bearOn(host):
			unaffected = append(unaffected, samples[i])
		case !isGiven && lagging.bearOn(host):
			spared.add(names[i])
		}
	}
	out.addSparing(r, unaffected, spared)
	return nil
}
