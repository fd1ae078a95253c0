package ruler

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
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
	regions := slices.Collect(maps.Keys(m.regions))
	falteringRegions := sync.OnceValue(func() []string { return faltering(ctx, fleet, at) })
	for i, host := range hosts {
		d, wasDelayed := last[keys[i]]
		p, ends := pulses[host.Source], changes[keys[i]].from == rules.StateFiring
		if !wasDelayed {
			d.since, d.heard = at, p.last
		}
		var waits bool
		switch {
		case host != Host{} && !host.LacksUp && m.includes(host, p, at):
			waits, d.missing, d.heard = true, at, at
		case p.last.IsZero() && !ends: // With no `up` to go by, an alert can begin.
		case p.last.IsZero() && (m.everywhere || host.mayBeIn(regions)):
			waits = true
		case p.last.IsZero():
			waits = m.mayBegin && at.Sub(d.since) < assumedInterval+countedWithin && host.mayBeIn(falteringRegions())
		case ends && (m.everywhere || at.Sub(d.missing) < holdAfter):
			waits = true
		default:
			patience := p.interval + countedWithin
			// Only the next sample tells a scrape that is timing out from one that is lost.
			hasStopped := p.isOverdue(at.Add(p.timeout), scrapeJitter) && !p.last.After(d.heard)
			waits = m.mayBegin && hasStopped && !p.isOverdue(at, patience) && at.Sub(d.since) < patience+p.timeout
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
	stoppedBefore := !o.whole.IsZero() && p.isOverdue(o.whole, p.interval+countedWithin)
	stoppedWithIt := hasOutage && !stoppedBefore && (o.stopped.IsZero() || !p.last.After(o.stopped))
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
		silent := slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return h.Region != region || h.LacksUp || !pulses[h.Source].last.IsZero() })
		since, err := o.readSilent(ctx, fleet, silent, at)
		if err != nil {
			return nil, nil, err
		}
		maps.Copy(pulses, since)
	}
	return hosts, pulses, nil
}

// lastPulse is how a host stood when it was read.
type lastPulse struct {
	pulse
	read time.Time
}

// readSilent returns the pulses of some hosts that have sent nothing for a lookback. It reads far enough back to tell
// whether each stopped with the outage.
func (o outage) readSilent(ctx context.Context, fleet Fleet, silent []Host, at time.Time) (map[plan.Source]pulse, error) {
	pulses, from := map[plan.Source]pulse{}, o.stopped
	if !o.whole.IsZero() {
		from = o.whole.Add(-dialect.Lookback)
	}
	if from.IsZero() || from.After(at) {
		return pulses, nil
	}
	var unread []Host
	for _, host := range silent {
		kept, _ := o.silent.Load(host.Source)
		if last, _ := kept.(lastPulse); at.Sub(last.read) < dialect.Lookback {
			pulses[host.Source] = last.pulse
		} else {
			unread = append(unread, host)
		}
	}
	read, err := readPulses(ctx, fleet, unread, from, at)
	if err != nil {
		return nil, err
	}
	for _, host := range unread {
		pulses[host.Source] = read[host.Source]
		o.silent.Store(host.Source, lastPulse{read[host.Source], at})
	}
	return pulses, nil
}

// faltering returns the regions in which an outage may be beginning. If the store cannot tell, there are none.
func faltering(ctx context.Context, fleet Fleet, at time.Time) (regions []string) {
	ctx, cancel := context.WithTimeout(ctx, goneAfter)
	defer cancel()
	call, err := callRoll(ctx, fleet, readPulses, at.Add(-assumedInterval), at)
	if err != nil {
		return nil
	}
	for _, s := range call.shortfalls(call.isLate) {
		if s.IsLarge() && canHaveOutage(s) {
			regions = append(regions, s.Region)
		}
	}
	return regions
}

// mayBeIn reports whether an alert about the host may depend on any of some regions.
func (h Host) mayBeIn(regions []string) bool {
	return slices.ContainsFunc(regions, func(region string) bool { return h == Host{} || h.Region == region })
}
