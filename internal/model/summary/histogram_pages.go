package summary

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"
)

// A merge of history adds millions of histograms, and a list of buckets for each group and time costs it a search, an allocation and
// a dozen cache misses for each. So while all the terms of a total are usual, its buckets lie in pages that the group's times share.
// A total that meets any other term moves its buckets to its list, and goes on there. Both ways give the same bits.

// A page has the buckets whose indexes differ only in their last pageShift bits.
const pageShift, pageBuckets = 3, 8

// bucketPage is a total for each bucket of a page, at one time.
type bucketPage struct{ sums, compensations [pageBuckets]float64 }

// pageRows has a row of times for each of a group's pages from first on. Those that no term has needed are nil.
type pageRows struct {
	first int
	rows  [][]bucketPage
	// made counts the rows that are not nil, and mostBuckets those of the largest term.
	made, mostBuckets int
}

// paging is the pages of a sum. A row has all the times, so sparse histograms take far more in pages than in lists.
//
// Invariant 24 of docs/design.md: the sum's meter counts only buckets that lists would have held too.
// The rest is spare, and is borrowed before it is taken.
type paging struct {
	// lend is nil if no more rows may be made.
	lend  func(spare int64) bool
	spare int64
	// groups has the pages of each group, and usual is scratch for them.
	groups []pageRows
	usual  *usualHistogram
}

// borrow reports whether so many more bytes may be taken, and counts them.
func (a *paging) borrow(bytes int64) bool {
	if a.lend == nil || !a.lend(a.spare+bytes) {
		a.lend = nil
		return false
	}
	a.spare += bytes
	return true
}

// setPagedBuckets moves the bytes of a total's buckets between the spare and the meter.
func (a *sums) setPagedBuckets(t *histogramTotal, n int) {
	bytes := int64(n-int(t.pagedBuckets)) * int64(unsafe.Sizeof(total{}))
	t.pagedBuckets, a.bytes, a.paging.spare = uint16(n), a.bytes+bytes, a.paging.spare-bytes
}

// addUsual adds a histogram's cell to the total of a group at a time. It reports false, and adds nothing, if that cannot be done in pages.
func (a *sums) addUsual(t *histogramTotal, group, at int, payload []byte) bool {
	if t.begun && !t.paged {
		return false
	}
	if a.paging.usual == nil {
		if !a.paging.borrow(int64(unsafe.Sizeof(usualHistogram{}))) {
			return false
		}
		a.paging.usual = new(usualHistogram)
	}
	h := a.paging.usual
	if !h.read(payload) || t.begun && (h.head.Schema != t.schema || h.head.ZeroThreshold != t.zeroThreshold) {
		return false
	}
	rows, ok := a.paging.rowsFor(group, a.times, h)
	if !ok {
		return false
	}
	if h.buckets > int(t.pagedBuckets) {
		a.setPagedBuckets(t, h.buckets)
	}
	addPages(rows, at, h.counts[:], t)
	t.paged, t.several, t.merges = true, t.begun, t.merges|h.merges
	a.adder.addHead(t, &h.head)
	if t.nearlyCancels(h.head.Sum) {
		t.markUndecided()
	}
	return true
}

// rowsFor returns a group's rows for the pages of h. It makes none that would have far more buckets than any term, or that it cannot borrow.
func (a *paging) rowsFor(group, times int, h *usualHistogram) (_ [][]bucketPage, ok bool) {
	if group >= len(a.groups) {
		more := group + 1 + group/4 - len(a.groups)
		if !a.borrow(int64(more) * int64(unsafe.Sizeof(pageRows{}))) {
			return nil, false
		}
		a.groups = slices.Concat(a.groups, make([]pageRows, more))
	}
	p := &a.groups[group]
	from, lacking := h.firstPage-p.first, 0
	for i := from; i < from+h.pages; i++ {
		if uint(i) >= uint(len(p.rows)) || p.rows[i] == nil {
			lacking++
		}
	}
	p.mostBuckets = max(p.mostBuckets, h.buckets)
	switch {
	case h.pages == 0:
		return nil, true
	case lacking == 0:
		return p.rows[from:][:h.pages], true
	case p.made == 0:
		p.first, from = h.firstPage, 0
	}
	width := max(len(p.rows), from+h.pages) - min(from, 0)
	bytes := int64(lacking*times)*int64(unsafe.Sizeof(bucketPage{})) + int64(width-len(p.rows))*int64(unsafe.Sizeof(p.rows))
	if p.made+lacking > 3+2*p.mostBuckets/pageBuckets || width > 2*usualPages || !a.borrow(bytes) {
		return nil, false
	}
	p.rows = slices.Concat(p.rows, make([][]bucketPage, width-len(p.rows)))
	if from < 0 {
		copy(p.rows[-from:], p.rows)
		clear(p.rows[:-from])
		p.first, from = h.firstPage, 0
	}
	rows := p.rows[from:][:h.pages]
	for i := range rows {
		if rows[i] == nil {
			rows[i] = make([]bucketPage, times)
		}
	}
	p.made += lacking
	return rows, true
}

