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
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/record"

	"github.com/pellucid-freight/terrace/internal/storage/headlog"
)

// announceFor is how long a start is announced before Cortex runs. The other replicas ask this one for samples as soon as it is up,
// and readers trust the leader's last look at the ring for 3 s. So the leader must know of the start by then, and how old the disk is.
const announceFor = 6 * time.Second

// announce answers at the replica's port as a Cortex that is not ready, until it is stopped. It keeps its process, and so its start time.
// Cortex does not lock its folders, so the port also stands in for that.
func (s settings) announce(ctx context.Context) (stop func(), _ error) {
	port, err := new(net.ListenConfig).Listen(ctx, "tcp", net.JoinHostPort(s.Server.HTTPAddress, s.Server.HTTPPort))
	if err != nil {
		return nil, fmt.Errorf("%w; is this replica still running?", err)
	}
	if s.Server.HTTPTLS.Cert != "" {
		config, err := s.Server.HTTPTLS.config()
		if err != nil {
			_ = port.Close()
			return nil, err
		}
		port = tls.NewListener(port, config)
	}
	empty := prometheus.NewGauge(prometheus.GaugeOpts{Name: "terrace_cortex_empty", Help: "1 if the replica that is about to start has no block."})
	if blocks, _ := filepath.Glob(filepath.Join(s.Storage.TSDB.Dir, "*", "*", "meta.json")); len(blocks) == 0 {
		empty.Set(1)
	}
	logged := prometheus.NewGauge(prometheus.GaugeOpts{Name: "terrace_cortex_logged_timestamp_seconds", Help: "The time of the newest sample at the end of its logs, or 0."})
	logged.Set(float64(s.lastLogged() / 1000))
	registry := prometheus.NewRegistry()
	registry.MustRegister(empty, logged, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	metrics := promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
	server := &http.Server{ReadHeaderTimeout: announceFor, ErrorLog: slog.NewLogLogger(quiet.Handler(), slog.LevelDebug)}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/metrics":
			metrics.ServeHTTP(w, r)
		case r.URL.Path == "/ready":
			http.Error(w, "Some services are not Running: terrace cortex is preparing the start", http.StatusServiceUnavailable)
		case r.Method == http.MethodHead: // A ping: the machine is not silent, and is no place to return to.
			w.WriteHeader(http.StatusInternalServerError)
		default: // A call that gets no answer goes on to another address.
			panic(http.ErrAbortHandler)
		}
	})
	go server.Serve(port) //nolint:errcheck // it ends with stop
	return func() { _, _ = server.Close(), port.Close() }, nil
}

// lastLogged tells a disk that was restored from one that has only restarted: the leader writes a sample every second.
// Logs that cannot be read count as none. Mending them reports that.
func (s settings) lastLogged() (newest int64) {
	logs, _ := filepath.Glob(filepath.Join(s.Storage.TSDB.Dir, "*", "wal"))
	decoder := record.NewDecoder(labels.NewSymbolTable(), quiet)
	var samples []record.RefSample
	for _, log := range logs {
		segments, _ := headlog.InOrder(log)
		for found := false; !found && len(segments) > 0; segments = segments[:len(segments)-1] {
			_, _ = headlog.Read(segments[len(segments)-1], func(rec []byte, _ bool) error {
				if decoder.Type(rec) == record.Samples {
					samples, _ = decoder.Samples(rec, samples[:0])
					for _, sample := range samples {
						newest, found = max(newest, sample.T), true
					}
				}
				return nil
			})
		}
	}
	return newest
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
