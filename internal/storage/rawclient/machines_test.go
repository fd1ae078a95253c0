package rawclient

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAMachinesMetricsAreReadOnlyOnANewConnection(t *testing.T) {
	var started, scrapes atomic.Int64
	started.Store(time.Now().Add(-time.Hour).Unix())
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/metrics" {
			http.NotFound(w, r)
			return
		}
		scrapes.Add(1)
		fmt.Fprintf(w, "# TYPE %s gauge\n%[1]s %d\n", startMetric, started.Load())
	}))
	defer server.Close()
	store, err := Dial(Config{URL: server.URL + "/prometheus", WriteURL: server.URL + "/push"})
	require.NoError(t, err)
	ask := func(afresh bool) (m Machine) {
		for m.Silent = true; m.Silent && t.Context().Err() == nil; { // a busy machine may miss a roll call
			m = store.Machines(t.Context(), 0, afresh)[0]
		}
		return m
	}

	first := ask(false)
	require.Equal(t, started.Load()*1000, first.Started)
	require.InDelta(t, time.Hour, first.Uptime, float64(time.Minute))
	started.Add(3000)
	require.Equal(t, first.Started, ask(false).Started)
	require.EqualValues(t, 1, scrapes.Load())
	require.Equal(t, started.Load()*1000, ask(true).Started)

	started.Add(1)
	server.CloseClientConnections()
	require.Equal(t, started.Load()*1000, ask(false).Started)
	server.Close()
	require.True(t, store.Machines(t.Context(), 0, false)[0].Silent)
}

func TestARollCallDoesNotWaitOutOneFrozenMachineOfThree(t *testing.T) {
	frozen := make(chan struct{})
	var urls []string
	for i := range Replicated {
		server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			if i == 0 {
				<-frozen
			}
		}))
		defer server.Close()
		urls = append(urls, server.URL)
	}
	defer close(frozen)
	quickest := time.Hour
	for try := 0; try < 20 && quickest >= rollCall; try++ { // the machine may be busy
		store, err := Dial(Config{URL: strings.Join(urls, ","), WriteURL: urls[0]})
		require.NoError(t, err)
		began := time.Now()
		require.True(t, slices.ContainsFunc(store.Machines(t.Context(), 0, false), func(m Machine) bool { return m.Silent }))
		quickest = min(quickest, time.Since(began))
	}
	require.Less(t, quickest, rollCall)
}
