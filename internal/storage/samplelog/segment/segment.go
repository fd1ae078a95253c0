// Package segment is how a log of samples holds its tail, in memory and in its objects. A Dictionary numbers the series
// of one source in one period, and a Segment has samples of those series by their numbers. Both are immutable, and
// neither knows of logs, writers or limits. docs/formats/sample-log.md has the formats.
package segment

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

// Segment is some samples of one source, by series. A record has one, and a roll-up merges a minute's into one.
// It is immutable, never empty, and has no pointers for the collector to follow.
type Segment struct {
	// Times are the distinct times of its samples, rising. A scrape's samples share one. A renumbering may leave some unused.
	Times []int64
	// runs name its series, in rising order.
	runs []RefRun
	// Ends says where in Data the cells of each series end.
	Ends []uint32
	Data []byte
}

// RefRun is consecutive series. index is the place of the first in the segment's Ends.
type RefRun struct {
	First        Ref
	Count, index uint32
}

// Span covers the times of all its samples.
func (s *Segment) Span() pane.Span { return pane.Span{From: s.Times[0], To: s.Times[len(s.Times)-1]} }

// Overlaps reports whether it may have a sample in a span.
func (s *Segment) Overlaps(span pane.Span) bool { return !s.Span().Intersect(span).Empty() }

// Bytes is about what it takes in memory.
func (s *Segment) Bytes() int64 {
	return int64(128 + 8*len(s.Times) + 12*len(s.runs) + 4*len(s.Ends) + len(s.Data))
}

// BytesOf is the sum of Bytes.
func BytesOf(segments []*Segment) (bytes int64) {
	for _, s := range segments {
		bytes += s.Bytes()
	}
	return bytes
}

// Refs yields the index and the reference of each series.
func (s *Segment) Refs() iter.Seq2[uint32, Ref] {
	return func(yield func(uint32, Ref) bool) {
		for _, run := range s.runs {
			for i := range run.Count {
				if !yield(run.index+i, run.First+i) {
					return
				}
			}
		}
	}
}

// Find returns the encoded cells of a series, or nil.
func (s *Segment) Find(ref Ref) []byte {
	after := sort.Search(len(s.runs), func(i int) bool { return s.runs[i].First > ref })
	if after == 0 {
		return nil
	}
	run := s.runs[after-1]
	if ref-run.First >= run.Count {
		return nil
	}
	return s.CellsAt(run.index + ref - run.First)
}

// CellsAt returns the encoded cells of the series with an index.
func (s *Segment) CellsAt(index uint32) []byte {
	if index == 0 {
		return s.Data[:s.Ends[0]]
	}
	return s.Data[s.Ends[index-1]:s.Ends[index]]
}

// AppendCells appends what some segments have of one series within a span, segment by segment.
func AppendCells(out []Cell, segments []*Segment, ref Ref, span pane.Span) ([]Cell, error) {
	for _, s := range segments {
		if !s.Overlaps(span) {
			continue
		}
		var err error
		out, err = DecodeCells(out, s.Find(ref), s.Times, span.From, span.To)
		if err != nil {
			return nil, err
		}
	}
	return out, nil
}

// Builder makes a segment from series in rising order.
type segmentBuilder struct {
	Segment
	// later is the times after the last cell that was added, and previous is its float.
	later    []int64
	previous float64
}

// NewBuilder takes every time that will be added, in any order, and sorts them in place.
func NewBuilder(times []int64, series, dataBytes int) *segmentBuilder {
	slices.Sort(times)
	return &segmentBuilder{Segment: Segment{
		Times: slices.Clone(slices.Compact(times)),
		Ends:  make([]uint32, 0, series),
		Data:  make([]byte, 0, dataBytes),
	}}
}

// Add begins a series. It must get at least one cell, here or by extend, and all in rising order of time.
func (b *segmentBuilder) Add(ref Ref, cells []Cell) {
	last := len(b.runs) - 1
	if last >= 0 && b.runs[last].First+b.runs[last].Count == ref {
		b.runs[last].Count++
	} else {
		b.runs = append(b.runs, RefRun{First: ref, Count: 1, index: uint32(len(b.Ends))})
	}
	b.Ends = append(b.Ends, 0)
	b.later = b.Times
	b.previous = 0
	b.extend(cells)
}

// extend adds cells to the last series.
func (b *segmentBuilder) extend(cells []Cell) {
	for _, c := range cells {
		skip := 0
		if b.later[0] != c.Time {
			skip, _ = slices.BinarySearch(b.later, c.Time)
		}
		b.Data = AppendCell(b.Data, c, b.previous, skip)
		b.later = b.later[skip+1:]
		b.previous = c.Float
	}
	b.Ends[len(b.Ends)-1] = uint32(len(b.Data))
}

