package rawclient

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage/remote"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// standard serves Remote Write and Remote Read from memory.
type standard struct {
	*Memory
	url      string
	requests atomic.Int64
	down     atomic.Bool
	server   *httptest.Server
	// hidesAfter, if set, is the age from which a read that ends then finds nothing.
	hidesAfter atomic.Int64
}

func newStandard(t *testing.T) *standard {
	s := &standard{Memory: NewMemory()}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/ready" {
			return
		}
		if s.requests.Add(1); s.down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		compressed, _ := io.ReadAll(r.Body)
		body, err := snappy.Decode(nil, compressed)
		assert.NoError(t, err)
		if r.URL.Path != "/api/v1/read" {
			var request prompb.WriteRequest
			assert.NoError(t, request.Unmarshal(body))
			for _, series := range request.Timeseries {
				for _, sample := range series.Samples {
					one := Series{Labels: series.ToLabels(new(labels.ScratchBuilder), nil), Samples: []Sample{{T: sample.Timestamp, F: sample.Value}}}
					_, _ = s.Write(r.Context(), []Series{one}, nil)
				}
			}
			return
		}
		var request prompb.ReadRequest
		assert.NoError(t, request.Unmarshal(body))
		query := request.Queries[0]
		matchers, _ := remote.FromLabelMatchers(query.Matchers)
		if age := time.Duration(s.hidesAfter.Load()); age != 0 && query.EndTimestampMs < time.Now().Add(-age).UnixMilli() {
			query.EndTimestampMs = 0
		}
		q, _ := s.querier(query.StartTimestampMs, query.EndTimestampMs)
		result, _, err := remote.ToQueryResult(q.Select(r.Context(), true, nil, matchers...), 0)
		assert.NoError(t, err)
		assert.NoError(t, remote.EncodeReadResponse(&prompb.ReadResponse{Results: []*prompb.QueryResult{result}}, w))
	}))
	t.Cleanup(server.Close)
	s.url, s.server = server.URL, server
	return s
}

func dialStandard(t *testing.T, stores ...*standard) *Remote {
	var urls []string
	for _, s := range stores {
		urls = append(urls, s.url)
	}
	client, err := Dial(Config{URL: strings.Join(urls, ";"), WriteURL: strings.Join(urls, ";")})
	require.NoError(t, err)
	return client
}

func TestRingsAnswerAsOneStore(t *testing.T) {
	stores := []*standard{newStandard(t), newStandard(t), newStandard(t)}
	client, whole := dialStandard(t, stores...), NewMemory()
	var series []Series
	for i := range 4 * 4 * 3 {
		value := func(n int) string { return []string{"", "a", "b", "g"}[n%4] }
		ls := labels.NewBuilder(labels.EmptyLabels()).Set("__name__", fmt.Sprint("m", i/16)).Set("host", value(i)).Set("instance", value(i/4)).Labels()
		series = append(series, Series{Labels: ls, Samples: []Sample{{T: 100, F: float64(i)}}})
	}
	for _, store := range []Store{client, whole} {
		refusals, err := store.Write(t.Context(), series, &Marker{Writer: "w", Position: 100})
		require.NoError(t, err)
		require.Empty(t, refusals)
	}
	read := func(store Store, matchers ...*labels.Matcher) (found []string, err error) {
		q, _ := store.Querier(0, 1000)
		defer q.Close()
		set := q.Select(t.Context(), true, nil, matchers...)
		for set.Next() {
			found = append(found, set.At().Labels().String())
		}
		return found, set.Err()
	}
	var matchers []*labels.Matcher
	for _, name := range []string{"host", "instance"} {
		for kind := labels.MatchEqual; kind <= labels.MatchNotRegexp; kind++ {
			for _, value := range []string{"", "a", "a|b", "g|", ".+", "(?i)A"} {
				matchers = append(matchers, labels.MustNewMatcher(kind, name, value))
			}
		}
	}
	for i, first := range matchers {
		for _, second := range matchers[i:] {
			want, _ := read(whole, first, second)
			got, err := read(client, first, second)
			require.NoError(t, err)
			require.Equal(t, want, got, "%v, %v", first, second)
		}
	}

	series[37].Samples = []Sample{{T: 100, F: -1}}
	refusals, err := client.Write(t.Context(), series, nil)
	require.NoError(t, err)
	require.Equal(t, map[int][]int64{37: {100}}, refusedTimes(refusals))

	// Without a ring, what it may hold is an error and all else goes on. No marker follows a write that failed.
	lost := slices.Index(client.rings, client.rings.of("w")) + 1
	stores[lost%3].down.Store(true)
	_, err = read(client, equal("__name__", "m0"))
	require.Error(t, err)
	for _, host := range []string{"a", "b", "g"} {
		_, err = read(client, equal("host", host))
		require.Equal(t, client.rings.of(host) == client.rings[lost%3], err != nil)
	}
	_, err = client.Write(t.Context(), series, &Marker{Writer: "w", Position: 200})
	require.Error(t, err)
	markers, err := client.Markers(t.Context(), "w", 0)
	require.NoError(t, err)
	require.Len(t, markers, 1)
}

func TestPlacementIsFixed(t *testing.T) {
	rs := make(rings, 15)
	for i := range rs {
		rs[i] = new(ring)
	}
	// The CRC-32 of this text is 0xCBF43926.
	require.Same(t, rs[0xCBF43926%15], rs.of(Origin(labels.FromStrings("__name__", "x", "host", "123456789", "instance", "i"))))
}

func TestAnotherListOfRingsIsRefused(t *testing.T) {
	a, b, c := newStandard(t), newStandard(t), newStandard(t)
	touch := func(stores ...*standard) error {
		q, _ := dialStandard(t, stores...).Querier(0, 1)
		defer q.Close()
		return q.Select(t.Context(), true, nil, equal("__name__", "x")).Err()
	}
	_, err := dialStandard(t, c).Write(t.Context(), nil, &Marker{Writer: plan.CatalogWriter, Position: plan.Position(time.Now().UnixMilli())})
	require.NoError(t, err)
	require.NoError(t, touch(a, b))
	require.NoError(t, touch(a, b))
	require.ErrorContains(t, touch(b, a), "cannot change")
	require.ErrorContains(t, touch(a, b, newStandard(t)), "of 2")
	require.ErrorContains(t, touch(a, c), "empty store")
	_, err = Dial(Config{URL: a.url + ";" + b.url})
	require.ErrorContains(t, err, "same rings")
}
