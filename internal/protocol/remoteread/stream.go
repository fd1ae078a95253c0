package remoteread

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/protofield"
)

// maxFrameBytes is far above the 1 MiB at which stores cut frames.
const maxFrameBytes = 50 << 20

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 32<<10) }}

// appendFrame adds one message to a streamed Remote Read response.
func appendFrame(b, message []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(message)))
	b = binary.BigEndian.AppendUint32(b, durable.Checksum(message))
	return append(b, message...)
}

// stream is a storage.SeriesSet over a streamed Remote Read response. Unlike Prometheus's
// client it joins a series that spans frames, and takes several series in one frame.
type stream struct {
	// body is nil once the response has ended.
	body     *bufio.Reader
	from, to int64
	builder  labels.ScratchBuilder
	current  *chunkSeries
	// ahead is read but not yet returned. Its last series may go on in the next frame.
	ahead []*chunkSeries
	err   error
	// awaitsEnd is set until the empty frame that the store has promised.
	awaitsEnd bool
	response  *http.Response
}

func newStream(body io.Reader, from, to int64) *stream {
	reader := readers.Get().(*bufio.Reader)
	reader.Reset(body)
	return &stream{body: reader, from: from, to: to, builder: protofield.NewLabels()}
}

func (s *stream) Next() bool {
	for s.body != nil && len(s.ahead) < 2 {
		frame, err := s.readFrame()
		if err == nil {
			err = s.decode(frame)
		}
		if err != nil {
			if !errors.Is(err, io.EOF) {
				s.err, s.ahead = fmt.Errorf("reading from the raw store: %w", err), nil
			}
			s.body.Reset(nil)
			readers.Put(s.body)
			s.body = nil
		}
	}
	if len(s.ahead) == 0 {
		return false
	}
	s.current = s.ahead[0]
	s.ahead[0], s.ahead = nil, s.ahead[1:]
	s.current.order()
	return true
}

func (s *stream) At() storage.Series              { return s.current }
func (s *stream) Err() error                      { return s.err }
func (*stream) Warnings() annotations.Annotations { return nil }

// readFrame returns io.EOF only between frames, and after the last.
func (s *stream) readFrame() ([]byte, error) {
	size, err := binary.ReadUvarint(s.body)
	if s.awaitsEnd && errors.Is(err, io.EOF) {
		return nil, s.earlyEnd()
	} else if err != nil {
		return nil, err
	}
	if size > maxFrameBytes {
		return nil, fmt.Errorf("a frame of %d bytes is over the limit of %d", size, maxFrameBytes)
	}
	frame := make([]byte, 4+size)
	if _, err := io.ReadFull(s.body, frame); errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	if binary.BigEndian.Uint32(frame) != durable.Checksum(frame[4:]) {
		return nil, errors.New("a frame has the wrong checksum")
	}
	s.awaitsEnd = s.awaitsEnd && size > 0
	return frame[4:], nil
}

// earlyEnd returns why the response ended before its last frame.
func (s *stream) earlyEnd() error {
	cause, _ := url.QueryUnescape(s.response.Trailer.Get(errorTrailer))
	if cause == "" {
		return io.ErrUnexpectedEOF
	}
	return errors.New(cause)
}

// decode reads a prompb.ChunkedReadResponse. Chunks keep pointing into the frame.
func (s *stream) decode(frame []byte) error {
	query := 0
	for response := protofield.Read(frame); response.Next(); {
		if response.Number == 2 { // It follows the series that it is about.
			query = int(response.Value)
		}
	}
	response := protofield.Read(frame)
	for response.Next() {
		if response.Number != 1 {
			continue
		}
		series := &chunkSeries{from: s.from, to: s.to, query: query, bytes: len(response.Bytes)}
		s.builder.Reset()
		fields := protofield.Read(response.Bytes)
		for fields.Next() {
			switch fields.Number {
			case 1:
				fields.Check(protofield.AddLabel(&s.builder, fields.Bytes))
			case 2:
				fields.Check(series.add(fields.Bytes))
			}
		}
		response.Check(fields.Err())
		s.builder.Sort()
		series.labels = s.builder.Labels()
		if last := len(s.ahead) - 1; last >= 0 && s.ahead[last].query == query && labels.Equal(s.ahead[last].labels, series.labels) {
			s.ahead[last].chunks = append(s.ahead[last].chunks, series.chunks...)
			s.ahead[last].bytes += series.bytes
		} else {
			s.ahead = append(s.ahead, series)
		}
	}
	return response.Err()
}

