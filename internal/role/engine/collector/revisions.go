package collector

import (
	"maps"
	"math/rand/v2"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// revisionWidth is how much time shares a revision. A day has few enough of them to send with every holding.
const revisionWidth = 3_600_000

// Revisions tell another engine, which caches what it has rendered, whether some panes have been replaced. They are immutable.
type Revisions struct {
	// Base differs between ledgers, and between the runs of an engine.
	Base uint64
	// Latest has the last pull that landed in each hour, by the hour's end.
	Latest map[int64]uint64
}

func newRevisions() Revisions { return Revisions{Base: rand.Uint64()} }

func hoursOf(span pane.Span) []int64 {
	hours := pane.Grid{revisionWidth}
	return hours.Times(pane.Span{From: span.From, To: hours.Next(span.To - 1)})
}

// with returns r after a pull has landed in span.
func (r Revisions) with(span pane.Span, pull uint64) Revisions {
	latest := make(map[int64]uint64, len(r.Latest)+1)
	maps.Copy(latest, r.Latest)
	for _, hour := range hoursOf(span) {
		latest[hour] = pull
	}
	return Revisions{r.Base, latest}
}

// from returns r without the hours that end before t.
func (r Revisions) from(t int64) Revisions {
	for hour := range r.Latest {
		if hour < t {
			r.Latest = maps.Clone(r.Latest)
			maps.DeleteFunc(r.Latest, func(hour int64, _ uint64) bool { return hour < t })
			break
		}
	}
	return r
}

// Of returns a number that changes whenever a pane in span is replaced.
func (r Revisions) Of(span pane.Span) uint64 {
	revision := r.Base
	for _, hour := range hoursOf(span) {
		revision = pane.MixRevision(revision, r.Latest[hour])
	}
	return revision
}
