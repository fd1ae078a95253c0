package rawclient

import (
	"bytes"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

func TestPackedSpanHoldsTheSpan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		from := rapid.Int64Range(0, 1<<42).Draw(t, "from")
		span := pane.Span{From: from, To: from + rapid.Int64Range(-1, 1<<36).Draw(t, "length")}
		got, err := unpackSpan(packSpan(span))
		require.NoError(t, err)
		require.Equal(t, span.Empty(), got.Empty())
		if !span.Empty() {
			require.Equal(t, span, got.Intersect(span))
			require.Less(t, span.From-got.From, int64(1000))
			require.True(t, got.To-span.To < 1000 || span.To-span.From > 12*86400_000)
		}
	})
	all, err := unpackSpan(packSpan(pane.Span{From: math.MinInt64, To: math.MaxInt64}))
	require.NoError(t, err)
	require.Equal(t, pane.Span{From: 0, To: EndOfTime}, all)
}

func TestCredentialsAreSentAndNotShown(t *testing.T) {
	var got http.Header
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		got = r.Header
		http.Error(w, "no", http.StatusUnauthorized)
	}))
	settings := filepath.Join(t.TempDir(), "http.yaml")
	require.NoError(t, os.WriteFile(settings, []byte("authorization: {credentials: secret-token}\n"), 0o600))
	remote, err := Dial(Config{URL: server.URL + "?key=secret-key", Tenant: "team", HTTPConfig: settings})
	require.NoError(t, err)
	_, err = remote.Write(t.Context(), nil, nil)
	require.ErrorContains(t, err, "--raw-http-config")
	require.NotContains(t, err.Error(), "secret")
	require.Equal(t, "Bearer secret-token", got.Get("Authorization"))
	require.Equal(t, "team", got.Get("X-Scope-OrgID"))

	server.Close()
	_, err = remote.Write(t.Context(), nil, nil)
	require.ErrorContains(t, err, "cannot reach")
	require.NotContains(t, err.Error(), "secret")
	_, err = Dial(Config{URL: "user:secret@host"})
	require.NotContains(t, err.Error(), "secret")
}

func TestAnAnswerFromAnotherServerIsNoAcknowledgement(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "<html>") }))
	defer server.Close()
	remote, err := Dial(Config{URL: server.URL})
	require.NoError(t, err)
	_, err = remote.Write(t.Context(), []Series{named("a", Sample{T: 1})}, nil)
	require.ErrorContains(t, err, "--raw-write-url")
	_, err = remote.Markers(t.Context(), "w", 0)
	require.Error(t, err)
}

func chunked(t testing.TB, name string, chunks ...[]int64) *prompb.ChunkedSeries {
	series := &prompb.ChunkedSeries{Labels: []prompb.Label{{Name: model.MetricNameLabel, Value: name}}}
	for _, times := range chunks {
		c := chunkenc.NewXORChunk()
		app, err := c.Appender()
		require.NoError(t, err)
		for _, at := range times {
			app.Append(0, at, 1)
		}
		series.Chunks = append(series.Chunks, prompb.Chunk{MinTimeMs: times[0], MaxTimeMs: times[len(times)-1], Type: prompb.Chunk_XOR, Data: c.Bytes()})
	}
	return series
}

func frame(t testing.TB, series ...*prompb.ChunkedSeries) []byte {
	message, err := (&prompb.ChunkedReadResponse{ChunkedSeries: series}).Marshal()
	require.NoError(t, err)
	return message
}

func drain(set storage.SeriesSet) (map[string][]int64, error) {
	times := map[string][]int64{}
	var it chunkenc.Iterator
	for set.Next() {
		var own []int64
		for it = set.At().Iterator(it); it.Next() != chunkenc.ValNone; {
			own = append(own, it.AtT())
		}
		if it.Err() != nil {
			return nil, it.Err()
		}
		times[set.At().Labels().Get(model.MetricNameLabel)] = own
	}
	return times, set.Err()
}

func TestStream(t *testing.T) {
	first := AppendFrame(nil, frame(t, chunked(t, "a", []int64{1, 2, 3}), chunked(t, "b", []int64{2, 4})))
	body := AppendFrame(first, frame(t, chunked(t, "b", []int64{3, 4, 5}, []int64{8, 9}), chunked(t, "c", []int64{9})))
	got, err := drain(newStream(bytes.NewReader(body), 2, 8))
	require.NoError(t, err)
	require.Equal(t, map[string][]int64{"a": {2, 3}, "b": {2, 3, 4, 5, 8}, "c": nil}, got)

	for cut := len(first) + 1; cut < len(body); cut++ {
		_, err := drain(newStream(bytes.NewReader(body[:cut]), 2, 8))
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
	body[len(body)-1]++
	_, err = drain(newStream(bytes.NewReader(body), 2, 8))
	require.ErrorContains(t, err, "checksum")
}

func FuzzRead(f *testing.F) {
	f.Add(frame(f, chunked(f, "a", []int64{1, 2, 3}, []int64{2, 5})))
	sampled, err := (&prompb.ReadResponse{Results: []*prompb.QueryResult{{Timeseries: []*prompb.TimeSeries{{
		Labels: []prompb.Label{{Name: "a", Value: strings.Repeat("b", 3)}}, Samples: []prompb.Sample{{Timestamp: 1, Value: 2}},
	}}}}}).Marshal()
	require.NoError(f, err)
	f.Add(sampled)
	f.Fuzz(func(t *testing.T, message []byte) {
		// The contents of chunks are the TSDB's to decode.
		for set := newStream(bytes.NewReader(AppendFrame(nil, message)), 0, 10); set.Next(); {
			require.NotNil(t, set.At())
		}
		if series, err := decodeSampled(message, 0, 10); err == nil {
			all, _ := drain(sortedSet(series))
			for _, times := range all {
				require.IsIncreasing(t, times)
			}
		}
	})
}
