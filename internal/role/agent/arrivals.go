package agent

import (
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// latePeriod is how finely the arrival of late samples is remembered.
	latePeriod = int64(10 * time.Minute / time.Millisecond)
	// foreignMostLate is plan.MostLate for a foreign store, which must take samples that are an hour older still.
	foreignMostLate = int64(55 * time.Hour / time.Millisecond)
)

// arrivals remembers when the raw store took what. A store loses writes by the time of their arrival, and the agent
// finds samples by their timestamps, so this is what turns one into the other. Arrivals are timed by their markers' positions.
type arrivals struct {
	// Late has the times of the samples that were not live when they arrived, for each latePeriod that had any, oldest first.
	// However young, a sample is not live if it came behind a newer one of its series: Cortex keeps it in its log of
	// late samples, and a power cut hours later can take that whole log.
	Late []lateSamples
	// Copied is the same for samples whose arrival is not known, such as those of a refill. They count as having just arrived.
	Copied []lateSamples
	// Marked is Late for the writes of an earlier disk, going by their markers. It tells when a copied sample has aged out.
	Marked []lateSamples `cbor:",omitempty"`
	// Trimmed is a time from which the sample store has let go of no sample. It is 0 in the note of an earlier release.
	Trimmed int64 `cbor:",omitempty"`
	// Repeated is an arrival before which no late samples wait to be sent a second time, or 0. See twice.
	Repeated int64 `cbor:",omitempty"`
	// Complete is false in the note of an earlier release, which may lack some of both.
	Complete bool
	// Former are the members that have had this disk in the last two days.
	Former []former
	// Expected are the markers that the store has yet to be seen to hold for good, and always the newest, in rising order.
	Expected []plan.Position
}

type former struct {
	Member string
	// Marker is the last that the disk knows of. Checked means that the present member's stand for it now.
	Marker  plan.Position
	Checked bool
	// Outgrown means that the raw store has shown a later marker. The disk then speaks for that member no more.
	Outgrown bool `cbor:",omitempty"`
	// Left is when the disk got another name.
	Left int64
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
func (a *arrivals) add(times, overtaken pane.Spans, markers []rawclient.Marker) {
	if len(markers) == 0 {
		return
	}
	first, last := markers[0].Position, markers[len(markers)-1].Position
	if i, found := slices.BinarySearch(a.Expected, last); !found {
		a.Expected = slices.Insert(a.Expected, i, last)
	}
	// With the ends swapped, that leaves what was live all the while.
	if late := times.Subtract(pane.Set(liveAt(pane.Span{From: int64(last), To: int64(first)}))).Union(overtaken); len(late) > 0 {
		a.Late = noted(noted(a.Late, int64(first), late), int64(last), late)
	}
}

// addResent is add for samples that were sent again. Those that were sent only because their arrival was not known stay so.
// The oldest of a refill age out within minutes, and would pass for a loss that the agent cannot mend.
func (a *arrivals) addResent(times, overtaken pane.Spans, markers []rawclient.Marker) {
	copied := times.Intersect(since(a.Copied, 0)).Subtract(since(a.Late, 0))
	if a.add(times.Subtract(copied), overtaken.Subtract(copied), markers); len(markers) > 0 {
		a.addCopied(int64(markers[len(markers)-1].Position), copied)
	}
}

// addMarked notes the late samples of markers that an earlier disk stored. That of a source which was found to have a past is of no write.
func (a *arrivals) addMarked(markers []rawclient.Marker) {
	for _, m := range markers {
		if at := int64(m.Position); m.Changed.From >= at-anyHistory/2 {
			a.Marked = noted(a.Marked, at, pane.Set(m.Changed).Intersect(pane.Set(pane.Span{To: at - oldAge})))
		}
	}
}

// addCopied notes samples that arrived at some time up to now.
func (a *arrivals) addCopied(now int64, times pane.Spans) { a.Copied = noted(a.Copied, now, times) }

// addFormer notes a marker of a member that had this disk before.
func (a *arrivals) addFormer(member string, marker plan.Position, now int64) {
	if n := len(a.Former); n > 0 && a.Former[n-1].Member == member {
		a.Former[n-1].Marker = max(a.Former[n-1].Marker, marker)
	} else {
		a.Former = append(a.Former, former{Member: member, Marker: marker, Left: now})
	}
}

func noted(list []lateSamples, arrived int64, times pane.Spans) []lateSamples {
	period := arrived / latePeriod
	if n := len(list); len(times) == 0 {
		return list
	} else if n > 0 && list[n-1].Period == period {
		list[n-1].Times = coarsen(list[n-1].Times.Union(times))
		return list
	}
	// The newest period that has aged out stays. It shows that a loss which reaches back there cannot be mended.
	var aged int64
	for _, l := range list {
		if l.Period < period-(accepted+retentionMargin)/latePeriod {
			aged = max(aged, l.Period)
		}
	}
	return slices.DeleteFunc(append(list, lateSamples{period, times}), func(l lateSamples) bool { return l.Period < aged })
}

// since returns the times of the samples in a list that may have arrived at a time or later.
func since(list []lateSamples, arrived int64) (times pane.Spans) {
	for _, l := range list {
		if l.Period >= arrived/latePeriod {
			times = times.Union(l.Times)
		}
	}
	return times
}

// times returns the times of all samples that arrived in a span, and of the late ones from so much longer before.
// Those that were noted after it count too: their note may be of a refill or a resend, and later than their first arrival.
func (a *arrivals) times(arrived pane.Span, longer time.Duration) pane.Spans {
	from := arrived.From - longer.Milliseconds()
	// A refill for a long query goes back further than any write, and than the store would take.
	writable := pane.Set(pane.Span{From: arrived.To - accepted - retentionMargin, To: rawclient.EndOfTime})
	return pane.Set(liveAt(arrived)).Union(since(a.Late, from)).Union(since(a.Copied, from).Intersect(writable))
}

// trim returns the oldest time that may yet have to be sent again, and gives up those before it.
// A late sample stays for as long after its arrival as a live one does, unless the store would no longer take it.
func (a *arrivals) trim(now int64, foreign bool) int64 {
	from, mostLate := now-accepted-retentionMargin, int64(plan.MostLate)
	if foreign {
		mostLate = foreignMostLate
	}
	if late := since(a.Late, from); len(late) > 0 {
		from = min(from, max(late[0].From, now-mostLate))
	}
	a.Trimmed = max(a.Trimmed, from)
	return from
}

// forget stops expecting the markers before a position.
func (a *arrivals) forget(before plan.Position) {
	i, _ := slices.BinarySearch(a.Expected, before)
	a.Expected = slices.Delete(a.Expected, 0, i)
}
