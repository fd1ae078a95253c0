package ruler

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// sameWithin keeps the order of a sum from making drafts.
const sameWithin = 1e-12

var errOvertaken = errors.New("another engine has mended the same point")

// revision is what one rule's series are to show in a span.
type revision struct {
	id   string
	span pane.Span
	// results has the times at which the rule has a result, even an empty one. As in Prometheus, only they end series.
	results map[int64]promql.Vector
	// inScope is false for the points that stay as they are.
	inScope func(key string, t int64) bool
	// isLeftOut, if it is set, is true for a point or a marker that must not show, for another rule's sake.
	isLeftOut func(key string, point series.Sample) bool
	// hasSums lets a stored value stay that differs only as the order of a sum can make it.
	hasSums bool
	// alsoOpen has series that are open before the span, though the rule's drafts may not show that.
	alsoOpen seriesSet
}

// corrections are drafts that are yet to be written.
type corrections struct {
	// pending has the labels that reads show.
	pending map[draftKey]series.Series
	points  int
	bytes   int
	// draftBytes is what they have added to the drafts that were read.
	draftBytes int64
}

// revise adds the drafts that turn what is stored into a revision, and brings what is stored up to date.
func (c *corrections) revise(stored *drafts, to revision) {
	times := slices.AppendSeq(stored.timesIn(to.span), maps.Keys(to.results))
	slices.Sort(times)
	open := stored.openBefore(to.span.From)
	maps.Copy(open, to.alsoOpen)
	maps.Copy(stored.names, to.alsoOpen)
	for _, t := range slices.Compact(times) {
		for key, point := range to.wantedAt(t, stored, open) {
			if to.isLeftOut != nil && to.isLeftOut(key, point) {
				point = replica.Withdrawn(t)
			}
			old, has := stored.at[t][key]
			if has && to.accepts(old.Sample, point) || !has && replica.IsWithdrawn(point) {
				continue
			}
			next := draft{Sample: point}
			if has {
				next.number = old.number + 1
			}
			stored.put(key, next)
			c.draftBytes += draftBytes + int64(len(key)+point.Bytes())
			c.add(draftKey{to.id, key, next.number}, stored.names[key], point)
		}
	}
}

// accepts asks for the very same bits where it can, since a rule that reads the point may compare it with a threshold.
func (to revision) accepts(stored, wanted series.Sample) bool {
	return stored.Same(wanted) || to.hasSums && isAlike(stored, wanted)
}

// wantedAt returns the sample that each series in scope is to have at a time, and brings the open series past that time.
func (to revision) wantedAt(t int64, stored *drafts, open seriesSet) map[string]series.Sample {
	wanted := map[string]series.Sample{}
	for key := range stored.at[t] {
		wanted[key] = replica.Withdrawn(t)
	}
	result, hasResult := to.results[t]
	if hasResult {
		for key := range open {
			wanted[key] = marker(t)
		}
	}
	for _, s := range result {
		wanted[stored.names.add(s.Metric)] = series.Sample{T: t, F: s.F, H: s.H}
	}
	for key, point := range wanted {
		if to.inScope(key, t) {
			stored.follow(open, key, draft{Sample: point})
			continue
		}
		delete(wanted, key)
		if old, has := stored.at[t][key]; has {
			stored.follow(open, key, old)
		}
	}
	return wanted
}

func marker(t int64) series.Sample {
	return series.Sample{T: t, F: math.Float64frombits(value.StaleNaN)}
}

// add takes a series' points in the order of their times.
func (c *corrections) add(key draftKey, name labels.Labels, point series.Sample) {
	if c.pending == nil {
		c.pending = map[draftKey]series.Series{}
	}
	s := series.Series{Labels: name, Samples: append(c.pending[key].Samples, point)}
	if len(s.Samples) == 1 {
		c.bytes += s.Overhead()
		c.draftBytes += storedSeriesBytes + int64(name.ByteSize())
	}
	c.pending[key] = s
	c.points++
	c.bytes += point.Bytes()
}

// store writes the corrections. It returns why the store has refused some, by the id of their rule.
// A conflict goes before any other cause, since only that calls for another mend.
func (r *Ruler) store(ctx context.Context, c corrections) (refused map[string]error, _ error) {
	refused = map[string]error{}
	for len(c.pending) > 0 {
		write := takeSome(c.pending)
		refusals, err := r.write(ctx, write)
		if err != nil {
			return nil, err
		}
		for _, refusal := range refusals {
			name := write[refusal.Series].Labels
			id, _ := replica.DraftOf(name)
			if refusal.Kind == series.KindConflict {
				refused[id] = errOvertaken
			} else if refused[id] == nil {
				refused[id] = fmt.Errorf("the raw store refused a mended point of %.1000s: %s", replica.Shown(name), refusal.Cause)
			}
		}
	}
	r.metrics.mended.Add(float64(c.points))
	return refused, nil
}

// rewrite makes the series of an alerting rule show just some results and their markers, at the points of a span that are in scope.
func (r *Ruler) rewrite(ctx context.Context, d *definition, s *spec, span pane.Span, results map[int64]promql.Vector, inScope func(key string, t int64) bool) error {
	all, err := r.readDrafts(ctx, draftQuery{ids: []string{s.id}, metrics: s.metrics(), span: span, lookback: d.lookback()})
	if err != nil {
		return err
	}
	for _, t := range all.of(s.id).timesIn(span) {
		if !d.hasTime(t) { // The group had other times until then.
			span.From = t + 1
		}
	}
	var c corrections
	c.revise(all.of(s.id), revision{id: s.id, span: span, results: results, inScope: func(key string, t int64) bool { return span.Has(t) && inScope(key, t) }})
	refused, err := r.store(ctx, c)
	return errors.Join(err, refused[s.id])
}

// isAlike reports whether two samples differ by no more than the order of a sum can explain.
func isAlike(a, b series.Sample) bool {
	switch {
	case a.Same(b):
		return true
	case !(draft{Sample: a}).isValue() || !(draft{Sample: b}).isValue():
		return false
	case a.H == nil || b.H == nil:
		return a.H == b.H && isNear(a.F, b.F)
	}
	x, y := a.H.Copy().Compact(0), b.H.Copy().Compact(0)
	numbers := func(h *histogram.FloatHistogram) []float64 {
		return slices.Concat([]float64{h.Count, h.Sum, h.ZeroCount}, h.PositiveBuckets, h.NegativeBuckets)
	}
	return x.Schema == y.Schema && x.ZeroThreshold == y.ZeroThreshold && slices.Equal(x.CustomValues, y.CustomValues) &&
		slices.Equal(x.PositiveSpans, y.PositiveSpans) && slices.Equal(x.NegativeSpans, y.NegativeSpans) && slices.EqualFunc(numbers(x), numbers(y), isNear)
}

func isNear(a, b float64) bool {
	return a == b || math.IsNaN(a) && math.IsNaN(b) || !math.IsInf(a, 0) && math.Abs(a-b) <= sameWithin*math.Abs(a)
}
