package samplelog

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// part is what a source was sent in one period, which is the time between two cuts.
type part struct {
	period     uint32
	dictionary dictionary
	segments   []*segment
	// Roll-ups hold the first savedSeries of the dictionary, and the first savedSegments.
	savedSeries, savedSegments int
	// The first packed segments are merged no further.
	packed int
	bytes  int64
}

func (p *part) unsaved() []*segment { return p.segments[p.savedSegments:] }

func (p *part) overlaps(span pane.Span) bool {
	for _, s := range slices.Backward(p.segments) {
		if s.overlaps(span) {
			return true
		}
	}
	return false
}

// replace puts one segment in the place of those from one index up to another, which are all saved or all unsaved.
func (p *part) replace(from, to int, merged *segment) {
	for _, s := range p.segments[from:to] {
		p.bytes -= s.bytes()
	}
	p.bytes += merged.bytes()
	p.segments = slices.Concat(p.segments[:from], []*segment{merged}, p.segments[to:])
	if to <= p.savedSegments {
		p.savedSegments -= to - from - 1
		p.packed = from + 1
	}
}

// extend adds an addition of the part's period.
func (p *part) extend(a addition) error {
	if a.known != p.dictionary.len() {
		return fmt.Errorf("%w: they need %d series of period %d, and there are %d", errMalformed, a.known, a.period, p.dictionary.len())
	}
	if a.defined.count > 0 {
		p.bytes -= p.dictionary.bytes()
		p.dictionary = p.dictionary.extended(a.defined)
		p.bytes += p.dictionary.bytes()
	}
	if a.segment != nil {
		p.segments = append(p.segments, a.segment)
		p.bytes += a.segment.bytes()
	}
	return nil
}

// unsavedSeries returns the series that no roll-up has.
func (p *part) unsavedSeries() definitions {
	var builder labels.ScratchBuilder
	var unsaved definitionWriter
	for ref := p.savedSeries; ref < p.dictionary.len(); ref++ {
		unsaved.add(p.dictionary.labels(seriesRef(ref), &builder))
	}
	return unsaved.definitions
}
