package samplelog

import (
	"math"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// ReadableFrom returns the first time at which an agent may read the samples of a source that it has written.
//
// Any agent may write any source, so a write must not open what others have written. The source's first writer reads
// all of it. Another agent reads only after the times that the first writer, or any other agent, can have written.
func (s *Snapshot) ReadableFrom(agent string, name plan.Source) int64 {
	src := s.source(name)
	if src == nil {
		return math.MaxInt64
	}
	from := int64(math.MinInt64)
	if src.home.founder == agent {
		return from
	}
	for _, w := range src.writers {
		// What rules record about a host goes to the host's present agent, or one such rule would cost a stand-in.
		isAddition := w.ID == "" && src.home.founder != ""
		if w.ID != agent && !isAddition {
			from = max(from, w.wrote+objectlog.GapAfter.Milliseconds()+1)
		}
	}
	return from
}

// Trimmed returns the same snapshot, whose reads give no chunk with a sample outside their span.
func (s *Snapshot) Trimmed() *Snapshot {
	c := *s
	c.trims = true
	return &c
}
