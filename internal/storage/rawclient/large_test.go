package rawclient

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

func many(n int, padding string, at int64) (series []Series) {
	for i := range n {
		series = append(series, Series{Labels: labels.FromStrings("__name__", "m", "host", "h", "id", fmt.Sprint(i, padding)), Samples: []Sample{{T: at, F: 1}}})
	}
	return series
}

func TestTheEmbeddedStoreGetsAWriteInOneRequest(t *testing.T) {
	var queries []string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		queries = append(queries, r.URL.RawQuery)
		http.Error(w, "no room", http.StatusRequestEntityTooLarge)
	}))
	defer server.Close()
	remote, err := Dial(Config{URL: server.URL})
	require.NoError(t, err)
	series := many(5000, strings.Repeat("p", 1000), 1)
	_, err = remote.WriteEncoded(t.Context(), series, Encode(series), &Marker{Writer: "a", Position: 7}, Attempt{"a", 8})
	require.ErrorIs(t, err, ErrNothingStored)
	require.True(t, wire.Is(err, wire.TooLarge))
	require.Equal(t, []string{"attempt=8&from=0&position=7&sender=a&to=0&writer=a"}, queries, "the marker goes with the first request")
}

func TestALateWriteReadsOnlyItsOwnTimes(t *testing.T) {
	store, now, hour := &picky{Memory: NewMemory()}, time.Now().UnixMilli(), time.Hour.Milliseconds()
	_, err := store.Write(t.Context(), []Series{named("x", Sample{T: now - 45*hour, F: 1})}, nil)
	require.NoError(t, err)
	client := &Remote{foreign: newForeign(storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
		if min(to, now)-from > hour {
			return nil, wire.Errorf(wire.TooLarge, "too long")
		}
		return store.querier(from, to)
	}), store.send)}
	refusals, err := client.Write(t.Context(), []Series{named("y", Sample{T: now - 45*hour})}, nil)
	require.NoError(t, err)
	require.Empty(t, refusals)
	refusals, err = client.Write(t.Context(), []Series{named("y", Sample{T: now}), named("x", Sample{T: now - 45*hour, F: 2}, Sample{T: now})}, nil)
	require.NoError(t, err)
	require.Equal(t, map[int][]int64{1: {now - 45*hour}}, refusedTimes(refusals))
}

func TestASelectorFitsARequest(t *testing.T) {
	series, chosen := many(10_000, strings.Repeat("p", 120), 1), make([]int, 10_000)
	for i := range chosen {
		chosen[i] = i
	}
	require.Less(t, len(fmt.Sprint(covering(series, chosen))), 1<<20)
}

// Cortex answers 400 to the repeat of a gauge histogram that it has padded. Each attempt here is cut off after 100 requests.
func TestARepeatThatTheStoreRefusesIsConfirmedOverSeveralAttempts(t *testing.T) {
	store, series := NewMemory(), many(400, "", 1000)
	_, err := store.Write(t.Context(), series, nil)
	require.NoError(t, err)
	var left, alone atomic.Int64
	client := &Remote{foreign: newForeign(storage.QueryableFunc(store.querier), func(_ context.Context, sent []Series) error {
		if left.Add(-1) < 0 {
			return context.DeadlineExceeded
		} else if len(sent) == 1 {
			alone.Add(1)
		}
		return &statusError{status: http.StatusBadRequest, text: "duplicate sample for timestamp"}
	})}
	for range 2 { // The second write must reach the replicas anew.
		alone.Store(0)
		for attempts := 1; ; attempts++ {
			require.Less(t, attempts, 20)
			left.Store(100)
			if refusals, err := client.Write(t.Context(), slices.Clone(series), nil); err == nil {
				require.Empty(t, refusals)
				break
			}
		}
		require.EqualValues(t, len(series), alone.Load())
	}
}

func TestAHistogramThatOneReplicaAloneHasTakenStaysRefused(t *testing.T) {
	store, series := NewMemory(), many(3, "", 1000)
	_, err := store.Write(t.Context(), series, nil)
	require.NoError(t, err)
	client := &Remote{foreign: newForeign(storage.QueryableFunc(store.querier), func(_ context.Context, sent []Series) error {
		if slices.ContainsFunc(sent, func(s Series) bool { return s.Labels.Get("id") == "1" }) {
			return &statusError{status: http.StatusBadRequest, text: "native histogram size 24039 bytes exceeds limit 16384 bytes"}
		}
		return nil
	})}
	refusals, err := client.Write(t.Context(), series, nil)
	require.NoError(t, err)
	require.Equal(t, map[int][]int64{1: {1000}}, refusedTimes(refusals))
}

func TestLookUpsOfAnotherStoreReachItsBlocksAndItsLateSamples(t *testing.T) {
	asked := make(chan string, 2)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/ready" {
			asked <- r.FormValue("start") + ".." + r.FormValue("end")
		}
		_, _ = io.WriteString(w, `{"data": []}`)
	}))
	defer server.Close()
	remote, err := Dial(Config{URL: server.URL, WriteURL: server.URL})
	require.NoError(t, err)
	to := time.Now().Add(-5 * time.Hour).UnixMilli()
	q, err := remote.Querier(0, to)
	require.NoError(t, err)
	require.NoError(t, q.Select(t.Context(), false, &storage.SelectHints{End: to, Func: "series"}, equal("host", "h")).Err())
	require.Equal(t, "0.001..", <-asked)
}

func TestMetadataNeedsOnlyTheRingOfItsWriter(t *testing.T) {
	stores := []*standard{newStandard(t), newStandard(t)}
	r := dialStandard(t, stores...)
	stores[1-RingOf(r, "agent")].down.Store(true)
	var described []Series
	for i := range 10 {
		described = append(described, Series{Labels: labels.FromStrings("__name__", fmt.Sprint("m", i)), Metadata: metadata.Metadata{Help: "help"}})
	}
	require.NoError(t, Describe(t.Context(), r, "agent", described))
}
