package ruler

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// hostFindings are what the store says of the hosts of some alerts.
type hostFindings struct {
	// hosts has that of each alert.
	hosts  []Host
	pulses map[plan.Source]pulse
	// torn has those whose last scrape lacks a series that the rule reads.
	torn map[plan.Source]bool
	// pushing has those with no `up` that have sent something since their region's outage.
	pushing map[plan.Source]bool
}

// lookUp returns how the hosts of some alerts stood at a time. If it fails, it returns none.
func (m missing) lookUp(ctx context.Context, at time.Time, alerts []labels.Labels) (hostFindings, error) {
	timeout := goneAfter
	if m.isKnown() {
		timeout = storeTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	hosts, err := m.fleet.HostsOf(ctx, alerts)
	if err != nil {
		return hostFindings{}, err
	}
	pulses, err := readPulses(ctx, m.fleet, hosts, at.Add(-dialect.Lookback), at)
	if err != nil {
		return hostFindings{}, err
	}
	found := hostFindings{hosts: hosts, pulses: pulses, pushing: map[plan.Source]bool{}}
	isSilent := func(h Host) bool { return !h.LacksUp && pulses[h.Source].last.IsZero() }
	if m.everywhere {
		before, err := readPulses(ctx, m.fleet, hostsWhere(hosts, isSilent), earlier(m.breakBegan, at).Add(-dialect.Lookback), at)
		if err != nil {
			return hostFindings{}, err
		}
		maps.Copy(pulses, before)
	}
	for region, o := range m.regions {
		local := hostsWhere(hosts, func(h Host) bool { return h.Region == region })
		before, err := o.readSilent(ctx, m.fleet, hostsWhere(local, isSilent), at)
		if err != nil {
			return hostFindings{}, err
		}
		maps.Copy(pulses, before)
		pushing, err := m.readPushing(ctx, o, hostsWhere(local, func(h Host) bool { return pulses[h.Source].last.IsZero() }), at)
		if err != nil {
			return hostFindings{}, err
		}
		maps.Copy(found.pushing, pushing)
	}
	if m.mayBegin {
		found.torn = m.readTorn(ctx, pulses, at)
	}
	return found, nil
}

// readTorn finds the hosts whose `up` is on time while one of the rule's inputs, which was due with it, is not.
// If the store cannot tell, there are none.
func (m missing) readTorn(ctx context.Context, pulses map[plan.Source]pulse, at time.Time) map[plan.Source]bool {
	read := Read{From: at.Add(-dialect.Lookback), To: at, Limit: sampledSeries}
	for host, p := range pulses {
		if !p.last.IsZero() && !p.ended && !p.isOverdue(at, scrapeJitter) {
			read.Sources = append(read.Sources, host)
		}
	}
	torn := map[plan.Source]bool{}
	for _, read.Selector = range m.inputs {
		byHost, _ := readSeries(ctx, m.fleet, read)
		for host, series := range byHost {
			isLacking := func(p pulse) bool { return p.isOverdue(at, 0) && !p.isOverdue(pulses[host].last, overdueGrace) }
			torn[host] = torn[host] || slices.ContainsFunc(series, isLacking)
		}
	}
	return torn
}

// readPushing finds those of some hosts that have sent anything since an outage's hosts stopped.
func (m missing) readPushing(ctx context.Context, o outage, hosts []Host, at time.Time) (map[plan.Source]bool, error) {
	pushing := map[plan.Source]bool{}
	if len(hosts) == 0 || len(o.stops) == 0 {
		return pushing, nil
	}
	sent, err := m.sentSeries()
	if err != nil {
		return nil, err
	}
	stopped := earlier(time.UnixMilli(o.stops.Hull().To), at.Add(-overdueGrace))
	read := Read{Sources: sourcesOf(hosts), Selector: sent, From: later(stopped, at.Add(-2*dialect.Lookback)), To: at, Limit: sampledSeries}
	for { // A few hosts may take up all of a read's limit.
		byHost, err := readSeries(ctx, m.fleet, read)
		if err != nil {
			return nil, err
		}
		for host := range byHost {
			pushing[host] = true
		}
		unheard := slices.DeleteFunc(slices.Clone(read.Sources), func(host plan.Source) bool { return pushing[host] })
		if len(unheard) == len(read.Sources) {
			return pushing, nil
		}
		read.Sources = unheard
	}
}

// lastPulse is how a host stood when it was read.
type lastPulse struct {
	pulse
	read time.Time
}

// readSilent returns the pulses of some hosts that have sent nothing for a lookback. It reads far enough back to tell
// whether each stopped with the outage.
func (o outage) readSilent(ctx context.Context, fleet Fleet, silent []Host, at time.Time) (map[plan.Source]pulse, error) {
	pulses := map[plan.Source]pulse{}
	if len(o.stops) == 0 {
		return pulses, nil
	}
	from := earlier(time.UnixMilli(o.stops.Hull().From), at).Add(-dialect.Lookback)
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
	call, err := callRoll(ctx, fleet, at.Add(-assumedInterval), at)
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
