package ruler

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Whether a host is sending is judged from the store, by its `up` series. Rules write its other series too, so those say nothing.

const (
	// overdueGrace is how long a host's sample may be overdue before the host is missing.
	overdueGrace = 10 * time.Second
	// assumedInterval is that of a series with one sample: Prometheus's default.
	assumedInterval = time.Minute
)

// Host is a source that not only rules write. The zero value stands for none.
type Host struct {
	Source plan.Source
	Region string
	// LacksUp is set if it has never had an `up` series.
	LacksUp bool
}

// Census is what aggregators last counted.
type Census struct {
	*census.Census
	// Taken is when, or zero if they never have. It reflects sample times up to Through.
	Taken, Through time.Time
}

// Fleet knows the hosts.
type Fleet interface {
	Census() Census
	// HostsOf returns the host that each alert is about.
	HostsOf(ctx context.Context, alerts []labels.Labels) ([]Host, error)
	// SomeHosts returns a fair sample of some hundreds of those that may have samples since a time, or all if there are fewer.
	SomeHosts(ctx context.Context, since time.Time) ([]Host, error)
	// ReadUp calls visit with each `up` series of some hosts, until that fails.
	ReadUp(ctx context.Context, hosts []plan.Source, from, to time.Time, visit func(plan.Source, storage.Series) error) error
	// QuerierOf reads one host's series.
	QuerierOf(host plan.Source, from, to time.Time) (storage.Querier, error)
}

// pulse is how a series or a host stood at some time. The zero value has no recent sample.
type pulse struct {
	last time.Time
	// resumed is the time of the last sample that follows a hole.
	resumed time.Time
	// due is when the next sample is. It means nothing if ended is set, as by a staleness marker.
	due      time.Time
	interval time.Duration
	ended    bool
	// timeout is the part of the time until due that allows for a scrape that times out.
	timeout time.Duration
	// pushed is set if a host was judged by other series than `up`.
	pushed bool
}

func (p pulse) isOverdue(at time.Time, grace time.Duration) bool {
	return !p.ended && at.Sub(p.due) >= grace
}

// pulseOfSeries takes the shorter of the last two gaps for the interval, so that an outage does not pass for a slow scrape.
func pulseOfSeries(s storage.Series, from, to time.Time) (p pulse, _ error) {
	samples, isUp := s.Iterator(nil), allowsMetric(UpSeries, s.Labels().Get(model.MetricNameLabel))
	var times []int64
	var failed bool
	for kind := samples.Seek(from.UnixMilli()); kind == chunkenc.ValFloat && samples.AtT() <= to.UnixMilli(); kind = samples.Next() {
		at, v := samples.At()
		if n := len(times); n > 1 && at-times[n-1] > (times[n-1]-times[n-2])*3/2 {
			p.resumed = time.UnixMilli(at)
		}
		times = append(times[max(0, len(times)-2):], at)
		p.last, p.ended = time.UnixMilli(at), value.IsStaleNaN(v)
		failed = isUp && v == 0
	}
	p.interval = assumedInterval
	if n := len(times); n > 1 {
		p.interval = time.Duration(min(times[1]-times[0], times[n-1]-times[n-2])) * time.Millisecond
	}
	if failed { // A sample has the time at which its scrape began, and one that times out may take a whole interval.
		p.timeout = p.interval
	}
	p.due = p.last.Add(p.interval + p.timeout)
	return p, samples.Err()
}

// pulseOfHost goes by the series that is due first. One that the host has outlived has ended, though it has no marker.
func pulseOfHost(series []pulse) pulse {
	last := slices.MaxFunc(series, func(a, b pulse) int { return a.last.Compare(b.last) }).last
	series = slices.DeleteFunc(series, func(p pulse) bool { return p.ended || p.isOverdue(last, 0) })
	if len(series) == 0 {
		return pulse{last: last, ended: true}
	}
	first := slices.MinFunc(series, func(a, b pulse) int { return a.due.Compare(b.due) })
	first.last = last
	return first
}

// readPulses returns how some hosts stood at a time, going by their samples since another.
func readPulses(ctx context.Context, fleet Fleet, hosts []Host, from, at time.Time) (map[plan.Source]pulse, error) {
	series := map[plan.Source][]pulse{}
	for _, host := range hosts {
		if host != (Host{}) {
			series[host.Source] = nil
		}
	}
	err := fleet.ReadUp(ctx, slices.Sorted(maps.Keys(series)), from, at, func(host plan.Source, s storage.Series) error {
		p, err := pulseOfSeries(s, from, at)
		if !p.last.IsZero() {
			series[host] = append(series[host], p)
		}
		return err
	})
	pulses := map[plan.Source]pulse{}
	for host, some := range series {
		if len(some) > 0 {
			pulses[host] = pulseOfHost(some)
		}
	}
	return pulses, err
}

// rollCall is how a sample of the hosts stand that were sending at some earlier time.
type rollCall struct {
	hosts  []Host
	pulses map[plan.Source]pulse
	at     time.Time
}

// pulseReader is readPulses, or one like it.
type pulseReader func(ctx context.Context, fleet Fleet, hosts []Host, from, at time.Time) (map[plan.Source]pulse, error)

// callRoll needs only the store, and costs the same in any large fleet.
func callRoll(ctx context.Context, fleet Fleet, read pulseReader, since, at time.Time) (rollCall, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	hosts, err := fleet.SomeHosts(ctx, since.Add(-dialect.Lookback))
	if err != nil {
		return rollCall{}, err
	}
	until := earlier(since.Add(restoreWithin), at)
	pulses, err := read(ctx, fleet, hosts, since.Add(-dialect.Lookback), until)
	if err != nil {
		return rollCall{}, err
	}
	hosts = slices.DeleteFunc(hosts, func(h Host) bool {
		return pulses[h.Source].ended || pulses[h.Source].isOverdue(since, 3*overdueGrace)
	})
	if until.Before(at) {
		pulses, err = read(ctx, fleet, hosts, at.Add(-dialect.Lookback), at)
	}
	return rollCall{hosts, pulses, at}, err
}

// count takes those of the hosts for behind that pass a test.
func (c rollCall) count(hosts []Host, isBehind func(pulse) bool) census.Shortfall {
	s := census.Shortfall{Of: len(hosts)}
	for _, host := range hosts {
		if isBehind(c.pulses[host.Source]) {
			s.Behind++
		}
	}
	return s
}

func (c rollCall) isMissing(p pulse) bool { return p.isOverdue(c.at, overdueGrace) }

func (c rollCall) isLate(p pulse) bool { return p.isOverdue(c.at, scrapeJitter) }

// shortfalls returns that of each region.
func (c rollCall) shortfalls(isBehind func(pulse) bool) (all []census.Shortfall) {
	byRegion := map[string][]Host{}
	for _, host := range c.hosts {
		byRegion[host.Region] = append(byRegion[host.Region], host)
	}
	for region, hosts := range byRegion {
		s := c.count(hosts, isBehind)
		s.Region = region
		all = append(all, s)
	}
	return all
}
