package raw

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// maxUnstreamed bounds the answer to a client that cannot stream.
	maxUnstreamed = 10_000_000
	frameBytes    = 1 << 20
	sendBytes     = 64 << 10
	// A read is heavy once it has sent lightBytes, which is more than an hour of one host.
	lightBytes = 4 << 20
	// streamBytes is for the buffers of a streamed answer. One that is built whole takes unstreamedBytes a sample:
	// as it is, marshalled and compressed.
	streamBytes, unstreamedBytes = 512 << 10, 64
)

// readHandler serves Remote Read. Heavy reads take turns by priority on half of the cores, which leaves the rest
// to writes and light reads. A turn lasts one buffer and is never held while the client is awaited,
// so a client that opens many reads and drains them one by one cannot deadlock.
type readHandler struct {
	store *store
	log   *slog.Logger
	turns *schedule.Queue
	// vet, if set, may refuse a read of some times.
	vet func(r *http.Request, from, to int64) error
	// spare is one more core, for one read at a time.
	spare sync.Mutex
}

func newReadHandler(s *store, turns *schedule.Queue, log *slog.Logger) *readHandler {
	return &readHandler{store: s, log: log, turns: turns}
}

func (h *readHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	selections, streamed, err := decodeRead(w, r)
	if err != nil {
		refuseRead(w, err)
		return
	}
	if from, to := hull(selections); h.vet != nil {
		if err := h.vet(r, from, to); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
	}
	db, err := h.store.acquire()
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	defer db.users.Done()
	out := &sender{w: w, turns: h.turns, spare: &h.spare, sorted: !r.URL.Query().Has(rawclient.AnyOrder), ended: r.URL.Query().Has(rawclient.Ended)}
	defer out.endTurn()
	ctx, cancel := schedule.Receive(r.Context(), r.Header)
	defer cancel()
	if streamed {
		err = out.stream(ctx, db, selections)
	} else {
		err = out.sample(ctx, db, selections)
	}
	switch {
	case err == nil:
	case errors.Is(err, errTooManySamples):
		http.Error(w, err.Error(), http.StatusBadRequest)
	case out.sent == 0 && errors.Is(err, errUnclaimed):
		http.Error(w, err.Error(), http.StatusForbidden)
	case out.sent == 0 && (errors.Is(err, memory.ErrShort) || errors.Is(err, errOvertaken) || errors.Is(err, errNoScope)):
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	case out.sent == 0:
		http.Error(w, err.Error(), http.StatusInternalServerError)
	default:
		h.log.Debug("A read ended early", "err", err)
		panic(http.ErrAbortHandler) // Ending normally would make part of an answer look whole.
	}
}

