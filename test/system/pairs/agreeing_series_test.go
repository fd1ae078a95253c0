package pairs

import (
	"cmp"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// This file judges each series by the replicas' own copies of it. So it asks for no sound replica, and holds where both are short.

// flawsOfSeries are those that this file finds.
var flawsOfSeries = []flaw{lostRound, doubledRound, outOfStep, labelOverlap}

// strand is what a single server would sample once in each round: a steady series, or all the values of the changing label.
type strand struct {
	// shown and sent have the times of live samples, in order.
	shown []int64
	sent  [2][]int64
}

func liveTimes(samples []bits) (times []int64) {
	for _, b := range samples {
		if !b.isMarker() {
			times = append(times, b.t)
		}
	}
	return times
}

// strandsOf returns those of a group. A recorded counter is none, since its rule has no result after a missed scrape.
func (h hearing) strandsOf(g int) map[seriesKey]*strand {
	strands := map[seriesKey]*strand{}
	for _, key := range h.keys() {
		if key.group != g || key.metric == "recorded" {
			continue
		}
		name := key
		if key.metric == "state" {
			name.label = ""
		}
		s := cmp.Or(strands[name], new(strand))
		strands[name] = s
		s.shown = append(s.shown, liveTimes(h.of(key))...)
		for n := range s.sent {
			s.sent[n] = append(s.sent[n], h.usableTimes(n, key)...)
		}
	}
	for _, s := range strands {
		slices.Sort(s.shown)
		slices.Sort(s.sent[0])
		slices.Sort(s.sent[1])
	}
	return strands
}

// usableTimes returns the times of a replica's live samples. A bucket's count only in a whole histogram, since a part of one is torn.
func (h hearing) usableTimes(replica int, key seriesKey) []int64 {
	times := liveTimes(h.sentBy(replica, key))
	if key.metric != "bucket" {
		return times
	}
	for _, le := range buckets {
		sibling := h.sent[replica][seriesKey{key.group, "bucket", le}]
		times = slices.DeleteFunc(times, func(t int64) bool {
			_, found := series.Find(sibling, t)
			return !found
		})
	}
	return times
}

// hasAllRounds reports whether some rising times have every round from one time to another.
func hasAllRounds(times []int64, from, to, interval int64) bool {
	first, _ := slices.BinarySearch(times, from)
	end, _ := slices.BinarySearch(times, to+1)
	return slices.Max(gapsOf(slices.Concat([]int64{from}, times[first:end], []int64{to}))) <= interval
}

// judgeStrands demands that no round is shown twice, and that none is lost of a strand which one replica has sent throughout.
//
// A label that only one replica has sent must be scraped, by a sound replica. See TestARecordedSeriesThatTheLeaderLosesLooksLikeOneThatIsGone
// and TestAShortRoundThatStandsInBeginsNoSeries.
func (h hearing) judgeStrands(g int, interval int64) {
	for key, s := range h.strandsOf(g) {
		times := slices.Concat([]int64{0}, s.shown, []int64{h.length})
		for i, to := range times[1:] {
			from := times[i]
			isSentBy := func(replica int) bool { return hasAllRounds(s.sent[replica], from-interval, to, interval) }
			suffices := func(replica int) bool {
				return isSentBy(replica) && (key.metric != "state" || !h.groups[g].rules && h.isWhole(replica, from, to))
			}
			switch {
			case to < h.judged.From || from > h.judged.To:
			case to-from < interval/2:
				h.report(doubledRound, g, from)
			case to-from >= 2*interval && (isSentBy(0) && isSentBy(1) || suffices(0) || suffices(1)):
				h.report(lostRound, g, from)
			}
		}
	}
}

// judgeSteps demands that the label is shown in the same rounds as each steady series, where both replicas have sent the two
// in every round. A bucket is left out, since it goes with its histogram.
func (h hearing) judgeSteps(g int, interval int64) {
	strands := h.strandsOf(g)
	label := strands[seriesKey{g, "state", ""}]
	for _, metric := range []string{"ticks", "up"} {
		steady := strands[seriesKey{g, metric, ""}]
		if steady == nil {
			continue
		}
		for _, t := range slices.Concat(label.shown, steady.shown) {
			_, hasLabel := slices.BinarySearch(label.shown, t)
			_, hasSteady := slices.BinarySearch(steady.shown, t)
			lacksRound := func(sent []int64) bool {
				return !hasAllRounds(sent, t-5*minute-2*interval, t+4*minute+interval, interval)
			}
			if hasLabel != hasSteady && h.judged.Has(t) && !slices.ContainsFunc(slices.Concat(label.sent[:], steady.sent[:]), lacksRound) {
				h.report(outOfStep, g, t)
			}
		}
	}
}

// judgeLabelCount demands one value of the label at each of its samples and markers, where each replica has had one for a lookback.
// At intervals of a lookback and more, a single server has none between its rounds.
func (h hearing) judgeLabelCount(g int, interval int64) {
	var shown [][]bits
	var sent [2][][]bits
	for _, key := range h.keys() {
		if key.group == g && key.metric == "state" {
			shown = append(shown, h.of(key))
			sent[0], sent[1] = append(sent[0], h.sentBy(0, key)), append(sent[1], h.sentBy(1, key))
		}
	}
	for _, b := range slices.Concat(shown...) {
		count := countAt(shown, b.t)
		from, to := b.t-5*minute-2*interval, b.t+4*minute+interval
		if h.judged.Has(b.t) && (count > 1 || count == 0 && interval < 5*minute) && h.isWhole(0, from, to) && h.isWhole(1, from, to) {
			h.report(labelOverlap, g, b.t)
		}
	}
}
