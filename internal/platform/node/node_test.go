package node

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

func config(t *testing.T) Config {
	return Config{ID: "n", Data: t.TempDir(), Listen: "127.0.0.1:0", LogLevel: slog.LevelError}
}

// start runs a node whose role does nothing. stop returns what Run did.
func start(t *testing.T, cfg Config) (n *Node, stop func() error) {
	ctx, cancel := context.WithCancel(t.Context())
	started, ended := make(chan *Node), make(chan error, 1)
	go func() {
		ended <- Run(ctx, wire.Agent, cfg, func(ctx context.Context, n *Node) error {
			started <- n
			<-ctx.Done()
			return ctx.Err()
		})
	}()
	select {
	case n = <-started:
	case err := <-ended:
		t.Fatal(err)
	}
	return n, func() error { cancel(); return <-ended }
}

func send(method, url string, headers ...string) (int, string) {
	request, _ := http.NewRequest(method, url, nil)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host, request.Close = request.Header.Get("Host"), true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, strings.TrimSpace(string(body))
}

func status(method, url string, headers ...string) int {
	code, _ := send(method, url, headers...)
	return code
}

func TestHealthFollowsTheRole(t *testing.T) {
	n, stop := start(t, config(t))
	require.Equal(t, 200, status("GET", n.URL+"/-/healthy"))
	require.Equal(t, 503, status("GET", n.URL+"/-/ready"))
	require.Equal(t, 503, status("POST", n.URL+"/api/v1/write"), "a 404 would make a sender drop its data")

	n.SetReady(func() error { return errors.New("catching up") })
	code, text := send("GET", n.URL+"/-/ready")
	require.Equal(t, 503, code)
	require.Equal(t, "catching up", text)
	n.SetReady(func() error { return nil })
	require.Equal(t, 200, status("GET", n.URL+"/-/ready"))
	require.Equal(t, 404, status("GET", n.URL+"/nothing"))
	_, text = send("GET", n.URL+"/metrics")
	require.Contains(t, text, "go_goroutines")
	require.NoError(t, stop())
}

func TestARequestUnderWayOutlivesTheInterrupt(t *testing.T) {
	n, stop := start(t, config(t))
	entered, release := make(chan struct{}), make(chan struct{})
	n.Public.HandleFunc("/slow", func(http.ResponseWriter, *http.Request) { close(entered); <-release })
	answered, stopped := make(chan int), make(chan error)
	go func() { answered <- status("GET", n.URL+"/slow") }()
	<-entered
	go func() { stopped <- stop() }()
	for status("GET", n.URL+"/-/healthy") != 0 {
	}
	close(release)
	require.Equal(t, 200, <-answered)
	require.NoError(t, <-stopped)
}

func TestUnsafeSettingsAreRefused(t *testing.T) {
	held := config(t)
	_, stop := start(t, held)
	defer func() { require.NoError(t, stop()) }()
	for _, c := range []struct {
		change func(*Config)
		want   string
	}{
		{func(c *Config) { c.Listen = ":0" }, "needs mutual TLS"},
		{func(c *Config) { c.Listen = "0.0.0.0:0" }, "needs mutual TLS"},
		{func(c *Config) { c.Listen = "[::]:0" }, "needs mutual TLS"},
		{func(c *Config) { c.Listen = "9090" }, "HOST:PORT"},
		{func(c *Config) { c.WebConfig = "web.yaml" }, "need --certs"},
		{func(c *Config) { c.Certs = c.Data }, "no usable certificate for agent n"},
		{func(c *Config) { c.Data = held.Data }, "another node"},
	} {
		cfg := config(t)
		c.change(&cfg)
		require.ErrorContains(t, Run(t.Context(), wire.Agent, cfg, func(context.Context, *Node) error { return nil }), c.want)
	}
}

func TestWebPagesAreKeptOut(t *testing.T) {
	n, stop := start(t, config(t))
	defer func() { require.NoError(t, stop()) }()
	require.Equal(t, 200, status("GET", n.URL+"/debug/pprof/"))
	require.Equal(t, 403, status("GET", n.URL+"/debug/pprof/", "Host", "rebound.example"))
	require.Equal(t, 403, status("GET", n.URL+"/-/healthy", "Host", "localhost.localdomain.example."))
	require.Equal(t, 200, status("GET", n.URL+"/debug/pprof/", "Host", "localhost.localdomain:9201"))
	require.Equal(t, 200, status("GET", n.URL+"/-/healthy", "Host", "localhost.localdomain"))
	for _, path := range []string{"/api/v1/write", "/terrace/v1/write", "/terrace/v1/%77rite", "/-/reload"} {
		require.Equal(t, 403, status("POST", n.URL+path, "Origin", "http://page.example"), path)
	}
	wire.ServePing(wire.HTTPServer{Mux: n.Public}) // as every role but this one does
	require.Equal(t, 415, status("POST", n.URL+"/peer/v2/ping", "Content-Type", "text/plain"))
	_, text := send("POST", n.URL+"/peer/v2/ping", "Content-Type", "application/cbor", "Host", "rebound.example")
	require.Contains(t, text, wire.Denied)
}

func TestAHealthOnlyPortServesNothingElse(t *testing.T) {
	cfg := config(t)
	free, err := port.Free()
	require.NoError(t, err)
	cfg.Listen, cfg.PeerListen, cfg.Certs, cfg.HealthOnly = port.Address(free), "127.0.0.1:0", t.TempDir(), true
	authority, _, err := certs.OpenAuthority(t.TempDir())
	require.NoError(t, err)
	_, err = authority.Granting(certs.GrantAny).Issue(cfg.Certs, []wire.Identity{{Role: wire.Agent, ID: cfg.ID}}, time.Hour, time.Now())
	require.NoError(t, err)
	_, stop := start(t, cfg)
	for path, want := range map[string]int{"/metrics": 200, "/-/healthy": 200, "/api/v1/query": 403, "/api/v1/read": 403} {
		require.Equal(t, want, status("GET", "http://"+cfg.Listen+path), path)
	}
	require.NoError(t, stop())
}
