package remoteread

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

const (
	// maxUnstreamed bounds the answer to a client that cannot stream.
	maxUnstreamed = 10_000_000
	frameBytes    = 1 << 20
	sendBytes     = 64 << 10
	// frameCopies is for a frame's chunks, its message and the buffer.
	frameCopies = 3
	// A read is heavy once it has sent lightBytes, which is more than an hour of one host.
	lightBytes = 4 << 20
	// streamBytes is for the buffers of a streamed answer. One that is built whole takes unstreamedBytes a sample:
	// as it is, marshalled and compressed.
	streamBytes, unstreamedBytes = 512 << 10, 64
)

// Server answers requests. Heavy reads take turns by priority, which leaves the other cores to writes and light reads.
// A turn lasts one buffer and is never held while the client is awaited, so a client that opens many reads and
// drains them one by one cannot deadlock.
type Server struct {
	Turns *schedule.Queue
	Log   *slog.Logger
	// AllHeavy has every read take turns from its start. It is for a store that may work long to find few series.
	AllHeavy bool

	// spare is one more core, for one read at a time.
	spare sync.Mutex
}

// Answer writes the response to a request. If it returns an error it has written nothing, and the caller must answer.
// After a later failure it leaves out the last frame, and says why, if the client awaits one. Otherwise it breaks the
// response, by the panic that net/http has for that.
func (s *Server) Answer(ctx context.Context, w http.ResponseWriter, request Request, store storage.SampleAndChunkQueryable) error {
	out := &sender{w: w, turns: s.Turns, spare: &s.spare, allHeavy: s.AllHeavy, Request: request}
	out.longSeries.Hold = memory.HoldOf(ctx)
	defer out.endTurn()
	var err error
	if request.streamed {
		err = out.stream(ctx, store)
	} else {
		err = out.sample(ctx, store)
	}
	if err == nil || out.sent == 0 {
		return err
	}
	err = cmp.Or(context.Cause(ctx), err) // The node may have ended the request, as for lack of memory.
	s.Log.Debug("A read ended early", "err", err)
	if !request.streamed || !request.ended {
		panic(http.ErrAbortHandler) // Ending normally would make part of an answer look whole.
	}
	w.Header().Set(http.TrailerPrefix+errorTrailer, url.QueryEscape(fmt.Sprintf("%.600v", err)))
	return nil
}

// sender writes one response.
type sender struct {
	Request
	w        http.ResponseWriter
	turns    *schedule.Queue
	spare    *sync.Mutex
	allHeavy bool
	turn     *schedule.Turn
	sent     int
	buffer   []byte
	message  []byte
	// longSeries is charged for what the largest frame has beyond frameBytes.
	longSeries memory.Charge
}

func (s *sender) takeTurn(ctx context.Context) (err error) {
	s.turn, err = s.turns.Enter(ctx, schedule.Work{Cost: time.Millisecond})
	return err
}

func (s *sender) endTurn() { s.turn.Leave() }

func (s *sender) flush() error {
	s.endTurn()
	s.sent += len(s.buffer)
	_, err := s.w.Write(s.buffer)
	s.buffer = s.buffer[:0]
	return err
}

func (s *sender) stream(ctx context.Context, store storage.ChunkQueryable) error {
	if err := memory.HoldOf(ctx).Add(streamBytes); err != nil {
		return err
	}
	s.w.Header().Set("Content-Type", "application/x-streamed-protobuf; proto=prometheus.ChunkedReadResponse")
	if s.ended {
		s.w.Header().Set(endedHeader, "frame")
	}
	q, err := store.ChunkQuerier(s.Hull())
	if err != nil {
		return err
	}
	defer q.Close()
	for i, selection := range s.Selections {
		if err := s.streamOne(ctx, q, int64(i), selection); err != nil {
			return err
		}
		s.endFrame()
	}
	if s.ended {
		s.buffer = appendFrame(s.buffer, nil)
	}
	return s.flush()
}

