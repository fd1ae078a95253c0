package ruler

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// A host that pushes its samples, as over OTLP, has no `up`. After a break it is judged by series that no rule writes.
// Each such host takes a read of its own, so a few hosts and series stand for the rest.
const sampledPushers, sampledSeries = 16, 64

// readAnyPulses is readPulses for hosts that may lack `up`.
func (r *Ruler) readAnyPulses(ctx context.Context, fleet Fleet, hosts []Host, from, at time.Time) (map[plan.Source]pulse, error) {
	pulses, err := readPulses(ctx, fleet, hosts, from, at)
	if err != nil {
		return nil, err
	}
	pushers := slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return !pulses[h.Source].last.IsZero() })
	if len(pushers) == 0 {
		return pulses, nil
	}
	sent, err := r.unwrittenMetrics()
	if err != nil {
		return nil, err
	}
	for _, host := range pushers[:min(len(pushers), sampledPushers)] {
		series, err := readSomeSeries(ctx, fleet, host, sent, from, at)
		if err != nil {
			return nil, err
		}
		if len(series) > 0 {
			p := pulseOfHost(series)
			p.pushed = true
			pulses[host.Source] = p
		}
	}
	return pulses, nil
}

func (c rollCall) isPusher(h Host) bool { return h.LacksUp || c.pulses[h.Source].pushed }

// unwrittenMetrics matches those that no rule writes.
func (r *Ruler) unwrittenMetrics() (*labels.Matcher, error) {
	var names []string
	for _, d := range r.definitions() {
		for _, s := range d.specs {
			for _, metric := range s.metrics() {
				names = append(names, regexp.QuoteMeta(metric))
			}
		}
	}
	slices.Sort(names)
	return labels.NewMatcher(labels.MatchNotRegexp, model.MetricNameLabel, strings.Join(slices.Compact(names), "|"))
}

func readSomeSeries(ctx context.Context, fleet Fleet, host Host, metrics *labels.Matcher, from, at time.Time) (series []pulse, _ error) {
	querier, err := fleet.QuerierOf(host.Source, from, at)
	if err != nil {
		return nil, err
	}
	defer querier.Close()
	set := querier.Select(ctx, false, nil, metrics)
	for len(series) < sampledSeries && set.Next() {
		p, err := pulseOfSeries(set.At(), from, at)
		if err != nil {
			return nil, err
		}
		if !p.last.IsZero() {
			series = append(series, p)
		}
	}
	return series, set.Err()
}
