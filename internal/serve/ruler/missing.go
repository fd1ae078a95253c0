package ruler

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/rules"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// This file keeps invariant 3 of the package.

const (
	// holdAfter is how long alerts stay held after an outage. Its last hosts return in that time, and recorded metrics resume.
	holdAfter = 2 * time.Minute
	// countedWithin is how long after its last host falls overdue an outage is known.
	countedWithin = 30 * time.Second
	// scrapeJitter is how much later than it was due a sample's time may be.
	scrapeJitter = time.Second

	heldAnnotation = "terrace_held"
	heldText       = "Data is missing, so Terrace cannot tell whether this alert has ended."
)

// missing is the data that an evaluation cannot count on.
type missing struct {
	// regions have an outage, or have just had one.
	regions map[string]outage
	// everywhere is set just after an outage of the store.
	everywhere bool
	// mayBegin is set if an outage may have begun that is yet to be counted, and the group can afford to wait for that.
	mayBegin bool
}

// delay puts off the change of one alert.
type delay struct {
	// since is the first evaluation that did so, and missing the last at which the alert's host was.
	since, missing time.Time
	// A host with a sample after heard is sending, however late.
	heard time.Time
	// owed is the last time at which the alert would have fired, unless its host has turned out to be part of an outage.
	owed time.Time
}

// delays returns the changes to put off, given those that the last evaluation did. It also reports whether it lets one
// through for a host that may have been missing until a moment ago.
func (m missing) delays(ctx context.Context, fleet Fleet, at time.Time, changes map[uint64]change, last map[uint64]delay) (_ map[uint64]delay, hostsReturn bool, _ error) {
	delays, isKnown := map[uint64]delay{}, len(m.regions) > 0 || m.everywhere
	if !isKnown { // Then only a change that notifies is worth a look at the store.
		maps.DeleteFunc(changes, func(_ uint64, c change) bool { return c.from != rules.StateFiring && c.to != rules.StateFiring })
	}
	if len(changes) == 0 || !isKnown && !m.mayBegin {
		return delays, false, nil
	}
	keys := slices.Sorted(maps.Keys(changes))
	alerts := make([]labels.Labels, len(keys))
	for i, key := range keys {
		alerts[i] = changes[key].labels
	}
	hosts, pulses, err := m.lookUp(ctx, fleet, at, alerts)
	if err != nil && isKnown {
		return nil, false, fmt.Errorf("finding out which hosts are missing: %w", err)
	}
	for i, host := range hosts {
		d, wasDelayed := last[keys[i]]
		p, ends := pulses[host.Source], changes[keys[i]].from == rules.StateFiring
		if !wasDelayed {
			d.since, d.heard = at, p.last
		}
		var waits bool
		switch {
		case host == Host{}:
			waits = ends && isKnown
		case m.includes(host, p, at):
			waits, d.missing, d.heard = true, at, at
		case ends && (m.everywhere || at.Sub(d.missing) < holdAfter):
			waits = true
		default:
			patience := p.interval + countedWithin
			hasStopped := p.isOverdue(at, scrapeJitter) && !p.last.After(d.heard)
			waits = m.mayBegin && hasStopped && !p.isOverdue(at, patience) && at.Sub(d.since) < patience
		}
		if waits {
			delays[keys[i]] = d
		} else if _, hadOutage := m.regions[host.Region]; host != (Host{}) && (hadOutage || m.everywhere || wasDelayed) {
			hostsReturn = true
		}
	}
	return delays, hostsReturn, nil
}

// includes reports whether a host is missing as part of an outage. One that died by itself is not, and its alerts go their way.
func (m missing) includes(host Host, p pulse, at time.Time) bool {
	o, hasOutage := m.regions[host.Region]
	stoppedWithIt := hasOutage && (o.stopped.IsZero() || !p.last.After(o.stopped))
	return p.isOverdue(at, overdueGrace) && (m.everywhere || stoppedWithIt)
}

// lookUp returns the host of each alert, and how those stood at a time. If it fails, it returns none.
func (m missing) lookUp(ctx context.Context, fleet Fleet, at time.Time, alerts []labels.Labels) ([]Host, map[plan.Source]pulse, error) {
	timeout := storeTimeout
	if len(m.regions) == 0 && !m.everywhere {
		timeout = goneAfter
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	hosts, err := fleet.HostsOf(ctx, alerts)
	if err != nil {
		return nil, nil, err
	}
	pulses, err := readPulses(ctx, fleet, hosts, at.Add(-dialect.Lookback), at)
	if err != nil {
		return nil, nil, err
	}
	for region, o := range m.regions {
		if o.stopped.IsZero() || o.stopped.After(at) {
			continue
		}
		silent := slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return h.Region != region || !pulses[h.Source].last.IsZero() })
		since, err := o.readSince(ctx, fleet, silent, at)
		if err != nil {
			return nil, nil, err
		}
		maps.Copy(pulses, since)
	}
	return hosts, pulses, nil
}

// readSince returns the pulses of those that have sent since the outage, of some hosts that have not for a lookback.
func (o outage) readSince(ctx context.Context, fleet Fleet, silent []Host, at time.Time) (map[plan.Source]pulse, error) {
	silent = slices.DeleteFunc(silent, func(h Host) bool {
		until, isMember := o.members.Load(h.Source)
		return isMember && at.Sub(until.(time.Time)) < dialect.Lookback
	})
	pulses, err := readPulses(ctx, fleet, silent, o.stopped, at)
	if err != nil {
		return nil, err
	}
	for _, host := range silent {
		if !pulses[host.Source].last.After(o.stopped) {
			o.members.Store(host.Source, at)
		}
	}
	return pulses, nil
}
