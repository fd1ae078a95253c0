package ruler

import (
	"math"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// A stored point has no error bound, so no rule may read an approximate one. A rule that another reads is evaluated again
// on raw samples if its answer has an error. Once a rule gets a reader, the earlier points that this reads are mended.

// readership is how other rules read a recording rule. Its zero value is for one that none reads.
type readership struct {
	isRead bool
	// readFrom is the first time that any reads, and readSince when that one was installed.
	readFrom, readSince int64
}

// noteReaders sets the readership of all recorders, from every version of every rule.
func (o outputs) noteReaders(versions []*definition) {
	for _, d := range versions {
		for _, s := range d.specs {
			from := d.since.Add(-d.delay-d.interval).UnixMilli() - s.reach
			for _, w := range o.recordersOf(s) {
				if !w.isRead || from < w.readFrom {
					w.readership = readership{isRead: true, readFrom: from, readSince: d.installed.Since}
				}
			}
		}
	}
}

func (o output) mustBeExact() bool {
	return o.spec.Record != "" && o.group.lineage.byID[o.spec.id].isRead
}

// exactFrom returns the first time that is known to be exact, if mends have taken in all that happened before some moment.
func (r readership) exactFrom(mended int64) int64 {
	if !r.isRead || r.readSince+mendEvery.Milliseconds() > mended {
		return math.MaxInt64
	}
	return r.readFrom
}

// approximate returns the times that are read, and are before one from which all are exact.
func (r readership) approximate(exactFrom int64) pane.Spans {
	if !r.isRead {
		return nil
	}
	return pane.Set(pane.Span{From: r.readFrom, To: exactFrom - 1})
}
