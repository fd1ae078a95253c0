package replica

import (
	"slices"
	"sort"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// witness is what one replica has stored of a target.
type witness struct {
	replica string
	beats   []beat
	// ups are its `up` series. A target has several if they differ in a label that is no part of its identity, such as a path.
	ups []samples
}

// beat is a time at which a replica has a sample of a target.
type beat struct {
	t int64
	// since is the first beat after the replica's last break.
	since int64
	// until is when its silence would become the next break.
	until int64
	// breaks counts those in the longest round before this beat, but only one in each lookback of the clock.
	breaks int32
	// spare is set if another replica has made the same slow round.
	spare bool
}

// shortestBreak keeps a sender's batching from passing for a break.
const shortestBreak = 2 * flush

// longestSilence is the longest that can be no break: a lookback, and some jitter.
const longestSilence = lookback + flush

// beatsAt finds the breaks among some beats. A silence is a break once it is half as long again as the second longest
// in the lookback before it. The longest may itself have been a break.
func beatsAt(stored samples) []beat {
	type gap struct{ from, length int64 }
	beats := make([]beat, len(stored))
	// long has the recent gaps that can matter. An exporter that stamps its samples has thousands of shorter ones.
	var long []gap
	// breaks has the times at which the recent ones began.
	var breaks []int64
	first := 0
	for i, s := range stored {
		beats[i] = beat{t: s.T, since: s.T}
		if i > 0 {
			previous := beats[i-1]
			if s.T <= previous.until {
				beats[i].since = previous.since
			} else if len(breaks) == 0 || breaks[len(breaks)-1]/lookback != previous.t/lookback {
				breaks = append(breaks, previous.t)
			}
			if length := s.T - previous.t; length*3/2 > shortestBreak {
				long = append(long, gap{previous.t, length})
			}
		}
		for stored[first].T < s.T-longestSilence {
			first++
		}
		for len(long) > 0 && long[0].from < s.T-longestSilence {
			long = long[1:]
		}
		for len(breaks) > 0 && breaks[0] < s.T-longestRound {
			breaks = breaks[1:]
		}
		beats[i].breaks = int32(len(breaks))

		var longest, interval int64
		for _, g := range long {
			interval = max(interval, min(longest, g.length))
			longest = max(longest, g.length)
		}
		switch gaps := i - first; gaps {
		case 0:
			interval = lookback
		case 1:
			interval = longest
		}
		beats[i].until = s.T + min(max(interval*3/2, shortestBreak), longestSilence)
	}
	return beats
}

// failing counts the `up` series that are 0 at a time.
func (w *witness) failing(t int64) int {
	n := 0
	for _, up := range w.ups {
		if i := up.last(t); i >= 0 && isFailure(up[i]) && up[i].T > t-lookback {
			n++
		}
	}
	return n
}

// failedAt reports whether a scrape at just that time failed.
func (w *witness) failedAt(t int64) bool {
	return slices.ContainsFunc(w.ups, func(up samples) bool { return up.between(t, t).fail() })
}

// beatsThrough counts the beats up to a time.
func (w *witness) beatsThrough(t int64) int {
	return sort.Search(len(w.beats), func(i int) bool { return w.beats[i].t > t })
}

func (w *witness) beatAt(t int64) (b beat, found bool) {
	n := w.beatsThrough(t)
	if n == 0 || w.beats[n-1].t != t {
		return beat{}, false
	}
	return w.beats[n-1], true
}

func isFailure(up series.Sample) bool { return up.H == nil && up.F == 0 }

// fail reports whether any sample of an `up` series is of a failed scrape.
func (s samples) fail() bool { return slices.ContainsFunc(s, isFailure) }
