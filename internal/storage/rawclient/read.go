package rawclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/protofield"
	"github.com/pellucid-freight/terrace/internal/protocol/remoteread"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// maxSampledBytes bounds the answer of a store that cannot stream: about 14 million samples.
const maxSampledBytes = 256 << 20

type remoteQuerier struct {
	remote   *Remote
	from, to int64

	reads remoteread.Reads
}

// Select implements storage.Querier.
func (q *remoteQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	from, to := q.from, q.to
	if hints != nil {
		from, to = max(from, hints.Start), min(to, hints.End)
	}
	from, to = max(from, 0), min(to, EndOfTime)
	if to < from {
		return storage.EmptySeriesSet()
	}
	query := remoteread.NewQuery(from, to, matchers)
	if hints != nil && hints.Func == "series" {
		// Other stores answer this hint with all the samples, or with nothing.
		if q.remote.foreign != nil {
			return q.remote.listSeries(ctx, from, to, hints.Limit, matchers)
		}
		query.Hints = &prompb.ReadHints{StartMs: from, EndMs: to, Func: hints.Func}
	}
	if q.remote.foreign == nil {
		return q.reads.Select(ctx, sorted, query, q.fetch)
	}
	// Other stores have no snapshot to share, and gather a whole answer in memory.
	if err := q.remote.probe(ctx, from, to, matchers); err != nil {
		return storage.ErrSeriesSet(err)
	}
	return q.fetchByBlocks(ctx, pane.Span{From: from, To: to}, matchers)
}

// fetch makes one request, with options as its URL's query, and makes it again if it is cut short.
func (q *remoteQuerier) fetch(ctx context.Context, options string, queries ...*prompb.Query) storage.SeriesSet {
	u := route{pool: q.remote.base, path: "/api/v1/read", query: options, old: q.remote.needsBlocks(queries[0].StartTimestampMs)}
	set := q.fetchOnce(ctx, u, queries)
	if cutShort(set.Err()) {
		set = q.fetchOnce(ctx, u, queries)
	}
	return set
}

// cutShort reports whether one server, or a balancer's connection to it, ended in the middle of a read.
// In a replicated store the next may well answer.
func cutShort(err error) bool {
	if status, ok := errors.AsType[*statusError](err); ok {
		return status.status == http.StatusBadGateway
	}
	return errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)
}

// fetchOnce makes one attempt. A set that already has an error has yielded nothing.
func (q *remoteQuerier) fetchOnce(ctx context.Context, u route, queries []*prompb.Query) storage.SeriesSet {
	from, to := queries[0].StartTimestampMs, queries[0].EndTimestampMs
	resp, err := q.remote.read(ctx, u, queries...)
	if err != nil {
		return storage.ErrSeriesSet(asTooLarge(err))
	}
	if strings.HasPrefix(resp.Header.Get("Content-Type"), "application/x-streamed-protobuf") {
		return q.reads.Stream(resp, from, to)
	}
	defer resp.Body.Close()
	_, room := withRoom(ctx)
	arriving := arriving{memory.Share{Hold: memory.HoldOf(ctx)}}
	defer arriving.Release()
	series, err := readSampled(resp, from, to, room, &arriving)
	room.series.Add(int64(len(series)))
	if err != nil {
		return storage.ErrSeriesSet(fmt.Errorf("reading from the raw store: %w", err))
	}
	return sortedSet(series)
}

// read sends a Remote Read request.
func (r *Remote) read(ctx context.Context, u route, queries ...*prompb.Query) (*http.Response, error) {
	request, err := (&prompb.ReadRequest{
		Queries:               queries,
		AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS, prompb.ReadRequest_SAMPLES},
	}).Marshal()
	if err != nil {
		return nil, err
	}
	return r.post(ctx, u, snappy.Encode(nil, request), "X-Prometheus-Remote-Read-Version")
}

func (q *remoteQuerier) Close() error { return q.reads.Close() }

var errAnswerTooLarge = wire.Errorf(wire.TooLarge, "the raw store does not stream, and its answer is over %d MiB", maxSampledBytes>>20)

// room counts what one Select has gathered, from all rings. Writing to it takes bytes.
type room struct{ bytes, series atomic.Int64 }

type roomKey struct{}

// withRoom returns the room of the Select that ctx belongs to, which is new if it has none.
func withRoom(ctx context.Context) (context.Context, *room) {
	if r, ok := ctx.Value(roomKey{}).(*room); ok {
		return ctx, r
	}
	r := new(room)
	return context.WithValue(ctx, roomKey{}, r), r
}

