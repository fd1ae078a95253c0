package samples

import (
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// Census gives the progress that Tails would, for one read of the raw store. Such a read shows all of a series' samples
// together, so nothing need be kept of the series, and memory grows only with the metrics. One goroutine uses it.
type Census struct {
	// tails has families, but no tails. A family's overdue is that of all the series so far.
	tails *Tails
}

// NewCensus returns a census that has seen no series.
func NewCensus(sourceLabels plan.SourceLabels) *Census { return &Census{NewTails(sourceLabels)} }

// Observe takes in some series, each with all its samples. It keeps no reference to them.
func (c *Census) Observe(batch ...series.Series) {
	for _, s := range batch {
		if !isOwed(s) {
			continue
		}
		var end tail
		for _, sample := range s.Samples {
			end.observe(sample)
		}
		place := c.tails.familyOf(s.Labels)
		f := &c.tails.families[place]
		f.add(end.overdue())
		f.advance.Note(end.newest, 0)
		f.source.newest = max(f.source.newest, end.newest)
		f.trail = noTrail // Only writes show that a series trails.
	}
}

// Progress returns that of each of the sources that sent lately and has not ended.
func (c *Census) Progress(sources []plan.Source) []pane.Progress { return c.tails.progressOf(sources) }
