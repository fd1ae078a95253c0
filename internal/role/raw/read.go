package raw

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	maxReadRequest = 16 << 20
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
	// spare is one more core, for one read at a time.
	spare sync.Mutex
}

func newReadHandler(s *store, turns *schedule.Queue, log *slog.Logger) *readHandler {
	return &readHandler{store: s, log: log, turns: turns}
}

// selection is one query of a request.
type selection struct {
	from, to int64
	matchers []*labels.Matcher
	// onlyLabels is set by the hint that Prometheus uses for its series API.
	onlyLabels bool
}

// hull returns the range of one querier for all the queries of a request. They then share its snapshot,
// so a write that ends while they are answered shows in none of them.
func hull(selections []selection) (from, to int64) {
	from, to = math.MaxInt64, math.MinInt64
	for _, s := range selections {
		from, to = min(from, s.from), max(to, s.to)
	}
	return from, to
}

func (h *readHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	selections, streamed, err := decodeRead(http.MaxBytesReader(w, r.Body, maxReadRequest))
	if err != nil {
		http.Error(w, "not a valid Remote Read request: "+err.Error(), http.StatusBadRequest)
		return
	}
	db, err := h.store.acquire()
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	defer db.users.Done()
	out := &sender{w: w, turns: h.turns, spare: &h.spare, sorted: !r.URL.Query().Has(rawclient.AnyOrder)}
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
	case out.sent == 0 && (errors.Is(err, memory.ErrShort) || errors.Is(err, errOvertaken)):
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	case out.sent == 0:
		http.Error(w, err.Error(), http.StatusInternalServerError)
	default:
		h.log.Debug("A read ended early", "err", err)
		panic(http.ErrAbortHandler) // Ending normally would make part of an answer look whole.
	}
}

func decodeRead(body io.Reader) (selections []selection, streamed bool, err error) {
	compressed, err := io.ReadAll(body)
	if err != nil {
		return nil, false, err
	}
	if size, _ := snappy.DecodedLen(compressed); size > maxReadRequest {
		return nil, false, fmt.Errorf("it is larger than %d bytes", maxReadRequest)
	}
	message, err := snappy.Decode(nil, compressed)
	if err != nil {
		return nil, false, err
	}
	var request prompb.ReadRequest
	if err := request.Unmarshal(message); err != nil {
		return nil, false, err
	}
	var patterns dialect.Patterns
	for _, q := range request.Queries {
		s := selection{from: q.StartTimestampMs, to: q.EndTimestampMs, onlyLabels: q.Hints.GetFunc() == "series"}
		forMarkers := false
		for _, m := range q.Matchers {
			if m.Type < prompb.LabelMatcher_EQ || m.Type > prompb.LabelMatcher_NRE {
				return nil, false, fmt.Errorf("unknown matcher type %d", m.Type)
			}
			if err := patterns.Add(m.Value); err != nil {
				return nil, false, err
			}
			matcher, err := labels.NewMatcher(labels.MatchType(m.Type), m.Name, m.Value)
			if err != nil {
				return nil, false, err
			}
			s.matchers = append(s.matchers, matcher)
			forMarkers = forMarkers || m.Type == prompb.LabelMatcher_EQ && m.Name == model.MetricNameLabel && m.Value == rawclient.MarkerName
		}
		if !forMarkers {
			s.matchers = rawclient.WithoutMarkers(s.matchers)
		}
		selections = append(selections, s)
	}
	types := request.AcceptedResponseTypes
	return selections, len(types) > 0 && types[0] != prompb.ReadRequest_SAMPLES && slices.Contains(types, prompb.ReadRequest_STREAMED_XOR_CHUNKS), nil
}

// sender writes one response.
type sender struct {
	w       http.ResponseWriter
	turns   *schedule.Queue
	spare   *sync.Mutex
	sorted  bool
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
	q, snapshot, err := db.chunkQuerier(hull(selections))
	if err != nil {
		return err
	}
	defer snapshot.end()
	defer q.Close()
	for i, selection := range selections {
		if err := s.streamOne(ctx, q, snapshot, int64(i), selection); err != nil {
			return err
		}
		s.endFrame()
	}
	return s.flush()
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
	it := committed{snapshot: snapshot}
	for at := range seriesOf(set, s.spare) {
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

func sampleOne(ctx context.Context, q storage.Querier, selection selection, room *int) (*prompb.QueryResult, error) {
	result := &prompb.QueryResult{}
	var it chunkenc.Iterator
	charged := memory.Share{Hold: memory.HoldOf(ctx)} // until the request ends
	set := q.Select(ctx, true, &storage.SelectHints{Start: selection.from, End: selection.to}, selection.matchers...)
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
