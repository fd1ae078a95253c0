package census

import (
	"math"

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
func (s Shortfall) IsOutage() bool { return s.IsLarge() && s.Missing() >= leastOutage }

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
		all = append(all, Shortfall{Region: r.name, Behind: behind[r.name], Silent: silent - overlap[r.name], Of: r.Live + silent})
	}
	return all
}
