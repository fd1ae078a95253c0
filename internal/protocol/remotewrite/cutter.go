package remotewrite

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// cutter moves the end of each piece of a request back to where a source ends, or failing that a histogram.
type cutter struct {
	// source is Limits.Source.
	source func(labels.Labels) plan.Source
	use    func(*batch) error
	// carried are the series that the last piece has left to the next, and bytes is their size.
	carried []series.Series
	bytes   int
}

func (c *cutter) take(b *batch) error {
	b.prepend(c.carried)
	sampled := b.series
	for len(sampled) > 0 && len(sampled[len(sampled)-1].Samples) == 0 { // Metadata comes last.
		sampled = sampled[:len(sampled)-1]
	}
	end := 0
	if c.source != nil {
		end = startOfLastRun(sampled, func(a, b labels.Labels) bool { return c.source(a) == c.source(b) })
	}
	if end == 0 {
		end = cmp.Or(startOfLastRun(sampled, series.SamePoint), len(sampled))
	}
	c.carried = slices.Clone(sampled[end:])
	c.bytes = series.Bytes(c.carried...)
	b.series = slices.Delete(b.series, end, len(sampled))
	b.origin = slices.Delete(b.origin, end, len(sampled))
	return c.use(b)
}

func (c *cutter) flush() error {
	last := &batch{}
	last.prepend(c.carried)
	return c.use(last)
}

// startOfLastRun returns the index of the first of the series at the end that belong together.
func startOfLastRun(all []series.Series, together func(a, b labels.Labels) bool) int {
	start := max(len(all)-1, 0)
	for start > 0 && together(all[start-1].Labels, all[start].Labels) {
		start--
	}
	return start
}

// prepend gives the series origins that no others have.
func (b *batch) prepend(carried []series.Series) {
	origins := make([]int, len(carried))
	for i := range origins {
		origins[i] = b.extent.series + i
	}
	b.series, b.origin = slices.Concat(carried, b.series), slices.Concat(origins, b.origin)
}
