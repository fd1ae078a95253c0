package raw

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// running is the raw role on a loopback port, and a client of it.
type running struct {
	*rawclient.Remote
	url  string
	stop func()
}

func start(t testing.TB, dir string) running {
	t.Helper()
	r := serve(t, dir)
	r.Remote = dial(t, r.url)
	return r
}

// serve is start without a client, and does not wait for the store.
func serve(t testing.TB, dir string) running {
	t.Helper()
	n := &node.Node{Dir: dir, Public: http.NewServeMux(), Log: slog.New(slog.NewTextHandler(t.Output(), nil)), Metrics: prometheus.NewRegistry()}
	server := httptest.NewServer(n.Public)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- Run(ctx, n, Config{}) }()
	r := running{url: server.URL, stop: sync.OnceFunc(func() {
		server.Close()
		cancel()
		require.NoError(t, <-done)
	})}
	t.Cleanup(r.stop)
	// A real node answers 503 until its role has registered its routes. This bare mux would answer 404.
	require.Eventually(t, func() bool {
		_, route := n.Public.Handler(httptest.NewRequest(http.MethodPost, rawclient.ForwardPath, nil))
		return route != ""
	}, 2*time.Minute, time.Millisecond)
	return r
}

// dial waits until the store takes writes.
func dial(t testing.TB, url string) *rawclient.Remote {
	t.Helper()
	remote, err := rawclient.Dial(rawclient.Config{URL: url})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, err := remote.Write(t.Context(), nil, nil)
		return err == nil
	}, 2*time.Minute, 5*time.Millisecond)
	return remote
}
