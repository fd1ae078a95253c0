package agent

import (
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// latePeriod is how finely the arrival of late samples is remembered.
const latePeriod = int64(10 * time.Minute / time.Millisecond)

// arrivals remembers when the raw store took what. A store loses writes by the time of their arrival, and the agent
// finds samples by their timestamps, so this is what turns one into the other. Arrivals are timed by their markers' positions.
type arrivals struct {
	// Late has the times of the samples that were not live when they arrived, for each latePeriod that had any, oldest first.
	Late []lateSamples
	// Expected are the markers that the store has yet to be seen to hold for good, and always the newest, in rising order.
	Expected []plan.Position
}

type lateSamples struct {
	Period int64
	Times  pane.Spans
}

// liveAt returns the times of the samples that count as live if they arrive in a span.
func liveAt(arrived pane.Span) pane.Span {
	return pane.Span{From: arrived.From - oldAge, To: arrived.To + maxAhead}
}

// add notes a batch that the store has acknowledged, with all the markers that were issued for it. A batch that was in doubt
// may have arrived at any time from the first of those to the last.
func (a *arrivals) add(times pane.Spans, markers []rawclient.Marker) {
	if len(markers) == 0 {
		return
	}
	first, last := markers[0].Position, markers[len(markers)-1].Position
	if i, found := slices.BinarySearch(a.Expected, last); !found {
		a.Expected = slices.Insert(a.Expected, i, last)
	}
	// With the ends swapped, that leaves what was live all the while.
	if late := times.Subtract(pane.Set(liveAt(pane.Span{From: int64(last), To: int64(first)}))); len(late) > 0 {
		a.addLate(int64(first)/latePeriod, late)
		a.addLate(int64(last)/latePeriod, late)
	}
}

// addResent notes that all of a batch was late, however young. Samples that are sent again arrive behind newer ones of
// their series, so Cortex keeps them in its log of late samples, and a second power cut can take that whole log.
func (a *arrivals) addResent(times pane.Spans, markers []rawclient.Marker) {
	if len(markers) > 0 && len(times) > 0 {
		a.addLate(int64(markers[len(markers)-1].Position)/latePeriod, times)
	}
}

func (a *arrivals) addLate(period int64, times pane.Spans) {
	if n := len(a.Late); n > 0 && a.Late[n-1].Period == period {
		a.Late[n-1].Times = coarsen(a.Late[n-1].Times.Union(times))
		return
	}
	a.Late = slices.DeleteFunc(append(a.Late, lateSamples{period, times}), func(l lateSamples) bool {
		return l.Period < period-(accepted+retentionMargin)/latePeriod
	})
}

// times returns the times of all samples that arrived in a span, and of the late ones from so much longer before.
func (a *arrivals) times(arrived pane.Span, longer time.Duration) pane.Spans {
	times := pane.Set(liveAt(arrived))
	for _, l := range a.Late {
		if l.Period >= (arrived.From-longer.Milliseconds())/latePeriod && l.Period <= arrived.To/latePeriod {
			times = times.Union(l.Times)
		}
	}
	return times
}

// forget stops expecting the markers before a position.
func (a *arrivals) forget(before plan.Position) {
	i, _ := slices.BinarySearch(a.Expected, before)
	a.Expected = slices.Delete(a.Expected, 0, i)
}
