package raw

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

// A proxy that speaks HTTP/1.0 to the store takes its death for the end of the body.
func TestAStreamThatIsCutBetweenFramesIsAnError(t *testing.T) {
	s, now := start(t, t.TempDir()), time.Now().UnixMilli()
	_, err := s.Write(t.Context(), many("m", 3, rawclient.Sample{T: now}), nil)
	require.NoError(t, err)
	target, err := url.Parse(s.url)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(resp *http.Response) error {
		body, err := io.ReadAll(resp.Body)
		if resp.Request.URL.Path == "/api/v1/read" {
			body = body[:1+4+int(body[0])] // the first frame
		}
		resp.Header.Del("Content-Length")
		resp.Body, resp.ContentLength = io.NopCloser(bytes.NewReader(body)), -1
		return err
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	q, err := dial(t, server.URL).Querier(0, now)
	require.NoError(t, err)
	defer q.Close()
	set := q.Select(t.Context(), true, nil, hostH)
	require.False(t, set.Next())
	require.ErrorIs(t, set.Err(), io.ErrUnexpectedEOF)
}

func TestReadsAreChargedBeforeTheyAllocate(t *testing.T) {
	s, now := open(t, t.TempDir()), time.Now().UnixMilli()
	series := make([]rawclient.Series, 30_000)
	for i := range series {
		series[i] = storetest.Series(fmt.Sprint("m", i), "h", rawclient.Sample{T: now})
		series[i].Metadata = metadata.Metadata{Help: "Some words."}
	}
	s.take(t, series...)
	read := func(matchers ...*prompb.LabelMatcher) int {
		message, err := (&prompb.ReadRequest{
			Queries:               []*prompb.Query{{EndTimestampMs: now, Matchers: matchers}},
			AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS},
		}).Marshal()
		require.NoError(t, err)
		ctx := memory.With(t.Context(), memory.New(4<<20).Open(memory.Upkeep, func(error) {}))
		w := httptest.NewRecorder()
		newReadHandler(s.store, query.New(nil, s, query.Limits{}, prometheus.NewRegistry()).Scheduler.Processor, s.log).ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodPost, "/", bytes.NewReader(snappy.Encode(nil, message))))
		return w.Code
	}
	named := func(pattern string) *prompb.LabelMatcher {
		return &prompb.LabelMatcher{Type: prompb.LabelMatcher_RE, Name: "__name__", Value: pattern}
	}
	require.Equal(t, http.StatusOK, read(named("m1234.*")))
	require.Equal(t, http.StatusServiceUnavailable, read(named("m.*")), "postings")
	require.Equal(t, http.StatusServiceUnavailable, read(named(strings.Repeat("x{1000}", 20))), "repeats")
	require.Equal(t, http.StatusServiceUnavailable, read(slices.Repeat([]*prompb.LabelMatcher{named("x")}, 1000)...), "matchers")

	ctx := memory.With(t.Context(), memory.New(4<<20).Open(memory.Query, func(error) {}))
	_, err := s.families.get(ctx, "")
	require.ErrorIs(t, err, memory.ErrShort)
	q, err := s.Querier(0, now)
	require.NoError(t, err)
	defer q.Close()
	require.ErrorIs(t, q.Select(ctx, false, nil, labels.MustNewMatcher(labels.MatchRegexp, "__name__", "m.*")).Err(), memory.ErrShort)
}
