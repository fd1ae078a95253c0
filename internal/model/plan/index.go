package plan

import (
	"iter"
	"math/bits"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// Index finds the summaries that sources with some metrics can add to. It is immutable.
//
// It goes by whole bundles. An agent may show a write of a new metric before anyone has heard of that metric,
// and a blank pane of the same bundle would then lack the write.
type Index struct {
	summaries []*Summary
	// readers has the summaries that name each metric, and ofAny those that may read all.
	readers map[pane.Metric][]int
	ofAny   []int
	bundles map[int][]int
}

// NewIndex returns the index of some summaries, which it numbers from 0.
func NewIndex(summaries []*Summary) *Index {
	x := &Index{summaries: summaries, readers: map[pane.Metric][]int{}, bundles: map[int][]int{}}
	for n, s := range summaries {
		if len(s.Metrics) == 0 {
			x.ofAny = append(x.ofAny, n)
		}
		for _, metric := range pane.MetricsOf(s.Metrics...) {
			x.readers[metric] = append(x.readers[metric], n)
		}
		if s.Bundle.Number != 0 {
			x.bundles[s.Bundle.Number] = append(x.bundles[s.Bundle.Number], n)
		}
	}
	return x
}

// Names reports whether some summary names a metric.
func (x *Index) Names(metric pane.Metric) bool { return len(x.readers[metric]) > 0 }

// Select returns the summaries that read any of some metrics, with the rest of their bundles.
func (x *Index) Select(metrics pane.Metrics) (selected Selection) {
	add := func(numbers []int) {
		for _, n := range numbers {
			if !selected.Has(n) {
				selected.Add(n)
				selected.Add(x.bundles[x.summaries[n].Bundle.Number]...)
			}
		}
	}
	add(x.ofAny)
	for _, metric := range metrics {
		add(x.readers[metric])
	}
	if len(metrics) == 0 { // which stands for all
		for n := range x.summaries {
			selected.Add(n)
		}
	}
	return selected
}

// Selection is a set of summaries, with a bit for each number. The zero value is empty.
type Selection []uint64

// Has reports whether a summary is in the set.
func (s Selection) Has(n int) bool { return n/64 < len(s) && s[n/64]&(1<<(n%64)) != 0 }

// Add puts summaries in the set.
func (s *Selection) Add(numbers ...int) {
	for _, n := range numbers {
		for len(*s) <= n/64 {
			*s = append(*s, 0)
		}
		(*s)[n/64] |= 1 << (n % 64)
	}
}

// Len counts the summaries.
func (s Selection) Len() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// All yields their numbers in order.
func (s Selection) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(64*i + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}
