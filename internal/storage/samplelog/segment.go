package samplelog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// segment is some samples of one source, by series. A record has one, and a roll-up merges a minute's into one.
// It is immutable, never empty, and has no pointers for the collector to follow.
type segment struct {
	// times are the distinct times of its samples, rising. A scrape's samples share one. A renumbering may leave some unused.
	times []int64
	// runs name its series, in rising order.
	runs []refRun
	// ends says where in data the cells of each series end.
	ends []uint32
	data []byte
}

// refRun is consecutive series. index is the place of the first in the segment's ends.
type refRun struct {
	first        seriesRef
	count, index uint32
}

func (s *segment) span() pane.Span { return pane.Span{From: s.times[0], To: s.times[len(s.times)-1]} }

func (s *segment) overlaps(span pane.Span) bool { return !s.span().Intersect(span).Empty() }

func (s *segment) bytes() int64 {
	return int64(128 + 8*len(s.times) + 12*len(s.runs) + 4*len(s.ends) + len(s.data))
}

func bytesOfSegments(segments []*segment) (bytes int64) {
	for _, s := range segments {
		bytes += s.bytes()
	}
	return bytes
}

// refs yields the index and the reference of each series.
func (s *segment) refs() iter.Seq2[uint32, seriesRef] {
	return func(yield func(uint32, seriesRef) bool) {
		for _, run := range s.runs {
			for i := range run.count {
				if !yield(run.index+i, run.first+i) {
					return
				}
			}
		}
	}
}

// find returns the encoded cells of a series, or nil.
func (s *segment) find(ref seriesRef) []byte {
	after := sort.Search(len(s.runs), func(i int) bool { return s.runs[i].first > ref })
	if after == 0 {
		return nil
	}
	run := s.runs[after-1]
	if ref-run.first >= run.count {
		return nil
	}
	return s.cellsAt(run.index + ref - run.first)
}

// cellsAt returns the encoded cells of the series with an index.
func (s *segment) cellsAt(index uint32) []byte {
	if index == 0 {
		return s.data[:s.ends[0]]
	}
	return s.data[s.ends[index-1]:s.ends[index]]
}

// appendCells appends what some segments have of one series within a span, segment by segment.
func appendCells(out []cell, segments []*segment, ref seriesRef, span pane.Span) ([]cell, error) {
	for _, s := range segments {
		if !s.overlaps(span) {
			continue
		}
		var err error
		out, err = decodeCells(out, s.find(ref), s.times, span.From, span.To)
		if err != nil {
			return nil, err
		}
	}
	return out, nil
}

var allTime = pane.Span{From: math.MinInt64, To: math.MaxInt64}

// segmentBuilder makes a segment from series in rising order.
type segmentBuilder struct {
	segment
	// later is the times after the last cell that was added, and previous is its float.
	later    []int64
	previous float64
}

// newSegmentBuilder takes every time that will be added, in any order, and sorts them in place.
func newSegmentBuilder(times []int64, series, dataBytes int) *segmentBuilder {
	slices.Sort(times)
	return &segmentBuilder{segment: segment{
		times: slices.Clone(slices.Compact(times)),
		ends:  make([]uint32, 0, series),
		data:  make([]byte, 0, dataBytes),
	}}
}

// add begins a series. It must get at least one cell, here or by extend, and all in rising order of time.
func (b *segmentBuilder) add(ref seriesRef, cells []cell) {
	last := len(b.runs) - 1
	if last >= 0 && b.runs[last].first+b.runs[last].count == ref {
		b.runs[last].count++
	} else {
		b.runs = append(b.runs, refRun{first: ref, count: 1, index: uint32(len(b.ends))})
	}
	b.ends = append(b.ends, 0)
	b.later = b.times
	b.previous = 0
	b.extend(cells)
}

// extend adds cells to the last series.
func (b *segmentBuilder) extend(cells []cell) {
	for _, c := range cells {
		skip := 0
		if b.later[0] != c.time {
			skip, _ = slices.BinarySearch(b.later, c.time)
		}
		b.data = appendCell(b.data, c, b.previous, skip)
		b.later = b.later[skip+1:]
		b.previous = c.float
	}
	b.ends[len(b.ends)-1] = uint32(len(b.data))
}

// finish returns the segment, with no spare capacity.
func (b *segmentBuilder) finish() *segment {
	return &segment{times: b.times, runs: b.runs, ends: b.ends, data: bytes.Clone(b.data)}
}