func (r *room) take(n int) error {
	if r.bytes.Add(int64(n)) > maxSampledBytes {
		return errAnswerTooLarge
	}
	return nil
}

func (r *room) Write(p []byte) (int, error) { return len(p), r.take(len(p)) }

// arriving charges a request for an answer that must be read whole, until its reader can charge for what it keeps.
type arriving struct{ memory.Share }

func (a *arriving) take(n int) error {
	const copies = 2 // the bytes, and the buffer that they outgrew or what is decoded from them
	if err := a.Grow(copies * int64(n)); err != nil {
		return wire.Errorf(wire.TooLarge, "%v", err)
	}
	return nil
}

func (a *arriving) Write(p []byte) (int, error) { return len(p), a.take(len(p)) }

// sampledSeries keeps its part of an answer.
type sampledSeries struct {
	listSeries
	bytes int
	// gap is the least mean distance between samples in any run of denseRun that was looked at, or 0.
	gap float64
}

// Bytes returns the size of the series as it arrived.
func (s sampledSeries) Bytes() int { return s.bytes }

// readSampled reads a prompb.ReadResponse. Samples stay encoded until their series is iterated.
func readSampled(resp *http.Response, from, to int64, room *room, arriving *arriving) ([]storage.Series, error) {
	compressed, err := io.ReadAll(io.TeeReader(resp.Body, io.MultiWriter(room, arriving)))
	if err != nil {
		return nil, err
	}
	size, _ := snappy.DecodedLen(compressed) // Decode reports damage.
	if err := room.take(max(size-len(compressed), 0)); err != nil {
		return nil, err
	}
	if err := arriving.take(size); err != nil {
		return nil, err
	}
	body, err := snappy.Decode(nil, compressed)
	if err != nil {
		return nil, err
	}
	return decodeSampled(body, from, to)
}

func decodeSampled(body []byte, from, to int64) ([]storage.Series, error) {
	response := protofield.Read(body)
	if !response.Next() || response.Number != 1 {
		return nil, errors.New("the answer holds no result")
	}
	var series []storage.Series
	builder := protofield.NewLabels()
	result := protofield.Read(response.Bytes)
	for result.Next() {
		if result.Number != 1 {
			continue
		}
		encoded := result.Bytes
		fields := protofield.Read(encoded)
		builder.Reset()
		var pace pace
		for fields.Next() {
			switch fields.Number {
			case 1:
				fields.Check(protofield.AddLabel(&builder, fields.Bytes))
			case 2, 4:
				pace.see(fields.Bytes, fields.Number == 4)
			}
		}
		result.Check(fields.Err())
		builder.Sort()
		series = append(series, sampledSeries{listSeries{builder.Labels(), func() ([]Sample, error) {
			samples, err := decodeSamples(encoded)
			return between(samples, from, to), err
		}}, len(encoded), pace.gap})
	}
	return series, result.Err()
}

func decodeSamples(series []byte) ([]Sample, error) {
	samples := make([]Sample, 0, len(series)/18)
	fields := protofield.Read(series)
	for fields.Next() {
		switch fields.Number {
		case 2:
			t, v, err := protofield.Sample(fields.Bytes)
			fields.Check(err)
			samples = append(samples, Sample{T: t, F: v})
		case 4:
			var h prompb.Histogram
			fields.Check(h.Unmarshal(fields.Bytes))
			samples = append(samples, Sample{T: h.Timestamp, H: h.ToFloatHistogram()})
			fields.Check(samples[len(samples)-1].H.Validate())
		}
	}
	if err := fields.Err(); err != nil {
		return nil, err
	}
	slices.SortStableFunc(samples, func(a, b Sample) int { return cmp.Compare(a.T, b.T) })
	// Cortex can repeat a late sample of a series that has both floats and histograms.
	samples = slices.CompactFunc(samples, func(a, b Sample) bool { return a.T == b.T })
	checkResetHints(samples)
	return samples, nil
}

// checkResetHints withdraws each claim of "no reset" that the sample before it contradicts. PromQL believes such a claim,
// and a replica of Cortex makes it of the sample before in its own copy, which may have a gap.
func checkResetHints(samples []Sample) {
	var previous *histogram.FloatHistogram
	for _, s := range samples {
		h := s.H
		if h == nil || value.IsStaleNaN(h.Sum) {
			continue
		}
		if h.CounterResetHint == histogram.NotCounterReset && previous != nil {
			if h.CounterResetHint = histogram.UnknownCounterReset; !h.DetectReset(previous) {
				h.CounterResetHint = histogram.NotCounterReset
			}
		}
		previous = h
	}
}
