package fleet

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	pb "google.golang.org/protobuf/encoding/protowire"
)

// encoder builds one host's Remote Write requests. Labels are encoded once for each set of pods,
// so a sample costs a few appends.
type encoder struct {
	host *Host
	v2   bool

	// The fields below serve the scrapes from from up to, but not including, until.
	from, until int64
	symbols     []byte
	series      []encodedSeries
	// In version 2, labels holds each series' encoded references. In version 1 that would be ten times as much,
	// so it holds two bytes for each label: its number in pairs, which are encoded. A host has under 30,000 pairs.
	labels []byte
	pairs  [][]byte
}

type encodedSeries struct {
	labelsEnd, column int32
	native            bool
	// ended series have only a staleness marker, at the scrape from.
	ended bool
}

type scratch struct {
	rows            []float64
	times           []int64
	request, packed []byte
	series, sample  []byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func appendMessage(b []byte, field pb.Number, message []byte) []byte {
	return pb.AppendBytes(pb.AppendTag(b, field, pb.BytesType), message)
}

func appendString(b []byte, field pb.Number, s string) []byte {
	return pb.AppendString(pb.AppendTag(b, field, pb.BytesType), s)
}

func appendVarint(b []byte, field pb.Number, v uint64) []byte {
	return pb.AppendVarint(pb.AppendTag(b, field, pb.VarintType), v)
}

func (e *encoder) prepare(scrape int64) {
	all := e.host.Series(scrape, scrape)
	e.from, e.until = scrape, e.host.nextChurn(scrape)
	e.symbols, e.labels, e.pairs, e.series = nil, nil, nil, make([]encodedSeries, 0, len(all))
	var (
		table   = writev2.NewSymbolTable()
		numbers = map[labels.Label]uint16{}
		message []byte
		refs    []uint32
	)
	for _, s := range all {
		if e.v2 {
			message, refs = message[:0], table.SymbolizeLabels(s.Labels, refs)
			for _, ref := range refs {
				message = pb.AppendVarint(message, uint64(ref))
			}
			e.labels = appendMessage(e.labels, 1, message)
		} else {
			s.Labels.Range(func(l labels.Label) {
				number, known := numbers[l]
				if !known {
					number, message = uint16(len(e.pairs)), appendString(appendString(message[:0], 1, l.Name), 2, l.Value)
					numbers[l], e.pairs = number, append(e.pairs, appendMessage(make([]byte, 0, len(message)+2), 1, message))
				}
				e.labels = binary.LittleEndian.AppendUint16(e.labels, number)
			})
		}
		e.series = append(e.series, encodedSeries{int32(len(e.labels)), int32(s.Column), s.Native, s.Last < scrape})
	}
	e.labels = bytes.Clone(e.labels)
	if e.v2 {
		for _, symbol := range table.Symbols() {
			e.symbols = appendString(e.symbols, 4, symbol)
		}
	}
}

func (e *encoder) appendLabels(b, stored []byte) []byte {
	if e.v2 {
		return append(b, stored...)
	}
	for ; len(stored) > 1; stored = stored[2:] {
		b = append(b, e.pairs[binary.LittleEndian.Uint16(stored)]...)
	}
	return b
}

// encode returns a compressed request for the scrapes from first to end, where end is last or the scrape before
// the next change of pods. The body is nil if all of them were missed.
func (e *encoder) encode(first, last int64) (body []byte, end int64, samples int) {
	if first < e.from || first >= e.until {
		e.prepare(first)
	}
	end = min(last, e.until-1)
	b := scratches.Get().(*scratch)
	defer scratches.Put(b)

	width := e.host.Width
	b.times, b.rows = b.times[:0], slices.Grow(b.rows[:0], int(end-first+1)*width)
	for scrape := first; scrape <= end; scrape++ {
		if !e.host.Missed(scrape) {
			b.times, b.rows = append(b.times, e.host.Time(scrape)), b.rows[:len(b.rows)+width]
			e.host.Fill(scrape, b.rows[len(b.rows)-width:])
		}
	}
	if len(b.times) == 0 {
		return nil, end, 0
	}

	seriesField, histogramField := pb.Number(1), pb.Number(4)
	if e.v2 {
		seriesField, histogramField = 5, 3
	}
	b.request = append(b.request[:0], e.symbols...)
	labelsStart := int32(0)
	for _, s := range e.series {
		b.series = e.appendLabels(b.series[:0], e.labels[labelsStart:s.labelsEnd])
		labelsStart = s.labelsEnd
		switch {
		case s.ended && b.times[0] != e.host.Time(e.from):
			continue
		case s.ended:
			// As in Prometheus's scraper, a histogram's marker is a float too.
			b.series = appendSample(b.series, b.times[0], value.StaleNaN)
			samples++
		case s.native:
			for i, t := range b.times {
				b.sample = appendHistogram(b.sample[:0], t, b.rows[i*width+int(s.column):])
				b.series = appendMessage(b.series, histogramField, b.sample)
			}
			samples += len(b.times)
		default:
			for i, t := range b.times {
				b.series = appendSample(b.series, t, math.Float64bits(b.rows[i*width+int(s.column)]))
			}
			samples += len(b.times)
		}
		b.request = appendMessage(b.request, seriesField, b.series)
	}
	b.packed = s2.EncodeSnappy(b.packed[:cap(b.packed)], b.request)
	// net/http may still read a body after a failed call returns, so it cannot come from the pool.
	return bytes.Clone(b.packed), end, samples
}

// appendSample appends field 2 of a TimeSeries, which is the same in both versions.
func appendSample(b []byte, t int64, bits uint64) []byte {
	b = append(b, 2<<3|byte(pb.BytesType), byte(10+pb.SizeVarint(uint64(t))), 1<<3|byte(pb.Fixed64Type))
	return pb.AppendVarint(append(pb.AppendFixed64(b, bits), 2<<3|byte(pb.VarintType)), uint64(t))
}

// appendHistogram appends the fields of a Histogram, which are the same in both versions.
func appendHistogram(b []byte, t int64, cells []float64) []byte {
	var (
		buffer          [NativeBuckets * 10]byte
		count, previous int64
	)
	deltas := buffer[:0]
	for _, cell := range cells[1 : 1+NativeBuckets] {
		deltas = pb.AppendVarint(deltas, pb.EncodeZigZag(int64(cell)-previous))
		count, previous = count+int64(cell), int64(cell)
	}
	b = appendVarint(b, 1, uint64(count))
	b = pb.AppendFixed64(pb.AppendTag(b, 3, pb.Fixed64Type), math.Float64bits(cells[0]))
	b = appendVarint(b, 4, pb.EncodeZigZag(NativeSchema))
	b = appendVarint(b, 6, 0)
	b = appendMessage(b, 12, deltas)
	b = appendMessage(b, 11, appendVarint(appendVarint(buffer[:0], 1, pb.EncodeZigZag(NativeFirst)), 2, NativeBuckets))
	return appendVarint(b, 15, uint64(t))
}
