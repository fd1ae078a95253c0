package engine

import (
	"maps"
	"math/rand/v2"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// revisionWidth is how much time shares a revision. A day has few enough of them to send with every holding.
const revisionWidth = 3_600_000

// revisions tell another engine, which caches what it has rendered, whether some panes have been replaced. They are immutable.
type revisions struct {
	// Base differs between ledgers, and between the runs of an engine.
	Base uint64
	// Latest has the last pull that landed in each hour, by the hour's end.
	Latest map[int64]uint64
}

func newRevisions() revisions { return revisions{Base: rand.Uint64()} }

func hoursOf(span pane.Span) []int64 {
	hours := pane.Grid{revisionWidth}
	return hours.Times(pane.Span{From: span.From, To: hours.Next(span.To - 1)})
}

// with returns r after a pull has landed in span.
func (r revisions) with(span pane.Span, pull uint64) revisions {
	latest := make(map[int64]uint64, len(r.Latest)+1)
	maps.Copy(latest, r.Latest)
	for _, hour := range hoursOf(span) {
		latest[hour] = pull
	}
	return revisions{r.Base, latest}
}

// from returns r without the hours that end before t.
func (r revisions) from(t int64) revisions {
	for hour := range r.Latest {
		if hour < t {
			r.Latest = maps.Clone(r.Latest)
			maps.DeleteFunc(r.Latest, func(hour int64, _ uint64) bool { return hour < t })
			break
		}
	}
	return r
}

// of returns a number that changes whenever a pane in span is replaced.
func (r revisions) of(span pane.Span) uint64 {
	revision := r.Base
	for _, hour := range hoursOf(span) {
		revision = pane.MixRevision(revision, r.Latest[hour])
	}
	return revision
}
