package rawclient

import (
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

func FuzzRead(f *testing.F) {
	sampled, err := (&prompb.ReadResponse{Results: []*prompb.QueryResult{{Timeseries: []*prompb.TimeSeries{{
		Labels: []prompb.Label{{Name: "a", Value: strings.Repeat("b", 3)}}, Samples: []prompb.Sample{{Timestamp: 1, Value: 2}},
	}}}}}).Marshal()
	require.NoError(f, err)
	f.Add(sampled)
	f.Fuzz(func(t *testing.T, message []byte) {
		if series, err := decodeSampled(message, 0, 10); err == nil {
			all, _ := drain(sortedSet(series))
			for _, times := range all {
				require.IsIncreasing(t, times)
			}
		}
	})
}
