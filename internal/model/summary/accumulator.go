package summary

import (
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// accumulator is one pane in the making, indexed by group. Methods that return a bool report false
// if the pane is undecided, and the accumulator is then dropped.
type accumulator interface {
	// resize makes room for n groups.
	resize(n int)
	// reset empties the accumulator, and keeps its memory. A resize must follow.
	reset()
	// add and addHistogram take the value of one input series.
	add(group int, v float64) bool
	addHistogram(group int, h *histogram.FloatHistogram, merges native.Merges) bool
	// merge takes a decided pane.
	merge(p Pane, m Mapping) bool
	// pane returns the result so far, indexed by group.
	pane() Pane
}

// cellAdder is an accumulator whose merge of a pane with no floats is addCell for each cell. That spares a Merger a copy of each pane.
type cellAdder interface {
	addCell(group int, payload []byte) bool
}

// dense reports whether a kind keeps one float for each group, in Pane.values. Any other has only cells.
func dense(kind plan.Kind) bool {
	return kind == plan.Sum || kind == plan.Count || kind == plan.Min || kind == plan.Max || kind == plan.Series
}

// newAccumulator returns an accumulator for any kind but TopK and BottomK, which need their keys.
func newAccumulator(s *plan.Summary, tier plan.Tier, m *meter) accumulator {
	switch s.Kind {
	case plan.Sum, plan.Count:
		return &sumsAt{sums: newSums(m, s, 1)}
	case plan.Min, plan.Max:
		return &extremes{meter: m, largest: s.Kind == plan.Max}
	case plan.Quantile, plan.Pooled:
		return &sketches{meter: m, scale: s.Scale, plain: !folds(s, tier)}
	case plan.Increase:
		return &increases{meter: m}
	case plan.Stddev, plan.Stdvar:
		return &variances{meter: m}
	default:
		return &series{meter: m}
	}
}

// meter counts the bytes that accumulators hold.
type meter struct{ bytes int64 }

// extend returns s with length n, or longer if it already was. New elements are set to fill.
func extend[T any](m *meter, s []T, n int, fill T) []T {
	if n > cap(s) {
		s = grow(m, s, n)
	}
	for len(s) < n {
		s = append(s, fill)
	}
	return s
}

// grow returns s with room for n. Capacity grows by a quarter, so that the byte formulas can be close without being under.
func grow[T any](m *meter, s []T, n int) []T {
	if n <= cap(s) {
		return s
	}
	grown := make([]T, len(s), max(n, cap(s)+cap(s)/4+1))
	copy(grown, s)
	m.bytes += int64(cap(grown)-cap(s)) * int64(unsafe.Sizeof(s[0]))
	return grown
}
