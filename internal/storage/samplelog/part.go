package samplelog

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

// part is what a source was sent in one period, which is the time between two cuts.
type part struct {
	period     uint32
	dictionary segment.Dictionary
	segments   []*segment.Segment
	// Roll-ups hold the first savedSeries of the dictionary, and the first savedSegments.
	savedSeries, savedSegments int
	// The first packed segments are merged no further.
	packed int
	bytes  int64
}

func (p *part) unsaved() []*segment.Segment { return p.segments[p.savedSegments:] }

func (p *part) overlaps(span pane.Span) bool {
	for _, s := range slices.Backward(p.segments) {
		if s.Overlaps(span) {
			return true
		}
	}
	return false
}

// replace puts one segment in the place of those from one index up to another, which are all saved or all unsaved.
func (p *part) replace(from, to int, merged *segment.Segment) {
	for _, s := range p.segments[from:to] {
		p.bytes -= s.Bytes()
	}
	p.bytes += merged.Bytes()
	p.segments = slices.Concat(p.segments[:from], []*segment.Segment{merged}, p.segments[to:])
	if to <= p.savedSegments {
		p.savedSegments -= to - from - 1
		p.packed = from + 1
	}
}

// extend adds an addition of the part's period.
func (p *part) extend(a addition) error {
	if a.known != p.dictionary.Len() {
		return fmt.Errorf("%w: they need %d series of period %d, and there are %d", segment.ErrMalformed, a.known, a.period, p.dictionary.Len())
	}
	if a.defined.Count > 0 {
		p.bytes -= p.dictionary.Bytes()
		p.dictionary = p.dictionary.Extended(a.defined)
		p.bytes += p.dictionary.Bytes()
	}
	if a.segment != nil {
		p.segments = append(p.segments, a.segment)
		p.bytes += a.segment.Bytes()
	}
	return nil
}

// unsavedSeries returns the series that no roll-up has.
func (p *part) unsavedSeries() segment.Definitions {
	var builder labels.ScratchBuilder
	var unsaved segment.DefinitionWriter
	for ref := p.savedSeries; ref < p.dictionary.Len(); ref++ {
		unsaved.Add(p.dictionary.Labels(segment.Ref(ref), &builder))
	}
	return unsaved.Definitions
}
