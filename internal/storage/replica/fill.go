package replica

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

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
			for c.samples[first].T < s.T-fillReach && (first < i-1 || c.samples[first].T < s.T-longestRound) {
				first++
			}
			o := offer{copy: c, run: c.samples[first : i+1], t: s.T, led: led, earlier: copies[:n], all: copies}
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
	// run is the copy's samples up to that one, since its last marker. They are within fillReach, or else the last two.
	run samples
	// led and earlier are the samples that go before the copy's.
	led     samples
	earlier []*copyOf
	all     []*copyOf
}

func (o offer) isTaken() bool {
	leading := o.copy.line.at(o.t)
	switch {
	case leading == term{}:
		return o.isAloneSince(o.t - lag)
	case leading.replica == o.copy.replica || len(o.run) < 2 || o.failedAlone(leading):
		return false
	case o.replacesNextRound(leading):
		return true
	case o.interval() > fillReach || o.followsPassedOver(leading) || copyIn(o.all, o.copy.line, leading.replica).hidesAny(o.t-o.interval(), o.t):
		return o.isAloneInRound(o.interval())
	}
	return o.wasMissedIn(leading) || o.hasLasted()
}

// replacesNextRound reports whether the sample is of the same round as a later one of the leader's that is passed over.
func (o offer) replacesNextRound(leading term) bool {
	half := o.run.intervalAt(o.t) / 2
	isPassedOver := o.copy.line.witness(leading.replica).isPassedOverIn(pane.Span{From: o.t, To: o.t + min(half, backdate)})
	return isPassedOver && o.wasLed(leading) && o.isAloneSince(o.t-half)
}

// followsPassedOver reports whether a round of the leader's that would have had the series was passed over in the last interval.
func (o offer) followsPassedOver(leading term) bool {
	return o.copy.line.witness(leading.replica).isPassedOverIn(pane.Span{From: o.t - o.interval(), To: o.t}) && o.wasLed(leading)
}

// wasLed reports whether the leaders have lately had the series, and not ended it. Their rounds that are left out count too:
// to leave one out changes whose sample is shown, and never whether the series exists.
func (o offer) wasLed(leading term) bool {
	last, found := o.led.newest(o.t-longestRound, o.t)
	spare, hasSpare := copyIn(o.all, o.copy.line, leading.replica).spare.newest(o.t-longestRound, o.t)
	if hasSpare && (!found || spare.T > last.T) && isLive(spare) {
		return true
	}
	return found && isLive(last)
}

// failedAlone reports whether the sample is of a scrape that failed or a round that is short, while the leader's last ones were sound.
func (o offer) failedAlone(leading term) bool {
	w := o.copy.witness()
	return (w.failedAt(o.t) || w.isShortAt(o.t)) && o.copy.line.witness(leading.replica).failingAtLastBeat(o.t) == 0
}

// isAloneSince reports whether no sample that goes before the copy's lies between a time and this one.
func (o offer) isAloneSince(t int64) bool {
	leader := o.copy.line.at(o.t).replica
	mayFillIn := func(c *copyOf) bool { return c.replica != leader && c.liveBetween(t, o.t) }
	return !o.led.liveBetween(t, o.t) && !slices.ContainsFunc(o.earlier, mayFillIn)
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
	return o.isAloneInRound(max(o.interval(), recent.intervalAt(o.t))) // A follower may sample more often.
}

// isAloneInRound reports whether the copy alone has a sample in the interval that ends with this one.
//
// Replicas evaluate a rule at the very same times, whole seconds apart, so a sample at its very start is of the round before.
// They also share the stamps of an exporter, but have no duty to see each of those.
func (o offer) isAloneInRound(interval int64) bool {
	start := o.t - interval
	if interval%1000 == 0 || o.copy.line.at(start).replica == o.copy.replica {
		start++
	}
	return o.isAloneSince(start)
}

// hasLasted reports whether the copy alone has had the series for too long to be merely ahead of the leader, or behind it.
//
// A server that restarts forgets to end series, and its rules go on recording their last values for a lookback.
// So a lag is long enough only for a series that is scraped, or has risen meanwhile.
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
	return o.isScraped() || alone[1:].everRise() || o.t-alone[0].T+o.interval() > lookback+lag
}

// isScraped reports whether the sample is of a scrape that the replica has made for a lookback.
// A newer one may have labels that the leader is about to get too.
func (o offer) isScraped() bool {
	up := o.copy.witness().scrapeAt(o.t)
	return up.liveBetween(o.t-longestRound, o.t-lookback) && o.copy.line.settled(o.copy.replica, o.t)
}
