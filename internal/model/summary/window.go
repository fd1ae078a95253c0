package summary

import (
	"unsafe"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// RollUp merges the decided panes in (after, through], of a kind that merges across time, into one that stands for
// them all. The source maps their keys to n groups.
func RollUp(s *plan.Summary, source Source, after, through int64, n int) Pane {
	a, later := newAccumulator(s, plan.Engine, &meter{}), false
	a.resize(n)
	source.Merge(after, through, func(p Pane, m Mapping) {
		if rises, ok := a.(*increases); ok && later {
			rises.mergeLater(p, m)
		} else {
			a.merge(p, m)
		}
		later = true
	})
	return a.pane()
}

// suffixBytes caps the partial sums that one goroutine holds for a run of steps.
const suffixBytes = 4 << 20

// increases cannot subtract, since floats cancel and a maximum has no inverse. So it takes a run of steps
// whose windows overlap, and sums outwards from the first step's time: backwards to each window's start,
// then forwards to each window's end. Each pane is added about three times, however long the window.
func (rd *reading) increases(from, to int) {
	n := len(rd.out.Series)
	grid := rd.Summary.Grid
	times := rd.out.Times
	longestRun := min(to-from, max(1, suffixBytes/(int(unsafe.Sizeof(rises{}))*max(n, 1))))
	// head is the first pane that lies wholly in the window of step i.
	head := func(i int) int64 { return grid.Next(grid.Next(times[i] - rd.Window - 1)) }
	suffixes := make([]rises, longestRun*n)
	var forward, partial increases
	for first := from; first < to; {
		pivot, end := times[first], first+1
		if head(first) > pivot {
			rd.undecided[first], first = true, end
			continue
		}
		for end < to && end-first < longestRun && head(end) <= pivot {
			end++
		}
		suffix := func(i int) *increases { return &increases{groups: suffixes[(i-first)*n:][:n]} }
		for i, through := end-1, pivot; i >= first; i, through = i-1, head(i) {
			if i == end-1 {
				suffix(i).reset()
			} else {
				copy(suffix(i).groups, suffix(i+1).groups)
			}
			rd.mergeLater(suffix(i), head(i), through)
		}
		forward.reset()
		for i := first; i < end; i++ {
			if i > first {
				forward.sized(n)
				rd.source.Merge(times[i-1], times[i], forward.mergeLater)
			}
			if !rd.undecided[i] {
				rd.setIncreases(i, head(i), suffix(i), &forward, &partial)
			}
		}
		first = end
	}
}

// wideSeries is the number of series from which a single window is worth several goroutines.
const wideSeries = 1 << 14

// mergeLater adds the panes in (after, through] to sum. A read of one step has cores to spare for that.
func (rd *reading) mergeLater(sum *increases, after, through int64) {
	n := len(sum.groups)
	if len(rd.out.Times) > 1 || n < wideSeries {
		rd.source.Merge(after, through, sum.mergeLater)
		return
	}
	var merges []func(*increases)
	rd.source.Merge(after, through, func(p Pane, m Mapping) {
		merges = append(merges, func(a *increases) { a.mergeLater(p, m) })
	})
	// The shares do not depend on the cores at hand, so that every engine rounds alike.
	shares := make([]increases, max(1, min(len(merges)/4, 4)))
	shares[0] = *sum
	inBatches(len(shares), n*len(merges), func(from, to int) {
		for i := from; i < to; i++ {
			shares[i].sized(n)
			for j := i; j < len(merges); j += len(shares) {
				merges[j](&shares[i])
			}
		}
	})
	inBatches(n, n*len(shares), func(from, to int) {
		for _, share := range shares[1:] {
			for i := from; i < to; i++ {
				sum.groups[i].add(&share.groups[i])
			}
		}
	})
}

// setIncreases fills step i from the panes after head, which come in two sums. It uses up the first,
// and partial is scratch space.
func (rd *reading) setIncreases(i int, head int64, sum, forward, partial *increases) {
	sum.merge(rd.source.Pane(head))
	start := rd.out.Times[i] - rd.Window
	aligned := rd.Summary.Grid.Has(start)
	if !aligned {
		partial.reset()
		partial.sized(len(sum.groups))
		partial.merge(rd.source.Pane(rd.Summary.Grid.Next(start)))
	}
	rd.setColumn(i, func(series int) (estimate, presence) {
		c := &sum.groups[series]
		if len(forward.groups) > 0 {
			c.add(&forward.groups[series])
		}
		if !aligned {
			c.addPartialPane(partial.groups[series])
		}
		return c.bound(rd.Window)
	})
}

// sized makes room for n groups in scratch space that many reads never touch.
func (a *increases) sized(n int) {
	if a.groups == nil {
		a.groups = make([]rises, n)
	}
}
