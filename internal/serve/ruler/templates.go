package ruler

import (
	"context"
	"fmt"
	"regexp"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// An alert's labels tell it from others, so each open time needs them. Its annotations are made once an evaluation.

const (
	// leastAlertBytes is what an alert takes besides its labels and annotations.
	leastAlertBytes = 1200
	// sampleAlerts are enough to tell the size of all that a rule gives.
	sampleAlerts = 32
	// templateSampleBytes is about what a template makes of one sample of a query.
	templateSampleBytes = 1 << 10

	heldAnnotation = "terrace_held"
	heldText       = "Data is missing, so Terrace cannot tell whether this alert has ended."
)

// varyingTemplate matches at least the templates that can give one series different labels at different times.
var varyingTemplate = regexp.MustCompile(`(?s){{.*([vV]alue|query|now|\.\s*[-}|)])`)

// labeller makes the moments of one evaluation.
type labeller struct {
	*alerting
	ask   rules.QueryFunc
	limit int
	// known has the labels of each series' alert by the hash of the series. It is nil if they may vary.
	known map[uint64]labels.Labels
}

func (a *alerting) newLabeller(ask rules.QueryFunc, limit int) *labeller {
	l := &labeller{alerting: a, ask: rememberLast(ask), limit: limit, known: map[uint64]labels.Labels{}}
	a.text.Labels().Range(func(template labels.Label) {
		if varyingTemplate.MatchString(template.Value) {
			l.known = nil
		}
	})
	return l
}

// momentOf returns that of the rule's result. If its alerts are over the group's limit, or cannot fit, it has only those that
// are active, so that these can still end, and excess says why.
func (l *labeller) momentOf(ctx context.Context, at time.Time, result promql.Vector) (m moment, excess, _ error) {
	if l.limit > 0 && len(result) > l.limit {
		excess = fmt.Errorf("exceeded limit of %d with %d alerts", l.limit, len(result))
	} else {
		excess = l.allowance.cover(leastAlertBytes * int64(len(result)))
	}
	m, isActive := moment{at: at, found: map[uint64]*sighting{}}, map[uint64]bool{}
	if excess != nil {
		l.each(func(a *alert) { isActive[a.Labels.Hash()] = true })
	}
	if excess != nil && len(isActive) == 0 {
		return m, excess, nil
	}
	distinct := make(map[uint64]bool, len(result))
	for _, sample := range result {
		own, err := l.labelsOf(ctx, at, sample)
		if err != nil {
			return m, nil, err
		}
		if distinct[own.Hash()] {
			return m, nil, rules.ErrDuplicateAlertLabelSet
		}
		distinct[own.Hash()] = true
		// Alerts on series of stateMetric get the labels that they have in Prometheus, and merge if they are then alike.
		if own.Has(ruleLabel) {
			own = labels.NewBuilder(own).Del(ruleLabel).Labels()
		}
		if excess == nil || isActive[own.Hash()] {
			m.found[own.Hash()] = &sighting{Sample: sample, labels: own}
		}
	}
	return m, excess, nil
}

func (l *labeller) labelsOf(ctx context.Context, at time.Time, sample promql.Sample) (labels.Labels, error) {
	if own, isKnown := l.known[sample.Metric.Hash()]; isKnown {
		return own, nil
	}
	expanded, err := l.expand(ctx, at, sample, l.text.Labels(), labels.EmptyLabels(), l.ask)
	if err != nil {
		return labels.EmptyLabels(), err
	}
	if l.known != nil {
		l.known[sample.Metric.Hash()] = expanded.Labels
	}
	return expanded.Labels, nil
}

// annotate makes the annotations of the alerts that some paths leave active or have made fire. If they do not fit,
// it drops the paths of new alerts and leaves others their old annotations, and excess says why.
func (a *alerting) annotate(ctx context.Context, paths map[uint64]*path, ask rules.QueryFunc) (excess, _ error) {
	ask = rememberLast(ask)
	needed, expanded, count := a.bytes(), int64(0), 0
	for _, way := range paths {
		for _, shown := range way.shown() {
			if shown.seen == nil || excess != nil {
				continue
			}
			made, err := a.expand(ctx, shown.seenAt, shown.seen.Sample, labels.EmptyLabels(), a.text.Annotations(), ask)
			if err != nil {
				return nil, err
			}
			bytes := alertBytes(shown.Labels, made.Annotations)
			needed, expanded, count = needed+bytes, expanded+bytes, count+1
			if way.from != nil && shown == way.to {
				needed -= way.from.bytes()
			}
			excess = a.allowance.cover(needed)
			if excess == nil && count == sampleAlerts { // Rules that grew side by side would all run out together.
				excess = a.allowance.cover(expanded / sampleAlerts * int64(len(paths)))
			}
			if excess == nil && !labels.Equal(shown.Annotations, made.Annotations) { // The mirror and the notifier's queue share the old text.
				shown.Annotations = made.Annotations
			}
		}
	}
	for key, way := range paths {
		if excess != nil && way.from == nil && len(way.moves) > 0 {
			delete(paths, key)
		}
		way.finish()
	}
	return excess, nil
}

// shown returns the states on a path that users will see: each end of a firing alert, and the alert if it is active.
func (way *path) shown() (some []*alert) {
	for _, m := range way.moves {
		if m.State == rules.StateInactive && !m.FiredAt.IsZero() {
			some = append(some, m.alert)
		}
	}
	if way.to != nil {
		some = append(some, way.to)
	}
	return some
}

// finish lets go of the results that a path was made from, and says of a firing alert whether it is held.
func (way *path) finish() {
	for _, m := range way.moves {
		m.seen = nil
	}
	if way.to == nil {
		return
	}
	way.to.seen = nil
	text := ""
	if way.last != counts && way.to.State == rules.StateFiring {
		text = heldText
	}
	if way.to.Annotations.Get(heldAnnotation) != text {
		way.to.Annotations = labels.NewBuilder(way.to.Annotations).Set(heldAnnotation, text).Labels()
	}
}

// expand has Prometheus make the alert for one sample from some templates.
func (a *alerting) expand(ctx context.Context, at time.Time, sample promql.Sample, added, annotations labels.Labels, ask rules.QueryFunc) (*rules.Alert, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	settings := a.ruler.settings
	expander := rules.NewAlertingRule(a.text.Name(), a.text.Query(), 0, 0, added, annotations,
		settings.ExternalLabels, settings.ExternalURL.String(), false, a.ruler.env.Log)
	// The first query is the rule's own, and the rest are its templates'.
	var given int64
	answer := func(ctx context.Context, text string, at time.Time) (promql.Vector, error) {
		given++
		if given == 1 {
			return promql.Vector{sample}, nil
		}
		// A template drops the result of its query at once, so that is not charged to the rule.
		result, err := ask(memory.With(ctx, nil), text, at)
		given += int64(len(result))
		if given > a.ruler.room.limit/templateSampleBytes {
			return nil, fmt.Errorf("the queries of one alert's templates give %d samples, which is too many for the engine's memory", given)
		}
		return result, err
	}
	_, err := expander.Eval(ctx, 0, at, answer, &settings.ExternalURL, 0)
	if err != nil {
		return nil, err
	}
	return expander.ActiveAlerts()[0], nil
}

// rememberLast spares the engine a query that the template of every alert asks.
func rememberLast(ask rules.QueryFunc) rules.QueryFunc {
	type question struct {
		text string
		at   int64
	}
	var last question
	var result promql.Vector
	var err error
	return func(ctx context.Context, text string, at time.Time) (promql.Vector, error) {
		if asked := (question{text, at.UnixMilli()}); asked != last {
			last = asked
			result, err = ask(ctx, text, at)
		}
		return result, err
	}
}