// addPages adds counts to the page of each row at a time. The caller will soon come to the totals after t.
func addPages(rows [][]bucketPage, at int, counts []float64, t *histogramTotal) {
	if hasVectors && len(rows) > 0 {
		_ = rows[0][at] // All are as long.
		addPagesByVectors(&rows[0], len(rows), at, &counts[:len(rows)*pageBuckets][0], t)
		return
	}
	for i, row := range rows {
		page := &row[at]
		for b, count := range counts[i*pageBuckets:][:pageBuckets] {
			held := total{page.sums[b], page.compensations[b]}
			held.add(count)
			page.sums[b], page.compensations[b] = held.sum, held.compensation
		}
	}
}

// unpage moves the buckets of a group's total to its list.
func (a *sums) unpage(t *histogramTotal, group, at int) {
	if !t.paged {
		return
	}
	a.setPagedBuckets(t, 0)
	p, fresh := &a.paging.groups[group], a.adder.fresh[:0]
	for i, row := range p.rows {
		for b := 0; b < pageBuckets && row != nil; b++ {
			if held := (total{row[at].sums[b], row[at].compensations[b]}); held != (total{}) {
				fresh = append(fresh, bucketTotal{int64((p.first+i)*pageBuckets + b), held})
			}
		}
	}
	t.paged, a.adder.fresh = false, fresh
	a.adder.insertFresh(t)
}

// appendTotal appends the payload of a group's total at a time.
func (a *sums) appendTotal(out []byte, t *histogramTotal, group, at int) []byte {
	h := a.adder.resultOf(t)
	if t.paged {
		h.PositiveSpans, h.PositiveBuckets = a.paging.groups[group].appendSide(h.PositiveSpans, h.PositiveBuckets, at)
	}
	return appendHistogram(out, h, t.merges)
}

// appendSide appends the buckets at a time that are not empty.
func (p *pageRows) appendSide(spans []histogram.Span, counts []float64, at int) ([]histogram.Span, []float64) {
	next := 0
	counts = slices.Grow(counts, pageBuckets*p.made)
	for i, row := range p.rows {
		if row == nil {
			continue
		}
		used := uint(row[at].pack((*[pageBuckets]float64)(counts[len(counts):cap(counts)])))
		counts = counts[:len(counts)+bits.OnesCount(used)]
		for used != 0 {
			skipped := bits.TrailingZeros(used)
			length := bits.TrailingZeros(^(used >> skipped))
			index := (p.first+i)*pageBuckets + skipped
			if len(spans) == 0 || index != next {
				spans = append(spans, histogram.Span{Offset: int32(index - next)})
			}
			spans[len(spans)-1].Length += uint32(length)
			used, next = used>>(skipped+length)<<(skipped+length), index+length
		}
	}
	return spans, counts
}

// pack puts the values that are not zero at the start of into, and returns a bit for each.
func (p *bucketPage) pack(into *[pageBuckets]float64) (used byte) {
	if hasVectors {
		return packByVectors(p, into)
	}
	for b := range pageBuckets {
		if v := (total{p.sums[b], p.compensations[b]}).value(); v != 0 {
			into[bits.OnesCount8(used)], used = v, used|1<<b
		}
	}
	return used
}
