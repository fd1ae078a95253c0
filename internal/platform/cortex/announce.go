package cortex

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// announceFor is how long a start is announced before Cortex runs. The other replicas ask this one for samples as soon as it is up,
// and readers trust the leader's last look at the ring for 3 s. So the leader must know of the start by then, and how old the disk is.
const announceFor = 6 * time.Second

// announce answers at the replica's port as a Cortex that is not ready, until it is stopped. It keeps its process, and so its start time.
// Cortex does not lock its folders, so the port also stands in for that. It answers nothing until it is told what the disk has.
func (s settings) announce(ctx context.Context) (tell func(disk), stop func(), _ error) {
	port, err := new(net.ListenConfig).Listen(ctx, "tcp", net.JoinHostPort(s.Server.HTTPAddress, s.Server.HTTPPort))
	if err != nil {
		return nil, nil, fmt.Errorf("%w; is this replica still running?", err)
	}
	if s.Server.HTTPTLS.Cert != "" {
		config, err := s.Server.HTTPTLS.config()
		if err != nil {
			_ = port.Close()
			return nil, nil, err
		}
		port = tls.NewListener(port, config)
	}
	var told atomic.Pointer[prometheus.Registry]
	server := &http.Server{ReadHeaderTimeout: announceFor, ErrorLog: slog.NewLogLogger(quiet.Handler(), slog.LevelDebug)}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch metrics := told.Load(); {
		case metrics != nil && r.URL.Path == "/metrics":
			promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}).ServeHTTP(w, r)
		case metrics != nil && r.URL.Path == "/ready":
			http.Error(w, "Some services are not Running: terrace cortex is preparing the start", http.StatusServiceUnavailable)
		case metrics != nil && r.Method == http.MethodHead: // A ping: the machine is not silent, and is no place to return to.
			w.WriteHeader(http.StatusInternalServerError)
		default: // A call that gets no answer goes on to another address.
			panic(http.ErrAbortHandler)
		}
	})
	go server.Serve(port) //nolint:errcheck // it ends with stop
	return func(found disk) { told.Store(found.metrics()) }, func() { _, _ = server.Close(), port.Close() }, nil
}

func (d disk) metrics() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	gauge := func(name, help string) prometheus.Gauge {
		return promauto.With(registry).NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	if empty := gauge("terrace_cortex_empty", "1 if the replica that is about to start has no block."); d.empty {
		empty.Set(1)
	}
	gauge("terrace_cortex_logged_timestamp_seconds", "The time up to which its logs are whole, or 0.").Set(float64(d.logged / 1000))
	if since := gauge("terrace_cortex_intact_since_timestamp_seconds", "The earlier start since which it has lost no write, or 0."); d.intact {
		since.Set(float64(d.To / 1000))
	}
	return registry
}

func (t serverTLS) config() (*tls.Config, error) {
	certificate, err := tls.LoadX509KeyPair(t.Cert, t.Key)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}
	if t.CA == "" {
		return config, nil
	}
	authority, err := os.ReadFile(t.CA)
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, x509.NewCertPool()
	config.ClientCAs.AppendCertsFromPEM(authority)
	return config, err
}
