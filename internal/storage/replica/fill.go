package replica

import "slices"

// fill returns the samples of other replicas that are shown where the leaders' samples, led, lack a series.
// Of several copies that could fill in, the first by name does.
func fill(copies []*copyOf, led samples) []pick {
	var picks []pick
	for n, c := range copies {
		first := 0
		for i, s := range c.samples {
			if !isLive(s) {
				first = i + 1
				continue
			}
			for c.samples[first].T < s.T-fillReach {
				first++
			}
			o := offer{copy: c, run: c.samples[first : i+1], t: s.T, led: led, earlier: copies[:n]}
			if o.isTaken() {
				picks = append(picks, pick{Sample: s, copy: c})
			}
		}
	}
	return picks
}

// offer is a copy's sample at time t, which may fill in.
type offer struct {
	copy *copyOf
	t    int64
	// run is the copy's samples up to that one, since its last marker and within fillReach.
	run samples
	// led and earlier are the samples that go before the copy's.
	led     samples
	earlier []*copyOf
}

func (o offer) isTaken() bool {
	line := o.copy.line
	leading := line.at(o.t)
	switch {
	case leading == term{}:
		own, _ := line.witness(o.copy.replica).beatAt(o.t)
		return !own.spare && o.isAloneSince(o.t-lag)
	case leading.replica == o.copy.replica || len(o.run) < 2:
		return false
	}
	return o.wasMissedIn(leading) || o.hasLasted()
}

func (o offer) isAloneSince(t int64) bool {
	return !o.led.liveBetween(t, o.t) && !anyLive(o.earlier, t, o.t)
}

func (o offer) interval() int64 { return o.t - o.run[len(o.run)-2].T }

// wasMissedIn reports whether the leader owes a sample of a series that it has not seen end. Its rule or its scrape
// has failed, or one of its queues is late.
func (o offer) wasMissedIn(leading term) bool {
	leader := o.copy.line.witness(leading.replica)
	recent := o.led.between(o.t-fillReach, o.t)
	if len(recent) == 0 {
		return false
	}
	last := recent[len(recent)-1]
	unreached := last.T > leading.from && leader.failedAt(last.T)
	if !isLive(last) && !unreached {
		return false
	}
	// Replicas evaluate a rule at the very same times, whole seconds apart. Otherwise the leader has an interval, and some jitter.
	_, hasBeat := leader.beatAt(o.t)
	interval := max(o.interval(), recent.intervalAt(o.t)) // A follower may sample more often.
	if hasBeat && last.T == o.t-interval && interval%1000 == 0 {
		return o.isAloneSince(o.t)
	}
	return o.isAloneSince(o.t - interval*5/4)
}

// hasLasted reports whether the copy alone has had the series for too long to be merely ahead of the leader, or behind it.
//
// A server that restarts forgets to end series, and its rules go on recording their last values for a lookback.
// So a lag is long enough only for a series that has risen meanwhile.
func (o offer) hasLasted() bool {
	alone := o.run
	for _, s := range slices.Backward(o.led.between(o.run[0].T, o.t)) {
		if isLive(s) {
			alone = o.run.between(s.T+1, o.t)
			break
		}
	}
	old := alone.last(o.t - lag)
	if old < 0 || !o.isAloneSince(alone[old].T) {
		return false
	}
	return alone[1:].everRise() || o.t-alone[0].T+o.interval() > lookback+lag
}
