package ruler

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// An install keeps a team's rules off the series that senders write, but a sender may begin one later.
// The rule then yields that series: it gives it no point and no marker at a time when a query would find the sender's sample.

// sentTimes has when senders have each of some series, by the bytes of its labels.
type sentTimes map[string]pane.Spans

// readSent returns the series that some rules of a group must yield in a span, and charges them to the hold of ctx.
func (r *Ruler) readSent(ctx context.Context, d *definition, rules []*spec, span pane.Span) (sentTimes, error) {
	rules = slices.DeleteFunc(slices.Clone(rules), func(s *spec) bool { return !slices.Contains(d.installed.Yields, s.Record) })
	sent := sentTimes{}
	if len(rules) == 0 {
		return sent, nil
	}
	gives, metrics := rules[0].gives, []string{}
	for _, s := range rules {
		gives, metrics = gives.Or(s.gives), append(metrics, s.Record)
	}
	span.From -= dialect.Lookback.Milliseconds()
	selector := append(gives.Matchers(), matcherOf(labels.MatchRegexp, model.MetricNameLabel, metrics))
	err := eachSeries(ctx, replica.SendersView(r.env.Store), span, selector, func(s storage.Series) error {
		var times []pane.Span
		err := eachSample(s, span, func(point series.Sample) {
			if last := len(times) - 1; last >= 0 {
				times[last].To = min(times[last].To, point.T-1)
			}
			if !point.Stale() {
				times = append(times, pane.Span{From: point.T, To: point.T + dialect.Lookback.Milliseconds() - 1})
			}
		})
		if err != nil {
			return err
		}
		sent[string(s.Labels().Bytes(nil))] = pane.Set(times...)
		return memory.HoldOf(ctx).Add(storedSeriesBytes + int64(s.Labels().ByteSize()))
	})
	if err != nil {
		return nil, fmt.Errorf("reading which of its series senders write: %w", err)
	}
	return sent, nil
}

// yield returns a rule's result for a time, less the series that senders have. If there are any, problem names one.
func (sent sentTimes) yield(r *rule, samples promql.Vector, at int64) (rest promql.Vector, problem error) {
	if len(sent) == 0 {
		return samples, nil
	}
	for key := range r.written {
		if sent[key].Has(at) {
			delete(r.written, key)
		}
	}
	return slices.DeleteFunc(samples, func(s promql.Sample) bool {
		isSent := sent[string(s.Metric.Bytes(nil))].Has(at)
		if isSent && problem == nil {
			problem = fmt.Errorf("a sender writes %.1000s, so the rule leaves that series out; rename it, or keep the two apart by a label", s.Metric)
		}
		return isSent
	}), problem
}
