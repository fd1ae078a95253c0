package ruler

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// So many of a rule's selectors, and of the series of each, stand for the rest.
const sampledInputs, sampledSeries = 16, 2048

// writersOf returns the rules that may write what one selector of a rule reads.
func (o outputs) writersOf(selector []*labels.Matcher) []output {
	return slices.DeleteFunc(slices.Clone(o.allowedBy(selector)), func(w output) bool { return slices.ContainsFunc(selector, w.spec.neverMatches) })
}

// inputsOf returns the selectors by which a rule reads what hosts send, by itself or through other rules.
func (o outputs) inputsOf(reader *spec) (inputs []pane.Selector) {
	seen := map[string]bool{}
	for queue := []*spec{reader}; len(queue) > 0 && len(inputs) < sampledInputs; queue = queue[1:] {
		for _, selector := range queue[0].selectors {
			text := fmt.Sprint(selector)
			if seen[text] {
				continue
			}
			seen[text] = true
			writers := o.writersOf(selector)
			if len(writers) == 0 {
				inputs = append(inputs, selector)
			}
			for _, w := range writers[:min(len(writers), sampledInputs)] {
				queue = append(queue, w.spec)
			}
		}
	}
	return inputs
}

// markPaging notes that a page depends on a rule, and so on those that it reads.
func (o outputs) markPaging(rule output) {
	if rule.group.paging[rule.spec.id] {
		return
	}
	rule.group.paging[rule.spec.id] = true
	for _, selector := range rule.spec.selectors {
		for _, w := range o.writersOf(selector) {
			o.markPaging(w)
		}
	}
}

// readSeries returns, by host, how some series stood at the end of a read.
func readSeries(ctx context.Context, fleet Fleet, read Read) (map[plan.Source][]pulse, error) {
	series := map[plan.Source][]pulse{}
	if len(read.Sources) == 0 {
		return series, nil
	}
	err := fleet.Read(ctx, read, func(host plan.Source, s storage.Series) error {
		p, err := pulseOfSeries(s, read.From, read.To)
		if !p.last.IsZero() {
			series[host] = append(series[host], p)
		}
		return err
	})
	return series, err
}

// sentSeries selects those that no rule writes.
func (r *Ruler) sentSeries() (pane.Selector, error) {
	names := []string{noteMetric}
	for _, s := range specsIn(r.definitions()) {
		for _, metric := range s.metrics() {
			names = append(names, regexp.QuoteMeta(metric))
		}
	}
	slices.Sort(names)
	unwritten, err := labels.NewMatcher(labels.MatchNotRegexp, model.MetricNameLabel, strings.Join(slices.Compact(names), "|"))
	return pane.Selector{unwritten}, err
}