// sender writes one response.
type sender struct {
	w       http.ResponseWriter
	turns   *schedule.Queue
	spare   *sync.Mutex
	sorted  bool
	ended   bool
	turn    *schedule.Turn
	sent    int
	buffer  []byte
	message []byte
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

func (s *sender) stream(ctx context.Context, db *database, selections []selection) error {
	if err := memory.HoldOf(ctx).Add(streamBytes); err != nil {
		return err
	}
	s.w.Header().Set("Content-Type", "application/x-streamed-protobuf; proto=prometheus.ChunkedReadResponse")
	if s.ended {
		s.w.Header().Set(rawclient.EndedHeader, "frame")
	}
	q, snapshot, err := db.chunkQuerier(hull(selections))
	if err != nil {
		return err
	}
	defer snapshot.end()
	defer q.Close()
	for i, selection := range selections {
		charged := memory.Share{Hold: memory.HoldOf(ctx)}
		if err := s.chargeSelect(ctx, db, selection, &charged); err != nil {
			return err
		}
		if err := s.streamOne(ctx, q, snapshot, int64(i), selection); err != nil {
			return err
		}
		s.endFrame()
		charged.Release()
	}
	if s.ended {
		s.buffer = rawclient.AppendFrame(s.buffer, nil)
	}
	return s.flush()
}

// chargeSelect takes a turn, since counting a label's values lists them. That list is the one thing that is not charged first.
func (s *sender) chargeSelect(ctx context.Context, db *database, selection selection, charged *memory.Share) error {
	if !slices.ContainsFunc(selection.matchers, listsValues) {
		return nil
	}
	s.endTurn()
	if err := s.takeTurn(ctx); err != nil {
		return err
	}
	if s.sent < lightBytes {
		defer s.endTurn()
	}
	return db.chargeSelect(ctx, selection, charged)
}

func (s *sender) streamOne(ctx context.Context, q storage.ChunkQuerier, snapshot *snapshot, index int64, selection selection) error {
	// Clients trim chunks to the range. Doing so here would encode the first and last of each series again.
	hints := &storage.SelectHints{Start: selection.from, End: selection.to, DisableTrimming: true}
	if selection.onlyLabels {
		hints.Func = "series"
	}
	set := q.Select(ctx, s.sorted, hints, selection.matchers...)
	series := &prompb.ChunkedSeries{}
	frame := &prompb.ChunkedReadResponse{ChunkedSeries: []*prompb.ChunkedSeries{series}, QueryIndex: index}
	it, reader := committed{snapshot: snapshot}, readerOf(ctx)
	for at := range seriesOf(set, s.spare) {
		if reader != nil && selection.onlyLabels {
			series.Labels = prompb.FromLabels(withheld, nil)
			return s.add(ctx, frame)
		}
		if shown, err := reader.shows(ctx, selection, at.Labels()); err != nil {
			return err
		} else if !shown {
			continue
		}
		series.Labels = prompb.FromLabels(at.Labels(), series.Labels)
		if selection.onlyLabels {
			if err := s.add(ctx, frame); err != nil {
				return err
			}
			continue
		}
		if err := it.reset(at); err != nil {
			return err
		}
		for more := it.Next(); more; {
			series.Chunks = series.Chunks[:0]
			for size := 0; more && size < frameBytes; more = it.Next() {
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
	if s.endFrame(); len(s.buffer) < sendBytes {
		return nil
	}
	if err := s.flush(); err != nil || s.sent < lightBytes {
		return err
	}
	return s.takeTurn(ctx)
}

func (s *sender) endFrame() {
	if len(s.message) > 0 {
		s.buffer, s.message = rawclient.AppendFrame(s.buffer, s.message), s.message[:0]
	}
}

var errTooManySamples = fmt.Errorf("the answer has more than %d samples: accept streamed chunks, or ask for less", maxUnstreamed)

// sample answers a client that cannot stream. The answer is built whole, so it counts as heavy.
func (s *sender) sample(ctx context.Context, db *database, selections []selection) error {
	if err := s.takeTurn(ctx); err != nil {
		return err
	}
	q, err := db.Querier(hull(selections))
	if err != nil {
		return err
	}
	defer q.Close()
	var response prompb.ReadResponse
	room := maxUnstreamed
	for _, selection := range selections {
		charged := memory.Share{Hold: memory.HoldOf(ctx)}
		if err := db.chargeSelect(ctx, selection, &charged); err != nil {
			return err
		}
		result, err := sampleOne(ctx, q, selection, &room)
		if err != nil {
			return err
		}
		charged.Release()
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

func sampleOne(ctx context.Context, q storage.Querier, selection selection, room *int) (*prompb.QueryResult, error) {
	result := &prompb.QueryResult{}
	var it chunkenc.Iterator
	charged := memory.Share{Hold: memory.HoldOf(ctx)} // until the request ends
	set := q.Select(ctx, true, &storage.SelectHints{Start: selection.from, End: selection.to}, selection.matchers...)
	for reader := readerOf(ctx); set.Next(); {
		if shown, err := reader.shows(ctx, selection, set.At().Labels()); err != nil {
			return nil, err
		} else if !shown {
			continue
		}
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
				return nil, errTooManySamples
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
