package samplelog

import (
	"sync"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

// renumbering fits additions to dictionaries that lack the series which a lost piece defined. It leaves out the samples
// of those series, and closes up the references of the others. A nil one changes nothing.
type renumbering struct {
	mu    sync.Mutex
	holes map[partName]holes
}

type partName struct {
	source plan.Source
	period uint32
}

// holes are the stored references that a dictionary lacks, in rising order.
type holes []segment.RefRun

func newRenumbering() *renumbering { return &renumbering{holes: map[partName]holes{}} }

// fitRecord changes a replayed record in place.
func (r *renumbering) fitRecord(s *state, replayed *record) (err error) {
	if r == nil {
		return nil
	}
	for i := range replayed.updates {
		u := &replayed.updates[i]
		if u.addition.segment == nil {
			continue
		}
		u.addition, err = r.fit(s.edit(u.source, u.home), u.addition)
		if err != nil {
			return err
		}
	}
	return nil
}

// fit takes a source's additions in order. The result has no segment if all its series are lost.
func (r *renumbering) fit(src *source, a addition) (_ addition, err error) {
	if r == nil {
		return a, nil
	}
	have := 0
	if p := src.part(a.period); p != nil {
		have = p.dictionary.Len()
	}
	lacking := r.holesBefore(partName{src.name, a.period}, have, a.known)
	if len(lacking) == 0 {
		return a, nil
	}
	a.known -= lacking.count()
	a.segment, err = lacking.closeIn(a.segment)
	return a, err
}

// holesBefore returns the holes of a dictionary that has so many series, and should have so many.
func (r *renumbering) holesBefore(name partName, have, known int) holes {
	r.mu.Lock()
	defer r.mu.Unlock()
	next := have + r.holes[name].count()
	if known > next {
		r.holes[name] = append(r.holes[name], segment.RefRun{First: segment.Ref(next), Count: uint32(known - next)})
	}
	return r.holes[name]
}

func (h holes) count() (series int) {
	for _, hole := range h {
		series += int(hole.Count)
	}
	return series
}

// closed returns the new reference of a series, unless that is in a hole.
func (h holes) closed(stored segment.Ref) (_ segment.Ref, kept bool) {
	ref := stored
	for _, hole := range h {
		if stored < hole.First {
			break
		}
		if stored < hole.First+hole.Count {
			return 0, false
		}
		ref -= hole.Count
	}
	return ref, true
}

// closeIn returns nil if no series of a segment is kept.
func (h holes) closeIn(s *segment.Segment) (*segment.Segment, error) {
	builder := segment.NewBuilder(s.Times, len(s.Ends), len(s.Data))
	var cells []segment.Cell
	for index, stored := range s.Refs() {
		ref, kept := h.closed(stored)
		if !kept {
			continue
		}
		var err error
		cells, err = segment.DecodeCells(cells[:0], s.CellsAt(index), s.Times, allTime.From, allTime.To)
		if err != nil {
			return nil, err
		}
		builder.Add(ref, cells)
	}
	if len(builder.Ends) == 0 {
		return nil, nil
	}
	return builder.Finish(), nil
}
