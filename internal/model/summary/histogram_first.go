package summary

import (
	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// On one host most groups have one native histogram at a time, so their sum is that histogram. A builder of history therefore
// codes a first term at once, as its pane will hold it, and makes a total only when a second comes. Both ways give the same bits.

const (
	// leastFirstTimes is the fewest times at which that pays.
	leastFirstTimes = 32
	// Pages of cells double in size, from the least to the most.
	leastFirstPage, mostFirstPage = 1 << 10, 32 << 10
)

// firstTerms has the cells of a sum's groups at the times at which they have one term.
type firstTerms struct {
	// meter is apart from the fold's, so that cells never cost it its cap.
	meter
	// room is the bytes of the whole fold up to which it keeps cells, since one that a total has replaced is not freed.
	room int64
	// rows has the places of a group's cells at all times, or nil. They hold no pointers for the collector to follow.
	rows    [][]cellPlace
	pages   [][]byte
	payload []byte
}

// cellPlace is zero for no cell.
type cellPlace struct{ page, from, to int32 }

func (f *firstTerms) hasRow(group int) bool { return group < len(f.rows) && f.rows[group] != nil }

// at returns a group's cell at a time, or nil.
func (f *firstTerms) at(group, at int) []byte {
	if !f.hasRow(group) || f.rows[group][at].to == 0 {
		return nil
	}
	place := f.rows[group][at]
	return f.pages[place.page][place.from:place.to]
}

// isOwnSum reports whether a total with h as its only term would be decided, and would have just h's numbers and spans.
func isOwnSum(h *histogram.FloatHistogram) bool {
	return isPlain(h.ZeroCount) && isPlain(h.Count) && isPlain(h.Sum) && len(h.PositiveBuckets)+len(h.NegativeBuckets) <= native.MaxBuckets &&
		summable(h) && native.IsNormal(h) && !native.OverlapsZero(h)
}

// keepFirst keeps a group's first term at a time as a cell. It reports false if h has to go into a total.
func (a *sums) keepFirst(group, at int, h *histogram.FloatHistogram, merges native.Merges) bool {
	if a.bytes+a.firsts.bytes >= a.firsts.room || a.hasHistogram(group, at) || !isOwnSum(h) {
		return false
	}
	f := &a.firsts
	if !f.hasRow(group) {
		f.rows = extend(&f.meter, f.rows, group+1, nil)
		f.rows[group] = grow(&f.meter, f.rows[group], a.times)[:a.times]
	}
	f.payload = appendHistogram(f.payload[:0], h, merges)
	last := len(f.pages) - 1
	if last < 0 || cap(f.pages[last])-len(f.pages[last]) < len(f.payload) {
		size := min(leastFirstPage<<min(len(f.pages), 8), mostFirstPage)
		last++
		f.pages = extend(&f.meter, f.pages, last+1, grow(&f.meter, []byte(nil), max(size, len(f.payload))))
	}
	from := len(f.pages[last])
	f.pages[last] = append(f.pages[last], f.payload...)
	f.rows[group][at] = cellPlace{int32(last), int32(from), int32(from + len(f.payload))}
	return true
}

// beginFromFirst moves a group's cell at a time, if it has one, into its total.
func (a *sums) beginFromFirst(t *histogramTotal, group, at int) {
	if cell := a.firsts.at(group, at); cell != nil {
		merges := readHistogram(&varint.Reader{Rest: cell}, &a.term)
		a.adder.add(t, &a.term, merges) // It is its own sum.
		a.firsts.rows[group][at] = cellPlace{}
	}
}
