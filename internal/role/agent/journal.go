package agent

import (
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

const (
	// spanJoin is how close two sample times must be to lie in one span, in milliseconds.
	spanJoin = 2 * 60_000
	// maxSpans bounds the spans of an entry.
	maxSpans = 16
	// A journal has at most journalEntries that are confirmed, or crowdedEntries while the holdings are short of memory.
	journalEntries, crowdedEntries = 16, 2
)

// entry says where some samples of the copy came from: one or more writes and fetches.
type entry struct {
	// Position is at or after the records of all those samples, and Spans covers their times.
	Position objectlog.Position `cbor:"1,keyasint"`
	Spans    pane.Spans         `cbor:"2,keyasint,omitempty"`
	// Whole is a value that the holding's once had, or zero. The holding can go back to it if the log loses what followed.
	Whole objectlog.Position `cbor:"3,keyasint,omitzero"`

	// confirmed means that Position is at or before the newest position of its log.
	confirmed bool
}

// journal is the entries of one source, in the order in which they were made.
type journal []entry

// hasUnconfirmed reports whether the log's owner must be asked about any entry.
func (j journal) hasUnconfirmed() bool {
	return slices.ContainsFunc(j, func(e entry) bool { return !e.confirmed })
}

// newest returns the position that stands for all the entries, which must be confirmed.
func (j journal) newest() (newest objectlog.Position) {
	for _, e := range j {
		newest = later(newest, e.Position)
	}
	return newest
}

// later returns the later of two positions that are known to lie in one history.
func later(a, b objectlog.Position) objectlog.Position {
	if b.Seq > a.Seq {
		return b
	}
	return a
}

// spans covers the times of all the copy's samples that are not owed.
func (j journal) spans() (all pane.Spans) {
	for _, e := range j {
		all = all.Union(e.Spans)
	}
	return all
}

// extend adds an entry to a journal of many sources. It joins the last one if both are of one epoch and one second,
// so that the journal stays short while it cannot be compacted.
func (j journal) extend(e entry) journal {
	if len(j) == 0 || !j[len(j)-1].isAlongside(e) {
		return append(j, e).compact(journalEntries)
	}
	j[len(j)-1].merge(e)
	return j
}

func (e *entry) isAlongside(o entry) bool {
	return e.confirmed == o.confirmed && e.Position.Nonce == o.Position.Nonce && e.Position.Time/1000 == o.Position.Time/1000
}

// compact merges neighbours in place until at most so many entries are left, unless some are unconfirmed.
//
// An entry is sent again whole, so each merge picks the pair that is shortest for its age. A loss then costs a resend
// of little more than was lost, however far back it reaches. Wrong clocks only make for a worse choice.
func (j journal) compact(most int) journal {
	if len(j) <= most || j.hasUnconfirmed() {
		return j
	}
	const leastAge = 60_000
	now := j[len(j)-1].Position.Time
	for len(j) > most {
		best, least := 1, math.Inf(1)
		for i := 1; i < len(j)-1; i++ { // The first entry stays, since it says when the second began.
			end := j[i+1].Position.Time
			length := end - j[i-1].Position.Time
			cost := float64(length) / float64(max(now-end, 0)+leastAge)
			if cost < least {
				best, least = i, cost
			}
		}
		j[best].merge(j[best+1])
		j = slices.Delete(j, best+1, best+2)
	}
	if cap(j) > 2*journalEntries {
		return slices.Clone(j)
	}
	return j
}

func (e *entry) merge(o entry) {
	e.Position = later(e.Position, o.Position)
	e.Whole = later(e.Whole, o.Whole)
	e.Spans = coarsen(e.Spans.Union(o.Spans), maxSpans)
}

// coarsen closes the gaps of up to spanJoin, and then the smallest, until at most limit spans are left.
func coarsen(spans pane.Spans, limit int) pane.Spans { return spans.Coarsen(spanJoin, limit) }