type chunk struct {
	chunkenc.Iterable
	first, last int64
}

// chunkSeries shows the samples of its chunks that lie in from through to.
type chunkSeries struct {
	labels   labels.Labels
	chunks   []chunk
	from, to int64
	// query is the place in the request of the query that found it, and bytes its size as it arrived.
	query, bytes int
}

func (s *chunkSeries) add(encoded []byte) error {
	var c chunk
	var encoding chunkenc.Encoding
	var data []byte
	fields := protofield.Read(encoded)
	for fields.Next() {
		switch fields.Number {
		case 1:
			c.first = int64(fields.Value)
		case 2:
			c.last = int64(fields.Value)
		case 3:
			encoding = chunkenc.Encoding(fields.Value)
		case 4:
			data = fields.Bytes
		}
	}
	if len(data) < 3 {
		return cmp.Or(fields.Err(), errors.New("a chunk is shorter than its header"))
	}
	var err error
	c.Iterable, err = chunkenc.FromData(encoding, data)
	if err == nil {
		s.chunks = append(s.chunks, c)
	}
	return cmp.Or(fields.Err(), err)
}

// order makes the chunks disjoint and rising. Those of a replicated store may overlap.
func (s *chunkSeries) order() {
	for i := 1; i < len(s.chunks); i++ {
		if s.chunks[i].first <= s.chunks[i-1].last {
			all := make(merged, len(s.chunks))
			for j, c := range s.chunks {
				all[j] = c.Iterable
			}
			s.chunks = []chunk{{all, math.MinInt64, math.MaxInt64}}
			return
		}
	}
}

type merged []chunkenc.Iterable

func (m merged) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	return storage.ChainSampleIteratorFromIterables(reuse, m)
}

// Bytes returns the size of the series as it arrived, all of which it keeps.
func (s *chunkSeries) Bytes() int { return s.bytes }

func (s *chunkSeries) Labels() labels.Labels { return s.labels }

func (s *chunkSeries) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	it, ok := reuse.(*chunkIterator)
	if !ok {
		it = &chunkIterator{Iterator: chunkenc.NewNopIterator()}
	}
	*it = chunkIterator{Iterator: it.Iterator, rest: s.chunks, from: s.from, to: s.to}
	return it
}

// chunkIterator embeds the iterator of the chunk that it is in.
type chunkIterator struct {
	chunkenc.Iterator
	rest     []chunk
	from, to int64
	// kind is that of the current sample: none before the first and after the last.
	kind chunkenc.ValueType
	// last is the end of the current chunk.
	last int64
	err  error
}

func (it *chunkIterator) Next() chunkenc.ValueType {
	if it.kind != chunkenc.ValNone && it.arrive(it.Iterator.Next()) {
		return it.kind
	}
	return it.nextChunk(it.from)
}

// millis keeps go vet from taking an iterator's Seek for a faulty io.Seeker.
type millis = int64

func (it *chunkIterator) Seek(t millis) chunkenc.ValueType {
	if it.kind != chunkenc.ValNone && t <= it.last && it.arrive(it.Iterator.Seek(t)) {
		return it.kind
	}
	return it.nextChunk(max(t, it.from))
}

// arrive takes the result of a move within the chunk, and reports whether that settles the iterator's state.
func (it *chunkIterator) arrive(kind chunkenc.ValueType) bool {
	it.kind = kind
	if kind == chunkenc.ValNone {
		it.err = it.Iterator.Err()
		if it.err == nil {
			return false
		}
	} else if it.last <= it.to || it.AtT() <= it.to {
		return true
	}
	it.kind, it.rest = chunkenc.ValNone, nil
	return true
}

func (it *chunkIterator) nextChunk(t int64) chunkenc.ValueType {
	it.kind = chunkenc.ValNone
	for len(it.rest) > 0 {
		c := it.rest[0]
		it.rest = it.rest[1:]
		if c.last < t {
			continue
		}
		it.Iterator, it.last = c.Iterator(it.Iterator), c.last
		if it.arrive(it.Iterator.Seek(t)) {
			break
		}
	}
	return it.kind
}

func (it *chunkIterator) Err() error { return it.err }
