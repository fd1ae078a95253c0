package engine

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// A rule records punctually from whatever has arrived, so no source is ever behind with a recorded metric.
// An answer that reads one lacks a lost region all the same, and so it also warns of the outages of the rule's inputs.

// mostInputs is how many selectors an answer is checked by. Past that, one for all series stands for them.
const mostInputs = 32

// recordedInputs has the installed recording rules, by the metric that they record.
type recordedInputs struct {
	mu       sync.RWMutex
	byMetric map[pane.Metric][]recordingRule
}

type recordingRule struct {
	owner string
	// fixed has the values that its series can have of some labels, among them the name.
	fixed  map[string][]string
	inputs []rulegroup.Input
}

// followRecordedInputs keeps them up to date until ctx ends.
func (e *Engine) followRecordedInputs(ctx context.Context) {
	changed := func(kept controlapi.Kept) {
		versions, _ := kept.Versions() // followRules logs an install that cannot be read.
		var outputs []rulegroup.Output
		for _, version := range rulegroup.Current(versions) {
			outputs = append(outputs, rulegroup.Outputs(version.RuleGroup)...)
		}
		e.recorded.set(kept.Owner, outputs)
	}
	e.followInstalls(ctx, changed, func(owner string) { e.recorded.set(owner, nil) })
}

func (r *recordedInputs) set(owner string, outputs []rulegroup.Output) {
	next := map[pane.Metric][]recordingRule{}
	for _, output := range outputs {
		if output.IsAlert {
			continue
		}
		rule := recordingRule{owner: owner, fixed: map[string][]string{}, inputs: output.Inputs()}
		for _, m := range output.Selector() {
			if m.Type == labels.MatchEqual {
				rule.fixed[m.Name] = []string{m.Value}
			} else if values := m.SetMatches(); m.Type == labels.MatchRegexp && len(values) > 0 {
				rule.fixed[m.Name] = values
			}
		}
		next[pane.MetricOf(output.Name)] = append(next[pane.MetricOf(output.Name)], rule)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for metric, rules := range r.byMetric {
		for _, rule := range rules {
			if rule.owner != owner {
				next[metric] = append(next[metric], rule)
			}
		}
	}
	r.byMetric = next
}

// mayRead reports whether some selectors may read a recorded metric, by their names alone.
func (r *recordedInputs) mayRead(selectors []pane.Selector) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return len(r.byMetric) > 0 && slices.ContainsFunc(selectors, func(s pane.Selector) bool {
		metrics := s.Metrics()
		return len(metrics) == 0 || slices.ContainsFunc(metrics, func(metric pane.Metric) bool { return r.byMetric[metric] != nil })
	})
}

// of returns what the rules behind some selectors read, through any number of rules.
func (r *recordedInputs) of(selectors []pane.Selector) []pane.Selector {
	r.mu.RLock()
	defer r.mu.RUnlock()
	found := map[string]pane.Selector{}
	for open := slices.Clip(selectors); len(open) > 0; open = open[1:] {
		metrics := open[0].Metrics()
		if len(metrics) == 0 {
			metrics = slices.Collect(maps.Keys(r.byMetric))
		}
		for _, metric := range metrics {
			for _, rule := range r.byMetric[metric] {
				for _, input := range rule.inputsFor(open[0]) {
					if key := fmt.Sprint(input); found[key] == nil {
						found[key], open = input, append(open, input)
					}
				}
				if len(found) > mostInputs {
					return []pane.Selector{{}}
				}
			}
		}
	}
	var inputs []pane.Selector
	for _, key := range slices.Sorted(maps.Keys(found)) {
		inputs = append(inputs, found[key])
	}
	return inputs
}

// inputsFor returns the part of a rule's inputs that the series of a selector can depend on.
func (r recordingRule) inputsFor(selector pane.Selector) (inputs []pane.Selector) {
	var others []*labels.Matcher
	for _, m := range selector {
		if values, isFixed := r.fixed[m.Name]; !isFixed {
			others = append(others, m)
		} else if !slices.ContainsFunc(values, m.Matches) {
			return nil
		}
	}
	for _, input := range r.inputs {
		narrowed := slices.Clone(input.Selector)
		for _, m := range others {
			if input.Carried.Has(m.Name) && !slices.Contains(narrowed, m) {
				narrowed = append(narrowed, m)
			}
		}
		inputs = append(inputs, narrowed)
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

// inputsInOutage returns the inputs behind some selectors, unless no region can be lost. So in health they are not looked up.
func (e *Engine) inputsInOutage(selectors []pane.Selector, at, asOf int64) []pane.Selector {
	if !e.recorded.mayRead(selectors) {
		return nil
	}
	newest := e.collector.CensusAt(math.MaxInt64)
	if !newest.Outdated(selectors, at, asOf) && len(newest.Count(at, pane.Selector{}).Outages) == 0 {
		return nil
	}
	return e.recorded.of(selectors)
}
