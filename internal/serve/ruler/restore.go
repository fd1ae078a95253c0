package ruler

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
)

// restoreWithin is how old the state of an alert may be, and still be restored. It is Prometheus's default.
const restoreWithin = time.Hour

// restore brings the group to the state in which its last engine left it, ahead of an evaluation.
func (g *group) restore(ctx context.Context, at time.Time) error {
	stored, err := g.readStates(ctx, at)
	if err != nil {
		return err
	}
	for _, r := range g.rules {
		if r.alerting != nil {
			err = r.restoreAlerts(ctx, stored[r.id])
			if err != nil {
				return err
			}
			continue
		}
		// The store does not say which rule wrote a series, so the previous evaluation is repeated. If that fails,
		// a series that ends just now is left to PromQL's lookback, as after a restart of Prometheus.
		previous, _ := r.Eval(ctx, 0, at.Add(-g.interval), g.asker(r), nil, g.Limit)
		for _, sample := range previous {
			r.written.add(sample.Metric)
		}
	}
	return nil
}

// storedAlert is the last sample of a series of stateMetric that has not ended.
type storedAlert struct {
	series         labels.Labels
	activeAt, seen time.Time
}

// readStates returns the alerts that the store has as active, by the id of their rule.
func (g *group) readStates(ctx context.Context, at time.Time) (map[string][]storedAlert, error) {
	var ids []string
	for _, r := range g.rules {
		if r.alerting != nil {
			ids = append(ids, r.id)
		}
	}
	stored := map[string][]storedAlert{}
	if len(ids) == 0 {
		return stored, nil
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	ctx, release := g.ruler.charged(ctx)
	defer release()
	last := g.justBeforeNext(at).UnixMilli()
	querier, err := g.ruler.env.Store.Querier(at.Add(-restoreWithin-g.interval).UnixMilli(), last)
	if err != nil {
		return nil, err
	}
	defer querier.Close()
	set := querier.Select(ctx, false, nil,
		labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, stateMetric),
		labels.MustNewMatcher(labels.MatchRegexp, ruleLabel, strings.Join(ids, "|")))
	for set.Next() {
		var seen int64
		var activeAt float64
		samples := set.At().Iterator(nil)
		for samples.Next() == chunkenc.ValFloat && samples.AtT() <= last {
			seen, activeAt = samples.At()
		}
		if samples.Err() != nil {
			return nil, samples.Err()
		}
		if seen != 0 && !value.IsStaleNaN(activeAt) {
			series := set.At().Labels().Copy()
			id := series.Get(ruleLabel)
			stored[id] = append(stored[id], storedAlert{series, time.Unix(int64(activeAt), 0).UTC(), time.UnixMilli(seen).UTC()})
		}
	}
	return stored, set.Err()
}

// restoreAlerts takes up the stored alerts. Those that fire here stay too, so that the next evaluation resolves them if it must.
func (r *rule) restoreAlerts(ctx context.Context, stored []storedAlert) error {
	a := r.alerting
	seen := a.tracked
	var restored []*rules.Alert
	for _, s := range stored {
		own := labels.NewBuilder(s.series).Del(model.MetricNameLabel, ruleLabel).Labels()
		alert := &rules.Alert{State: rules.StatePending, Labels: own, ActiveAt: s.activeAt, Value: math.NaN()}
		if s.seen.Sub(s.activeAt) >= a.tracker.HoldDuration() {
			alert.State, alert.FiredAt = rules.StateFiring, s.activeAt.Add(a.tracker.HoldDuration())
		}
		restored = append(restored, alert)
		r.written.add(s.series)
		r.written.add(labels.NewBuilder(own).Set(model.MetricNameLabel, alertsMetric).Set("alertstate", alert.State.String()).Labels())
		if s.seen.After(seen) {
			seen = s.seen
		}
	}
	// Annotations are not stored. These stand in until the rule's result has the alert again.
	expanded, err := a.expand(ctx, seen, answering(restored), labels.EmptyLabels(), 0)
	if err != nil {
		return err
	}
	described := byLabels(slices.Concat(restored, expanded, a.tracker.ActiveAlerts()))
	active := byLabels(a.firing())
	for _, alert := range restored {
		key := alert.Labels.Hash()
		alert.Annotations, alert.Value = described[key].Annotations, described[key].Value
		active[key] = alert
	}
	return a.seed(ctx, seen, slices.Collect(maps.Values(active)))
}

// inherit takes over the state of the group's earlier definition, and returns the rules that it no longer has.
func (g *group) inherit(ctx context.Context, old *group) (removed []*rule) {
	g.attempted, g.evaluated = old.attempted, old.evaluated
	byID := map[string]*rule{}
	for _, r := range g.rules {
		byID[r.id] = r
	}
	for _, before := range old.rules {
		r := byID[before.id]
		if r == nil {
			removed = append(removed, before)
			continue
		}
		r.written = before.written
		if r.alerting != nil {
			_ = r.alerting.seed(ctx, before.alerting.tracked, before.alerting.tracker.ActiveAlerts()) // It fails only for alerts with the same labels.
		}
	}
	return removed
}

// end returns when the series of removed rules end. That is before the next evaluation, in case they are put back.
func (g *group) end() time.Time {
	now := g.ruler.env.Now()
	return slices.MinFunc([]time.Time{now, g.justBeforeNext(g.due(now))}, time.Time.Compare)
}

func (g *group) justBeforeNext(at time.Time) time.Time { return at.Add(g.interval - time.Millisecond) }

// retire resolves the alerts, and ends the series, of rules that were removed.
func (r *Ruler) retire(ctx context.Context, removed []*rule, end time.Time) {
	out := newBatch(r, end)
	for _, gone := range removed {
		if gone.alerting != nil {
			gone.alerting.resolveAll(ctx)
		} else {
			r.spareSuccessors(ctx, gone, end)
		}
		out.add(gone, nil)
	}
	out.flush(ctx)
}

// spareSuccessors keeps a removed recording rule from ending the series that an installed one with its name and labels gives,
// as when its group is renamed. They would be absent until that one's next evaluation.
func (r *Ruler) spareSuccessors(ctx context.Context, gone *rule, end time.Time) {
	ask := func(ctx context.Context, text string, at time.Time) (promql.Vector, error) {
		return r.ask(ctx, query.Request{Query: text, Start: at.UnixMilli(), End: at.UnixMilli(), MaxLag: query.DefaultMaxLag})
	}
	for _, d := range r.definitions() {
		for i, text := range d.Rules {
			if text.Record != gone.Name() || !labels.Equal(d.labelsOf(text), gone.Labels()) {
				continue
			}
			_ = guard.Run(func() error { // A rule that fails gives no series.
				given, err := r.newRules(d)[i].Eval(ctx, 0, d.due(end), ask, nil, d.Limit)
				for _, sample := range given {
					delete(gone.written, string(sample.Metric.Bytes(nil)))
				}
				return err
			})
		}
	}
}
