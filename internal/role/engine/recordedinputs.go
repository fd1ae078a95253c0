package engine

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/serve/ruler"
)

// A rule records punctually from whatever has arrived, so no source is ever behind with a recorded metric.
// An answer that reads one lacks a lost region all the same, and so it also warns of the outages of the rule's inputs.

// recordedInputs has the selectors that installed rules read, by the metric that they record and then by owner.
type recordedInputs struct {
	mu       sync.RWMutex
	byMetric map[pane.Metric]map[string][]pane.Selector
}

// followRecordedInputs keeps them up to date until ctx ends.
func (e *Engine) followRecordedInputs(ctx context.Context) {
	changed := func(kept controlapi.Kept) {
		versions, _ := kept.Versions() // followRules logs an install that cannot be read.
		inputs := map[pane.Metric][]pane.Selector{}
		for _, version := range rulegroup.Current(versions) {
			for _, rule := range rulegroup.Outputs(version.RuleGroup) {
				if rule.IsAlert {
					continue
				}
				for _, input := range rule.Inputs() {
					inputs[pane.MetricOf(rule.Name)] = append(inputs[pane.MetricOf(rule.Name)], input.Selector)
				}
			}
		}
		e.recorded.set(kept.Owner, inputs)
	}
	e.followInstalls(ctx, changed, func(owner string) { e.recorded.set(owner, nil) })
}

func (r *recordedInputs) set(owner string, inputs map[pane.Metric][]pane.Selector) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byMetric == nil {
		r.byMetric = map[pane.Metric]map[string][]pane.Selector{}
	}
	for metric, byOwner := range r.byMetric {
		delete(byOwner, owner)
		if len(byOwner) == 0 {
			delete(r.byMetric, metric)
		}
	}
	for metric, selectors := range inputs {
		if r.byMetric[metric] == nil {
			r.byMetric[metric] = map[string][]pane.Selector{}
		}
		r.byMetric[metric][owner] = selectors
	}
}

// of returns what the rules behind some selectors read, through any number of rules. A metric that hundreds of rules record,
// as Sloth's do, would make every answer slow, so past mostInputs `up` stands for them.
func (r *recordedInputs) of(selectors []pane.Selector) (inputs []pane.Selector) {
	const mostInputs = 32
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.byMetric) == 0 {
		return nil
	}
	var followed pane.Metrics
	for open := slices.Clip(selectors); len(open) > 0; open = open[1:] {
		for _, metric := range open[0].Metrics() {
			if r.byMetric[metric] == nil || slices.Contains(followed, metric) {
				continue
			}
			followed = append(followed, metric)
			for _, owner := range slices.Sorted(maps.Keys(r.byMetric[metric])) {
				read := r.byMetric[metric][owner]
				if len(inputs)+len(read) > mostInputs {
					return []pane.Selector{ruler.UpSeries}
				}
				inputs, open = append(inputs, read...), append(open, read...)
			}
		}
	}
	return inputs
}

// withOutagesOf returns a count with the outages of another, for the regions that it does not name.
func withOutagesOf(count, ofInputs census.Count) census.Count {
	named := count.Outages
	for _, outage := range ofInputs.Outages {
		if !slices.ContainsFunc(named, func(o census.Outage) bool { return o.Region == outage.Region }) {
			count.Outages = append(slices.Clip(count.Outages), outage)
		}
	}
	return count
}

// mayHaveOutages reports whether some inputs are worth a count of their own. In health they are not.
func (e *Engine) mayHaveOutages(inputs []pane.Selector, at, asOf int64) bool {
	if len(inputs) == 0 {
		return false
	}
	newest := e.collector.CensusAt(math.MaxInt64)
	return newest.Outdated(inputs, at, asOf) || len(newest.Count(at, inputs...).Outages) > 0
}
