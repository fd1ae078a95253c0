package samplelog

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

// search finds the series that pass some matchers and have a sample within a span, in one part after another.
type search struct {
	matchers []*labels.Matcher
	span     pane.Span
	// needed has the labels that a series must have to pass.
	needed []string
	// findsEmpty lets it also find series that only have samples near the span.
	findsEmpty bool

	part *part
	// verdicts has one for each pair of its dictionary, so that a matcher sees each value once.
	verdicts []verdict
	// Only series with a pair among starts can pass, if narrowed. There are at most candidates of those.
	starts, spare []segment.PairID
	narrowed      bool
	candidates    int
	cells         []segment.Cell
}

type verdict uint8

const (
	unjudged verdict = iota
	fails
	passes
	// passesNeeded is for a pair of a needed label.
	passesNeeded
)

func newSearch(matchers []*labels.Matcher, span pane.Span) *search {
	s := &search{span: span}
	var others []*labels.Matcher
	for _, m := range matchers {
		if m.Type == labels.MatchEqual {
			s.matchers = append(s.matchers, m)
		} else {
			others = append(others, m)
		}
		if !m.Matches("") && !slices.Contains(s.needed, m.Name) {
			s.needed = append(s.needed, m.Name)
		}
	}
	// Equalities come first, since they narrow a search at no cost.
	s.matchers = append(s.matchers, others...)
	return s
}

// enter turns to a part. It reports false if that surely has nothing to find.
func (s *search) enter(p *part) bool {
	if !p.overlaps(s.span) {
		return false
	}
	s.part = p
	s.narrowed = false
	s.candidates = p.dictionary.Len()
	for _, m := range s.matchers {
		s.narrow(m)
		if s.candidates == 0 {
			return false
		}
	}
	s.verdicts = append(s.verdicts[:0], make([]verdict, p.dictionary.CountPairs())...)
	return true
}

// narrow starts from the pairs that pass a matcher, if that leaves fewer candidates.
func (s *search) narrow(m *labels.Matcher) {
	d := &s.part.dictionary
	s.spare = s.spare[:0]
	switch {
	case m.Matches(""):
		return
	case m.Type == labels.MatchEqual:
		if id, found := d.PairOf(labels.Label{Name: m.Name, Value: m.Value}); found {
			s.spare = append(s.spare, id)
		}
	default:
		pairs := d.PairsNamed(m.Name)
		if len(pairs) >= s.candidates {
			return
		}
		for _, id := range pairs {
			if m.Matches(d.Label(id).Value) {
				s.spare = append(s.spare, id)
			}
		}
	}
	if uses := d.Uses(s.spare...); uses < s.candidates {
		s.starts, s.spare = s.spare, s.starts
		s.narrowed = true
		s.candidates = uses
	}
}

// found yields the series of the part that the search is for, in no fixed order.
func (s *search) found(yield func(segment.Ref) bool) {
	d := &s.part.dictionary
	if !s.narrowed {
		for ref := range segment.Ref(d.Len()) {
			if s.accepts(ref) && !yield(ref) {
				return
			}
		}
		return
	}
	for _, id := range s.starts {
		for ref := range d.Having(id) {
			if s.accepts(ref) && !yield(ref) {
				return
			}
		}
	}
}

func (s *search) accepts(ref segment.Ref) bool { return s.matches(ref) && s.hasSample(ref) }

func (s *search) matches(ref segment.Ref) bool {
	needed := 0
	for rest := s.part.dictionary.Series(ref); len(rest) > 0; {
		id, _ := rest.Next()
		switch s.verdict(id) {
		case fails:
			return false
		case passesNeeded:
			needed++
		}
	}
	return needed == len(s.needed)
}

func (s *search) verdict(id segment.PairID) verdict {
	if s.verdicts[id] == unjudged {
		s.verdicts[id] = s.judge(s.part.dictionary.Label(id))
	}
	return s.verdicts[id]
}

func (s *search) judge(l labels.Label) verdict {
	for _, m := range s.matchers {
		if m.Name == l.Name && !m.Matches(l.Value) {
			return fails
		}
	}
	if slices.Contains(s.needed, l.Name) {
		return passesNeeded
	}
	return passes
}

// hasSample reports true for cells that cannot be decoded, so that the read of them fails.
func (s *search) hasSample(ref segment.Ref) bool {
	for _, seg := range slices.Backward(s.part.segments) {
		if !seg.Overlaps(s.span) {
			continue
		}
		data := seg.Find(ref)
		if data == nil {
			continue
		}
		if s.findsEmpty || seg.Span().Intersect(s.span) == seg.Span() {
			return true
		}
		var err error
		s.cells, err = segment.DecodeCells(s.cells[:0], data, seg.Times, s.span.From, s.span.To)
		if err != nil || len(s.cells) > 0 {
			return true
		}
	}
	return false
}
