package samples

import (
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

const (
	pointBytes = 16
	pagePoints = 512
	// isHistogram marks point.time, and isUnordered an entry of head.newest.
	isHistogram, isUnordered = 1 << 31, 1 << 31
)

// head holds the samples added since the last flush, in order of arrival, so a scrape is one row of points with one time.
// It only grows, so a reader that knows the number of points at some moment sees the head as it was then. A flush starts a new one.
type head struct {
	series *directory

	mu sync.Mutex
	// pages hold the points, which are numbered from 1.
	pages  []*[pagePoints]point
	points uint32
	times  []int64
	// newest has the number of each series' last point, or 0.
	newest []uint32
	// histograms are encoded, each with its padding.
	histograms [][]byte
	// partitions counts the points in each partition.
	partitions map[int64]int64
	// sampleBytes is the memory of the samples, and bytes that of the series too.
	sampleBytes, bytes int64
	// span covers all points.
	span pane.Span
	// key and ints are scratch space for add.
	key  []byte
	ints []int64
}

// point is a sample without a pointer for the garbage collector to follow.
type point struct {
	// value is the bits of a float, or an index of head.histograms.
	value uint64
	// time is an index of head.times.
	time uint32
	// previous is the number of the series' point before, or 0.
	previous uint32
}

func newHead() *head {
	return &head{
		series: &directory{byKey: map[string]*headSeries{}}, partitions: map[int64]int64{},
		span: pane.Span{From: math.MaxInt64, To: math.MinInt64},
	}
}

// next returns the head to follow h. It has the same series if nearly all keep coming, and they fit in keyRoom.
func (h *head) next(keyRoom int64) *head {
	var idle int64
	for _, s := range h.series.all {
		if !s.repeated || h.newestOf(s) == 0 {
			idle += s.bytes()
		}
	}
	next := newHead()
	if idle <= h.series.bytes/8 && h.series.bytes <= keyRoom {
		next.series, next.bytes, next.newest = h.series, h.series.bytes, make([]uint32, len(h.series.all))
	}
	return next
}

// isFull reports whether the head holds so many bytes that a flush would free. That leaves out the keys of series that keep
// coming, and of those that have not had the time to, as far as they fit in keyRoom. The store's writer calls it.
func (h *head) isFull(limit, keyRoom int64) bool {
	freed := h.sampleBytes
	if h.span.From < h.span.To && h.span.To-h.span.From > Patience {
		freed += h.series.unproven
	}
	return freed >= limit || h.bytes >= min(limit+keyRoom, maxHeadBytes)
}

// add returns the times from the batch's oldest sample to its newest.
func (h *head) add(batch []series.Series) (span pane.Span) {
	h.mu.Lock()
	defer h.mu.Unlock()
	span = pane.Span{From: math.MaxInt64, To: math.MinInt64}
	// The points after counted are in partition.
	partition, counted := span, h.points
	count := func() {
		if h.points > counted {
			h.partitions[partition.From] += int64(h.points - counted)
		}
	}
	var guess uint32
	for _, s := range batch {
		if len(s.Samples) == 0 {
			continue
		}
		h.key = KeyOf(h.key, s.Labels)
		number := h.series.number(h.key, guess)
		guess = number + 1
		if int(number) == len(h.newest) {
			h.newest = append(h.newest, 0)
		}
		for _, sample := range s.Samples {
			if !partition.Has(sample.T) {
				count()
				partition, counted = partitionSpan(partitionOf(sample.T)), h.points
			}
			h.append(&h.newest[number], sample)
			span = hull(span, pane.Span{From: sample.T, To: sample.T})
		}
	}
	count()
	h.span, h.bytes = hull(h.span, span), h.sampleBytes+h.series.bytes
	return span
}

// append adds a sample to the series whose entry of h.newest is given.
func (h *head) append(newest *uint32, sample series.Sample) {
	p, unordered := point{value: math.Float64bits(sample.F), previous: *newest &^ isUnordered}, *newest&isUnordered
	if p.previous != 0 && sample.T < h.times[h.point(p.previous).time&^isHistogram] {
		unordered = isUnordered
	}
	if len(h.times) == 0 || h.times[len(h.times)-1] != sample.T {
		h.times = append(h.times, sample.T)
		h.sampleBytes += 10 // with its room to grow
	}
	p.time = uint32(len(h.times) - 1)
	if sample.H != nil {
		h.key, h.ints = appendHistogram(h.key[:0], sample.H, h.ints)
		p.value, p.time = uint64(len(h.histograms)), p.time|isHistogram
		h.histograms = append(h.histograms, slices.Concat(h.key, make([]byte, padding)))
		h.sampleBytes += int64(len(h.key)) + 48
	}
	h.points++
	if int(h.points/pagePoints) == len(h.pages) {
		h.pages = append(h.pages, new([pagePoints]point))
		h.sampleBytes += pagePoints * pointBytes
	}
	*h.point(h.points), *newest = p, h.points|unordered
}

func (h *head) point(number uint32) *point { return &h.pages[number/pagePoints][number%pagePoints] }

func (h *head) newestOf(s *headSeries) uint32 {
	if int(s.number) >= len(h.newest) { // It came with a later head.
		return 0
	}
	return h.newest[s.number]
}

// state returns the number of points, and the memory that they and their series take.
func (h *head) state() (points uint32, bytes int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.points, h.bytes
}

// withPrefix returns the series whose keys start with prefix and that may have samples in span, in key order.
func (h *head) withPrefix(prefix []byte, span pane.Span) []*headSeries {
	h.mu.Lock()
	span = span.Intersect(h.span)
	h.mu.Unlock()
	if span.Empty() {
		return nil
	}
	return h.series.withPrefix(prefix)
}

// samples returns in buf the samples in span that s has among the first so many points, oldest first.
func (h *head) samples(buf []series.Sample, s *headSeries, points uint32, span pane.Span) []series.Sample {
	buf = buf[:0]
	h.mu.Lock()
	last := h.newestOf(s)
	ordered := last&isUnordered == 0
	for number := last &^ isUnordered; number != 0; number = h.point(number).previous {
		p := h.point(number)
		t := h.times[p.time&^isHistogram]
		if t < span.From && ordered {
			break
		}
		switch {
		case number > points || !span.Has(t):
		case len(buf) > 0 && buf[len(buf)-1].T == t: // A later point has replaced it.
		case p.time&isHistogram != 0:
			buf = append(buf, series.Sample{T: t, H: readHistogram(&varint.Reader{Rest: h.histograms[p.value]}, new(histogram.FloatHistogram))})
		default:
			buf = append(buf, series.Sample{T: t, F: math.Float64frombits(p.value)})
		}
	}
	h.mu.Unlock()
	slices.Reverse(buf)
	if !ordered {
		return newest(buf)
	}
	return buf
}
