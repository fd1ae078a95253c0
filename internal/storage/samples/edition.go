package samples

import (
	"math"
	"sync"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// keptEditions is how many editions back a store knows what changed.
const keptEditions = 64

// Edition names the contents of one store at some moment. The zero value is of no store.
type Edition struct {
	of     *Editions
	number uint64
}

// Editions records the times that writes and trims have touched. All that come between two calls of Current
// make one edition, so a busy sender does not push the older ones out. The zero value is ready for use.
type Editions struct {
	mu sync.Mutex
	// touched[n%keptEditions] holds the times and metrics in which edition n differs from the one before.
	touched [keptEditions]pane.Changes
	newest  uint64
	// unseen is set while nobody has the newest edition.
	unseen bool
}

// Touch records that samples have changed.
func (e *Editions) Touch(changes pane.Changes) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.unseen {
		changes = changes.Merge(e.touched[e.newest%keptEditions]...)
	} else {
		e.newest, e.unseen = e.newest+1, true
	}
	// One span for each entry keeps an edition small, however long nobody asks for it.
	hulls := make(pane.Changes, len(changes))
	for i, c := range changes {
		hulls[i] = pane.Change{Spans: pane.Set(c.Spans.Hull()), Metrics: c.Metrics}
	}
	e.touched[e.newest%keptEditions] = hulls
}

// Current returns the edition that has every change so far.
func (e *Editions) Current() Edition {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.unseen = false
	return Edition{e, e.newest}
}

// Agrees reports whether two editions are known to have the same samples of some metrics in span.
func (e Edition) Agrees(o Edition, span pane.Span, metrics pane.Metrics) bool {
	return e.of != nil && e.of == o.of && e.DiffersFrom(o, span, metrics) == math.MaxInt64
}

// DiffersFrom returns the first time in span at which two editions may have other samples of some metrics, or else math.MaxInt64.
func (e Edition) DiffersFrom(o Edition, span pane.Span, metrics pane.Metrics) int64 {
	if e.of == nil || e.of != o.of {
		return span.From
	}
	e.of.mu.Lock()
	defer e.of.mu.Unlock()
	older := min(e.number, o.number)
	if e.of.newest-older > keptEditions {
		return span.From
	}
	first := int64(math.MaxInt64)
	for n := max(e.number, o.number); n > older; n-- {
		for _, change := range e.of.touched[n%keptEditions] {
			touched := change.Spans.Hull().Intersect(span)
			if len(change.Spans) > 0 && !touched.Empty() && change.Metrics.Meets(metrics) {
				first = min(first, touched.From)
			}
		}
	}
	return first
}

func hull(a, b pane.Span) pane.Span { return pane.Span{From: min(a.From, b.From), To: max(a.To, b.To)} }
