package summary

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// A pane may lack some of its groups: one whose native histograms cannot be added up, or the thousands that a bad
// release gives one service. It then lists their labels as a hole. A read that could have met one of those groups
// is undecided at that time, and any other is answered as usual.

// Hole stands for every group that has all of its labels, whatever others the group has.
type Hole struct {
	Labels GroupKey
	// Crowded says that the groups were too many to hold. Otherwise their values could not be vouched for.
	Crowded bool
}

// Holes is a sorted set of holes, each as a byte for Crowded and then its labels behind their length.
// The zero value has none.
type Holes string

// maxHoles is the most that a pane lists. More become one, with the labels that they share.
const maxHoles = 64

// HolesOf returns the set of some holes.
func HolesOf(holes ...Hole) Holes {
	holes = slices.Clone(holes)
	slices.SortFunc(holes, func(a, b Hole) int { return cmp.Compare(a.Labels, b.Labels) })
	var kept []Hole
	for _, h := range holes {
		if last := len(kept) - 1; last >= 0 && kept[last].Labels == h.Labels {
			kept[last].Crowded = kept[last].Crowded || h.Crowded
		} else {
			kept = append(kept, h)
		}
	}
	if len(kept) > maxHoles {
		all := kept[0]
		for _, h := range kept {
			all = Hole{all.Labels.keep(func(name, value string) bool { return h.Labels.value(name) == value }), all.Crowded || h.Crowded}
		}
		kept = []Hole{all}
	}
	var out []byte
	for _, h := range kept {
		out = append(out, 0)
		if h.Crowded {
			out[len(out)-1] = 1
		}
		out = append(binary.AppendUvarint(out, uint64(len(h.Labels))), h.Labels...)
	}
	return Holes(out)
}

// All yields the holes.
func (hs Holes) All() iter.Seq[Hole] {
	return func(yield func(Hole) bool) {
		for at := 0; at < len(hs); {
			n, from := uvarintAt(GroupKey(hs), at+1)
			if !yield(Hole{GroupKey(hs[from : from+int(n)]), hs[at] == 1}) {
				return
			}
			at = from + int(n)
		}
	}
}

// Valid reports whether holes that came from outside are well formed.
func (hs Holes) Valid() bool {
	r := varint.Reader{Rest: []byte(hs)}
	for len(r.Rest) > 0 {
		if crowded := r.Take(1); r.Bad || crowded[0] > 1 || !validKey(r.Bytes()) {
			return false
		}
	}
	return !r.Bad
}

// Union returns the holes in either set.
func (hs Holes) Union(other Holes) Holes {
	if hs == "" || other == "" || hs == other {
		return cmp.Or(hs, other)
	}
	return HolesOf(slices.AppendSeq(slices.Collect(hs.All()), other.All())...)
}

// Hiding returns a hole that may have a group which passes the matchers.
func (hs Holes) Hiding(matchers []*labels.Matcher) (Hole, bool) {
	for h := range hs.All() {
		rulesOut := func(m *labels.Matcher) bool { value := h.Labels.value(m.Name); return value != "" && !m.Matches(value) }
		if !slices.ContainsFunc(matchers, rulesOut) {
			return h, true
		}
	}
	return Hole{}, false
}

// Hide returns t with each time undecided at which the read needs a pane that has a hole in its way.
// Holed yields the panes that have holes.
func Hide(t *table.Table, r plan.Read, holed iter.Seq2[int64, Holes]) *table.Table {
	var hidden []pane.Span
	var why string
	for at, holes := range holed {
		if h, found := holes.Hiding(r.Matchers); found {
			// The first read that needs the pane is at its own time, and the last has it at the start of its window.
			hidden, why = append(hidden, r.Summary.Grid.Snap(pane.Span{From: at, To: at + r.Window})), h.String()
		}
	}
	if hidden == nil {
		return t
	}
	own := *t
	own.Undecided, own.Why = t.Undecided.Union(pane.Set(hidden...)), why
	return &own
}

// cover returns the hole that a group is in.
func (hs Holes) cover(key GroupKey) (Hole, bool) {
	for h := range hs.All() {
		all := true
		h.Labels.each(func(name, value string) { all = all && key.value(name) == value })
		if all {
			return h, true
		}
	}
	return Hole{}, false
}

// within returns the holes that can have a group of one partition of s.
func (hs Holes) within(s *plan.Summary, partition int) Holes {
	if hs == "" {
		return ""
	}
	return HolesOf(slices.DeleteFunc(slices.Collect(hs.All()), func(h Hole) bool {
		return h.Labels.value(s.SplitBy) != "" && h.Labels.partition(s) != partition
	})...)
}

// String says which groups are missing and why.
func (h Hole) String() string {
	groups := "its groups"
	if h.Labels != "" {
		groups = "the groups with " + h.Labels.Labels(new(labels.ScratchBuilder)).String()
	}
	if h.Crowded {
		return groups + " are too many to hold; look for a label that has ids as values"
	}
	return groups + " have values that only raw can evaluate, such as native histograms with different zero thresholds"
}

// keep returns the key with those labels of k that f accepts.
func (k GroupKey) keep(f func(name, value string) bool) GroupKey {
	var key []byte
	all := grouper{whole: true}
	k.each(func(name, value string) {
		if f(name, value) {
			key = all.appendLabel(key, name, value)
		}
	})
	return GroupKey(key)
}

// Holes returns those of p.
func (p Pane) Holes() Holes {
	if p.marks == nil {
		return ""
	}
	return p.marks.holes
}

// WithHoles returns p with other holes.
func (p Pane) WithHoles(holes Holes) Pane {
	if holes != p.Holes() {
		p.marks = &marks{holes, p.lone()}
	}
	return p
}
