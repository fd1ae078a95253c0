package samples

import (
	"math"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// Need is what a reader needs to know of some samples. Needs combine by bitwise or, and zero is nothing.
// A reader that does not ask for NeedSamples may get outlines, and may miss staleness markers.
type Need uint8

// Each need includes NeedEnds.
const (
	// NeedEnds is the first and the last float, and how many there are.
	NeedEnds Need = 1 << iota
	// NeedFalls is each pair of neighbouring floats of which the second is less.
	NeedFalls
	// NeedTotals is the Totals of the floats.
	NeedTotals
	// NeedSamples is every sample.
	NeedSamples
)

// outlines reports whether an outline with totals meets the need.
func (n Need) outlines(falls bool) bool { return n&NeedSamples == 0 && (n&NeedFalls == 0 || !falls) }

// Needs cuts all time into stretches, in order. No outline crosses a cut.
type Needs []Stretch

// Stretch is the times after the stretch before it, up to To.
type Stretch struct {
	To   int64
	Need Need
}

// NoNeeds returns needs for nothing, in the memory of buf.
func NoNeeds(buf Needs) Needs { return append(buf[:0], Stretch{To: math.MaxInt64}) }

// Add adds a need for the times in span, and cuts at both its ends. It changes n.
func (n Needs) Add(span pane.Span, need Need) Needs {
	if span.Empty() {
		return n
	}
	if span.From > math.MinInt64 {
		n = n.cut(span.From - 1)
	}
	n = n.cut(span.To)
	for i := range n {
		if span.Has(n[i].To) {
			n[i].Need |= need
		}
	}
	return n
}

func (n Needs) cut(t int64) Needs {
	i := len(n) - len(n.from(t))
	if n[i].To == t {
		return n
	}
	n = append(n[:i+1], n[i:]...)
	n[i].To = t
	return n
}

// from drops the stretches that end before t.
func (n Needs) from(t int64) Needs {
	for n[0].To < t {
		n = n[1:]
	}
	return n
}
