package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/prometheus/tsdb/fileutil"

	"github.com/pellucid-freight/terrace/internal/wire"
)

const drainTimeout = 5 * time.Second

// Config is the settings that all roles share.
type Config struct {
	ID        string     `help:"Name of this node, unique in the cluster. Defaults to the host's name."`
	Data      string     `help:"Directory for this node's data." required:"" type:"path"`
	Listen    string     `help:"Address to listen on. Defaults to the role's port on loopback." placeholder:"HOST:PORT"`
	Advertise string     `help:"URL at which other nodes reach this one. Defaults to the listen address." placeholder:"URL"`
	Region    string     `help:"Region. Agents are served by aggregators of their own region first."`
	LogLevel  slog.Level `help:"Least level logged: debug, info, warn or error." default:"info"`
	// Supervised is set by terrace up, which holds the node's standard input open for as long as it lives.
	Supervised bool `hidden:""`
}

// Run sets up a process, runs a role in it until ctx ends, and shuts down.
func Run(ctx context.Context, role string, defaultPort int, cfg Config, run func(context.Context, *Node) error) error {
	if cfg.ID == "" {
		host, err := os.Hostname()
		if err != nil {
			return fmt.Errorf("give --id: %w", err)
		}
		cfg.ID = host
		if role != "agent" {
			cfg.ID = role + "-" + host
		}
	}
	if err := os.MkdirAll(cfg.Data, 0o750); err != nil {
		return err
	}
	lock, _, err := fileutil.Flock(filepath.Join(cfg.Data, "node.lock"))
	if err != nil {
		return fmt.Errorf("cannot lock %s; is another node using it? %w", cfg.Data, err)
	}
	defer func() { _ = lock.Release() }() // the lock also ends with the process
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", cmp.Or(cfg.Listen, fmt.Sprintf("127.0.0.1:%d", defaultPort)))
	if err != nil {
		return fmt.Errorf("%w; choose another address with --listen", err)
	}

	metrics := prometheus.NewRegistry()
	metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	n := &Node{
		ID:        cfg.ID,
		Region:    cfg.Region,
		Dir:       cfg.Data,
		URL:       cmp.Or(cfg.Advertise, "http://"+listener.Addr().String()),
		Public:    mux,
		Peers:     wire.HTTPServer{Mux: mux},
		Transport: wire.HTTPTransport{Client: peerClient()},
		Log:       slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: cfg.LogLevel})).With("role", role, "id", cfg.ID),
		Metrics:   metrics,
	}
	wire.ServePing(n.Peers)
	n.serveHealth(metrics)

	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if cfg.Supervised {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin) // any end of the input means the same
			stop(nil)
		}()
	}
	server := &http.Server{Handler: n.whenStarted(mux), ReadHeaderTimeout: 30 * time.Second, IdleTimeout: 10 * time.Minute, ErrorLog: slog.NewLogLogger(n.Log.Handler(), slog.LevelWarn)}
	go func() { stop(server.Serve(listener)) }()

	// Requests drain while the role still runs, so that a write under way is acknowledged or refused cleanly.
	running, finish := context.WithCancel(context.WithoutCancel(ctx))
	defer finish()
	context.AfterFunc(ctx, func() {
		draining, cancel := context.WithTimeout(running, drainTimeout)
		defer cancel()
		if server.Shutdown(draining) != nil {
			_ = server.Close() // the listener is already closed
		}
		finish()
	})
	n.Log.Info("starting", "listen", listener.Addr().String())
	err = run(running, n)
	if cause := context.Cause(ctx); cause != nil && errors.Is(err, context.Canceled) {
		err = nil
	}
	n.Log.Info("stopped", "err", err)
	return err
}

func peerClient() *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: 3 * time.Second, KeepAlive: time.Minute}).DialContext,
		MaxIdleConnsPerHost: 32,
		IdleConnTimeout:     90 * time.Second,
		DisableCompression:  true,
	}}
}

// whenStarted answers 503 for a route that the role may not have registered yet. A 404 would make senders drop data.
func (n *Node) whenStarted(mux *http.ServeMux) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if n.ready.Load() == nil {
			if _, pattern := mux.Handler(r); pattern == "" {
				http.Error(w, "starting; try again", http.StatusServiceUnavailable)
				return
			}
		}
		mux.ServeHTTP(w, r)
	})
}

func (n *Node) serveHealth(metrics prometheus.Gatherer) {
	n.Public.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	n.Public.HandleFunc("GET /debug/pprof/", pprof.Index)
	n.Public.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	n.Public.HandleFunc("GET /-/healthy", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "healthy\n") })
	n.Public.HandleFunc("GET /-/ready", func(w http.ResponseWriter, _ *http.Request) {
		err := errors.New("starting")
		if check := n.ready.Load(); check != nil {
			err = (*check)()
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(w, "ready\n")
	})
}

// Gauge returns a metric that is read when it is scraped.
func Gauge(name, help string, read func() float64) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
}
