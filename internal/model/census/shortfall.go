package census

import (
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// Shortfall is the sources that one region lacks. Unlike an Outage, it counts them from the moment that they are overdue.
type Shortfall struct {
	Region string
	// Silent counts only those of an outage, and those that were behind until lately.
	Behind, Silent int
	// Of is how many sources the region has with them.
	Of int
}

// Missing counts the sources that are behind or silent.
func (s Shortfall) Missing() int { return min(s.Behind+s.Silent, s.Of) }

// IsLarge reports whether an outage's share of the sources is missing.
func (s Shortfall) IsLarge() bool { return s.Missing()*outageShare > s.Of }

// IsOutage reports whether they are also enough to make one.
func (s Shortfall) IsOutage() bool { return isOutage(s.Missing(), s.Of) }

// LeastOutage returns how many missing sources make one.
func (s Shortfall) LeastOutage() int { return max(leastOutage, s.Of/outageShare+1) }

// Shortfalls returns that of each region at t, for the series of a selector.
func (c *Census) Shortfalls(t int64, selector pane.Selector) (all []Shortfall) {
	found, metrics := c.behind(t, []pane.Selector{selector}), selector.Metrics()
	behind, overlap := map[string]int{}, map[string]int{}
	for _, list := range c.overdue {
		// A source is reported as silent a little ahead of time, while it is still behind.
		overlap[list.region] += list.overlap(found, metrics, pane.Span{From: t - together + 1, To: math.MaxInt64})
		for row := range list.Sources {
			if found.has(list.first + row) {
				behind[list.region]++
			}
		}
		if has(list.Unlisted.Span, t) {
			behind[list.region] += list.Unlisted.Sources
		}
	}
	for _, r := range c.regions {
		silent := r.silent(metrics, math.MaxInt64) - r.silent(metrics, t-together)
		for _, outage := range r.largest(c.outagesOf(r, metrics), metrics, t) {
			silent = max(silent, outage.Sources)
		}
		gone := max(0, silent-r.silentButLive(metrics))
		all = append(all, Shortfall{Region: r.name, Behind: behind[r.name], Silent: silent - overlap[r.name], Of: r.Live + gone})
	}
	return all
}

// silentButLive counts the sources that are silent for one of the metrics and still have others written, as by a rule.
func (r region) silentButLive(metrics pane.Metrics) int {
	r.Groups = slices.DeleteFunc(slices.Clone(r.Groups), func(g SilentGroup) bool { return !g.Kind.Live })
	return r.silent(metrics, math.MaxInt64)
}

// BehindIn names the listed sources that a region's Shortfall counts as behind.
func (c *Census) BehindIn(region string, t int64, selector pane.Selector) (names []string) {
	found := c.behind(t, []pane.Selector{selector})
	for _, list := range c.overdue {
		for row, name := range list.Sources {
			if list.region == region && found.has(list.first+row) {
				names = append(names, name)
			}
		}
	}
	return names
}

// SilentIn returns about when each silent source of a region sent its last sample of a selector's metrics.
func (c *Census) SilentIn(region string, selector pane.Selector) (stops []int64) {
	metrics := selector.Metrics()
	for _, r := range c.regions {
		for _, g := range r.Groups {
			if r.name != region || !g.isFirstOf(metrics) {
				continue
			}
			for _, stop := range g.Stops {
				for range stop.Sources {
					stops = append(stops, stop.Since-BehindFor)
				}
			}
		}
	}
	return stops
}