// Finish returns the segment, with no spare capacity.
func (b *segmentBuilder) Finish() *Segment {
	return &Segment{Times: b.Times, runs: b.runs, Ends: b.Ends, Data: bytes.Clone(b.Data)}
}

// Merge returns one segment with the samples of several, no two of which have one series at one time.
func Merge(segments []*Segment) (*Segment, error) {
	if len(segments) == 1 {
		return segments[0], nil
	}
	if len(segments) > mergedAtOnce {
		return mergeInSteps(segments)
	}
	var times []int64
	dataBytes := 0
	for _, s := range segments {
		times = append(times, s.Times...)
		dataBytes += len(s.Data)
	}
	runs, distinct := unionOfRuns(segments)
	cursors := make([]runCursor, len(segments))
	for i, s := range segments {
		cursors[i].runs = s.runs
	}

	builder := NewBuilder(times, distinct, dataBytes)
	var merger CellMerger
	for _, ref := range (&Segment{runs: runs}).Refs() {
		for i, s := range segments {
			index, found := cursors[i].seek(ref)
			if found {
				merger.readers = append(merger.readers, cellReader{data: s.CellsAt(index), times: s.Times})
			}
		}
		builder.Add(ref, nil)
		for !merger.Done() {
			cells, err := merger.Next(pane.Span{From: math.MinInt64, To: math.MaxInt64})
			if err != nil {
				return nil, err
			}
			builder.extend(cells)
		}
	}
	return builder.Finish(), nil
}

// mergedAtOnce bounds the segments that are each asked for every series.
const mergedAtOnce = 32

func mergeInSteps(segments []*Segment) (*Segment, error) {
	var fewer []*Segment
	for some := range slices.Chunk(segments, mergedAtOnce) {
		merged, err := Merge(some)
		if err != nil {
			return nil, err
		}
		fewer = append(fewer, merged)
	}
	return Merge(fewer)
}

// unionOfRuns returns the series that any of some segments has, and their number.
func unionOfRuns(segments []*Segment) (union []RefRun, series int) {
	var all []RefRun
	for _, s := range segments {
		all = append(all, s.runs...)
	}
	slices.SortFunc(all, func(a, b RefRun) int { return cmp.Compare(a.First, b.First) })
	next := Ref(0)
	for _, run := range all {
		first, end := max(run.First, next), run.First+run.Count
		if first < end {
			union = append(union, RefRun{First: first, Count: end - first, index: uint32(series)})
			series += int(end - first)
			next = end
		}
	}
	return union, series
}

// runCursor finds the indexes of rising references.
type runCursor struct {
	runs []RefRun
	at   int
}

func (c *runCursor) seek(ref Ref) (index uint32, found bool) {
	for ; c.at < len(c.runs); c.at++ {
		run := c.runs[c.at]
		if ref < run.First+run.Count {
			return run.index + ref - run.First, ref >= run.First
		}
	}
	return 0, false
}

// AppendHead encodes all of a segment but its Data, which must follow.
func AppendHead(out []byte, s *Segment) []byte {
	previous := int64(0)
	out = varint.AppendList(out, s.Times, func(out []byte, t int64) []byte {
		out = binary.AppendVarint(out, t-previous)
		previous = t
		return out
	})
	next := Ref(0)
	out = varint.AppendList(out, s.runs, func(out []byte, run RefRun) []byte {
		out = binary.AppendUvarint(out, uint64(run.First-next))
		next = run.First + run.Count
		return binary.AppendUvarint(out, uint64(run.Count))
	})
	start := uint32(0)
	for _, end := range s.Ends {
		out = binary.AppendUvarint(out, uint64(end-start))
		start = end
	}
	return out
}

// Read reads a segment whose dictionary has so many series.
// Cells are checked only when they are decoded, which keeps a takeover short.
func Read(r *varint.Reader, series int) *Segment {
	s := &Segment{}
	previous := int64(0)
	s.Times = varint.ReadList(r, func(r *varint.Reader) int64 {
		previous += r.Int()
		return previous
	})
	for i := 1; i < len(s.Times); i++ {
		if s.Times[i] <= s.Times[i-1] {
			r.Fail()
		}
	}
	next, total := 0, 0
	s.runs = varint.ReadList(r, func(r *varint.Reader) RefRun {
		first := next + r.UpTo(series-next)
		count := r.UpTo(series - first)
		run := RefRun{First: Ref(first), Count: uint32(count), index: uint32(total)}
		next = first + count
		total += count
		return run
	})
	if len(s.Times) == 0 || total == 0 || total > len(r.Rest) {
		r.Fail()
		return nil
	}
	s.Ends = make([]uint32, total)
	end := 0
	for i := range s.Ends {
		length := r.UpTo(math.MaxInt32 - end)
		if length == 0 {
			r.Fail()
			return nil
		}
		end += length
		s.Ends[i] = uint32(end)
	}
	s.Data = bytes.Clone(r.Take(end))
	return s
}