func (s *sender) streamOne(ctx context.Context, q storage.ChunkQuerier, index int64, selection Selection) error {
	// Clients trim chunks to the range. Doing so here would encode the first and last of each series again.
	hints := new(selection.Hints())
	hints.Limit, hints.DisableTrimming = s.Limit, true
	if selection.OnlyLabels {
		hints.Func = "series"
	}
	s.endTurn() // The store may take one to select.
	if s.allHeavy {
		if err := s.takeTurn(ctx); err != nil {
			return err
		}
	}
	set := q.Select(ctx, s.sorted, hints, selection.Matchers...)
	series := &prompb.ChunkedSeries{}
	frame := &prompb.ChunkedReadResponse{ChunkedSeries: []*prompb.ChunkedSeries{series}, QueryIndex: index}
	var it chunks.Iterator
	found := 0
	for at := range seriesOf(set, s.spare) {
		found++
		if s.Limit > 0 && found > s.Limit {
			break
		}
		series.Labels = prompb.FromLabels(at.Labels(), series.Labels)
		if selection.OnlyLabels {
			if err := s.add(ctx, frame); err != nil {
				return err
			}
			continue
		}
		it = at.Iterator(it)
		for more := it.Next(); more; {
			series.Chunks = series.Chunks[:0]
			// Prometheus's client takes each frame for a series of its own. Only Terrace's, which awaits the last frame, joins them.
			for size := 0; more && (size < frameBytes || !s.ended); more = it.Next() {
				err := s.longSeries.Cover(frameCopies * int64(size-frameBytes))
				if err != nil {
					return err
				}
				c := it.At()
				series.Chunks = append(series.Chunks, prompb.Chunk{
					MinTimeMs: c.MinTime, MaxTimeMs: c.MaxTime, Type: prompb.Chunk_Encoding(c.Chunk.Encoding()), Data: c.Chunk.Bytes(),
				})
				size += len(c.Chunk.Bytes())
			}
			if err := s.add(ctx, frame); err != nil {
				return err
			}
		}
		if err := it.Err(); err != nil {
			return err
		}
	}
	return set.Err()
}

func (s *sender) add(ctx context.Context, frame *prompb.ChunkedReadResponse) error {
	at, size := len(s.message), frame.Size()
	s.message = slices.Grow(s.message, size)[:at+size]
	if _, err := frame.MarshalToSizedBuffer(s.message[at:]); err != nil {
		return err
	}
	// Messages in a row are one message with all their series. Prometheus's client, which wants them sorted,
	// reads only the first series of a frame.
	if !s.sorted && len(s.message) < sendBytes {
		return nil
	}
	s.endFrame()
	if len(s.buffer) < sendBytes {
		return nil
	}
	if err := s.flush(); err != nil || s.sent < lightBytes && !s.allHeavy {
		return err
	}
	return s.takeTurn(ctx)
}

func (s *sender) endFrame() {
	if len(s.message) > 0 {
		s.buffer, s.message = appendFrame(s.buffer, s.message), s.message[:0]
	}
}

// ErrTooManySamples refuses a large answer to a client that cannot stream.
var ErrTooManySamples = fmt.Errorf("the answer has more than %d samples: accept streamed chunks, or ask for less", maxUnstreamed)

// sample answers a client that cannot stream. The answer is built whole, so it counts as heavy.
func (s *sender) sample(ctx context.Context, store storage.Queryable) error {
	if err := s.takeTurn(ctx); err != nil {
		return err
	}
	q, err := store.Querier(s.Hull())
	if err != nil {
		return err
	}
	defer q.Close()
	var response prompb.ReadResponse
	room := maxUnstreamed
	for _, selection := range s.Selections {
		result, err := sampleOne(ctx, q, selection, &room)
		if err != nil {
			return err
		}
		response.Results = append(response.Results, result)
	}
	message, err := response.Marshal()
	if err != nil {
		return err
	}
	s.w.Header().Set("Content-Type", "application/x-protobuf")
	s.w.Header().Set("Content-Encoding", "snappy")
	s.buffer = snappy.Encode(nil, message)
	return s.flush()
}

func sampleOne(ctx context.Context, q storage.Querier, selection Selection, room *int) (*prompb.QueryResult, error) {
	result := &prompb.QueryResult{}
	var it chunkenc.Iterator
	charged := memory.Charge{Hold: memory.HoldOf(ctx)} // until the request ends
	set := q.Select(ctx, true, new(selection.Hints()), selection.Matchers...)
	for set.Next() {
		series := &prompb.TimeSeries{Labels: prompb.FromLabels(set.At().Labels(), nil)}
		it = set.At().Iterator(it)
		before := *room
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			if kind == chunkenc.ValFloat {
				t, v := it.At()
				series.Samples = append(series.Samples, prompb.Sample{Timestamp: t, Value: v})
				*room--
			} else {
				t, h := it.AtFloatHistogram(nil)
				series.Histograms = append(series.Histograms, prompb.FromFloatHistogram(t, h))
				*room -= h.Size() / 16
			}
			if *room < 0 {
				return nil, ErrTooManySamples
			}
		}
		if err := it.Err(); err != nil {
			return nil, err
		}
		if err := charged.Grow(unstreamedBytes*int64(before-*room+len(series.Labels)) + 3*int64(set.At().Labels().ByteSize())); err != nil {
			return nil, err
		}
		result.Timeseries = append(result.Timeseries, series)
	}
	return result, set.Err()
}
