package samples

import (
	"bytes"
	"math"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

const (
	headSeriesBytes = 112 // a headSeries, and its places in byKey and sorted
	pointBytes      = 24
)

// head holds the samples added since the last flush, in order of arrival. It only grows, so a reader that
// knows the number of batches at some moment sees the head as it was then. A flush starts a new one.
type head struct {
	mu    sync.Mutex
	byKey map[string]*headSeries
	// sorted lacks the series in fresh. It is replaced, never changed.
	sorted, fresh []*headSeries
	// histograms are encoded, each with its padding.
	histograms [][]byte
	batches    uint32
	// partitions counts the points in each partition.
	partitions map[int64]int64
	bytes      int64
	// oldest is the time of the oldest point.
	oldest int64
	// key and ints are scratch space for add.
	key  []byte
	ints []int64
}

type headSeries struct {
	key    string
	points []point
}

// point is a sample without a pointer for the garbage collector to follow.
type point struct {
	t     int64
	f     float64
	batch uint32
	// histogram is 1 more than an index of head.histograms, or 0 for a float.
	histogram uint32
}

func newHead() *head {
	return &head{byKey: map[string]*headSeries{}, partitions: map[int64]int64{}, oldest: math.MaxInt64}
}

// add returns the times from the batch's oldest sample to its newest.
func (h *head) add(batch []series.Series) (span pane.Span) {
	h.mu.Lock()
	defer h.mu.Unlock()
	span = pane.Span{From: math.MaxInt64, To: math.MinInt64}
	var partition, points int64 // the latest points, which partitions does not count yet
	count := func() {
		if points > 0 {
			h.partitions[partition] += points
		}
	}
	for _, series := range batch {
		if len(series.Samples) == 0 {
			continue
		}
		h.key = KeyOf(h.key, series.Labels)
		s := h.byKey[string(h.key)]
		if s == nil {
			s = &headSeries{key: string(h.key)}
			h.byKey[s.key], h.fresh = s, append(h.fresh, s)
			h.bytes += headSeriesBytes + int64(len(s.key))
		}
		before := cap(s.points)
		s.points = slices.Grow(s.points, len(series.Samples))
		h.bytes += pointBytes * int64(cap(s.points)-before)
		for _, sample := range series.Samples {
			p := point{t: sample.T, f: sample.F, batch: h.batches}
			if sample.H != nil {
				h.key, h.ints = appendHistogram(h.key[:0], sample.H, h.ints)
				h.histograms = append(h.histograms, slices.Concat(h.key, make([]byte, padding)))
				h.bytes += int64(len(h.key)) + 48
				p.f, p.histogram = 0, uint32(len(h.histograms))
			}
			s.points = append(s.points, p)
			if in := partitionOf(p.t); in != partition {
				count()
				partition, points = in, 0
			}
			points++
			span = hull(span, pane.Span{From: p.t, To: p.t})
		}
	}
	count()
	h.batches++
	h.oldest = min(h.oldest, span.From)
	return span
}

// state returns the number of batches added, and the memory they take.
func (h *head) state() (batches uint32, bytes int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.batches, h.bytes
}

// withPrefix returns the series whose keys start with prefix, in key order.
func (h *head) withPrefix(prefix []byte) []*headSeries {
	h.mu.Lock()
	if len(h.fresh) > 0 {
		h.sorted, h.fresh = slices.Concat(h.sorted, h.fresh), nil
		slices.SortFunc(h.sorted, func(a, b *headSeries) int { return strings.Compare(a.key, b.key) })
	}
	all := h.sorted
	h.mu.Unlock()
	all = all[sort.Search(len(all), func(i int) bool { return all[i].key >= string(prefix) }):]
	return all[:sort.Search(len(all), func(i int) bool { return !bytes.HasPrefix([]byte(all[i].key), prefix) })]
}

// samples returns in buf the samples in span that the first so many batches gave s, oldest first.
func (h *head) samples(buf []series.Sample, s *headSeries, batches uint32, span pane.Span) []series.Sample {
	h.mu.Lock()
	points, histograms := s.points, h.histograms
	h.mu.Unlock()
	buf = buf[:0]
	ordered := true
	for _, p := range points {
		if p.batch >= batches || !span.Has(p.t) {
			continue
		}
		ordered = ordered && (len(buf) == 0 || buf[len(buf)-1].T < p.t)
		buf = append(buf, series.Sample{T: p.t, F: p.f})
		if p.histogram > 0 {
			buf[len(buf)-1].H = readHistogram(&varint.Reader{Rest: histograms[p.histogram-1]}, new(histogram.FloatHistogram))
		}
	}
	if !ordered {
		return newest(buf)
	}
	return buf
}
