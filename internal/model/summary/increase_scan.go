package summary

import (
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// peakMemory is how long a rise counts towards its series' peak, unless a summary's Reach says otherwise.
// Longer makes peaks steadier and bridges longer gaps, and makes each pane read more samples.
const peakMemory = 20 * 60_000

// IncreaseReach returns the Reach for an Increase summary. The bound holds on any grid, but is tight only if
// panes are at least as wide as the scrape interval: a pair that skips a pane is left out of the lower bound.
func IncreaseReach(grid pane.Grid) int64 {
	width := slices.Min(grid)
	return width + max(peakMemory, width+longestPair) + longestPair
}

// riseScanner moves through the panes of one series. What it reports for the pane at T depends only on
// the samples in [T-Reach, T], however many more it was given.
type riseScanner struct {
	grid   pane.Grid
	reach  int64
	memory int64
	ts     []int64
	vs     []float64
	// next is the first sample that is not yet scanned.
	next int
	// peaks are the recent short pairs that no later one outdoes, by their second sample.
	peaks []int
}

// newRiseScanner reports false if reach is too short for the proof to hold.
func newRiseScanner(grid pane.Grid, reach int64) (*riseScanner, bool) {
	width := slices.Min(grid)
	memory := reach - width - longestPair
	return &riseScanner{grid: grid, reach: reach, memory: memory}, memory >= width+longestPair
}

func (s *riseScanner) start(ts []int64, vs []float64) {
	s.ts = ts
	s.vs = vs
	s.next = 0
	s.peaks = s.peaks[:0]
}

func countable(v float64) bool { return v >= 0 && v < huge }

// rise returns the rise of the pair that ends at sample i. It reports false if either sample is bad.
func (s *riseScanner) rise(i int) (float64, bool) {
	before, v := s.vs[i-1], s.vs[i]
	if v < before {
		return v, countable(before) && countable(v)
	}
	return v - before, countable(before) && countable(v)
}

// peak scans up to t, and returns the largest rise of a short pair that ended in (t-memory, t].
func (s *riseScanner) peak(t int64) (peak float64, ok bool) {
	for ; s.next < len(s.ts) && s.ts[s.next] <= t; s.next++ {
		if s.next == 0 || s.ts[s.next]-s.ts[s.next-1] > longestPair {
			continue
		}
		if rise, ok := s.rise(s.next); ok {
			for len(s.peaks) > 0 {
				if held, _ := s.rise(s.peaks[len(s.peaks)-1]); held > rise {
					break
				}
				s.peaks = s.peaks[:len(s.peaks)-1]
			}
			s.peaks = append(s.peaks, s.next)
		}
	}
	old := 0
	for old < len(s.peaks) && s.ts[s.peaks[old]] <= t-s.memory {
		old++
	}
	s.peaks = slices.Delete(s.peaks, 0, old)
	if len(s.peaks) == 0 {
		return 0, false
	}
	return s.rise(s.peaks[0])
}

// pane returns the series' share of the pane at t. Calls come in order of time.
func (s *riseScanner) pane(t int64) rises {
	var c rises
	start := s.grid.Floor(t - 1)
	peakBefore, _ := s.peak(start)
	first := s.next
	peak, hasPeak := s.peak(t)
	if hasPeak {
		c.term[variation] = math.Abs(peak - peakBefore)
	}

	previousStart := s.grid.Floor(start - 1)
	for i := first; i < s.next; i++ {
		gap := int64(math.MaxInt64)
		if i > 0 && s.ts[i-1] >= t-s.reach {
			gap = s.ts[i] - s.ts[i-1]
			s.addPair(&c, i, start, previousStart)
		} else if countable(s.vs[i]) {
			c.term[newcomers]++
			c.term[newcomerValues] += s.vs[i]
		} else {
			c.marks |= hasBad
		}
		for h := 0; h < len(silenceLimits) && gap > silenceLimits[h]; h++ {
			c.term[breaks+h]++
			c.term[breakPeaks+h] += peakBefore
		}
	}

	// A silence becomes known when its limit passes with no further sample.
	passes := func(i int, limit int64) bool {
		at := s.ts[i] + limit
		return start < at && at <= t && (i+1 == s.next || s.ts[i+1] > at)
	}
	for i := s.next - 1; i >= 0 && s.ts[i]+longestPair > start; i-- {
		for h, silence := range silenceLimits {
			if passes(i, silence) {
				c.term[breaks+h]++
				c.term[breakPeaks+h] += peak
			}
		}
	}
	// The memory is longer than a pane, so only the last sample before the pane can run out in it.
	if first > 0 && passes(first-1, s.memory) {
		c.marks |= hasLost
	}
	return c
}

func (s *riseScanner) addPair(c *rises, i int, start, previousStart int64) {
	rise, ok := s.rise(i)
	from := s.ts[i-1]
	switch {
	case !ok || s.ts[i] <= from:
		c.marks |= hasBad
		return
	case s.ts[i]-from > longestPair:
		c.term[loose] += (1 + extrapolation) * rise
		c.marks |= hasLoose
		return
	case from > start:
		c.term[inside] += rise
		c.marks |= hasInside
	case from > previousStart:
		c.term[entering] += rise
		c.marks |= hasEntering
	default:
		c.term[loose] += rise
		c.marks |= hasLoose
	}
	c.term[largest] = max(c.term[largest], rise)
}
