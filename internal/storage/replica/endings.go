package replica

import (
	"cmp"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// This file has the staleness markers that a merge adds, so that a series does not count beside its successor.

// continuesIn reports whether a new leader has the series as its term begins. One that has only just started has
// some time in which to show it.
func (c *copyOf) continuesIn(t term) bool {
	known := c.between(max(t.since, t.from-lookback), t.from)
	if len(known) == 0 {
		return len(c.between(t.from, t.since+lag)) > 0
	}
	newest := known[len(known)-1]
	return newest.T == t.from || isLive(newest)
}

// endIn returns the marker that ends a series after its last pick, unless a new leader has it in its first round.
func (c *copyOf) endIn(t term, last pick) []pick {
	leader := last.copy.line.witness(t.replica)
	first, _ := leader.beatAt(t.from)
	interval := cmp.Or(last.copy.shortIntervalAt(last.T), first.period)
	end := max(t.from, c.firstRoundIn(t, last))
	if end >= min(t.to, last.T+lookback) || c.liveBetween(t.from, max(end, t.from+min(interval, lag)-1)) {
		return nil
	}
	return []pick{{Sample: marker(end)}}
}

// firstRoundIn returns when a new leader would first sample a series that it lacks, and so shows any successor.
// That is the start of its term, if nothing tells.
func (c *copyOf) firstRoundIn(t term, last pick) int64 {
	known := c.between(t.since, t.from)
	if n := len(known); n > 1 {
		ended, interval := pick{Sample: known[n-1], copy: c}, known[n-1].T-known[n-2].T
		if ended.T+interval+jitter > t.from+lag {
			return ended.T + interval // A beat so late may not decide what is shown at the term's start.
		}
		if next, made := ended.nextRound(interval); made {
			return next
		}
	}
	if next := last.copy.between(t.from, t.from+lag); len(next) > 0 {
		if _, inPhase := last.copy.line.witness(t.replica).beatAt(next[0].T); inPhase {
			return next[0].T
		}
	}
	if interval := last.copy.intervalAt(last.T); interval > lag && !slices.ContainsFunc(known, series.Sample.Stale) {
		return t.since + interval
	}
	return t.from
}

// endings returns the markers that end a series which is still shown. The marker of a copy that fills in counts at once,
// and so does any if no copy is shown, for the sake of plain samples. Another copy's counts once all have been silent
// for an interval and a half, or the leader's sample is overdue, since a leader that restarts forgets which series it had.
func endings(copies []*copyOf, picks []pick) []pick {
	var markers []pick
	for _, c := range copies {
		for i, s := range c.samples {
			if isLive(s) {
				continue
			}
			last, found := lastAt(picks, s.T)
			if fills := last.copy == c && c.line.at(last.T).replica != c.replica; fills || !found {
				markers = append(markers, pick{Sample: s, copy: c})
				continue
			}
			due := s.T + lag
			if i > 0 && c.samples[i-1].T >= s.T-lookback {
				// A marker may come at any moment after the last sample, and the replicas' intervals may differ.
				interval := max(s.T-c.samples[i-1].T, c.samples[:i].intervalAt(s.T))
				if last.copy != nil {
					interval = cmp.Or(last.copy.intervalAt(s.T), interval)
				}
				patience := interval * 5 / 4
				if c.acrossTargets {
					patience = 2 * interval // After an empty disk, a rule waits for a scrape.
				} else if next, made := last.nextRound(interval); made {
					patience = next - last.T
				}
				due = max(s.T, min(last.T+patience, s.T+interval*3/2))
			}
			if shownAt(picks, due) && !anyLive(copies, s.T, due) {
				markers = append(markers, pick{Sample: marker(due)})
			}
		}
	}
	return markers
}

// nextRound returns the time of the beat that a pick's replica has an interval after it, if there is one and it leads then.
func (p pick) nextRound(interval int64) (t int64, made bool) {
	if p.copy == nil {
		return 0, false
	}
	w := p.copy.witness()
	i := w.beatsThrough(p.T + max(interval-jitter-1, 0))
	if i == len(w.beats) || w.beats[i].t > p.T+interval+jitter {
		return 0, false
	}
	return w.beats[i].t, p.copy.line.at(w.beats[i].t).replica == w.replica
}