// mergeSegments returns one segment with the samples of several, no two of which have one series at one time.
func mergeSegments(segments []*segment) (*segment, error) {
	if len(segments) == 1 {
		return segments[0], nil
	}
	if len(segments) > mergedAtOnce {
		return mergeInSteps(segments)
	}
	var times []int64
	dataBytes := 0
	for _, s := range segments {
		times = append(times, s.times...)
		dataBytes += len(s.data)
	}
	runs, distinct := unionOfRuns(segments)
	cursors := make([]runCursor, len(segments))
	for i, s := range segments {
		cursors[i].runs = s.runs
	}

	builder := newSegmentBuilder(times, distinct, dataBytes)
	var merger cellMerger
	for _, ref := range (&segment{runs: runs}).refs() {
		for i, s := range segments {
			index, found := cursors[i].seek(ref)
			if found {
				merger.readers = append(merger.readers, cellReader{data: s.cellsAt(index), times: s.times})
			}
		}
		builder.add(ref, nil)
		for !merger.done() {
			cells, err := merger.next(allTime)
			if err != nil {
				return nil, err
			}
			builder.extend(cells)
		}
	}
	return builder.finish(), nil
}

// mergedAtOnce bounds the segments that are each asked for every series.
const mergedAtOnce = 32

func mergeInSteps(segments []*segment) (*segment, error) {
	var fewer []*segment
	for some := range slices.Chunk(segments, mergedAtOnce) {
		merged, err := mergeSegments(some)
		if err != nil {
			return nil, err
		}
		fewer = append(fewer, merged)
	}
	return mergeSegments(fewer)
}

// unionOfRuns returns the series that any of some segments has, and their number.
func unionOfRuns(segments []*segment) (union []refRun, series int) {
	var all []refRun
	for _, s := range segments {
		all = append(all, s.runs...)
	}
	slices.SortFunc(all, func(a, b refRun) int { return cmp.Compare(a.first, b.first) })
	next := seriesRef(0)
	for _, run := range all {
		first, end := max(run.first, next), run.first+run.count
		if first < end {
			union = append(union, refRun{first: first, count: end - first, index: uint32(series)})
			series += int(end - first)
			next = end
		}
	}
	return union, series
}

// runCursor finds the indexes of rising references.
type runCursor struct {
	runs []refRun
	at   int
}

func (c *runCursor) seek(ref seriesRef) (index uint32, found bool) {
	for ; c.at < len(c.runs); c.at++ {
		run := c.runs[c.at]
		if ref < run.first+run.count {
			return run.index + ref - run.first, ref >= run.first
		}
	}
	return 0, false
}

func appendSegmentHead(out []byte, s *segment) []byte {
	previous := int64(0)
	out = appendList(out, s.times, func(out []byte, t int64) []byte {
		out = binary.AppendVarint(out, t-previous)
		previous = t
		return out
	})
	next := seriesRef(0)
	out = appendList(out, s.runs, func(out []byte, run refRun) []byte {
		out = binary.AppendUvarint(out, uint64(run.first-next))
		next = run.first + run.count
		return binary.AppendUvarint(out, uint64(run.count))
	})
	start := uint32(0)
	for _, end := range s.ends {
		out = binary.AppendUvarint(out, uint64(end-start))
		start = end
	}
	return out
}

// readSegment reads a segment whose dictionary has so many series.
// Cells are checked only when they are decoded, which keeps a takeover short.
func readSegment(r *varint.Reader, series int) *segment {
	s := &segment{}
	previous := int64(0)
	s.times = readList(r, func(r *varint.Reader) int64 {
		previous += r.Int()
		return previous
	})
	for i := 1; i < len(s.times); i++ {
		if s.times[i] <= s.times[i-1] {
			r.Fail()
		}
	}
	next, total := 0, 0
	s.runs = readList(r, func(r *varint.Reader) refRun {
		first := next + r.UpTo(series-next)
		count := r.UpTo(series - first)
		run := refRun{first: seriesRef(first), count: uint32(count), index: uint32(total)}
		next = first + count
		total += count
		return run
	})
	if len(s.times) == 0 || total == 0 || total > len(r.Rest) {
		r.Fail()
		return nil
	}
	s.ends = make([]uint32, total)
	end := 0
	for i := range s.ends {
		length := r.UpTo(math.MaxInt32 - end)
		if length == 0 {
			r.Fail()
			return nil
		}
		end += length
		s.ends[i] = uint32(end)
	}
	s.data = bytes.Clone(r.Take(end))
	return s
}
