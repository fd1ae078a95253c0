package samplelog

import (
	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// LostTimes returns the times of the log's gaps. The cleared ones count too, for agents that come back late.
func (l *Log) LostTimes() (times pane.Spans) {
	for _, gap := range l.objects.AllGaps() {
		times = times.Union(pane.Set(storableTimes.Intersect(pane.Span{From: gap.From, To: gap.To})))
	}
	return times
}
