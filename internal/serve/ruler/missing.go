package ruler

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/rules"

	"github.com/pellucid-freight/terrace/internal/model/pane"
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
	fleet      Fleet
	sentSeries func() (pane.Selector, error)
	// regions have an outage, or have just had one.
	regions map[string]outage
	// everywhere is set just after an outage of the store.
	everywhere bool
	// breakBegan is when that did.
	breakBegan time.Time
	// mayBegin is set if an outage may have begun that is yet to be counted, and the group can afford to wait for that.
	mayBegin bool
	// inputs are those of the rule, and lagging its laggards.
	inputs  []pane.Selector
	lagging laggards
}

// delay puts off the change of one alert.
type delay struct {
	alert labels.Labels
	// since is the first evaluation that did so, and missing the last at which the alert's host was.
	since, missing time.Time
	// A host with a sample after heard is sending, however late.
	heard time.Time
	// owed is the last time at which the alert would have fired, unless its host has turned out to be part of an outage.
	owed time.Time
	// inOutage is set while its host is part of a region's outage.
	inOutage bool
}

// delays returns the changes to put off, given those that the last evaluation did. It also reports whether it lets one
// through for a host that may have been missing until a moment ago.
func (m missing) delays(ctx context.Context, at time.Time, changes map[uint64]change, last map[uint64]delay) (_ map[uint64]delay, hostsReturn bool, _ error) {
	delays := map[uint64]delay{}
	if !m.isKnown() { // Then only a change that notifies is worth a look at the store.
		maps.DeleteFunc(changes, func(_ uint64, c change) bool { return c.from != rules.StateFiring && c.to != rules.StateFiring })
	}
	if len(changes) == 0 || !m.isKnown() && !m.mayBegin {
		return delays, false, nil
	}
	keys := slices.Sorted(maps.Keys(changes))
	alerts := make([]labels.Labels, len(keys))
	for i, key := range keys {
		alerts[i] = changes[key].labels
	}
	found, err := m.lookUp(ctx, at, alerts)
	if err != nil && m.isKnown() {
		return nil, false, fmt.Errorf("finding out which hosts are missing: %w", err)
	}
	regions := slices.Collect(maps.Keys(m.regions))
	falteringRegions := sync.OnceValue(func() []string { return faltering(ctx, m.fleet, at) })
	for i, host := range found.hosts {
		d, wasDelayed := last[keys[i]]
		p, ends := found.pulses[host.Source], changes[keys[i]].from == rules.StateFiring
		if !wasDelayed {
			d = delay{alert: alerts[i], since: at, heard: cmp.Or(p.last, at)}
		}
		isMissing := !p.last.IsZero() && p.isOverdue(at, overdueGrace)
		d.inOutage = isMissing && m.includes(host, p, d.inOutage)
		var waits bool
		switch {
		case d.inOutage, isMissing && m.everywhere:
			waits, d.missing, d.heard = true, at, at
		case m.lagging.bearOn(host), ends && (m.everywhere || at.Sub(d.missing) < holdAfter):
			waits = true
		case !p.last.IsZero():
			waits = m.mayBegin && d.awaitsCount(p, found.torn[host.Source], at)
		case ends && !found.pushing[host.Source]: // With no `up` to go by, an alert can always begin.
			waits = host.mayBeIn(regions) || m.mayBegin && at.Sub(d.since) < assumedInterval+countedWithin && host.mayBeIn(falteringRegions())
		}
		if waits {
			delays[keys[i]] = d
		} else if _, hadOutage := m.regions[host.Region]; host != (Host{}) && (hadOutage || m.everywhere || wasDelayed) {
			hostsReturn = true
		}
	}
	return delays, hostsReturn, nil
}

func (m missing) isKnown() bool { return len(m.regions) > 0 || m.everywhere || len(m.lagging) > 0 }

// includes reports whether a host that is missing is part of an outage. One that died by itself is not, and its alerts go their way.
// One that was stays so while it sends its backlog.
func (m missing) includes(host Host, p pulse, wasPart bool) bool {
	o, hasOutage := m.regions[host.Region]
	return hasOutage && (o.took(p) || wasPart && len(o.stops) > 0 && p.last.UnixMilli() >= o.stops.Hull().From)
}

// awaitsCount reports whether a host has stopped so lately that it may be part of an outage which is yet to be counted.
func (d delay) awaitsCount(p pulse, isTorn bool, at time.Time) bool {
	patience := p.interval + countedWithin
	// Only the next sample tells a scrape that is timing out from one that is lost.
	hasStopped := (isTorn || p.isOverdue(at.Add(p.timeout), scrapeJitter)) && !p.last.After(d.heard)
	return hasStopped && !p.isOverdue(at, patience)
}

// mayBeIn reports whether an alert about the host may depend on any of some regions.
func (h Host) mayBeIn(regions []string) bool {
	return slices.ContainsFunc(regions, func(region string) bool { return h == Host{} || h.Region == region })
}
