package summary

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func ranked(kind plan.Kind) bool { return kind == plan.TopK || kind == plan.BottomK }

// sumsOf says what a ranking of the values of s has to allow for.
func sumsOf(s *plan.Summary) dialect.Sums {
	input, err := dialect.Parse(s.Input)
	if s.Kind == plan.Sum || err != nil {
		return dialect.OverSeries
	}
	return dialect.SumsIn(input)
}

// ranking accumulates TopK and BottomK. It holds every candidate until the end, because a duplicate of
// a series that was already cut would go unseen.
type ranking struct {
	*meter
	of         *fold
	candidates []candidate
}

type candidate struct {
	series int32
	// histogram candidates are never chosen. They only count as duplicates.
	histogram bool
	value     float64
}

func (*ranking) resize(int) {}

func (a *ranking) reset() { a.candidates = a.candidates[:0] }

func (a *ranking) add(i int, v float64) bool {
	if len(a.candidates) == cap(a.candidates) {
		a.candidates = grow(a.meter, a.candidates, len(a.candidates)+1)
	}
	a.candidates = append(a.candidates, candidate{series: int32(i), value: v})
	return true
}

func (a *ranking) addHistogram(i int, _ *histogram.FloatHistogram, _ native.Merges) bool {
	a.candidates = extend(a.meter, a.candidates, len(a.candidates)+1, candidate{series: int32(i), histogram: true})
	return true
}

func (a *ranking) merge(p Pane, m Mapping) bool {
	for i, payload := range m.cells(p.cells) {
		a.addCell(i, payload)
	}
	return true
}

func (a *ranking) addCell(i int, payload []byte) bool { return a.add(i, firstNumber(payload)) }

func (a *ranking) pane() Pane {
	seen := slices.Grow(a.of.seen[:0], len(a.of.keys))[:len(a.of.keys)]
	floats := slices.Grow(a.of.floats[:0], len(a.candidates))
	a.of.seen, a.of.floats = seen, floats
	clear(seen)
	for _, c := range a.candidates {
		if seen[c.series] {
			return Pane{undecided: true}
		}
		seen[c.series] = true
		if !c.histogram {
			floats = append(floats, c)
		}
	}
	if len(a.of.groups) == 1 {
		floats = a.best(floats)
	}
	slices.SortFunc(floats, a.compare)
	var (
		p       Pane
		payload []byte
		rank    int
	)
	for i, c := range floats {
		rank++
		if i == 0 || a.of.groupOf[c.series] != a.of.groupOf[floats[i-1].series] {
			rank = 0
		}
		if rank < a.of.summary.K {
			payload = appendNumber(payload[:0], c.value)
			p.cells = appendCell(p.cells, int(c.series), payload)
		}
	}
	return p
}

// best returns the K best of one group's candidates, in their own memory. Most lose to the worst so far, which takes one comparison.
func (a *ranking) best(all []candidate) []candidate {
	k := a.of.summary.K
	if k < 1 || len(all)/4 < k {
		return all
	}
	kept := all[:k]
	slices.SortFunc(kept, a.compare)
	sign := 1.0
	if a.of.summary.Kind == plan.BottomK {
		sign = -1
	}
	for _, c := range all[k:] {
		if worst := kept[k-1].value; sign*c.value < sign*worst && !dialect.BarelyDiffer(worst, c.value) {
			continue
		}
		if a.compare(c, kept[k-1]) < 0 {
			at, _ := slices.BinarySearchFunc(kept, c, a.compare)
			copy(kept[at+1:], kept[at:])
			kept[at] = c
		}
	}
	return kept
}

// compare orders by group, then best first with NaN last. Labels break ties, so that every way of merging
// keeps the same series as raw does.
func (a *ranking) compare(x, y candidate) int {
	if c := cmp.Compare(a.of.groupOf[x.series], a.of.groupOf[y.series]); c != 0 {
		return c
	}
	if a.of.summary.Kind == plan.BottomK {
		x.value, y.value = -x.value, -y.value
	}
	if c := dialect.CompareRanks(y.value, x.value, a.of.sums); c != 0 {
		return c
	}
	return a.of.keys[x.series].compare(a.of.keys[y.series])
}
