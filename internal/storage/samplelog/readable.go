package samplelog

import (
	"math"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// everyWriterReads covers plan.AgentsKeep, with slack for a read that begins earlier and for wrong clocks.
const everyWriterReads = 72 * time.Hour

// ReadableFrom returns the first time at which an agent may read the samples of a source that it has written.
//
// An emptied agent must fetch its own samples, or it cannot resend them after a restore. The log does not know who
// wrote a sample, so every writer reads all the recent ones.
//
// Any agent may write any source, so a write must not open the older ones. The source's first writer reads them all.
// Another agent reads only those after the times that the first writer, or any other agent, can have written.
func (s *Snapshot) ReadableFrom(agent string, name plan.Source, now time.Time) int64 {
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
	return min(from, now.Add(-everyWriterReads).UnixMilli())
}

// Trimmed returns the same snapshot, whose reads give no chunk with a sample outside their span.
func (s *Snapshot) Trimmed() *Snapshot {
	c := *s
	c.trims = true
	return &c
}
