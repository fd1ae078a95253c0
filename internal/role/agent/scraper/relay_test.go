package scraper

import (
	"compress/gzip"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// serve gives the bench another target, which start must start.
func (b *bench) serve(handler http.HandlerFunc, start func(*httptest.Server)) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		handler(w, r)
	}))
	b.target = server.Listener.Addr().String()
	start(server)
	b.t.Cleanup(server.Close)
}

func startHTTP2(server *httptest.Server) {
	server.EnableHTTP2 = true
	server.StartTLS()
}

const overTLS = "scheme: https, tls_config: {insecure_skip_verify: true}, "

// The page is within the limit for one, so only the account can tell that other work has taken its room.
func TestAPageIsChargedAtItsFullSizeHoweverItTravels(t *testing.T) {
	page := strings.Repeat("# a comment that is long enough\n", 200_000) + "n 1\n"
	plain := func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, page) }
	unasked := func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Encoding", "gzip")
		compressed := gzip.NewWriter(w)
		_, _ = io.WriteString(compressed, page)
		_ = compressed.Close()
	}
	for name, c := range map[string]struct {
		handler http.HandlerFunc
		start   func(*httptest.Server)
		job     string
	}{
		"gzip":             {unasked, (*httptest.Server).Start, ""},
		"HTTP/2":           {plain, startHTTP2, overTLS},
		"gzip over HTTP/2": {unasked, startHTTP2, overTLS},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, nil)
			b.serve(c.handler, c.start)
			b.interval, b.account = 2*time.Second, memory.New(64<<20)
			b.configure(c.job, "")
			other := openHold(b.account)
			require.NoError(t, other.Add(24<<20))
			b.start(t.TempDir())
			b.await(func() bool { return len(b.values(up)) >= 2 })
			require.Empty(t, b.values(counter))
			other.Close()
			b.await(func() bool { return len(b.values(counter)) > 0 })
		})
	}
}

func TestATargetIsAskedAsItsJobSays(t *testing.T) {
	b := newBench(t, nil)
	b.serve(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/a b" {
			http.Redirect(w, r, "/moved?"+r.URL.RawQuery, http.StatusFound)
		} else if _, password, _ := r.BasicAuth(); r.RequestURI == "/moved?module=x%26y" && r.ProtoMajor == 2 && r.Header.Get("X-Prometheus-Scrape-Timeout-Seconds") != "" {
			fmt.Fprintln(w, "n", password)
		}
	}, startHTTP2)
	const job = overTLS + "metrics_path: /a b, params: {module: [x&y]}, basic_auth: {username: me, password: '%d'}"
	b.interval = time.Second
	b.configure(fmt.Sprintf(job, 1), "")
	s, _ := b.start(t.TempDir())
	b.await(func() bool { return len(b.values(counter)) > 0 })
	b.configure(fmt.Sprintf(job, 2), "")
	require.NoError(t, s.Reload())
	b.await(func() bool { values := b.values(counter); return values[0] == 1 && values[len(values)-1] == 2 })
}

func TestATargetOnAUnixSocket(t *testing.T) {
	b := newBench(t, nil)
	dir, err := os.MkdirTemp("", "") //nolint:usetesting // A socket's path must be short.
	require.NoError(t, err)
	defer os.RemoveAll(dir)
	socket := filepath.Join(dir, "s")
	b.serve(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "n 1") }, func(server *httptest.Server) {
		require.NoError(t, server.Listener.Close())
		server.Listener, err = new(net.ListenConfig).Listen(t.Context(), "unix", socket)
		require.NoError(t, err)
		server.Start()
	})
	b.configure("", fmt.Sprintf("labels: {__unix_socket__: %q}", socket))
	b.start(t.TempDir())
	b.await(func() bool { return len(b.values(counter)) > 0 })
}

func TestAFailedScrapeIsDownAndTheNextOneIsNot(t *testing.T) {
	for name, fail := range map[string]http.HandlerFunc{
		"no answer":  func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"no content": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) },
		"not gzip": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Encoding", "gzip")
			fmt.Fprintln(w, "n 2")
		},
		"cut short": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "100")
			fmt.Fprintln(w, "n 2")
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, nil)
			b.serve(func(w http.ResponseWriter, r *http.Request) {
				if n := b.scrapes.Add(1); n == 2 {
					fail(w, r)
				} else {
					fmt.Fprintln(w, "n", n)
				}
			}, (*httptest.Server).Start)
			b.interval = 2 * time.Second
			b.configure("", "")
			b.start(t.TempDir())
			b.await(func() bool { return len(b.values(up)) >= 3 })
			require.Equal(t, []float64{1, 0, 1}, b.values(up)[:3])
			require.Equal(t, []float64{1, 3}, b.values(counter)[:2])
		})
	}
}
